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
	width     topology.Width
	totals    followerTotals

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

// followerTotals are the sums of the followers' reports, which cover all members below this one.
type followerTotals struct {
	memberCount, writeRate uint64
	donatedShareCount      float64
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

func (t *tree) handleFollowerReport(sender *peerState, m followerReport) {
	report := parentReport{reportSentAt: m.sentAt, committed: t.window.committed, isInCore: !t.role.isFollower, view: t.describeGroup()}
	switch u := &t.upstream; {
	case report.isInCore:
		report.state = getCoreState(slices.Contains(report.view.coreIDs, t.group.self.ID))
	case u.parent == nil:
	case t.role.isDistant && t.isBehind() && t.host.describePace().isConsumerFull:
		// The backlog is not the region's, so no follower may wait for this member.
	case t.isParentLate() || t.isBehind():
		report.state = parentDegraded
	default:
		report.state = u.parent.parent.report.state
	}
	d := &t.downstream
	index := slices.Index(d.followers, sender)
	// Without a limit, the followers of one overloaded parent would overload the next.
	if limit := t.getFanOut().LimitFollowers(report.isInCore); index >= limit || index < 0 && len(d.followers) >= limit {
		report.state = min(report.state, parentDegraded)
	}
	t.sendTo(sender.ID, report)
	if sender.follower = (followerLink{m, t.now}); m.isAttached && index < 0 {
		d.followers = append(slices.Clip(d.followers), sender)
		t.sendBacklog(sender, m.committed)
	}
}

// sendBacklog sends a new follower what it may have missed since its last parent failed.
func (t *tree) sendBacklog(follower *peerState, committed uint64) {
	if committed+logformat.ClaimWindow < t.window.committed || t.pool.undecidedBytes > maxBacklogBytes || t.host.describePace().isCongested || !t.checker.CanRelay() {
		return // It reads those entries from the store.
	}
	var backlog update
	var positions []uint64
	for position := committed + 1; position <= t.window.committed; position++ {
		positions = append(positions, position)
	}
	t.relay.handleEntryRequest(follower, entryRequest{positions})
	for _, batch := range t.pool.batches {
		if isSubmitted := t.role.isFollower && (batch.isOwn || batch.isAdopted) && batch.claimCount == 0; !batch.isDecided && !isSubmitted || batch.isDecided && batch.target > t.window.committed {
			backlog.batches = append(backlog.batches, batch.Batch)
		}
	}
	for position := t.window.committed + 1; position <= min(t.window.frontier, t.window.committed+logformat.ClaimWindow); position++ {
		if s := t.window.slots[position]; s != nil && s.entry != nil {
			backlog.announcements = append(backlog.announcements, describeEntry(*s.entry))
		}
	}
	for _, part := range splitUpdate(backlog) {
		t.sendTo(follower.ID, part)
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
func (t *tree) updateFollowers() {
	d := &t.downstream
	hasLeft := func(peer *peerState) bool {
		return !peer.follower.report.isAttached || t.now-peer.follower.reportedAt >= silenceTimeout+t.getQueueDelay()
	}
	if slices.ContainsFunc(d.followers, hasLeft) {
		d.followers = slices.DeleteFunc(slices.Clone(d.followers), hasLeft)
	}
	pace := t.host.describePace()
	d.width.Update(topology.Load{GrowthRate: pace.growthRate, IsStalled: pace.isStalled, IsSaturated: pace.isGroupSaturated}, t.now)
	d.totals = followerTotals{}
	for _, peer := range d.followers {
		memberCount := min(peer.follower.report.memberCount, uint64(len(t.group.peers)))
		d.totals.memberCount += memberCount
		d.totals.writeRate += peer.follower.report.writeRate
		d.totals.donatedShareCount += float64(min(peer.follower.report.donatedPercent, 100*memberCount)) / 100
	}
	for len(d.submitted) > 0 && t.now-d.submitted[0].receivedAt >= RetryPeriod {
		d.takeSubmitted()
	}
}

func (t *tree) getFanOut() topology.FanOut {
	return cmp.Or(t.fixedFanOut, t.downstream.width.GetFanOut())
}

// forwardOpening follows the opening of position, once the pace of this member's next batches is known.
func (t *tree) forwardOpening(position uint64) {
	cutAt := t.host.describePace().nextOpenAt
	if t.role.isFollower {
		cutAt = t.upstream.submitAt
	}
	t.sendToEach(t.downstream.followers, opening{position: position, cutDelay: max(cutAt-t.now, 0)})
}

// observeBatch takes a batch that has just been pooled.
func (t *tree) observeBatch(batch *pooledBatch) {
	// A follower passes its submissions down only once they have returned from the core.
	if isSubmitted := t.role.isFollower && batch.hasOrigin && batch.originID == t.group.self.ID; !isSubmitted {
		t.downstream.queueBatch(batch.Batch)
	}
}

func (d *downstream) queueBatch(batch logformat.Batch) {
	if len(d.followers) > 0 {
		d.unsent.batches = append(d.unsent.batches, batch)
	}
}

// observeEntry follows the observation of all batches of entry, which this member has decided.
func (t *tree) observeEntry(entry logformat.Entry) {
	if d := &t.downstream; len(d.followers) > 0 {
		for _, batch := range entry.Batches {
			// An entry can be decided before a submitted batch has returned from the parent.
			if pooled := t.pool.byID[batch.ID]; pooled != nil {
				t.observeReturn(pooled)
			}
		}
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
func (t *tree) observeClaim() {
	t.downstream.scheduleUpdate(t.now + min(t.host.describePace().putP5, t.host.describePace().interval)/4)
}

// sendUpdate ends a step.
func (t *tree) sendUpdate() {
	d := &t.downstream
	isDue := len(d.unsent.batches) > 0 && d.isUpdateScheduled && t.isDue(d.updateAt)
	if isDue || len(d.unsent.announcements) > 0 {
		for _, part := range splitUpdate(d.unsent) {
			t.sendToEach(t.downstream.followers, part)
		}
		d.unsent = update{}
	}
	d.isUpdateScheduled = d.isUpdateScheduled && len(d.unsent.batches) > 0
}

// handleSubmission drops what exceeds maxIntakeBytes, which the follower sends again.
func (t *tree) handleSubmission(sender *peerState, m submission) {
	d := &t.downstream
	sender.follower.reportedAt = t.now
	d.isOpeningRequested = d.isOpeningRequested || len(m.batches) == 0
	for _, batch := range m.batches {
		if len(batch.Payload) > 0 && d.submittedBytes+len(batch.Payload) <= maxIntakeBytes {
			d.submitted, d.submittedBytes = append(d.submitted, submittedBatch{batch, t.now}), d.submittedBytes+len(batch.Payload)
		}
	}
}

func (t *tree) hasSubmissions() bool {
	return t.downstream.isOpeningRequested || len(t.downstream.submitted) > 0
}

func (d *downstream) takeSubmitted() submittedBatch {
	batch := d.submitted[0]
	d.submitted[0] = submittedBatch{}
	d.submitted, d.submittedBytes = d.submitted[1:], d.submittedBytes-len(batch.Payload)
	return batch
}

// adoptSubmissions appends the followers' batches to batches, and from then on treats them like this member's own.
func (t *tree) adoptSubmissions(batches []logformat.Batch, target uint64) []logformat.Batch {
	d := &t.downstream
	d.isOpeningRequested = false
	for byteCount := logformat.EstimateEncodedBytes(batches); len(d.submitted) > 0 && byteCount < targetEntryBytes; {
		submitted := d.takeSubmitted()
		batch := t.pool.byID[submitted.ID]
		switch {
		case batch == nil:
			batch = &pooledBatch{Batch: submitted.Batch, createdAt: submitted.receivedAt, hasOrigin: true, originID: t.group.self.ID}
			t.host.addToPool(batch)
		case batch.isDecided || batch.isOwn || batch.isAdopted || len(batch.Payload) == 0:
			continue
		case !batch.isPassive && !t.role.isFollower:
			// The follower's last parent has proposed it.
			t.pool.adopt(batch, t.now)
			continue
		}
		batch.target, batch.isPassive = target, false
		t.pool.adopt(batch, t.now)
		batches, byteCount = append(batches, batch.Batch), byteCount+len(batch.Payload)
	}
	return batches
}
