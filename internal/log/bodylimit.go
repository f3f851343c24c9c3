package log

import (
	"time"

	"github.com/nilvane/tailrace/internal/base/codec"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/objectstore"
)

const (
	kindBodyLimitReport = 80

	// bodyLimitLifetime is how long after a rejection this member assumes the limit. An operator may have raised it since.
	bodyLimitLifetime = time.Minute
	// minBodyLimitBytes is the least limit that is worked around. A lower one counts as an outage of the store.
	minBodyLimitBytes = 16 << 10
	// soloRecordBytes is the size from which a record has a batch of its own, so that a limit of 1 MiB fails no other record.
	soloRecordBytes = 512 << 10
)

// bodyLimit is what this member's claims have shown of a limit on the size of requests, which a gateway may have gained since the start.
// Members learn it separately, because their routes to the store may differ. So a batch that one has dropped may still commit.
type bodyLimit struct {
	// rejectedBytes is the total payload of the smallest rejected claim. It counts until expiresAt.
	rejectedBytes int
	expiresAt     time.Duration
}

// bodyLimitReport tells followers, which send no claims, of the limit at which their parent has dropped a submission.
type bodyLimitReport struct{ rejectedBytes uint64 }

func (m bodyLimitReport) writeTo(w *codec.Writer) {
	w.WriteUint(kindBodyLimitReport)
	w.WriteUint(m.rejectedBytes)
}

func (l bodyLimit) isKnown(now time.Duration) bool { return now < l.expiresAt }

// admitsBatch reports whether a claim with claimBytes of payload may take batchBytes more. Each rejection
// halves the claims with several batches, until they succeed or one batch alone is rejected.
func (l bodyLimit) admitsBatch(claimBytes, batchBytes int, now time.Duration) bool {
	return !l.isKnown(now) || claimBytes == 0 || claimBytes+batchBytes <= l.rejectedBytes/2
}

// limitBatchBytes returns the size at which a batch must close, so that only a large record can make it too large.
func (l bodyLimit) limitBatchBytes(batchBytes int, now time.Duration) int {
	if l.isKnown(now) {
		return min(batchBytes, l.rejectedBytes/4)
	}
	return batchBytes
}

// observeOversizedClaim takes the batches of a claim that has failed with objectstore.ErrTooLarge.
func (p *protocol) observeOversizedClaim(batches []logformat.Batch) {
	byteCount := 0
	for _, batch := range batches {
		byteCount += len(batch.Payload)
	}
	p.observeBodyLimit(byteCount)
}

func (p *protocol) handleBodyLimitReport(sender *peerState, m bodyLimitReport) {
	if sender == p.tree.upstream.parent {
		p.observeBodyLimit(int(min(m.rejectedBytes, objectstore.MaxObjectBytes)))
	}
}

func (p *protocol) observeBodyLimit(byteCount int) {
	if byteCount < minBodyLimitBytes {
		return
	}
	if p.bodyLimit.isKnown(p.now) {
		byteCount = min(byteCount, p.bodyLimit.rejectedBytes)
	}
	p.bodyLimit = bodyLimit{byteCount, p.now + bodyLimitLifetime}
	for _, batch := range p.pool.batches {
		p.dropIfOversized(batch)
	}
}

func (p *protocol) dropIfOversized(batch *pooledBatch) {
	if p.bodyLimit.isKnown(p.now) && len(batch.Payload) >= p.bodyLimit.rejectedBytes && batch.isPending(p.now) {
		if batch.isOversized = true; batch.isOwn {
			p.effects.oversizedSequences = append(p.effects.oversizedSequences, batch.ID.Sequence)
		} else if batch.isAdopted || batch.hasOrigin && batch.originID == p.group.self.ID {
			p.sendToEach(p.tree.downstream.followers, bodyLimitReport{uint64(p.bodyLimit.rejectedBytes)})
		}
	}
}
