package log

import (
	"slices"
	"time"

	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/log/pacing"
	"github.com/nilvane/tailrace/internal/log/topology"
)

const (
	// minReplyTimeout is how long a parent with a short round trip may take to answer a report.
	minReplyTimeout = 50 * time.Millisecond
	// preferredQueryInterval separates the queries to parents that are preferable to a healthy one.
	preferredQueryInterval = time.Second
	// degradedQueryInterval separates the queries to all possible parents while the present one is degraded.
	degradedQueryInterval = 500 * time.Millisecond
	// A follower stays with a parent that answers for dwellFactor times the queue delay.
	dwellFactor = 8
	// submissionMargin allows for the timers of a follower and its parent.
	submissionMargin = 500 * time.Microsecond
)

// upstream is a follower's link toward the core.
type upstream struct {
	// parent is nil since orphanedAt, while no possible one answers.
	parent     *peerState
	orphanedAt time.Duration
	// changedAt is when the member attached to parent.
	changedAt time.Duration
	// catchUpUntil is regionCatchUpPeriod after this member was last distant and behind.
	catchUpUntil time.Duration
	// candidates are the possible parents, the preferred one first.
	candidates []*peerState
	queriedAt  time.Duration
	// view is from the parent's report at viewAt.
	view         groupView
	viewAt       time.Duration
	vacancyCount int
	// timedPosition is that of the last opening that has set submitAt.
	timedPosition uint64
	// submitAt is the earliest time of the next submission, and cutInterval the last opening.cutDelay.
	submitAt, cutInterval time.Duration
	// hasSubmitted means that a submission has followed the last opening.
	// isOvertaken means that none did, because the next opening came before submitAt.
	hasSubmitted, isOvertaken bool
}

// parentLink is what a follower knows of a peer as its parent.
type parentLink struct {
	report     parentReport
	reportedAt time.Duration
	// advancedAt is when a report last showed a higher committed position.
	advancedAt time.Duration
	// askedAt is when the oldest unanswered followerReport was sent, or distantFuture.
	askedAt time.Duration
	// roundTrip is the smoothed time until a parentReport, and deviation its mean deviation.
	roundTrip, deviation time.Duration
}

func (l *parentLink) observeRoundTrip(sample time.Duration) {
	if l.roundTrip == 0 {
		l.roundTrip = sample
	}
	l.deviation += ((sample - l.roundTrip).Abs() - l.deviation) / offerSmoothing
	l.roundTrip += (sample - l.roundTrip) / offerSmoothing
}

// isParentLate reports whether the parent's answers take much longer than proposals do within the core, beyond the way to its region.
// A queue that the parent reports does not count: the followers of this member would move to the link that has it.
func (t *tree) isParentLate() bool {
	parent := t.upstream.parent
	delay := parent.parent.roundTrip - t.host.describePace().sharedQueueMargin
	if t.group.compareDistance(parent) < 0 {
		delay -= parent.distance.GetRoundTrip()
	}
	return pacing.PeerDelay(delay).IsLate(t.upstream.view.usualDelay)
}

// getParentState returns what peer is worth as this member's parent.
func (t *tree) getParentState(peer *peerState) parentState {
	l, queueDelay := &peer.parent, t.getQueueDelay()
	switch {
	case peer.isRefuted, t.now-l.reportedAt >= linkTimeout+queueDelay, !l.report.isInCore && peer.ID > t.group.self.ID:
		return parentDetached
	case l.report.state == parentDegraded && t.sharesBacklogWith(peer):
		return parentHealthy
	case l.askedAt != distantFuture && t.isDue(l.askedAt+minReplyTimeout+4*l.roundTrip+queueDelay):
		return min(l.report.state, parentDegraded)
	}
	return l.report.state
}

// updateUpstream selects the parent, and sends the reports and queries that are due.
func (t *tree) updateUpstream() {
	t.updateRegionCatchUp()
	u := &t.upstream
	isReportDue := t.isDue(t.group.nextHeartbeatAt)
	if isReportDue || u.candidates == nil {
		t.listCandidates()
	}
	var best *peerState
	bestState := parentDetached
	for _, candidate := range u.candidates {
		if state := t.getParentState(candidate); state > bestState {
			best, bestState = candidate, state
		}
	}
	if u.parent != nil {
		// Changing to another degraded parent gains nothing, and a change costs more the more batches are under way.
		state := t.getParentState(u.parent)
		isSettled := state == bestState && state < parentHealthy || t.now < u.changedAt+dwellFactor*t.getQueueDelay()
		// In a stall, all followers would move to the last member to notice it.
		isSettled = isSettled || best != nil && best.committed <= t.window.committed && u.parent.parent.report.state == state && t.host.describePace().isStalled
		isSettled = isSettled && (!t.sharesBacklogWith(best) || t.sharesBacklogWith(u.parent))
		if state > bestState || isSettled && state > parentDetached {
			best, bestState = u.parent, state
		}
	}
	if best != u.parent {
		if u.parent != nil {
			t.sendReport(u.parent, followerReport{})
		}
		t.setParent(best)
		isReportDue = true
	}
	if best == nil {
		u.orphanedAt = min(u.orphanedAt, t.now)
	}
	if isReportDue {
		t.group.scheduleHeartbeat()
		if best != nil {
			t.sendReport(best, followerReport{
				isAttached: true, committed: t.window.committed, memberCount: 1 + t.downstream.totals.memberCount, donatedPercent: t.reads.computeDonatedPercent(),
				writeRate: t.host.sumWriteRates(),
			})
		}
	}
	t.queryCandidates(bestState)
}

func (t *tree) listCandidates() {
	u, core := &t.upstream, t.listViewedCore()
	u.vacancyCount = topology.CountVacancies(core, t.group.self.Zone, t.group.coreSize)
	u.candidates = []*peerState{}
	for _, id := range topology.ListParents(t.describeSurroundings(core), t.getFanOut()) {
		u.candidates = append(u.candidates, t.group.findPeer(id))
	}
	// A degraded core member is the last resort, which keeps a store outage from sending every follower into the core.
	for _, peer := range t.group.peers {
		if peer.parent.report.isInCore && t.now-peer.parent.reportedAt < silenceTimeout && !slices.Contains(u.candidates, peer) {
			u.candidates = append(u.candidates, peer)
		}
	}
}

func (t *tree) setParent(parent *peerState) {
	u := &t.upstream
	u.parent = parent
	if parent == nil {
		t.reads.setProber(t.group.self.ID)
		return
	}
	u.orphanedAt, u.changedAt, u.submitAt = distantFuture, t.now, t.now
	u.view, u.viewAt = parent.parent.report.view, parent.parent.reportedAt
	t.reads.setProber(parent.ID)
	t.expediteOwnBatches()
	t.counters.ParentChangeCount++
}

// queryCandidates asks the members that could be a better parent than the present one.
func (t *tree) queryCandidates(state parentState) {
	u := &t.upstream
	candidates, interval := u.candidates, heartbeatInterval
	switch {
	// A missing entry needs the statements of several peers.
	case state == parentDetached, t.checker.IsNextEntryMissing():
	case state == parentHealthy:
		if index := slices.Index(candidates, u.parent); index >= 0 {
			candidates, interval = candidates[:index], preferredQueryInterval
		}
	case u.parent.parent.report.state == parentDegraded:
		interval = degradedQueryInterval
	}
	if len(candidates) == 0 || !t.isDue(u.queriedAt+interval) {
		return
	}
	u.queriedAt = t.now
	for _, candidate := range candidates {
		if candidate != u.parent {
			t.sendReport(candidate, followerReport{})
		}
	}
}

func (t *tree) sendReport(receiver *peerState, report followerReport) {
	report.sentAt, receiver.parent.askedAt = t.now, min(receiver.parent.askedAt, t.now)
	t.scheduleStep(t.now + minReplyTimeout)
	t.sendTo(receiver.ID, report)
}

func (t *tree) handleParentReport(sender *peerState, m parentReport) {
	if !t.role.isFollower {
		t.addContacts(m.view.coreIDs)
		return
	}
	l := &sender.parent
	if l.askedAt == distantFuture {
		return // A duplicate, or a referral that was sent while this member was in the core.
	}
	sample, maxSample := t.now-m.reportSentAt, maxRoundTripSample
	if t.observeDistance(sender, sample, true); sender.distance.IsRemote() {
		maxSample += sender.distance.GetRoundTrip()
	}
	l.observeRoundTrip(min(max(sample, 1), maxSample))
	if m.committed > l.report.committed {
		l.advancedAt = t.now
	}
	l.report, l.reportedAt, l.askedAt, sender.committed = m, t.now, distantFuture, m.committed
	if u := &t.upstream; sender == u.parent {
		if m.state != parentDetached {
			u.view, u.viewAt = m.view, t.now
		}
		t.window.observeOccupied(m.committed)
	}
	t.relay.requestEntries(sender.ID, m.committed, sender == t.upstream.parent)
}

// handleOpening times the next submission to arrive just before the parent passes batches on.
// The racers therefore wait for no follower, and a follower cuts one batch for each position.
func (t *tree) handleOpening(sender *peerState, m opening) {
	if u := &t.upstream; sender == u.parent && m.position > u.timedPosition {
		u.timedPosition = m.position
		u.hasSubmitted, u.isOvertaken = false, !u.hasSubmitted && t.now < u.submitAt
		u.cutInterval = min(m.cutDelay, time.Second)
		u.submitAt = t.now + u.cutInterval - sender.parent.roundTrip - sender.parent.deviation - submissionMargin
	}
}

// submitBatches sends the parent this member's records and those of its followers.
func (t *tree) submitBatches(hasDemand bool) {
	u := &t.upstream
	isOvertaken := u.isOvertaken
	u.isOvertaken = false
	if u.parent == nil || t.isBehind() {
		return
	}
	// The parent sees to a batch that it has received, so one is sent again only in case it was lost.
	isOverdue := func(batch *pooledBatch) bool {
		timeout := pacing.ComputeBackoff(2*t.host.describePace().putHedgeDelay, batch.submissionCount) + 2*t.getQueueDelay() + u.parent.distance.GetRoundTrip()
		if batch.claimCount > 0 {
			timeout += silenceTimeout
		}
		return len(batch.Payload) > 0 && batch.isPending(t.now) && t.isDue(batch.sentAt+timeout)
	}
	if !hasDemand && !slices.ContainsFunc(t.pool.ownBatches, isOverdue) || !isOvertaken && !t.isDue(u.submitAt) {
		return
	}
	var batches []logformat.Batch
	for _, batch := range t.pool.ownBatches {
		if isOverdue(batch) && logformat.EstimateEncodedBytes(batches) < targetEntryBytes {
			batch.sentAt, batch.submissionCount = t.now, batch.submissionCount+1
			batches = append(batches, batch.Batch)
		}
	}
	// A follower cuts no token. One could reach a copy of its process, which candidate rules out.
	batches = append(batches, t.host.cutWaitingBatches(t.window.frontier+1)...)
	t.sendTo(u.parent.ID, submission{t.adoptSubmissions(batches, t.window.frontier+1)})
	if !isOvertaken {
		// The opening that this causes sets the time again.
		u.hasSubmitted, u.submitAt = true, t.now+max(u.cutInterval, t.host.describePace().interval)+u.parent.parent.roundTrip
	}
}

// expediteOwnBatches has the batches that may not have reached the racers sent again at once, because their path has changed.
func (t *tree) expediteOwnBatches() {
	// The racers that have held a batch for longer may have left the core.
	maxAge := racerTimeout + 2*t.host.describePace().putHedgeDelay + 2*t.getQueueDelay()
	for _, batch := range t.pool.ownBatches {
		if batch.claimCount == 0 || t.now-batch.createdAt > maxAge {
			batch.sentAt = distantPast
		}
	}
}

// poolUpdate pools the batches only to assemble entries. They may be tokens of a copy of this process.
func (t *tree) poolUpdate(batches []logformat.Batch) {
	for _, batch := range batches {
		switch pooled := t.pool.byID[batch.ID]; {
		case pooled != nil:
			t.observeReturn(pooled)
		case t.host.hasRoomFor(t.window.frontier):
			t.host.addToPool(&pooledBatch{Batch: batch, target: t.window.frontier, createdAt: t.now, isPassive: true})
		}
	}
	t.downstream.scheduleUpdate(t.now)
}

// observeReturn takes a batch that the racers are known to have. If this follower has submitted it, its followers learn the same.
func (t *tree) observeReturn(batch *pooledBatch) {
	if (batch.isOwn || batch.isAdopted) && batch.claimCount == 0 && t.role.isFollower {
		batch.claimCount = 1
		t.downstream.queueBatch(batch.Batch)
	}
}

// reliesOnParent reports whether another member looks for the entries of positions that may be vacant.
func (t *tree) reliesOnParent() bool {
	return t.upstream.parent != nil
}
