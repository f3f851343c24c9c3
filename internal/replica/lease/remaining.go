package lease

import (
	"math"
	"time"

	"github.com/nilvane/tailrace/internal/state"
)

const (
	// responseMargin is the part of expiryMargin that a request may use up in the member.
	responseMargin = 400 * time.Millisecond
	// maxVacancyAge is the age of the newest Vacancy from which a member passes a barrier, also before
	// the first lease. While the log is idle that is unnecessary: it reads the tail once a second.
	maxVacancyAge = time.Second

	// dateResolution is that of the store's Date header.
	dateResolution = time.Second

	unknownTime = time.Duration(math.MinInt64 / 2)
)

// Vacancy states that no entry at or above Position was applied anywhere before the scheduler time At.
type Vacancy struct {
	Position uint64
	At       time.Duration
}

// commitBounds finds a time before the commit of a renewal. The time at which
// this member applied it is no such bound, because the member may have lagged.
type commitBounds struct {
	// reached holds for every entry that is yet to be observed, and ahead from its Position.
	reached, ahead Vacancy
}

// observeVacancy takes a vacancy while the timers are at position.
func (b *commitBounds) observeVacancy(vacancy Vacancy, position uint64) {
	for _, candidate := range [...]Vacancy{b.ahead, vacancy} {
		if candidate.Position != 0 && candidate.Position <= position+1 && candidate.At > b.reached.At {
			b.reached = candidate
		}
	}
	// A vacancy far ahead must not hide newer ones that are reached sooner.
	if b.ahead.Position <= position+1 || vacancy.Position <= b.ahead.Position && vacancy.At > b.ahead.At {
		b.ahead = vacancy
	}
}

// boundCommitTime returns a scheduler time before the commit of a position that is being observed, or unknownTime.
func (b *commitBounds) boundCommitTime(position uint64) time.Duration {
	if b.ahead.Position != 0 && b.ahead.Position <= position {
		return max(b.reached.At, b.ahead.At)
	}
	return b.reached.At
}

// GetRemainingTTL is GetRemainingTime in whole seconds. A barrier precedes it.
func (e *Expirer) GetRemainingTTL(id int64) int64 { return int64(e.GetRemainingTime(id) / time.Second) }

// GetRemainingTime returns a lower bound of the time that a lease has left, and 0 if it is
// missing. It counts interruptions, because another member may have served through them.
func (e *Expirer) GetRemainingTime(id int64) time.Duration {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	t := e.timers.timers[id]
	if t == nil {
		return 0
	}
	now, startedAfter := e.config.Scheduler.Now(), max(t.committedAfter, e.timers.activatedAfter)
	if e.timers.activation.IsPending {
		e.bounds.observeVacancy(e.config.GetLogStatus().Vacancy, e.timers.position)
		startedAfter = max(startedAfter, e.bounds.reached.At)
	}
	age := now - startedAfter
	if startedAfter == unknownTime {
		age = max(e.timers.boundAgeByClock(t), e.computeAgeByDate(t))
	}
	// As in etcd, the result is below the granted TTL.
	return max(t.getTTL()-max(age-responseMargin, 1), 0)
}

// boundAgeByClock returns the most serving time that any member can have counted for t, if this
// one has just passed a barrier. It is loose, and serves only for a renewal that no running member saw.
//
// A serving member commits a tick within one interval and tickDelay after the previous
// one, and each tick adds at least the shortest interval to the lease clock.
func (s *timerSet) boundAgeByClock(t *timer) time.Duration {
	if t.TTL <= maxGraceSeconds {
		return t.getTTL()
	}
	tickDelay := maxRank*rankDelay + pollInterval + s.serving.getStallLimit()
	tickSpacing := min(t.getTTL()/ticksPerTTL, maxTickInterval) + tickDelay
	start := t.getClockStart()
	if start == state.ClockNotStarted {
		return tickSpacing
	}
	clockAge := time.Duration(max(s.clock.Millis-start, 0)) * time.Millisecond
	tickCount := min(clockAge/minTickInterval, time.Duration(min(s.clock.TickCount, s.position-t.RenewedPosition)))
	return clockAge + tickCount*tickDelay + 2*tickSpacing
}

// computeAgeByDate covers the time that another member has counted, and that the first ticks of new members have left out
// of the lease clock. It can only lower a result, so a wrong date promises nothing more. The caller holds the mutex.
func (e *Expirer) computeAgeByDate(t *timer) time.Duration {
	date := max(t.RenewedDate, e.timers.activation.Date)
	if date == 0 || e.timers.activation.IsPending || e.config.CountLiveMembers() <= 1 {
		return 0
	}
	return time.Duration(e.config.GetLogStatus().StoreTime-date)*time.Millisecond + dateResolution
}

// GetTimer returns how much of a lease's TTL this member has counted, and how much
// remains without any grace period. Both are 0 if the lease is missing.
func (e *Expirer) GetTimer(id int64) (age, remaining time.Duration) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	t, found := e.timers.timers[id]
	if !found {
		return 0, 0
	}
	remaining = max(t.end-e.timers.serving.now, 0)
	return t.getTTL() - remaining, remaining
}

// AdjustTTL returns the TTL to report for a grant or renewal that took elapsed.
// The client starts the TTL when the response arrives, but other members may
// have started it up to elapsed earlier. A result below 1 means that nothing can
// be promised, and the caller should renew again; a ttl of 0 stays 0.
func AdjustTTL(ttl int64, elapsed time.Duration) int64 {
	lostSeconds := math.Ceil(max(elapsed-responseMargin, 0).Seconds())
	return max(ttl-int64(lostSeconds), 0)
}
