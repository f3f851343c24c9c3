package log

import (
	"cmp"
	"slices"
	"time"

	"github.com/nilvane/tailrace/internal/base/codec"
)

// Replays that share a link can each get less than the log's rate, and then none ends. So only the slow replay that is furthest
// behind continues. The others are suspended, and once it reaches their positions, they take its entries over the peer links.
// Nothing shows whether they do share a link, so each suspension ends in a trial (journal/shared-replays.md).

const (
	kindReplayReport = 70

	// replayPeriod is the time over which a replay's speed is measured. It exceeds most downloads, see targetReplayLatency.
	replayPeriod = 2 * time.Second
	// A report is repeated after replayReportInterval, and counts for replayReportLifetime.
	replayReportInterval = time.Second
	replayReportLifetime = 5 * replayReportInterval / 2
	// A speed is a percentage of the log's growth. A replay below minReplaySpeed is slow.
	logSpeed, minReplaySpeed, maxReplaySpeed = 100, 150, 10000
	// A suspension lasts about replayPeriod for each slow replay, and twice as long after each failed trial.
	maxSuspension, maxSuspensionDoublings = time.Minute, 4
	// A replay that loses ground for maxLosingPeriodCount periods, while no peer replays, gains nothing from a turn.
	maxLosingPeriodCount = 2
)

// replayReport is sent to all peers by a member whose replay is or was slow.
type replayReport struct {
	committed uint64
	// speed is 0 unless the sender downloads entries as fast as its link allows.
	speed uint64
	// hasFallenBack means that the sender could not keep up with the entries of a peer, or with the log during its own turn.
	hasFallenBack bool
}

// compareOrder is negative if m goes before other. Replays that have fallen back cannot share
// a download, so they go last, and the shortest first.
func (m replayReport) compareOrder(other replayReport) int {
	switch {
	case m.hasFallenBack && other.hasFallenBack:
		return cmp.Compare(other.committed, m.committed)
	case m.hasFallenBack:
		return 1
	case other.hasFallenBack:
		return -1
	}
	return cmp.Compare(m.committed, other.committed)
}

func (m replayReport) writeTo(w *codec.Writer) {
	w.WriteUint(kindReplayReport)
	w.WriteUint(m.committed)
	w.WriteUint(m.speed)
	w.WriteBool(m.hasFallenBack)
}

// peerReplay is a peer's last replayReport, which counts until expiresAt.
type peerReplay struct {
	replayReport
	expiresAt time.Duration
}

// replayTurn is the zero value unless the member is behind.
type replayTurn struct {
	isBehind bool
	// The present period began at startedAt, with startCommitted and startFrontier. Apply has held the prefix back for blockedTime of it.
	startedAt, blockedTime        time.Duration
	startCommitted, startFrontier uint64
	// The previous step was at steppedAt, and saw wasConsumerFull.
	steppedAt       time.Duration
	wasConsumerFull bool
	// speed is that of the last period. isSlow means that downloads have kept it below minReplaySpeed.
	speed  uint64
	isSlow bool
	// losingPeriodCount is for maxLosingPeriodCount. A period that gains ground resets it.
	losingPeriodCount int
	// From the first slow period on, hasReported is set and a report is due at reportAt. Both sides of a comparison use the last one.
	hasReported bool
	report      replayReport
	reportAt    time.Duration
	// While isSuspended, until resumeAt at the latest, the next entryRequest is due at requestAt.
	isSuspended         bool
	resumeAt, requestAt time.Duration
	suspensionCount     int
	hasFallenBack       bool
}

func (p *protocol) handleReplayReport(sender *peerState, m replayReport) {
	sender.replay = peerReplay{m, p.now + replayReportLifetime}
}

// updateReplayTurn runs in each step.
func (p *protocol) updateReplayTurn() {
	t := &p.tailReader.turn
	if !t.isBehind && !p.tree.isBehind() {
		return
	}
	if p.frontier < p.committed+caughtUpPositionCount || p.tree.isRegionCatchingUp() {
		if t.hasReported {
			p.group.sendToAll(replayReport{committed: p.committed})
		}
		*t = replayTurn{}
		return
	}
	if t.wasConsumerFull {
		t.blockedTime += p.now - t.steppedAt
	}
	t.steppedAt, t.wasConsumerFull = p.now, p.isConsumerFull
	switch {
	case !t.isBehind:
		t.isBehind = true
		p.beginReplayPeriod()
	case t.isSuspended:
		p.continueSuspension()
	case p.isDue(t.startedAt + replayPeriod):
		p.finishReplayPeriod()
	}
	if t.hasReported && !t.isSuspended && p.isDue(t.reportAt) {
		t.reportAt, t.report = p.now+replayReportInterval, replayReport{p.committed, t.speed, t.hasFallenBack || t.losingPeriodCount >= maxLosingPeriodCount}
		p.group.sendToAll(t.report)
	}
	if t.isSlow {
		p.yieldReplay()
	}
}

func (p *protocol) beginReplayPeriod() {
	t := &p.tailReader.turn
	t.startedAt, t.blockedTime, t.startCommitted, t.startFrontier = p.now, 0, p.committed, p.frontier
}

func (p *protocol) finishReplayPeriod() {
	t := &p.tailReader.turn
	t.speed, t.isSlow = 0, false
	if t.blockedTime < (p.now-t.startedAt)/2 {
		t.speed = maxReplaySpeed
		if p.frontier > t.startFrontier {
			t.speed = min(logSpeed*(p.committed-t.startCommitted)/(p.frontier-t.startFrontier), maxReplaySpeed)
		}
		t.isSlow = t.speed < minReplaySpeed
		if t.speed > logSpeed {
			t.losingPeriodCount = 0
		} else if !slices.ContainsFunc(p.group.peers, p.isReplaying) {
			t.losingPeriodCount++
		}
	}
	t.hasReported, t.reportAt = t.hasReported || t.isSlow, p.now
	p.beginReplayPeriod()
}

func (p *protocol) isReplaying(peer *peerState) bool {
	return peer.replay.speed > 0 && p.now < peer.replay.expiresAt
}

// yieldReplay yields to no replay that loses ground while this one gains, because its link may be another one.
func (p *protocol) yieldReplay() {
	t, mustYield, replayCount := &p.tailReader.turn, false, 1
	for _, peer := range p.group.peers {
		if p.now < peer.replay.expiresAt {
			replayCount++
		}
		goesFirst := cmp.Or(peer.replay.compareOrder(t.report), cmp.Compare(peer.ID, p.group.self.ID)) < 0
		mustYield = mustYield || p.isReplaying(peer) && goesFirst && (t.speed <= logSpeed || peer.replay.speed > logSpeed)
	}
	if !mustYield {
		return
	}
	duration := min(replayPeriod*time.Duration(replayCount)<<min(t.suspensionCount, maxSuspensionDoublings), maxSuspension)
	t.isSuspended, t.isSlow, t.speed, t.suspensionCount = true, false, 0, t.suspensionCount+1
	t.resumeAt, t.requestAt = p.now+time.Duration(float64(duration)*(1+p.random.Float64())), p.now
	p.group.sendToAll(replayReport{committed: p.committed})
}

// continueSuspension asks the nearest replaying peer for the next entries, which it has if it is less than fetchWindow ahead.
func (p *protocol) continueSuspension() {
	t := &p.tailReader.turn
	if !p.isDue(t.requestAt) {
		return
	}
	var source *peerState
	getDistance := func(peer *peerState) uint64 {
		return max(peer.replay.committed, p.committed) - min(peer.replay.committed, p.committed)
	}
	for _, peer := range p.group.peers {
		if p.isReplaying(peer) && (source == nil || getDistance(peer) < getDistance(source)) {
			source = peer
		}
	}
	isOutOfReach := source != nil && source.replay.committed >= p.committed+fetchWindow
	// The source may have passed entries that it had from its group. This member then has them too, and lacks only a few below them.
	needsTrial := isOutOfReach && !t.hasFallenBack
	if t.hasFallenBack = t.hasFallenBack || isOutOfReach; source == nil || p.now >= t.resumeAt || needsTrial {
		t.isSuspended = false
		p.beginReplayPeriod()
		return
	}
	t.requestAt = p.now + heartbeatInterval
	p.scheduleStep(t.requestAt)
	if isOutOfReach {
		return
	}
	var request entryRequest
	for position := p.committed + 1; position <= min(p.frontier, p.committed+fetchWindow) && p.hasRoomFor(position); position++ {
		if s := p.slots[position]; s == nil || s.entry == nil {
			request.positions = append(request.positions, position)
		}
	}
	if len(request.positions) > 0 {
		p.sendTo(source.ID, request)
	}
}
