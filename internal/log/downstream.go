package log

import (
	"cmp"
	"slices"
	"time"

	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/log/topology"
)

// maxBacklogBytes of undecided batches are sent to a new follower. More would delay the other followers.
const maxBacklogBytes = 4 << 20

// downstream serves the followers that are attached to this member.
type downstream struct {
	// followers is replaced on each change, because effects refer to it.
	followers []*peerState
	// fanOut is from topology.ComputeFanOut.
	fanOut int
	// memberCount, writeRate and donatedShareCount are the sums of their reports.
	memberCount, writeRate uint64
	donatedShareCount      float64

	// unsent is the next update. It waits until updateAt, if isUpdateScheduled, so that a position costs few messages.
	unsent            update
	isUpdateScheduled bool
	updateAt          time.Duration

	// submitted waits for this member's next proposal or submission, and has submittedBytes of payload.
	submitted      []submittedBatch
	submittedBytes int
	// isOpeningRequested is set by a submission without batches.
	isOpeningRequested bool
}

type submittedBatch struct {
	logformat.Batch
	receivedAt time.Duration
}

// followerLink is what a parent knows of a peer as its follower.
type followerLink struct {
	report     followerReport
	reportedAt time.Duration
}

func (p *protocol) handleFollowerReport(sender *peerState, m followerReport) {
	report := parentReport{reportSentAt: m.sentAt, committed: p.committed, isInCore: !p.role.isFollower, view: p.describeGroup()}
	switch u := &p.upstream; {
	case report.isInCore:
		report.state = getCoreState(slices.Contains(report.view.coreIDs, p.group.self.ID))
	case u.parent == nil:
	case u.isLate() || p.frontier >= p.committed+logformat.ClaimWindow:
		report.state = parentDegraded
	default:
		report.state = u.parent.parent.report.state
	}
	d := &p.downstream
	index := slices.Index(d.followers, sender)
	// Without a limit, the followers of one overloaded parent would overload the next.
	if limit := topology.LimitFollowers(p.getFanOut()); index >= limit || index < 0 && len(d.followers) >= limit {
		report.state = min(report.state, parentDegraded)
	}
	p.sendTo(sender.ID, report)
	if sender.follower = (followerLink{m, p.now}); m.isAttached && index < 0 {
		d.followers = append(slices.Clip(d.followers), sender)
		p.sendBacklog(sender.ID, m.committed)
	}
}

// sendBacklog sends a new follower what it may have missed since its last parent failed.
func (p *protocol) sendBacklog(followerID, committed uint64) {
	if committed+logformat.ClaimWindow < p.committed || p.pool.undecidedBytes > maxBacklogBytes || !p.checker.CanRelay() {
		return // It reads those entries from the store.
	}
	var backlog update
	var positions []uint64
	for position := committed + 1; position <= p.committed; position++ {
		positions = append(positions, position)
	}
	p.handleEntryRequest(followerID, entryRequest{positions})
	for _, batch := range p.pool.batches {
		if isSubmitted := p.role.isFollower && (batch.isOwn || batch.isAdopted) && batch.claimCount == 0; !batch.isDecided && !isSubmitted || batch.isDecided && batch.target > p.committed {
			backlog.batches = append(backlog.batches, batch.Batch)
		}
	}
	for position := p.committed + 1; position <= min(p.frontier, p.committed+logformat.ClaimWindow); position++ {
		if s := p.slots[position]; s != nil && s.entry != nil {
			backlog.announcements = append(backlog.announcements, describeEntry(*s.entry))
		}
	}
	for _, part := range splitUpdate(backlog) {
		p.sendTo(followerID, part)
	}
}

// splitUpdate keeps each message within the limit of the transport.
func splitUpdate(whole update) (parts []update) {
	for start, end, byteCount := 0, 0, 0; ; end++ {
		if end == len(whole.batches) {
			return append(parts, update{whole.batches[start:], whole.announcements})
		}
		if byteCount >= targetEntryBytes {
			parts, start, byteCount = append(parts, update{batches: whole.batches[start:end]}), end, 0
		}
		byteCount += len(whole.batches[end].Payload)
	}
}

// updateFollowers drops the followers that have left, and sums the reports of the others.
func (p *protocol) updateFollowers() {
	d := &p.downstream
	hasLeft := func(peer *peerState) bool {
		return !peer.follower.report.isAttached || p.now-peer.follower.reportedAt >= silenceTimeout+p.getQueueDelay()
	}
	if slices.ContainsFunc(d.followers, hasLeft) {
		d.followers = slices.DeleteFunc(slices.Clone(d.followers), hasLeft)
	}
	d.fanOut = topology.ComputeFanOut(p.growth.bytesPerSecond, d.fanOut)
	d.memberCount, d.writeRate, d.donatedShareCount = 0, 0, 0
	for _, peer := range d.followers {
		memberCount := min(peer.follower.report.memberCount, uint64(len(p.group.peers)))
		d.memberCount += memberCount
		d.writeRate += peer.follower.report.writeRate
		d.donatedShareCount += float64(min(peer.follower.report.donatedPercent, 100*memberCount)) / 100
	}
	for len(d.submitted) > 0 && p.now-d.submitted[0].receivedAt >= RetryPeriod {
		d.takeSubmitted()
	}
}

func (p *protocol) getFanOut() int { return cmp.Or(p.tuning.FanOut, p.downstream.fanOut) }

func (p *protocol) sendToFollowers(m message) {
	if len(p.downstream.followers) > 0 {
		p.effects.multicasts = append(p.effects.multicasts, multicast{p.downstream.followers, m})
	}
}

// forwardOpening follows the opening of position, once the pace of this member's next batches is known.
func (p *protocol) forwardOpening(position uint64) {
	cutAt := p.opener.pacedUntil
	if p.role.isFollower {
		cutAt = p.upstream.submitAt
	}
	p.sendToFollowers(opening{position: position, cutDelay: max(cutAt-p.now, 0)})
}

func (d *downstream) observeBatch(batch logformat.Batch) {
	if len(d.followers) > 0 {
		d.unsent.batches = append(d.unsent.batches, batch)
	}
}

// observeEntry follows the observation of all batches of entry, which this member has decided.
func (d *downstream) observeEntry(entry logformat.Entry) {
	if len(d.followers) > 0 {
		d.unsent.announcements = append(d.unsent.announcements, describeEntry(entry))
	}
}

func (d *downstream) scheduleUpdate(deadline time.Duration) {
	if !d.isUpdateScheduled || deadline < d.updateAt {
		d.isUpdateScheduled, d.updateAt = true, deadline
	}
}

// observeClaim schedules the pooled batches, so that they travel while the PUTs are in flight.
// They would delay this member's own upload and its last proposals if they started at once.
func (p *protocol) observeClaim() {
	p.downstream.scheduleUpdate(p.now + min(p.health.putLatency.p5, p.budget.plan.Interval)/4)
}

// sendUpdate ends a step.
func (p *protocol) sendUpdate() {
	d := &p.downstream
	isDue := len(d.unsent.batches) > 0 && d.isUpdateScheduled && p.isDue(d.updateAt)
	if isDue || len(d.unsent.announcements) > 0 {
		for _, part := range splitUpdate(d.unsent) {
			p.sendToFollowers(part)
		}
		d.unsent = update{}
	}
	d.isUpdateScheduled = d.isUpdateScheduled && len(d.unsent.batches) > 0
}

// handleSubmission drops what exceeds maxIntakeBytes, which the follower sends again.
func (p *protocol) handleSubmission(sender *peerState, m submission) {
	d := &p.downstream
	sender.follower.reportedAt = p.now
	d.isOpeningRequested = d.isOpeningRequested || len(m.batches) == 0
	for _, batch := range m.batches {
		if len(batch.Payload) > 0 && d.submittedBytes+len(batch.Payload) <= maxIntakeBytes {
			d.submitted, d.submittedBytes = append(d.submitted, submittedBatch{batch, p.now}), d.submittedBytes+len(batch.Payload)
		}
	}
}

func (d *downstream) hasDemand() bool { return d.isOpeningRequested || len(d.submitted) > 0 }

func (d *downstream) takeSubmitted() submittedBatch {
	batch := d.submitted[0]
	d.submitted[0] = submittedBatch{}
	d.submitted, d.submittedBytes = d.submitted[1:], d.submittedBytes-len(batch.Payload)
	return batch
}

// adoptSubmissions appends the followers' batches to batches, and from then on treats them like this member's own.
func (p *protocol) adoptSubmissions(batches []logformat.Batch, target uint64) []logformat.Batch {
	d := &p.downstream
	d.isOpeningRequested = false
	for byteCount := logformat.EstimateEncodedBytes(batches); len(d.submitted) > 0 && byteCount < targetEntryBytes; {
		submitted := d.takeSubmitted()
		batch := p.pool.byID[submitted.ID]
		switch {
		case batch == nil:
			batch = &pooledBatch{Batch: submitted.Batch, createdAt: submitted.receivedAt, hasOrigin: true, originID: p.group.self.ID}
			p.addToPool(batch)
		case batch.isDecided || batch.isOwn || batch.isAdopted || len(batch.Payload) == 0:
			continue
		case !batch.isPassive && !p.role.isFollower:
			// The follower's last parent has proposed it.
			p.pool.adopt(batch, p.now)
			continue
		}
		batch.target, batch.isPassive = target, false
		p.pool.adopt(batch, p.now)
		batches, byteCount = append(batches, batch.Batch), byteCount+len(batch.Payload)
	}
	return batches
}
