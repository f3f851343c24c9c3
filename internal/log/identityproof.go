package log

import (
	"context"
	"time"

	"github.com/nilvane/tailrace/internal/base/codec"
	"github.com/nilvane/tailrace/internal/log/integrity"
	"github.com/nilvane/tailrace/internal/log/logformat"
)

// A write is acknowledged only after a read of cluster.json that was sent after the write began. Any member's read
// will do, so the racers share theirs. Until EnableOriginConfirmation, a winner waits for the fastest of them before it
// announces its entry. Afterwards only the acknowledgement waits, on the member that cut the batch.

const (
	kindIdentityProof   = 50
	kindIdentityRequest = 51
	// maxIdentityRequestHops lets a request reach the core from the lowest follower, and ends a cycle of members without the store.
	maxIdentityRequestHops = 9
	// maxLatencySpread is the ratio of a slow GET to a fast one, on a store without errors.
	maxLatencySpread = 6
)

// Coverage names the writes that began before a successful read of cluster.json.
type Coverage = integrity.Coverage

// identityProof is a check that has passed.
type identityProof integrity.IdentityCheck

// identityRequest asks for a proof of reference. A receiver without the store passes it on.
type identityRequest struct {
	reference logformat.BatchReference
	hopCount  uint64
}

func (m identityProof) writeTo(w *codec.Writer) {
	w.WriteUint(kindIdentityProof)
	codec.WriteList(w, m.Batches, logformat.WriteBatchReference)
}

func (m identityRequest) writeTo(w *codec.Writer) {
	w.WriteUint(kindIdentityRequest)
	logformat.WriteBatchReference(w, m.reference)
	w.WriteUint(m.hopCount)
}

func readIdentityMessage(r *codec.Reader, kind uint64) message {
	readReference := func() logformat.BatchReference { return logformat.ReadBatchReference(r) }
	if kind == kindIdentityProof {
		return identityProof{codec.ReadList(r, readReference)}
	}
	return identityRequest{readReference(), r.ReadUint()}
}

// EnableOriginConfirmation stops entries from waiting for checks of cluster.json. Call it only once the
// consumer of every member acknowledges the batches of later entries only within Config.OnCoverage.
func (l *Log) EnableOriginConfirmation() {
	if !l.confirmsAtOrigin.Swap(true) {
		l.enqueueInput(func(p *protocol) { p.checker.EnableOriginConfirmation() })
	}
}

// RequireCoverage has Config.OnCoverage reach position, which must be committed, even if no peer's proof covers it.
// It has an effect only after EnableOriginConfirmation.
func (l *Log) RequireCoverage(position uint64) {
	l.enqueueInput(func(p *protocol) { p.checker.RequireCoverage(position) })
}

// reportCoverage runs on the protocol's task, before the delivery of the same step.
func (l *Log) reportCoverage(coverage Coverage) {
	if coverage != l.reportedCoverage && l.config.OnCoverage != nil {
		l.reportedCoverage = coverage
		l.config.OnCoverage(coverage)
	}
}

// runIdentityCheck makes one attempt. If all fail, an integrity.Confirmation or scheduleOriginCheck repeats the read.
func (l *Log) runIdentityCheck(ctx context.Context, check integrity.IdentityCheck) {
	ctx, cancel := l.config.Scheduler.WithTimeout(ctx, requestTimeout)
	defer cancel()
	sentAt := l.config.Scheduler.Now()
	if l.store.FetchIdentity(ctx) != nil {
		return
	}
	latency := l.config.Scheduler.Now() - sentAt
	l.enqueueInput(func(p *protocol) {
		// Under a load without reads, few other GETs measure the store.
		if !l.store.IsSeparate() {
			p.health.getLatency.observe(latency)
		}
		if p.handleIdentityProof(identityProof(check)) {
			p.group.broadcast(identityProof(check))
		}
	})
}

// requestIdentityChecks accompanies this member's next claim of s, which holds batches.
func (p *protocol) requestIdentityChecks(s *slot, batches []logformat.Batch) {
	p.checker.RequestIdentityChecks(batches, p.budget.snapshot.CountIdentityChecks(p.budget.plan, p.describeRace(s), p.health.getLatency.p5))
}

// handleIdentityProof reports whether m has proven a further batch.
func (p *protocol) handleIdentityProof(m identityProof) (isNew bool) {
	if isNew = p.checker.HandleIdentityProof(integrity.IdentityCheck(m)); isNew {
		p.opener.provenAt = p.now
		p.tree.sendToFollowers(m)
	}
	return isNew
}

func (p *protocol) scheduleOriginCheck() {
	// While checks fail, the slow GETs are those of entries that waited for one, and must not slow the repetition.
	hedgeDelay := p.health.getLatency.getHedgeDelay()
	if fastLatency := p.health.getLatency.p5; fastLatency > 0 {
		hedgeDelay = min(hedgeDelay, maxLatencySpread*fastLatency+schedulingMargin)
	}
	if reference, isRequested := p.checker.ScheduleOriginCheck(hedgeDelay); isRequested {
		p.sendIdentityRequest(identityRequest{reference: reference})
	}
}

func (p *protocol) handleIdentityRequest(m identityRequest) {
	p.checker.RequestReferenceCheck(m.reference)
	if m.hopCount++; p.health.isSilent(p.now) && m.hopCount < maxIdentityRequestHops {
		p.sendIdentityRequest(m)
	}
}

// sendIdentityRequest asks a peer whose proofs reach this member.
func (p *protocol) sendIdentityRequest(m identityRequest) {
	if parent := p.tree.getParent(); parent != nil {
		p.sendTo(parent.ID, m)
	} else if peers := p.group.members[1:]; len(peers) > 0 {
		p.sendTo(peers[p.random.IntN(len(peers))].ID, m)
	}
}

// getLastClaimedWriteTime returns a time by which the writes in entry, a claim of s by this member, had begun.
func (s *slot) getLastClaimedWriteTime(entry logformat.Entry) time.Duration {
	if len(entry.Batches) == 0 {
		return integrity.NoWrites
	}
	return s.claims.lastSentAt
}
