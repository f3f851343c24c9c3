package log

import (
	"slices"
	"time"

	"github.com/nilvane/tailrace/internal/log/logformat"
)

const (
	// writeProbeInterval is how often a stalled member with nothing to write opens an empty position.
	writeProbeInterval = time.Second
	// putRetryInterval is how long a member whose PUTs fail leaves the races to its peers.
	putRetryInterval = 5 * time.Second
	putLogInterval   = 10 * time.Second
	// Failing PUTs are logged once one was sent putLogDelay after the first, and has had no
	// answer for as long. That excludes a short stall of the store, and any pause of this process.
	putLogDelay = time.Second
)

// writeProgress tracks whether this member can get writes committed, and
// whether its own PUTs are answered. storeHealth shows neither while GETs succeed.
type writeProgress struct {
	*stepContext
	health *storeHealth

	// committedAt and waitingSince are Status.WriteCommittedAt and Status.WriteWaitingSince.
	committedAt, waitingSince time.Duration
	// hasRecords means that the member waits for its own records, and not only for a claim.
	hasRecords bool

	unansweredRequests
	lastClaimAt time.Duration
	// retriedAt is the time of the first unanswered claim after putLogDelay, or distantFuture.
	retriedAt time.Duration
	lastError error
	// isFailureLogged lasts from the first message about failing PUTs until they succeed.
	isFailureLogged bool
	loggedAt        time.Duration
}

func newWriteProgress(step *stepContext, health *storeHealth) writeProgress {
	return writeProgress{
		stepContext: step, health: health,
		committedAt: distantPast, waitingSince: distantFuture, lastClaimAt: distantPast, retriedAt: distantFuture, loggedAt: distantPast,
	}
}

func (w *writeProgress) startWaiting(now time.Duration) {
	w.waitingSince = min(w.waitingSince, now)
}

func (w *writeProgress) observeClaim(now time.Duration) {
	w.observeRequest(now)
	w.startWaiting(now)
	if w.lastClaimAt = now; now < w.unansweredSince+putLogDelay {
		w.retriedAt = distantFuture
	} else {
		w.retriedAt = min(w.retriedAt, now)
	}
}

func (w *writeProgress) observeClaimResult(isAnswer bool, err error) {
	if !isAnswer {
		w.lastError = err
		return
	}
	w.unansweredCount, w.lastError = 0, nil
	if !w.hasRecords {
		w.waitingSince = distantFuture
	}
}

// observeCommit ends the stall if no own batch is left. Otherwise only an entry with an own batch shortens it, to the time
// by which the oldest remaining one is overdue. The entries of foreign claimants say nothing of this member's writes.
func (p *protocol) observeCommit(s *slot) {
	hasOwnBatch := slices.ContainsFunc(s.entry.Batches, func(batch logformat.Batch) bool { return batch.ID.Incarnation == p.incarnation })
	if (!s.isOpen || p.isForeign(s.entry.ClaimantID)) && !hasOwnBatch {
		return
	}
	oldestCreatedAt := distantFuture
	for _, batch := range p.pool.ownBatches {
		if batch.isOwn && len(batch.Payload) > 0 && batch.isUncommitted(p.committed, p.now) {
			oldestCreatedAt = min(oldestCreatedAt, batch.createdAt)
		}
	}
	w := &p.writes
	w.committedAt, w.hasRecords = p.now, oldestCreatedAt != distantFuture
	switch {
	case !w.hasRecords:
		w.waitingSince = distantFuture
	case hasOwnBatch && p.flow.shared.IsCongested():
		// Bulk batches wait on every member, and renewals overtake them. A stall would end this member's keep-alive streams.
		w.waitingSince = p.now
	case hasOwnBatch:
		w.waitingSince = min(oldestCreatedAt+p.health.putLatency.getHedgeDelay(), p.now)
	default:
		w.startWaiting(p.now)
	}
}

// trackWrites starts the wait for new records, and logs failing PUTs.
func (w *writeProgress) trackWrites(hasRecords bool) {
	if hasRecords {
		w.hasRecords = true
		w.startWaiting(w.now)
	}
	switch isFailing := w.isPutFailing(); {
	case isFailing && w.now-putLogDelay >= w.retriedAt && w.now >= w.loggedAt+putLogInterval && w.lastClaimAt > w.loggedAt:
		w.isFailureLogged, w.loggedAt = true, w.now
		var cause any = "no response"
		if w.lastError != nil {
			cause = w.lastError
		}
		w.logger.Warn("the object store does not accept this member's log writes", "error", cause,
			"failed_request_count", w.unansweredCount, "duration", w.now-w.unansweredSince)
	case w.unansweredCount == 0 && w.isFailureLogged:
		w.isFailureLogged = false
		w.logger.Info("the object store accepts this member's log writes again")
	}
}

// needsWriteProbe reports whether only an empty entry can show that a stall has ended.
func (p *protocol) needsWriteProbe() bool {
	return p.frontier == p.committed && p.isDue(max(p.writes.waitingSince, p.opener.lastOpenAt)+writeProbeInterval)
}

func (w *writeProgress) isPutFailing() bool {
	return w.health.isOverdue(w.unansweredRequests, w.now)
}

// canReachStore reports whether a claim by this member is likely to be answered.
func (w *writeProgress) canReachStore() bool {
	return !w.health.isFailing(w.now) && (!w.isPutFailing() || w.now > w.lastClaimAt+putRetryInterval)
}
