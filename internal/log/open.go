package log

import (
	"time"

	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/log/pacing"
)

// batchLifetime is the distance in log time from a batch's creation to its expiry.
const batchLifetime = 30 * time.Second

// maxSpeculativeClaims claims may hold a batch before it waits for the outcome at
// its target. Without a limit, delay makes entries larger, which adds to the delay.
const maxSpeculativeClaims = 8

// maxIdleWriteRate is the records per second up to which fewer than 1% of the peers' writes coincide with an opening.
const maxIdleWriteRate = 2

// opener paces the opening of positions. Whichever member of a group first has
// something to write opens the next position, and its proposal makes the others
// cut their batches for the same position, so the group needs no common clock.
type opener struct {
	lastOpenAt time.Duration
	// pacedUntil follows the plan's Interval, and overlapPacedUntil its OverlapInterval.
	pacedUntil, overlapPacedUntil time.Duration
	// highestOpen is the highest position that the group has opened.
	highestOpen uint64
	// provenAt is when an identity proof last covered further writes, whose responses may have waited for it.
	provenAt time.Duration
}

// hasLoad reports whether a position is open, or was a moment ago.
func (p *protocol) hasLoad() bool {
	return p.now-p.opener.lastOpenAt < claimGracePeriod/2 || p.frontier > p.committed
}

// getLastResponseTime returns when the log last let a member answer a write.
func (p *protocol) getLastResponseTime() time.Duration {
	return max(p.writes.committedAt, p.opener.provenAt)
}

// markOpen records that the group races for s.
func (p *protocol) markOpen(s *slot) {
	if !s.isOpen {
		s.isOpen, s.openedAt = true, p.now
		s.isSequential = s.position == p.committed+1 && p.budget.snapshot.IsSequential(p.now-p.getLastResponseTime())
		s.isPlanned = !s.isHole && p.budget.acquireOpening()
		s.rank, s.usedClaimOffset = pacing.ComputeRank(p.budget.snapshot.Members, p.group.self.ID, s.position), p.contention.claimOffset
	}
}

// observeOpening records that a member of the group has proposed for position.
func (p *protocol) observeOpening(position uint64) {
	if s := p.getSlot(position); s != nil {
		p.markOpen(s)
	}
	p.frontier = max(p.frontier, position)
	if position > p.opener.highestOpen {
		p.opener.highestOpen, p.opener.lastOpenAt = position, p.now
		p.schedule.ObserveOpening(position, p.now)
		p.opener.pacedUntil = max(p.opener.pacedUntil, p.now+p.budget.plan.Interval)
		p.opener.overlapPacedUntil = p.budget.plan.AdvanceOverlap(p.opener.overlapPacedUntil, p.now)
		p.group.expectProposals()
		p.tree.forwardOpening(position)
	}
}

// openPosition joins a position that a peer has opened, or opens the next one
// if this member or a follower has something to write.
func (p *protocol) openPosition(hasDemand bool, requestedEpoch uint64) {
	limit := p.committed + logformat.ClaimWindow
	if target := p.opener.highestOpen; target > max(p.group.self.proposedThrough, p.committed) {
		if target <= limit {
			p.propose(target, requestedEpoch)
		}
		return
	}
	if p.schedule.IsActive() {
		p.openScheduledPosition(requestedEpoch)
		return
	}
	if p.frontier >= limit || p.isPrefixStalled() || !hasDemand && !p.hasBatchToRepropose() || !p.isDue(p.opener.pacedUntil) {
		return
	}
	if plan := &p.budget.plan; p.frontier > p.committed && plan.OverlapInterval > plan.Interval && !p.isDue(p.opener.overlapPacedUntil) {
		return
	}
	if p.frontier == p.committed && !p.isDue(p.getLastResponseTime()+p.budget.snapshot.ComputeCommitDelay()) {
		return
	}
	// A random part of the claim offset keeps foreign groups from choosing the same positions.
	claimOffset := uint64(p.contention.claimOffset * (0.75 + p.random.Float64()/2))
	target := min(p.skipOccupied(max(p.frontier, p.occupiedThrough+claimOffset))+1, limit)
	isSoleWriter := p.isSoleWriter()
	p.observeOpening(target)
	p.propose(target, requestedEpoch)
	if s := p.slots[target]; s != nil && isSoleWriter {
		s.rank, s.skipsGathering = 0, true
	}
}

// isSoleWriter reports whether this member should claim the next position as it opens it, as its first racer.
// That saves the messages to the racers and back, and the announcement, but a peer's simultaneous write loses a round.
func (p *protocol) isSoleWriter() bool {
	var peerWriteRate uint64
	for _, peer := range p.group.members[1:] {
		peerWriteRate += peer.link.report.writeRate
	}
	return peerWriteRate <= maxIdleWriteRate && p.sumWriteRates() > maxIdleWriteRate && p.frontier == p.committed &&
		p.group.self.canClaim && !p.budget.snapshot.LacksLinkReport() && !p.flow.shared.IsCongested()
}

// observeFirstNotice moves the first claimant of s to the front of its racers, so that a sole writer replaces the last one.
func (p *protocol) observeFirstNotice(s *slot, claimantID uint64) {
	if len(s.claimedBatchIDs) == 0 && pacing.ComputeRank(p.budget.snapshot.Members, claimantID, s.position) > s.rank {
		s.rank++
	}
}

// needsReproposal reports whether a batch needs another position.
func (p *protocol) needsReproposal(batch *pooledBatch) bool {
	if !batch.isPending(p.now) {
		return false
	}
	s := p.slots[batch.target]
	if batch.claimCount >= maxSpeculativeClaims && s.isUndecided() && s.announcement == nil {
		return false
	}
	return !s.willCommit(batch.ID)
}

// hasBatchToRepropose ignores barrier tokens, because a probe is cheaper than a position.
func (p *protocol) hasBatchToRepropose() bool {
	for _, batch := range p.pool.ownBatches {
		if len(batch.Payload) > 0 && p.needsReproposal(batch) {
			return true
		}
	}
	return false
}

// propose cuts this member's batch for target and broadcasts it.
func (p *protocol) propose(target, requestedEpoch uint64) {
	var batches []logformat.Batch
	// Racers carry a late batch forward by themselves, so it is sent again only
	// once it has needed another position for so long that they probably never received it.
	for _, batch := range p.pool.ownBatches {
		if p.now-batch.sentAt > p.getReproposalDelay() && p.needsReproposal(batch) &&
			logformat.EstimateEncodedBytes(batches) < targetEntryBytes {
			batch.target, batch.sentAt = target, p.now
			batches = append(batches, batch.Batch)
		}
	}
	waiting := p.takeBatches()
	// A candidate needs a token of this member's own.
	if p.prefersFingerprints() || len(waiting) == 0 && p.barriers.needsToken(requestedEpoch) {
		waiting = append(waiting, p.createToken())
	}
	for _, open := range waiting {
		batches = append(batches, p.cutBatch(open, target).Batch)
	}
	batches = p.tree.adoptSubmissions(batches, target)
	p.group.self.proposedThrough = target
	if p.flow.own.IsCongested() && logformat.EstimateEncodedBytes(batches) > maxControlBytes {
		// The opening, the tokens and the urgent records overtake the bulk data.
		var small []logformat.Batch
		small, batches = splitSmallBatches(batches)
		p.group.broadcast(proposal{target: target, batches: small})
	}
	p.group.broadcastProposal(proposal{target: target, batches: batches}, p.growth.bytesPerSecond)
}

// splitSmallBatches selects batches that fit into one control message.
func splitSmallBatches(batches []logformat.Batch) (small, others []logformat.Batch) {
	for _, batch := range batches {
		if small = append(small, batch); logformat.EstimateEncodedBytes(small) > maxControlBytes {
			small, others = small[:len(small)-1], append(others, batch)
		}
	}
	return small, others
}

// getReproposalDelay returns how long after its proposal a batch that no racer claims is presumed lost.
func (p *protocol) getReproposalDelay() time.Duration {
	return p.health.putLatency.getHedgeDelay() + 2*max(p.flow.getMargin(), p.flow.own.GetDelay())
}

// takeBatches removes the urgent batches from the intake, and those that fit into the window.
func (p *protocol) takeBatches() []*openBatch {
	batches, bulkBytes, takenThrough := p.intake.takeBatches(min(p.computeSendableBytes(), targetBatchBytes), p.now)
	if p.cutThrough = takenThrough; bulkBytes > 0 {
		p.flow.window.ObserveSend(bulkBytes, p.now)
	}
	return batches
}

// cutBatch pools open, which is also a barrier token for the reads that wait.
func (p *protocol) cutBatch(open *openBatch, target uint64) *pooledBatch {
	batch := &pooledBatch{target: target, createdAt: open.createdAt, isOwn: true, cutAt: p.now, sentAt: p.now}
	batch.hasOrigin, batch.originID = true, p.group.self.ID
	batch.barrierEpoch = p.barriers.sealTokenEpoch()
	batch.Batch = logformat.Batch{
		ID:        logformat.BatchID{Incarnation: p.incarnation, Sequence: open.sequence},
		ExpiresAt: max(p.logTime, p.storeTime, p.consumerTime) + (batchLifetime - (p.now - open.createdAt)).Milliseconds(),
		Payload:   p.payloadEncoder.EncodePayload(open.records, p.random.Uint64()),
	}
	if len(open.records) > 0 {
		p.checker.ObserveOwnBatch(batch.Batch)
		p.budget.writes.recordCount += len(open.records)
	}
	batch.recordBytes, batch.isUrgent = open.byteCount, open.isUrgent
	p.addToPool(batch)
	return batch
}

// cutWaitingBatches cuts the records that wait, and no token.
func (p *protocol) cutWaitingBatches(target uint64) (batches []logformat.Batch) {
	for _, open := range p.takeBatches() {
		batches = append(batches, p.cutBatch(open, target).Batch)
	}
	return batches
}
