package log

import (
	"cmp"
	"slices"
	"time"

	"github.com/nilvane/tailrace/internal/base/codec"
)

// Replays that share a link can each get less than the log's rate, and then none ends. So only the slow replay that is furthest
// behind continues. The others are suspended, and once it reaches their positions, they take its entries over the peer links.
// If it gains nothing from their pause, they download again. Each suspension ends in a trial (journal/shared-replays.md).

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
	// It outlasts a linkTest, which a trial would disturb.
	minSuspensionPeriodCount, maxSuspension, maxSuspensionDoublings = 6, time.Minute, 4
	// A replay that loses ground for maxLosingPeriodCount periods, while no peer replays, gains nothing from a turn.
	maxLosingPeriodCount = 2
	// A replay shares its link if a pause of the others raises its rate by sharedLinkFactor within maxGainlessPeriodCount periods.
	sharedLinkFactor, maxGainlessPeriodCount = 1.5, 2
	// A slow replay repeats that measurement after minLinkTestInterval, which doubles up to maxSuspension.
	minLinkTestInterval = 15 * time.Second
)

// replayReport is sent to all peers by a member whose replay is or was slow.
type replayReport struct {
	committed uint64
	// speed is 0 unless the sender downloads entries as fast as its link allows.
	speed uint64
	// hasFallenBack means that the sender could not keep up with the entries of a peer, or with the log during its own turn.
	hasFallenBack bool
	// hasOwnLink means that the downloads of suspended replays do not slow the sender.
	hasOwnLink bool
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
	w.WriteBool(m.hasOwnLink)
}

// peerReplay is a peer's last replayReport, which counts until expiresAt.
type peerReplay struct {
	replayReport
	expiresAt time.Duration
}

// replayTurn is the zero value unless the member is behind.
type replayTurn struct {
	isBehind bool
	// isWarmedUp is set after the first period, in which the member finds the frontier and opens its window.
	isWarmedUp bool
	// The present period began at startedAt, with startCommitted, startFrontier and startBytes. Apply has held the prefix back for blockedTime of it.
	startedAt, blockedTime        time.Duration
	startCommitted, startFrontier uint64
	startBytes                    int64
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
	// isPaused means that it also downloads nothing, because a replaying peer may share its link.
	isSuspended, isPaused bool
	resumeAt, requestAt   time.Duration
	suspensionCount       int
	hasFallenBack         bool
	linkTest              linkTest
}

// linkTest finds out whether a replay gains from the pause of the suspended ones. The continuing replay
// measures that, because they must all pause at once: one of many frees too little of a link to show.
type linkTest struct {
	// While hasOwnLink, the others download, and baseRate is the highest rate since their pause. Otherwise it is the rate before that, or 0.
	hasOwnLink          bool
	baseRate            float64
	gainlessPeriodCount int
	// The next test is due at repeatAt, which is interval after the last one.
	repeatAt, interval time.Duration
}

// observePeriod takes the bytes per second of a period that downloads have limited.
func (l *linkTest) observePeriod(rate float64, isSlow bool, now time.Duration) {
	switch {
	case l.baseRate == 0, l.hasOwnLink && isSlow && (rate*sharedLinkFactor < l.baseRate || now >= l.repeatAt):
		l.hasOwnLink, l.baseRate, l.gainlessPeriodCount = false, rate, 0
	case l.hasOwnLink:
		l.baseRate = max(l.baseRate, rate)
	case rate > l.baseRate*sharedLinkFactor:
		l.gainlessPeriodCount = 0
	default:
		if l.gainlessPeriodCount++; l.gainlessPeriodCount == maxGainlessPeriodCount {
			l.interval = min(max(2*l.interval, minLinkTestInterval), maxSuspension)
			l.hasOwnLink, l.baseRate, l.repeatAt = true, rate, now+l.interval
		}
	}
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
		t.reportAt, t.report = p.now+replayReportInterval, replayReport{p.committed, t.speed, t.hasFallenBack || t.losingPeriodCount >= maxLosingPeriodCount, t.linkTest.hasOwnLink}
		p.group.sendToAll(t.report)
	}
	if t.isSlow {
		p.yieldReplay()
	}
}

func (p *protocol) beginReplayPeriod() {
	t := &p.tailReader.turn
	t.startedAt, t.blockedTime, t.startCommitted, t.startFrontier = p.now, 0, p.committed, p.frontier
	t.startBytes = p.tailReader.replay.receivedBytes
}

func (p *protocol) finishReplayPeriod() {
	t := &p.tailReader.turn
	t.speed, t.isSlow = 0, false
	if t.isWarmedUp && t.blockedTime < (p.now-t.startedAt)/2 {
		t.speed = maxReplaySpeed
		if p.frontier > t.startFrontier {
			t.speed = min(logSpeed*(p.committed-t.startCommitted)/(p.frontier-t.startFrontier), maxReplaySpeed)
		}
		t.isSlow = t.speed < minReplaySpeed
		if t.hasReported || t.isSlow {
			t.linkTest.observePeriod(float64(p.tailReader.replay.receivedBytes-t.startBytes)/(p.now-t.startedAt).Seconds(), t.isSlow, p.now)
		}
		if t.speed > logSpeed {
			t.losingPeriodCount = 0
		} else if !slices.ContainsFunc(p.group.peers, p.isReplaying) {
			t.losingPeriodCount++
		}
	}
	t.isWarmedUp, t.hasReported, t.reportAt = true, t.hasReported || t.isSlow, p.now
	p.beginReplayPeriod()
}

func (p *protocol) isReplaying(peer *peerState) bool {
	return peer.replay.speed > 0 && p.now < peer.replay.expiresAt
}

func (p *protocol) mayShareLink(peer *peerState) bool {
	return p.isReplaying(peer) && !peer.replay.hasOwnLink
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
	duration := min(replayPeriod*time.Duration(max(replayCount, minSuspensionPeriodCount))<<min(t.suspensionCount, maxSuspensionDoublings), maxSuspension)
	t.isSuspended, t.isSlow, t.speed, t.suspensionCount = true, false, 0, t.suspensionCount+1
	t.isPaused = slices.ContainsFunc(p.group.peers, p.mayShareLink)
	if !t.linkTest.hasOwnLink {
		t.linkTest.baseRate = 0
	}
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
		t.isSuspended, t.isPaused = false, false
		p.beginReplayPeriod()
		return
	}
	t.requestAt = p.now + heartbeatInterval
	p.scheduleStep(t.requestAt)
	if t.isPaused = slices.ContainsFunc(p.group.peers, p.mayShareLink); isOutOfReach || !t.isPaused {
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
