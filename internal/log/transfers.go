package log

import (
	"context"
	"slices"
	"time"

	"github.com/nilvane/tailrace/internal/log/flow"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
)

// transfer is a request with a whole entry, which may be cancelled once it is of no use.
type transfer struct {
	position uint64
	// downloadSentAt is distantPast for a PUT.
	downloadSentAt time.Duration
	ctx            context.Context
	cancel         context.CancelFunc
}

// startClaim returns the context of request, which must call cancel when it ends.
func (l *Log) startClaim(ctx context.Context, request claimRequest) (_ context.Context, cancel context.CancelFunc) {
	ctx, cancel = l.config.Scheduler.WithTimeout(ctx, requestTimeout)
	if len(*request.object) >= flow.BulkBytes {
		l.transfers = append(l.transfers, transfer{request.entry.Position, distantPast, ctx, cancel})
	}
	return ctx, cancel
}

// startFetch is startClaim for a GET, whose size is unknown.
func (l *Log) startFetch(ctx context.Context, request fetchRequest) (_ context.Context, cancel context.CancelFunc) {
	if request.isPrefixOnly {
		return l.config.Scheduler.WithTimeout(ctx, requestTimeout)
	}
	ctx, cancel = retry.WithProgressTimeout(ctx, l.config.Scheduler, requestTimeout)
	l.transfers = append(l.transfers, transfer{request.Position, request.SentAt, ctx, cancel})
	return objectstore.WithProgress(ctx, func(receivedBytes, totalBytes int64) {
		receivedAt := l.config.Scheduler.Now()
		// Progress is never urgent, so it needs no step of its own.
		l.appendInput(func(p *protocol) { p.handleDownloadProgress(request, receivedAt, receivedBytes, totalBytes) })
	}), cancel
}

// cancelObsoleteTransfers frees congested links of the requests for decided positions, and of surplus downloads. On other links they finish,
// because a cancellation closes the connection, and the response to a lost claim shows whether the store honours create-only PUTs.
//
// A cancelled PUT has an unknown outcome, like one that timed out. If it lands after a truncation, no member trusts it without a pin.
func (l *Log) cancelObsoleteTransfers(p *protocol) {
	if p.flow.sampledAt != p.now {
		return
	}
	l.transfers = slices.DeleteFunc(l.transfers, func(t transfer) bool {
		s, isCongested := p.slots[t.position], p.flow.own.IsCongested() || t.downloadSentAt != distantPast && p.flow.downloads.IsLimited(p.now)
		if t.ctx.Err() == nil && (isCongested && p.isObsolete(t) || s != nil && s.isAbandonedDownload(t.downloadSentAt)) {
			p.counters.CancelledTransferCount++
			t.cancel()
		}
		return t.ctx.Err() != nil
	})
}

func (p *protocol) isObsolete(t transfer) bool {
	if p.now-t.downloadSentAt <= p.health.getLatency.getHedgeDelay() {
		return false // The response may be small, and a proof for reads.
	}
	s := p.slots[t.position]
	return t.position <= p.committed || s != nil && (s.entry != nil || s.isSurplusDownload(t.downloadSentAt))
}
