package lease

import (
	"math"
	"time"

	"github.com/nilvane/tailrace/internal/state"
)

const (
	// expiryMargin is added to every TTL. It covers the time between the first
	// member's apply of a renewal and the response's arrival at the client.
	expiryMargin = 500 * time.Millisecond
	// ticksPerTTL and maxTickInterval bound how much of a TTL is lost when every
	// member that saw the renewal is replaced: two tick intervals.
	ticksPerTTL     = 10
	maxTickInterval = time.Minute
	// maxFirstTickDelay bounds the first of those intervals, from a renewal to the next tick.
	maxFirstTickDelay = 5 * time.Second
	// minTickInterval is the least that a tick adds to the lease clock.
	minTickInterval = maxGracePeriod / ticksPerTTL
	// maxClockLead is how far the lease clock may gain on serving time before the timers adopt it.
	maxClockLead = 250 * time.Millisecond

	maxGraceSeconds = int64(maxGracePeriod / time.Second)
	// maxTickedSeconds is the TTL from which the tick interval is maxTickInterval.
	maxTickedSeconds = int64(ticksPerTTL * maxTickInterval / time.Second)

	timersPerYield = 1000

	never = time.Duration(math.MaxInt64)
)

type timer struct {
	state.LeaseChange
	// end is the serving time at which the TTL ends.
	end time.Duration
	// committedAfter is a scheduler time before the commit of the renewal, or unknownTime.
	committedAfter time.Duration
	// downtime is the result of measureDowntime, less what the lease clock has since accounted for.
	downtime   time.Duration
	queueIndex int
}

func (t *timer) getTTL() time.Duration { return time.Duration(t.TTL) * time.Second }

func (t *timer) getClockStart() int64 {
	if t.Cohort != nil {
		return t.Cohort.GetClockStart()
	}
	return t.ClockStart
}

// timerSet holds the lease timers of one member. Only adoptLeaseClock and addStartToDowntimes visit them all.
//
// No lease expires early. The member applies a renewal only after it committed,
// serving time never runs faster than real time, and neither does the lease clock.
type timerSet struct {
	// startedAt is the scheduler time at which this member started.
	startedAt time.Duration
	// startDuration is the time from then until it first accepted renewals, if hasAcceptedRenewals.
	startDuration       time.Duration
	hasAcceptedRenewals bool

	serving servingClock
	timers  map[int64]*timer
	// queues has one heap for each longest grace period, in seconds. Within
	// one, the order of the extended ends is also the order of the deadlines.
	queues [maxGraceSeconds + 1]timerQueue
	// countsByTTL counts the leases by their TTL, up to maxTickedSeconds.
	countsByTTL [maxTickedSeconds + 1]int
	// reconnectCount counts the timers with a reconnect period.
	reconnectCount int
	// isDowntimeRefuted makes adoptLeaseClock end all reconnect periods.
	isDowntimeRefuted bool
	// storeTime is that of LogStatus. dateLag is how far it is behind this host's clock, or 0 up to maxDateError.
	storeTime int64
	dateLag   time.Duration
	// earlyTimestamps is the result of the last ObserveTimestamps, by position.
	earlyTimestamps map[uint64]int64

	position uint64
	logTime  int64
	clock    state.LeaseClock
	// activatedAfter is a scheduler time before the commit of activation, or unknownTime.
	activation     state.LeaseActivation
	activatedAfter time.Duration
	// tickedAt is the serving time at which this member learned of the last tick.
	tickedAt time.Duration
	// needsFirstTick is set if a lease that gains from ticks was renewed after the last one.
	needsFirstTick bool
	// isClockBehind is set if the lease clock missed a tick before this member started.
	isClockBehind bool
	// clockLead is how much the lease clock has gained on serving time since the
	// timers adopted it. It gains while this member catches up with the log.
	clockLead time.Duration
}

func (s *timerSet) getQueue(t *timer) *timerQueue { return &s.queues[min(t.TTL, maxGraceSeconds)] }

func (s *timerSet) countTimer(t *timer, delta int) {
	s.countsByTTL[min(t.TTL, maxTickedSeconds)] += delta
	if t.getReconnectPeriod() > 0 {
		s.reconnectCount += delta
	}
}

// update applies changes. boundCommitTime returns the committedAfter of a renewal.
func (s *timerSet) update(changes state.LeaseChanges, boundCommitTime func(state.Lease) time.Duration) {
	now := s.serving.now
	s.position, s.logTime = changes.Position, changes.LogTime
	if activation := changes.Activation; activation != s.activation {
		s.activation, s.activatedAfter = activation, boundCommitTime(state.Lease{RenewedPosition: activation.Position, RenewedDate: activation.Date})
	}
	if changes.Clock != s.clock {
		gain := time.Duration(changes.Clock.Millis-s.clock.Millis)*time.Millisecond - (now - s.tickedAt)
		s.clock, s.tickedAt, s.clockLead = changes.Clock, now, max(s.clockLead+gain, 0)
		s.needsFirstTick = false
	}
	for _, change := range changes.Changes {
		t := s.timers[change.ID]
		if t != nil && t.RenewedPosition == change.RenewedPosition && !change.IsRemoved {
			t.LeaseChange = change
			continue
		}
		if t != nil {
			s.countTimer(t, -1)
			if t.queueIndex != notQueued {
				s.getQueue(t).remove(t)
			}
		}
		if change.IsRemoved {
			delete(s.timers, change.ID)
			continue
		}
		if t == nil {
			t = &timer{}
			s.timers[change.ID] = t
		}
		t.LeaseChange, t.committedAfter = change, boundCommitTime(change.Lease)
		t.end = min(now+t.getTTL(), s.computeEndByClock(t))
		s.needsFirstTick = s.needsFirstTick || t.TTL > maxGraceSeconds && t.getClockStart() == state.ClockNotStarted
		t.downtime = max(s.measureDowntime(t, boundCommitTime), s.computeRetainedDowntime(t))
		s.isClockBehind = s.isClockBehind || t.downtime > maxFirstTickDelay+computeTickInterval(t.TTL)
		s.countTimer(t, 1)
		s.getQueue(t).insert(t)
	}
}

// computeEndByClock returns when the TTL of t ends at the latest, according to the lease clock.
func (s *timerSet) computeEndByClock(t *timer) time.Duration {
	// Apply may have started the cohort at a tick that update has yet to see.
	if start := t.getClockStart(); start != state.ClockNotStarted && start < s.clock.Millis {
		return s.tickedAt - time.Duration(s.clock.Millis-start)*time.Millisecond + t.getTTL()
	}
	return never
}

// adoptLeaseClock shortens the timers of leases that are older than this member
// knew. The set may change during yield, which it calls between timers.
func (s *timerSet) adoptLeaseClock(yield func()) {
	isDowntimeRefuted := s.isDowntimeRefuted
	if s.clockLead <= maxClockLead && !isDowntimeRefuted {
		return
	}
	s.clockLead, s.isDowntimeRefuted = 0, false
	visitedCount := 0
	for _, t := range s.timers {
		if end := min(s.computeEndByClock(t), t.end); (end < t.end || isDowntimeRefuted) && t.queueIndex != notQueued {
			s.getQueue(t).remove(t)
			s.countTimer(t, -1)
			t.end, t.downtime = end, max(t.downtime-(t.end-end), 0)
			if isDowntimeRefuted {
				t.downtime = 0
			}
			s.countTimer(t, 1)
			s.getQueue(t).insert(t)
		}
		if visitedCount++; visitedCount%timersPerYield == 0 {
			yield()
		}
	}
}

// rewindOverdueTimers keeps the leases whose TTL had ended before an outage from gaining by servingClock.interrupt.
func (s *timerSet) rewindOverdueTimers() {
	if s.serving.rewound == 0 {
		return
	}
	var overdue []*timer
	for index := range s.queues {
		for queue := &s.queues[index]; len(*queue) > 0 && (*queue)[0].timer.getExtendedEnd() <= s.serving.now; {
			overdue = append(overdue, (*queue)[0].timer)
			queue.remove((*queue)[0].timer)
		}
	}
	for _, t := range overdue {
		t.end -= s.serving.rewound
		s.getQueue(t).insert(t)
	}
	s.serving.rewound = 0
}

func computeTickInterval(ttlSeconds int64) time.Duration {
	return time.Duration(min(ttlSeconds, maxTickedSeconds)) * time.Second / ticksPerTTL
}

// getTickInterval returns never if no lease gains from ticks. A new member gives a full TTL to a lease that
// is no longer than the grace period. Ticks log that period and the reconnect period, or each further start would repeat them.
func (s *timerSet) getTickInterval() time.Duration {
	if s.reconnectCount > 0 {
		return minTickInterval
	}
	for graceSeconds, queue := range s.queues {
		if len(queue) > 0 && queue[0].timer.end <= time.Duration(graceSeconds)*time.Second {
			return minTickInterval
		}
	}
	for ttl := maxGraceSeconds + 1; ttl <= maxTickedSeconds; ttl++ {
		if s.countsByTTL[ttl] > 0 {
			interval := computeTickInterval(ttl)
			if s.isClockBehind {
				// The interval doubles from the start, so that this member has logged half of its time if it crashes too.
				interval = min(interval, max(s.tickedAt, minTickInterval))
			}
			if s.needsFirstTick {
				return min(interval, maxFirstTickDelay)
			}
			return interval
		}
	}
	return never
}

// findEarliest returns the timer that may be expired first, and the serving time until then.
func (s *timerSet) findEarliest() (earliest *timer, remaining time.Duration) {
	remaining = never
	for _, queue := range s.queues {
		if len(queue) == 0 {
			continue
		}
		t := queue[0].timer
		if untilDeadline := s.getRemainingTime(t); untilDeadline < remaining {
			earliest, remaining = t, untilDeadline
		}
	}
	return earliest, remaining
}

// getRemainingTime returns the serving time until t may be expired.
func (s *timerSet) getRemainingTime(t *timer) time.Duration {
	return s.serving.addGracePeriod(t.getExtendedEnd(), t.getTTL()) + expiryMargin - s.serving.now
}

// takeExpired dequeues up to limit timers whose deadline passed at least delay ago. requeue follows.
func (s *timerSet) takeExpired(delay time.Duration, limit int) (ids []int64) {
	for len(ids) < limit {
		t, remaining := s.findEarliest()
		if remaining > -delay {
			break
		}
		s.getQueue(t).remove(t)
		ids = append(ids, t.ID)
	}
	return ids
}

// requeue queues those of ids that were neither removed nor renewed since takeExpired, and counts them.
func (s *timerSet) requeue(ids []int64) (count int) {
	for _, id := range ids {
		if t := s.timers[id]; t != nil && t.queueIndex == notQueued {
			s.getQueue(t).insert(t)
			count++
		}
	}
	return count
}
