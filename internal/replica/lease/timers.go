package lease

import (
	"math"
	"time"

	"github.com/nilvane/tailrace/internal/base/renewalpath"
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
	// firstRenewedAt is the scheduler time at which this member started or applied the first renewal. It is never until then.
	firstRenewedAt time.Duration
	// requestedAt is the scheduler time of the last BeginRenewal, or at which this member learned of the lease.
	requestedAt time.Duration
	// origin is the stream of the last confirmed renewal, the connection of the grant, or nil. It and the next two
	// fields outlast the apply of a renewal, because one that commits late does not bring its client back.
	origin           *renewalpath.Span
	openRenewalCount int32
	isUnconfirmed    bool
	// class may be outdated until the TTL has ended.
	class      timerClass
	queueIndex int
}

func (t *timer) getTTL() time.Duration { return time.Duration(t.TTL) * time.Second }

func (t *timer) getClockStart() int64 {
	if t.Cohort != nil {
		return t.Cohort.GetClockStart()
	}
	return t.ClockStart
}

// timerSet holds the lease timers of one member.
//
// No lease expires early. The member applies a renewal only after it committed,
// serving time never runs faster than real time, and neither does the lease clock.
type timerSet struct {
	serving  servingClock
	failover failoverRules
	timers   map[int64]*timer
	// queues has one heap for each class and each longest grace period, in
	// seconds. Within one, the order of the ends is also the order of the deadlines.
	queues [classCount][maxGraceSeconds + 1]timerQueue
	// countsByTTL counts the leases by their TTL, up to maxTickedSeconds.
	countsByTTL [maxTickedSeconds + 1]int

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
	// clockLead is how much the lease clock has gained on serving time since the
	// timers adopted it. It gains while this member catches up with the log.
	clockLead time.Duration
}

func (s *timerSet) getQueue(t *timer) *timerQueue {
	return &s.queues[t.class][min(t.TTL, maxGraceSeconds)]
}

func (s *timerSet) moveTimer(t *timer, class timerClass, end time.Duration) {
	s.getQueue(t).remove(t)
	t.class, t.end = class, end
	s.getQueue(t).insert(t)
}

// update applies changes, and counts the removed leases whose expiry this member was not proposing.
func (s *timerSet) update(changes state.LeaseChanges, bounds *commitBounds) (foreignRemovalCount int) {
	now := s.serving.now
	s.position, s.logTime = changes.Position, changes.LogTime
	if activation := changes.Activation; activation != s.activation {
		s.activation, s.activatedAfter = activation, bounds.boundCommitTime(activation.Position)
	}
	if changes.Clock != s.clock {
		gain := time.Duration(changes.Clock.Millis-s.clock.Millis)*time.Millisecond - (now - s.tickedAt)
		s.clock, s.tickedAt, s.clockLead = changes.Clock, now, max(s.clockLead+gain, 0)
		s.needsFirstTick = false
	}
	for _, change := range changes.Changes {
		t := s.timers[change.ID]
		if t != nil && !change.IsRemoved && change.ClockStart != state.ClockNotStarted {
			t.ClockStart, t.Cohort = change.ClockStart, nil // A replayed tick from below FeatureBoundedApply rewrites its leases.
			continue
		}
		if t != nil {
			s.countsByTTL[min(t.TTL, maxTickedSeconds)]--
			if t.queueIndex != notQueued {
				s.getQueue(t).remove(t)
				if change.IsRemoved {
					foreignRemovalCount++
				}
			}
		}
		if change.IsRemoved {
			delete(s.timers, change.ID)
			continue
		}
		if t == nil {
			t = &timer{firstRenewedAt: never, requestedAt: s.serving.advancedAt}
			s.timers[change.ID] = t
		} else {
			t.firstRenewedAt = min(t.firstRenewedAt, s.serving.advancedAt)
		}
		t.LeaseChange, t.committedAfter = change, bounds.boundCommitTime(change.RenewedPosition)
		t.class, t.end = classFailover, min(now+t.getTTL(), s.computeEndByClock(t))
		if t.IsOwnRenewal {
			t.class = classOwn
		}
		s.needsFirstTick = s.needsFirstTick || t.TTL > maxGraceSeconds && t.getClockStart() == state.ClockNotStarted
		s.countsByTTL[min(t.TTL, maxTickedSeconds)]++
		s.getQueue(t).insert(t)
	}
	return foreignRemovalCount
}

// computeEndByClock returns when the TTL of t ends at the latest, according to the lease clock. That
// clock also runs while this member alone cannot commit, so it does not apply to this member's own renewals.
func (s *timerSet) computeEndByClock(t *timer) time.Duration {
	// Apply may have started the cohort at a tick that update has yet to see.
	if start := t.getClockStart(); !t.IsOwnRenewal && start != state.ClockNotStarted && start < s.clock.Millis {
		return s.tickedAt - time.Duration(s.clock.Millis-start)*time.Millisecond + t.getTTL()
	}
	return never
}

// adoptLeaseClock shortens t if its lease is older than this member knew.
func (s *timerSet) adoptLeaseClock(t *timer) {
	if end := s.computeEndByClock(t); end < t.end && t.queueIndex != notQueued {
		s.moveTimer(t, t.class, end)
	}
}

// rewindOverdueTimers keeps the leases whose TTL had ended before an outage from gaining by servingClock.interrupt.
func (s *timerSet) rewindOverdueTimers() {
	if s.serving.rewound == 0 {
		return
	}
	var overdue []*timer
	for class := range classCount {
		for index := range s.queues[class] {
			for queue := &s.queues[class][index]; len(*queue) > 0 && s.failover.computeExtendedEnd((*queue)[0].timer, s.serving.now) <= s.serving.now; {
				overdue = append(overdue, (*queue)[0].timer)
				queue.remove((*queue)[0].timer)
			}
		}
	}
	for _, t := range overdue {
		t.end -= s.serving.rewound
		s.getQueue(t).insert(t)
	}
	s.serving.rewound = 0
}

// getTickInterval returns never if no lease gains from ticks. A new member gives a full TTL to a lease that is no
// longer than the grace period. Ticks log that period and the time beyond a TTL, or each further start would repeat them.
func (s *timerSet) getTickInterval() time.Duration {
	for graceSeconds, queue := range s.queues[classFailover] {
		if len(queue) > 0 && queue[0].timer.end <= max(time.Duration(graceSeconds)*time.Second, s.serving.now-maxProposalDelay) {
			return minTickInterval
		}
	}
	interval := s.getRegularTickInterval()
	if interval == never {
		return never
	}
	if s.needsFirstTick {
		interval = min(interval, maxFirstTickDelay)
	}
	// The interval doubles from the start, so that a member has logged half of its time whenever it crashes.
	return min(interval, max(s.tickedAt, minTickInterval))
}

// getRegularTickInterval returns the longest result of getTickInterval for the present TTLs.
func (s *timerSet) getRegularTickInterval() time.Duration {
	for ttl := maxGraceSeconds + 1; ttl <= maxTickedSeconds; ttl++ {
		if s.countsByTTL[ttl] > 0 {
			return time.Duration(ttl) * time.Second / ticksPerTTL
		}
	}
	return never
}

// findEarliestEnd returns the first end of a TTL in class, or never.
func (s *timerSet) findEarliestEnd(class timerClass) time.Duration {
	end := never
	for _, queue := range s.queues[class] {
		if len(queue) > 0 {
			end = min(end, queue[0].timer.end)
		}
	}
	return end
}

// findExpired returns the timer that is most overdue beyond the delay of its class, or nil if none is.
func (s *timerSet) findExpired(delays [classCount]time.Duration) (expired *timer) {
	var least time.Duration
	for class := range classCount {
		for index := range s.queues[class] {
			queue := &s.queues[class][index]
			for class == classOwn && len(*queue) > 0 && (*queue)[0].timer.end <= s.serving.now && s.failover.needsFailover((*queue)[0].timer) {
				s.moveTimer((*queue)[0].timer, classFailover, (*queue)[0].timer.end)
			}
			if len(*queue) == 0 || delays[class] == never {
				continue
			}
			first := (*queue)[0].timer
			if remaining := s.getRemainingTime(first) + delays[class]; remaining <= least && !s.failover.waitsForLogin(first, s.serving.now) {
				expired, least = first, remaining
			}
		}
	}
	return expired
}

// getRemainingTime returns the serving time until t may be expired.
func (s *timerSet) getRemainingTime(t *timer) time.Duration {
	return s.serving.addGracePeriod(s.failover.computeExtendedEnd(t, s.serving.now), t.getTTL()) + expiryMargin - s.serving.now
}

// takeExpired dequeues up to limit results of findExpired. requeue follows.
func (s *timerSet) takeExpired(delays [classCount]time.Duration, limit int) (ids []int64) {
	for len(ids) < limit {
		t := s.findExpired(delays)
		if t == nil {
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
