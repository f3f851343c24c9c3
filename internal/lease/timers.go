package lease

import (
	"math"
	"slices"
	"time"

	"github.com/nilvane/tailrace/internal/state"
)

const (
	// expiryMargin is added to every TTL. It covers the time between the first
	// member's apply of a renewal and the response's arrival at the client.
	expiryMargin = 500 * time.Millisecond
	// maxGracePeriod bounds the time that clients get to renew after an
	// interruption. A shorter lease gets its full TTL.
	maxGracePeriod = 10 * time.Second
	// ticksPerTTL and maxTickInterval bound how much of a TTL is lost when every
	// member that saw the renewal is replaced: two tick intervals.
	ticksPerTTL     = 10
	maxTickInterval = time.Minute

	never = time.Duration(math.MaxInt64)
)

type timer struct {
	state.Lease
	// renewedAt is when this member learned of the renewal.
	renewedAt time.Duration
}

func (t *timer) getTTL() time.Duration { return time.Duration(t.TTL) * time.Second }

// timerSet holds the lease timers of one member. Its times are serving time: a
// monotonic clock that stands still during interruptions.
//
// No lease expires early. The member applies a renewal only after it committed,
// serving time never runs faster than real time, and neither does the lease clock.
type timerSet struct {
	timers map[int64]*timer
	now    time.Duration
	// resumedAt is the end of the last interruption, or the start of the member.
	resumedAt time.Duration

	position uint64
	logTime  int64
	clock    state.LeaseClock
	// tickedAt is when this member learned of the last tick.
	tickedAt time.Duration

	// earliestDeadline and tickInterval are lower bounds that findExpired makes
	// exact, so that the timers are scanned only when one may be due.
	earliestDeadline time.Duration
	tickInterval     time.Duration
}

func newTimerSet() timerSet {
	return timerSet{timers: map[int64]*timer{}, earliestDeadline: never, tickInterval: never}
}

func (s *timerSet) update(changes state.LeaseChanges) {
	s.position, s.logTime = changes.Position, changes.LogTime
	if changes.Clock != s.clock {
		// The lease clock may show that leases are older than this member knew.
		s.clock, s.tickedAt, s.earliestDeadline = changes.Clock, s.now, s.now
	}
	for _, change := range changes.Changes {
		if change.IsRemoved {
			delete(s.timers, change.ID)
			continue
		}
		t := s.timers[change.ID]
		if t == nil {
			t = &timer{}
			s.timers[change.ID] = t
		}
		if t.RenewedPosition != change.RenewedPosition {
			t.renewedAt = s.now
		}
		t.Lease = change.Lease
		s.updateLowerBounds(t)
	}
}

func (s *timerSet) updateLowerBounds(t *timer) {
	s.earliestDeadline = min(s.earliestDeadline, s.getDeadline(t))
	// A shorter lease gains nothing from ticks: a new member gives it a full TTL.
	if t.getTTL() > maxGracePeriod {
		s.tickInterval = min(s.tickInterval, t.getTTL()/ticksPerTTL, maxTickInterval)
	}
}

// getEnd returns when the TTL of t ends.
func (s *timerSet) getEnd(t *timer) time.Duration {
	start := t.renewedAt
	if t.ClockStart != state.ClockNotStarted {
		start = min(start, s.tickedAt-time.Duration(s.clock.Millis-t.ClockStart)*time.Millisecond)
	}
	return start + t.getTTL()
}

// getDeadline returns when t may be expired.
func (s *timerSet) getDeadline(t *timer) time.Duration {
	return max(s.getEnd(t), s.resumedAt+min(t.getTTL(), maxGracePeriod)) + expiryMargin
}

// findExpired returns the sorted IDs of the leases whose deadline passed at least delay ago.
func (s *timerSet) findExpired(delay time.Duration) []int64 {
	if s.now < s.earliestDeadline {
		return nil
	}
	s.earliestDeadline, s.tickInterval = never, never
	var expired []int64
	for id, t := range s.timers {
		s.updateLowerBounds(t)
		if s.getDeadline(t) <= s.now-delay {
			expired = append(expired, id)
		}
	}
	slices.Sort(expired)
	return expired
}
