package log

import (
	"cmp"
	"slices"
	"time"

	"github.com/nilvane/tailrace/internal/log/flow"
	"github.com/nilvane/tailrace/internal/log/logformat"
)

const (
	// maxUploadTime and minUploadBytes bound redundant claims. See hasRoomForRedundantClaim.
	maxUploadTime  = 500 * time.Millisecond
	minUploadBytes = 128 << 10
	// maxContendedBatchBytes lets computeMaxClaimBytes divide a window, because a batch cannot be divided once it is cut.
	maxContendedBatchBytes = 64 << 10
	// contendedPositionCount positions share a window beside foreign claimants, which wait only briefly for an upload.
	contendedPositionCount = 4
	// minBypassBytes of PriorityLimited may be in flight beside the smallest window.
	minBypassBytes = 4 << 10
)

// peerFlow is what flow control knows of one peer.
type peerFlow struct {
	flow.Link
	report     queueReport
	reportedAt time.Duration
	// backlogs were received at backlogsReportedAt.
	backlogs           backlogReport
	backlogsReportedAt time.Duration
	// hasReportedQueue means that the last report to the peer showed one, so its end is reported too.
	hasReportedQueue bool
	// receivedAt is when any message last arrived over the direct link.
	receivedAt time.Duration
	// isFull means that the link is so much slower than the group's that it takes no bulk data.
	isFull bool
}

func (f *peerFlow) getReport(now time.Duration) queueReport {
	if !flow.IsCurrent(f.report.getMaxDelay(), now-f.reportedAt) {
		return queueReport{}
	}
	return f.report
}

func (f *peerFlow) getBacklogReport(now time.Duration) queueReport {
	queues, backlogs := f.getReport(now), f.backlogs
	if !flow.IsCurrent(queues.getMaxDelay(), now-f.backlogsReportedAt) {
		return queues
	}
	return queueReport{min(queues.linkDelay, backlogs.linkDelay), min(queues.memberDelay, backlogs.memberDelay), min(queues.treeDelay, backlogs.treeDelay)}
}

// delaySource selects the queue delays or the backlog delays.
type delaySource struct {
	getLinkDelay func(*flow.Link, time.Duration) time.Duration
	getReport    func(*peerFlow, time.Duration) queueReport
}

var (
	queueDelays   = delaySource{(*flow.Link).GetQueueDelay, (*peerFlow).getReport}
	backlogDelays = delaySource{(*flow.Link).GetBacklogDelay, (*peerFlow).getBacklogReport}
)

// flowControl applies package flow. The queue delay that it measures extends every timeout that would send data again, and
// stops redundant transfers. The backlog delay sizes the window of this member's batches, reduces the racers to one, and narrows the trees.
type flowControl struct {
	*stepContext
	group  *group
	tree   *tree
	health *storeHealth

	window    flow.Window
	store     flow.StoreLink
	downloads flow.CopyMeter
	// shared is the queue delay of the whole group, and own is at least that. It includes this member's links.
	shared, own flow.Level
	// sharedBacklog and ownBacklog are the backlog delays in them.
	sharedBacklog, ownBacklog flow.Level
	attribution               flow.Attribution
	sampledAt                 time.Duration
}

// update measures the links, and tells the peers.
func (f *flowControl) update(storeDelay time.Duration) {
	f.sampledAt = f.now
	for _, peer := range f.group.peers {
		peer.flow.isFull = peer.flow.IsFull(f.shared.GetDelay())
		if f.now-peer.flow.receivedAt < silenceTimeout && peer.flow.AddMark(f.now) {
			f.sendTo(peer.ID, linkMark{sentAt: f.now})
			if peer.flow.NeedsPing(f.now) {
				peer.flow.ObservePing(f.now)
				f.sendTo(peer.ID, linkMark{sentAt: f.now, isPing: true})
			}
		}
	}
	queues, sharedDelay := f.measureDelays(queueDelays, storeDelay)
	backlogs, sharedBacklog := f.measureDelays(backlogDelays, storeDelay)
	if parent := f.tree.upstream.parent; parent != nil {
		// The link from the parent carries the whole log, of which the windows below it are a small part. So only a long delay on that path counts.
		backlogs.memberDelay = max(parent.flow.GetBacklogDelay(f.now), max(sharedDelay, queues.memberDelay)-flow.MaxExternalDelay)
		queues.memberDelay = max(queues.memberDelay, parent.flow.GetQueueDelay(f.now), sharedBacklog)
	} else {
		f.sendReports(f.group.members[1:], queues, backlogs)
		if f.attribution.Update(sharedBacklog, sharedDelay, f.now) {
			backlogs, sharedBacklog = queues, sharedDelay
		}
	}
	f.shared.Update(sharedDelay, f.now)
	f.own.Update(max(sharedDelay, queues.memberDelay), f.now)
	f.sharedBacklog.Update(sharedBacklog, f.now)
	f.ownBacklog.Update(max(sharedBacklog, backlogs.memberDelay), f.now)
	f.health.isQueued, f.group.queueMargin = f.own.IsCongested(), f.getMargin()
	f.sendReports(f.tree.downstream.followers, queueReport{memberDelay: f.own.GetDelay()}, queueReport{memberDelay: f.ownBacklog.GetDelay()})
}

// measureDelays returns this member's delays, and the one that limits the whole group.
func (f *flowControl) measureDelays(source delaySource, storeDelay time.Duration) (report queueReport, sharedDelay time.Duration) {
	// The link to a distant region is not this member's, and must not slow the writes of the others.
	isDistant := func(peer *peerState) bool { return f.group.compareDistance(peer) > 0 }
	if near := slices.DeleteFunc(slices.Clone(f.tree.downstream.followers), isDistant); len(near) > 1 {
		report.treeDelay = f.measureSharedDelay(source, near)
	}
	if parent := f.tree.upstream.parent; parent != nil {
		report.memberDelay = f.measureSharedDelay(source, []*peerState{parent})
		return report, source.getReport(&parent.flow, f.now).memberDelay
	}
	report.memberDelay = max(f.measureSharedDelay(source, f.group.members[1:]), storeDelay)
	return report, f.combineCoreReports(source, report)
}

// measureSharedDelay returns the delay of most links with peers, each in its slower direction.
func (f *flowControl) measureSharedDelay(source delaySource, peers []*peerState) time.Duration {
	delays := make([]time.Duration, 0, 16)
	for _, peer := range peers {
		peer = cmp.Or(peer.link.via, peer)
		delays = append(delays, max(source.getLinkDelay(&peer.flow.Link, f.now), source.getReport(&peer.flow, f.now).linkDelay))
	}
	return flow.ComputeSharedDelay(delays)
}

// combineCoreReports returns the delay of most core members, or that of two parents. Parents
// upload the most, so their links fill first, but the followers of a single slow one can leave it.
func (f *flowControl) combineCoreReports(source delaySource, own queueReport) time.Duration {
	memberDelays, treeDelays := []time.Duration{own.memberDelay}, []time.Duration{0, own.treeDelay}
	for _, peer := range f.group.members[1:] {
		report := source.getReport(&peer.flow, f.now)
		memberDelays, treeDelays = append(memberDelays, report.memberDelay), append(treeDelays, report.treeDelay)
	}
	slices.Sort(treeDelays)
	return max(flow.ComputeSharedDelay(memberDelays), treeDelays[len(treeDelays)-2])
}

func (f *flowControl) sendReports(receivers []*peerState, queues, backlogs queueReport) {
	for _, peer := range receivers {
		queues.linkDelay, backlogs.linkDelay = peer.flow.GetQueueDelay(f.now), peer.flow.GetBacklogDelay(f.now)
		if queues.getMaxDelay() >= flow.CongestionDelay/2 {
			f.sendTo(peer.ID, backlogReport(backlogs))
		}
		hasQueue := queues.getMaxDelay() >= flow.JitterDelay
		if hasQueue || peer.flow.hasReportedQueue {
			f.sendTo(peer.ID, queues)
		}
		peer.flow.hasReportedQueue = hasQueue
	}
}

func (f *flowControl) handleMessage(sender *peerState, received message) {
	switch m := received.(type) {
	case linkMark:
		f.sendTo(sender.ID, markAcknowledgement(m))
	case markAcknowledgement:
		if m.isPing {
			sender.flow.ObservePingAnswer(m.sentAt, f.now)
		} else {
			sender.flow.ObserveAcknowledgement(m.sentAt, f.now)
		}
	case queueReport:
		sender.flow.report, sender.flow.reportedAt = m, f.now
	case backlogReport:
		sender.flow.backlogs, sender.flow.backlogsReportedAt = m, f.now
	}
}

// getMargin returns how long bulk data may still be queued when it would have arrived over idle links.
func (f *flowControl) getMargin() time.Duration { return f.own.GetMargin() }

// getInboundMargin is getMargin for a batch of a peer. It is short unless some peer reports a queue toward this
// member, because the batch has then probably been dropped at a full link.
func (f *flowControl) getInboundMargin() time.Duration {
	margin := f.getMargin()
	if margin == 0 || f.tree.isFollower() {
		return margin
	}
	for _, peer := range f.group.members[1:] {
		if peer.flow.getReport(f.now).linkDelay >= flow.TargetDelay {
			return margin
		}
	}
	return min(margin, 3*flow.TargetDelay)
}

// flight describes this member's uncommitted batches. age is that of the oldest one in the window.
type flight struct {
	windowBytes, urgentBytes int
	age                      time.Duration
}

func (p *protocol) measureFlight() (f flight) {
	for _, batch := range p.pool.ownBatches {
		switch {
		case batch.recordBytes == 0 || !batch.isUncommitted(p.committed, p.now):
		case batch.isUrgent:
			f.urgentBytes += batch.recordBytes
		default:
			f.windowBytes, f.age = f.windowBytes+batch.recordBytes, max(f.age, p.now-batch.cutAt)
		}
	}
	return f
}

func (p *protocol) computeIntakeLimits() intakeLimits {
	// A window holds several batches, so that it drains and fills evenly.
	halfWindow, sent := p.flow.window.GetSize()/2, p.measureFlight()
	batchBytes, positionBytes := p.bodyLimit.limitBatchBytes(min(halfWindow, targetBatchBytes), p.now), min(2*halfWindow, targetBatchBytes)
	if p.hasForeignClaimants() {
		batchBytes, positionBytes = min(batchBytes, maxContendedBatchBytes), min(positionBytes, p.flow.window.GetSize()/contendedPositionCount)
	}
	return intakeLimits{
		batchBytes: batchBytes, positionBytes: positionBytes, isBulkHeld: p.flow.own.IsCongested() || p.computeSendableBytes() <= 0,
		bypassBytes: max(halfWindow, minBypassBytes) - sent.urgentBytes, excessBytes: max(sent.windowBytes-max(4*halfWindow, minUploadBytes), 0),
	}
}

// updateFlowControl acts once in each flow.SampleInterval. It needs no timer, because heartbeats cause steps.
func (p *protocol) updateFlowControl() {
	if p.now-p.flow.sampledAt < flow.SampleInterval {
		return
	}
	p.health.decaySlowdown(p.now-p.flow.sampledAt, p.now)
	uploadDelay := p.measureUploadDelay()
	sent := p.measureFlight()
	if p.flow.window.IsStalled(sent.age) {
		p.flow.window.ObserveStall(sent.windowBytes, p.now)
	}
	p.flow.update(max(uploadDelay, p.measureDownloadDelay()))
	for _, peer := range p.group.mesh {
		// A foreign claimant may still receive this member's batches, and both would upload them.
		if _, isClaimant := p.contention.seenAt[peer.ID]; isClaimant && !peer.isInGroup(p.now) {
			peer.flow.isFull = true
		}
	}
	p.flow.window.Adjust(flow.Sample{
		Links: &p.flow.ownBacklog, InFlightBytes: sent.windowBytes, MemberCount: p.budget.peerCount + 1, LogBytesPerSecond: p.growth.bytesPerSecond,
	}, p.now)
}

// measureUploadDelay returns the queue delay of the link to the store.
func (p *protocol) measureUploadDelay() time.Duration {
	dueAt := distantFuture
	if byteCount, startedAt := p.measureUploads(); byteCount >= flow.BulkBytes {
		dueAt = startedAt + 2*p.health.putLatency.getHedgeDelay()
	}
	if p.hasForeignClaimants() && p.checker.CanClaim(p.frontier+1) {
		// They fill the position of a slow upload before it is overdue, so the batch is uploaded again and again.
		// The link is not the reason while this member may not claim, or loses races although its uploads are fast.
		for _, batch := range p.pool.ownBatches {
			if len(batch.Payload) >= flow.BulkBytes && batch.claimCount >= maxSpeculativeClaims/2 && batch.isPending(p.now) {
				dueAt = min(dueAt, max(batch.createdAt, p.health.resumedAt, p.flow.store.GetFastUploadTime())+flow.MaxDelay+p.health.putLatency.p5)
			}
		}
	}
	return max(p.flow.store.GetQueueDelay(p.health.roundTrip.mean, p.now), p.flow.store.GetOverdueTime(dueAt))
}

// measureUploads returns the size of this member's unanswered claims of vacant positions, and when the first of them started.
// Claims from before the end of a stall are lost, or have been uploaded.
func (p *protocol) measureUploads() (byteCount int, startedAt time.Duration) {
	startedAt = distantFuture
	for position := p.occupiedThrough + 1; position <= min(p.frontier, p.committed+logformat.ClaimWindow); position++ {
		if s := p.slots[position]; s != nil && !s.isOccupied && s.claims.inFlightCount > 0 && s.claims.lastSentAt >= p.health.resumedAt {
			byteCount, startedAt = byteCount+s.claims.inFlightCount*s.uploadBytes, min(startedAt, max(s.claims.busySince, p.health.resumedAt))
		}
	}
	return byteCount, startedAt
}

// computeSendableBytes returns the room in the window. Any positive room admits a whole batch.
func (p *protocol) computeSendableBytes() int {
	isContended := p.hasForeignClaimants()
	if (isContended || p.flow.ownBacklog.HadQueue()) && !p.isDue(p.flow.window.GetSendTime()) {
		return 0
	}
	room := p.flow.window.GetSize() - p.measureFlight().windowBytes
	if isContended {
		return min(room, p.flow.window.GetSize()/contendedPositionCount)
	}
	return room
}

// hasSendableRecords reports whether a position would take any of the records that wait.
func (p *protocol) hasSendableRecords(waiting demand) bool {
	if waiting.hasBulkRecords {
		if p.computeSendableBytes() > 0 {
			return true
		}
		p.flow.window.ObserveBacklog(p.now)
	}
	return waiting.hasUrgentRecords
}

// releaseWindow takes this member's batches in a committed entry out of its window.
func (p *protocol) releaseWindow(s *slot) {
	for _, batch := range s.entry.Batches {
		if pooled := p.pool.byID[batch.ID]; pooled != nil && pooled.recordBytes > 0 && !pooled.isUrgent {
			p.flow.window.ObserveCommit(pooled.recordBytes, p.now-pooled.cutAt)
			pooled.recordBytes = 0
		}
	}
}

// computeMaxClaimBytes returns the size beyond which a claim takes no further batch. Foreign claimants
// do not wait for a slow upload, so on congested links the size halves with each claim that has not committed a batch.
func (p *protocol) computeMaxClaimBytes() int {
	if !p.flow.own.IsCongested() || !p.hasForeignClaimants() {
		return targetEntryBytes
	}
	claimCount := 0
	for _, batch := range p.pool.ownBatches {
		if batch.isPending(p.now) {
			claimCount = max(claimCount, batch.claimCount)
		}
	}
	return max(min(p.flow.window.GetSize()*p.tree.countGroupMembers(), targetEntryBytes)>>claimCount, flow.BulkBytes)
}

// isPrefixStalled reports whether further positions would only add to the delay of an overdue one, before which they cannot commit. Their claims
// would carry its bulk data again. If no member reaches the store, they would stay vacant, and later need the retry budget.
func (p *protocol) isPrefixStalled() bool {
	isUnreachable := !p.writes.canReachStore() && !p.group.hasClaimingPeer()
	return (p.pool.undecidedBytes >= flow.BulkBytes || isUnreachable) && p.isPrefixOverdue(p.flow.getMargin())
}

// isPrefixOverdue reports whether the position that blocks the log has been open for longer than hedges and margin explain.
func (p *protocol) isPrefixOverdue(margin time.Duration) bool {
	s := p.slots[p.occupiedThrough+1]
	return s != nil && s.isOpen && p.now-s.openedAt > p.health.getStallDelay()+margin
}

// hasRoomForRedundantClaim reports whether this member may upload s although another claim of it is known.
// Only a repeated claim of the position that blocks the committed prefix is exempt from hasRoomForCopies, so that lost requests cannot stop the log.
func (p *protocol) hasRoomForRedundantClaim(s *slot) bool {
	if s.claims.inFlightCount > 0 && !p.flow.store.Uploads.AllowsCopies(s.uploadBytes, p.now) && !p.isDue(s.claims.lastSentAt+p.getResolveDelay(s)) {
		return false
	}
	if s.position <= p.occupiedThrough+1 {
		// The copies share one link, so each delays the others.
		delay := p.health.putLatency.p5
		if p.flow.own.IsCongested() && s.uploadBytes >= flow.BulkBytes {
			delay = flow.MaxDelay / 2 << min(s.claims.inFlightCount, 4)
		}
		if s.claims.inFlightCount == 0 || p.isDue(s.claims.lastSentAt+delay) {
			return true
		}
	}
	return p.hasRoomForCopies()
}

// isInUndecidedClaim reports whether batch is bulk data, and one of the claims of its target may still commit it.
func (p *protocol) isInUndecidedClaim(batch *pooledBatch) bool {
	s := p.slots[batch.target]
	return len(batch.Payload) >= flow.BulkBytes && s.isUndecided() && s.announcement == nil &&
		slices.ContainsFunc(s.claimedBatchIDs, func(ids []logformat.BatchID) bool { return slices.Contains(ids, batch.ID) })
}

// hasRoomForCopies reports whether this member's uploads in flight are within what the log has recently
// committed in maxUploadTime. On congested links it must have none.
func (p *protocol) hasRoomForCopies() bool {
	byteCount, _ := p.measureUploads()
	if p.flow.own.IsCongested() {
		return byteCount == 0
	}
	return byteCount < max(int(p.growth.bytesPerSecond*maxUploadTime.Seconds()), minUploadBytes)
}

// isSaturatedAlone reports whether this member's links are full, and a peer with free ones can claim instead.
// Followers would join the core to replace it, which adds to the load.
func (p *protocol) isSaturatedAlone() bool {
	return p.flow.ownBacklog.IsSaturated() && !p.flow.sharedBacklog.IsSaturated() && p.group.hasClaimingPeer() && p.budget.snapshot.FollowerCount == 0
}
