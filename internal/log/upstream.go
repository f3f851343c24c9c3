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
	// candidates are the possible parents, the preferred one first.
	candidates []*peerState
	queriedAt  time.Duration
	// view is from the parent's report at viewAt.
	view         groupView
	viewAt       time.Duration
	vacancyCount int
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
	// askedAt is when the oldest unanswered followerReport was sent, or distantFuture.
	askedAt time.Duration
	// roundTrip is the smoothed time until a parentReport, and deviation its mean deviation.
	roundTrip, deviation time.Duration
}

func (l *parentLink) observeRoundTrip(sample time.Duration) {
	sample = min(max(sample, 1), maxRoundTripSample)
	if l.roundTrip == 0 {
		l.roundTrip = sample
	}
	l.deviation += ((sample - l.roundTrip).Abs() - l.deviation) / offerSmoothing
	l.roundTrip += (sample - l.roundTrip) / offerSmoothing
}

// isLate reports whether the parent's answers take much longer than proposals do within the core.
func (u *upstream) isLate() bool {
	return pacing.PeerDelay(u.parent.parent.roundTrip).IsLate(u.view.usualDelay)
}

// getParentState returns what peer is worth as this member's parent.
func (p *protocol) getParentState(peer *peerState) parentState {
	l, queueDelay := &peer.parent, p.getQueueDelay()
	switch {
	case peer.isRefuted, p.now-l.reportedAt >= linkTimeout+queueDelay, !l.report.isInCore && peer.ID > p.group.self.ID:
		return parentDetached
	case l.askedAt != distantFuture && p.isDue(l.askedAt+minReplyTimeout+4*l.roundTrip+queueDelay):
		return min(l.report.state, parentDegraded)
	}
	return l.report.state
}

// updateUpstream selects the parent, and sends the reports and queries that are due.
func (p *protocol) updateUpstream() {
	u := &p.upstream
	isReportDue := p.isDue(p.nextHeartbeatAt)
	if isReportDue || u.candidates == nil {
		p.listCandidates()
	}
	var best *peerState
	bestState := parentDetached
	for _, candidate := range u.candidates {
		if state := p.getParentState(candidate); state > bestState {
			best, bestState = candidate, state
		}
	}
	if u.parent != nil {
		// Changing to another degraded parent gains nothing, and a change costs more the more batches are under way.
		state := p.getParentState(u.parent)
		isSettled := state == bestState && state < parentHealthy || p.now < u.changedAt+dwellFactor*p.getQueueDelay()
		if state > bestState || isSettled && state > parentDetached {
			best, bestState = u.parent, state
		}
	}
	if best != u.parent {
		if u.parent != nil {
			p.sendReport(u.parent, followerReport{})
		}
		p.setParent(best)
		isReportDue = true
	}
	if best == nil {
		u.orphanedAt = min(u.orphanedAt, p.now)
	}
	if isReportDue {
		p.nextHeartbeatAt = p.now + heartbeatInterval
		p.scheduleStep(p.nextHeartbeatAt)
		if best != nil {
			p.sendReport(best, followerReport{
				isAttached: true, committed: p.committed, memberCount: 1 + p.downstream.memberCount, donatedPercent: p.computeDonatedPercent(),
				writeRate: p.sumWriteRates(),
			})
		}
	}
	p.queryCandidates(bestState)
}

func (p *protocol) listCandidates() {
	u, self := &p.upstream, topology.Member{ID: p.group.self.ID, Zone: p.group.self.Zone}
	core := p.listViewedCore()
	u.vacancyCount = topology.CountVacancies(core, self.Zone, p.tuning.CoreSize)
	u.candidates = []*peerState{}
	for _, id := range topology.ListParents(self, core, p.group.zoneMembers, p.getFanOut()) {
		u.candidates = append(u.candidates, p.group.findPeer(id))
	}
	// A degraded core member is the last resort, which keeps a store outage from sending every follower into the core.
	for _, peer := range p.group.peers {
		if peer.parent.report.isInCore && p.now-peer.parent.reportedAt < silenceTimeout && !slices.Contains(u.candidates, peer) {
			u.candidates = append(u.candidates, peer)
		}
	}
}

func (p *protocol) setParent(parent *peerState) {
	u := &p.upstream
	u.parent = parent
	if parent == nil {
		p.setProber(p.group.self.ID)
		return
	}
	u.orphanedAt, u.changedAt, u.submitAt = distantFuture, p.now, p.now
	u.view, u.viewAt = parent.parent.report.view, parent.parent.reportedAt
	p.setProber(parent.ID)
	p.expediteOwnBatches()
	p.counters.ParentChangeCount++
}

// queryCandidates asks the members that could be a better parent than the present one.
func (p *protocol) queryCandidates(state parentState) {
	u := &p.upstream
	candidates, interval := u.candidates, heartbeatInterval
	switch {
	// A missing entry needs the statements of several peers.
	case state == parentDetached, p.checker.IsNextEntryMissing():
	case state == parentHealthy:
		if index := slices.Index(candidates, u.parent); index >= 0 {
			candidates, interval = candidates[:index], preferredQueryInterval
		}
	case u.parent.parent.report.state == parentDegraded:
		interval = degradedQueryInterval
	}
	if len(candidates) == 0 || !p.isDue(u.queriedAt+interval) {
		return
	}
	u.queriedAt = p.now
	for _, candidate := range candidates {
		if candidate != u.parent {
			p.sendReport(candidate, followerReport{})
		}
	}
}

func (p *protocol) sendReport(receiver *peerState, report followerReport) {
	report.sentAt, receiver.parent.askedAt = p.now, min(receiver.parent.askedAt, p.now)
	p.scheduleStep(p.now + minReplyTimeout)
	p.sendTo(receiver.ID, report)
}

func (p *protocol) handleParentReport(sender *peerState, m parentReport) {
	if !p.role.isFollower {
		p.addContacts(m.view.coreIDs)
		return
	}
	l := &sender.parent
	if l.askedAt == distantFuture {
		return // A duplicate, or a referral that was sent while this member was in the core.
	}
	l.observeRoundTrip(p.now - m.reportSentAt)
	l.report, l.reportedAt, l.askedAt, sender.committed = m, p.now, distantFuture, m.committed
	if u := &p.upstream; sender == u.parent {
		if m.state != parentDetached {
			u.view, u.viewAt = m.view, p.now
		}
		p.occupiedThrough = max(p.occupiedThrough, m.committed)
	}
	p.requestEntries(sender.ID, m.committed)
}

// handleOpening times the next submission to arrive just before the parent passes batches on.
// The racers therefore wait for no follower, and a follower cuts one batch for each position.
func (p *protocol) handleOpening(sender *peerState, m opening) {
	if u := &p.upstream; sender == u.parent && m.position > p.opener.highestOpen {
		u.hasSubmitted, u.isOvertaken = false, !u.hasSubmitted && p.now < u.submitAt
		u.cutInterval = min(m.cutDelay, time.Second)
		u.submitAt = p.now + u.cutInterval - sender.parent.roundTrip - sender.parent.deviation - submissionMargin
	}
	if p.role.isFollower {
		p.observeOpening(m.position)
	}
}

// submitBatches sends the parent this member's records and those of its followers.
func (p *protocol) submitBatches(hasDemand bool) {
	u := &p.upstream
	isOvertaken := u.isOvertaken
	u.isOvertaken = false
	if u.parent == nil || p.frontier >= p.committed+logformat.ClaimWindow {
		return
	}
	// The parent sees to a batch that it has received, so one is sent again only in case it was lost.
	isOverdue := func(batch *pooledBatch) bool {
		timeout := pacing.ComputeBackoff(2*p.health.putLatency.getHedgeDelay(), batch.submissionCount) + 2*p.getQueueDelay()
		if batch.claimCount > 0 {
			timeout += silenceTimeout
		}
		return len(batch.Payload) > 0 && batch.isPending(p.now) && p.isDue(batch.sentAt+timeout)
	}
	if !hasDemand && !slices.ContainsFunc(p.pool.ownBatches, isOverdue) || !isOvertaken && !p.isDue(u.submitAt) {
		return
	}
	var batches []logformat.Batch
	for _, batch := range p.pool.ownBatches {
		if isOverdue(batch) && logformat.EstimateEncodedBytes(batches) < targetEntryBytes {
			batch.sentAt, batch.submissionCount = p.now, batch.submissionCount+1
			batches = append(batches, batch.Batch)
		}
	}
	// A follower cuts no token. One could reach a copy of its process, which candidate rules out.
	for _, open := range p.intake.takeBatches(p.now) {
		batches = append(batches, p.cutBatch(open, p.frontier+1).Batch)
	}
	p.sendTo(u.parent.ID, submission{p.adoptSubmissions(batches, p.frontier+1)})
	if !isOvertaken {
		// The opening that this causes sets the time again.
		u.hasSubmitted, u.submitAt = true, p.now+max(u.cutInterval, p.budget.plan.Interval)+u.parent.parent.roundTrip
	}
}

// expediteOwnBatches has the batches that may not have reached the racers sent again at once, because their path has changed.
func (p *protocol) expediteOwnBatches() {
	// The racers that have held a batch for longer may have left the core.
	maxAge := racerTimeout + 2*p.health.putLatency.getHedgeDelay() + 2*p.getQueueDelay()
	for _, batch := range p.pool.ownBatches {
		if batch.claimCount == 0 || p.now-batch.createdAt > maxAge {
			batch.sentAt = distantPast
		}
	}
}

// handleUpdate pools the batches only to assemble entries. They may be tokens of a copy of this process.
func (p *protocol) handleUpdate(m update) {
	for _, batch := range m.batches {
		switch pooled := p.pool.byID[batch.ID]; {
		case pooled != nil && (pooled.isOwn || pooled.isAdopted) && pooled.claimCount == 0 && p.role.isFollower:
			// The batch has returned from the core, so the racers have it. The followers learn the same.
			pooled.claimCount = 1
			p.downstream.observeBatch(batch)
		case pooled == nil && p.hasRoomFor(p.frontier):
			p.addToPool(&pooledBatch{Batch: batch, target: p.frontier, createdAt: p.now, isPassive: true})
		}
	}
	p.downstream.scheduleUpdate(p.now)
	p.assembleEntries()
	for _, a := range m.announcements {
		p.handleAnnouncement(a)
	}
}

// reliesOnParent reports whether another member looks for the entries of positions that may be vacant.
func (p *protocol) reliesOnParent() bool {
	return p.upstream.parent != nil
}
