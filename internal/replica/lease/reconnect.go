package lease

import (
	"time"

	"github.com/nilvane/tailrace/internal/state"
)

// maxReconnectBackoff is the longest default backoff of gRPC: 120 s and a fifth of jitter.
// Up to that, a backoff lasts at most about as long as the client has been disconnected.
const maxReconnectBackoff = 144 * time.Second

// maxDateError is the largest difference between two dates that is no evidence of a step.
const maxDateError = 10 * time.Second

func (s *timerSet) observeDates(status LogStatus) {
	if s.storeTime, s.dateLag = status.StoreTime, 0; status.DateLead < -maxDateError {
		s.dateLag = -status.DateLead
	}
}

// measureDowntime returns the time from the renewal of t to the start of this member that the lease
// clock has not counted, or 0 if a date is unknown. Members that start later compute about the same.
// It follows the later of the store's date and this host's clock, because the store's may have stepped back.
func (s *timerSet) measureDowntime(t *timer, boundCommitTime func(state.Lease) time.Duration) time.Duration {
	age := s.startedAt - max(t.committedAfter, s.activatedAfter)
	if age+s.dateLag <= 0 || s.activation.IsPending || t.committedAfter == unknownTime && (t.RenewedDate == 0 && s.logTime <= 0 || s.storeTime <= 0) {
		return 0
	}
	// Below FeatureBoundedApply a stored renewal has no date, but the lease clock has counted nothing since the last entry.
	if t.committedAfter == unknownTime && t.RenewedDate == 0 {
		entryAge := time.UnixMilli(s.storeTime).Sub(time.UnixMilli(s.logTime)) + s.dateLag
		if entryAge < -maxDateError {
			return maxReconnectBackoff // logTime keeps an earlier date that was ahead, so any downtime is possible.
		}
		return max(entryAge, 0)
	}
	// Only a vacancy proves that the renewal followed the start. A date that has stepped back may suggest it too.
	if age <= 0 && boundCommitTime(state.Lease{RenewedPosition: t.RenewedPosition}) != unknownTime {
		return 0
	}
	if t.committedAfter == unknownTime {
		age = time.UnixMilli(s.storeTime).Sub(time.UnixMilli(t.RenewedDate))
	}
	if age += s.dateLag; age < -maxDateError {
		return maxReconnectBackoff // Both clocks are before the renewal, so any downtime is possible.
	}
	countedAge := t.getTTL() - (t.end - s.serving.now)
	return max(age-countedAge, 0)
}

// addStartToDowntimes extends the downtimes to the time at which this member first accepts renewals, because the
// backoffs of clients also grow during its replay. adoptLeaseClock subtracts the time that other members have logged meanwhile.
func (s *timerSet) addStartToDowntimes(now time.Duration, yield func()) {
	if s.hasAcceptedRenewals || s.serving.refusesRenewals {
		return
	}
	if s.hasAcceptedRenewals, s.startDuration = true, now-s.startedAt; s.startDuration < minStallLimit || s.activation.IsPending {
		return
	}
	visitedCount := 0
	for _, t := range s.timers {
		if t.queueIndex != notQueued && (t.committedAfter != unknownTime || t.RenewedDate != 0 || t.downtime > 0) {
			extension := s.startDuration
			if t.downtime == 0 { // The renewal may have followed the start.
				countedAge := t.getTTL() - (t.end - s.serving.now)
				extension = min(max(now-max(t.committedAfter, s.activatedAfter)-countedAge, 0), extension)
			}
			s.getQueue(t).remove(t)
			s.countTimer(t, -1)
			t.downtime += extension
			s.countTimer(t, 1)
			s.getQueue(t).insert(t)
		}
		if visitedCount++; visitedCount%timersPerYield == 0 {
			yield()
		}
	}
}

// ObserveTimestamps precedes the Observe of entries. It keeps the timestamps of those that may have been written
// before this member started, because their writers had not seen its first vacant position commit.
func (e *Expirer) ObserveTimestamps(entries []state.Entry) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.timers.earlyTimestamps = nil
	for _, entry := range entries {
		if first := e.bounds.firstPosition; first != 0 && entry.Position > first+entry.PendingCount {
			continue
		}
		if e.timers.earlyTimestamps == nil {
			e.timers.earlyTimestamps = map[uint64]int64{}
		}
		e.timers.earlyTimestamps[entry.Position] = entry.Timestamp
	}
}

// computeRetainedDowntime returns how much of t.downtime, which is that of the previous renewal, followed the entry of the new one.
// A crash can leave that entry beyond an unwritten position. It then commits after the restart, without its client having reconnected.
func (s *timerSet) computeRetainedDowntime(t *timer) time.Duration {
	timestamp := s.earlyTimestamps[t.RenewedPosition]
	if timestamp <= 0 || s.storeTime <= 0 {
		return 0
	}
	age := time.UnixMilli(s.storeTime).Add(s.dateLag).Sub(time.UnixMilli(timestamp))
	if age < -maxDateError {
		return t.downtime // Both clocks are before the entry, so any downtime is possible.
	}
	uptime, countedAge := s.serving.advancedAt-s.startedAt-s.startDuration, t.getTTL()-(t.end-s.serving.now)
	return min(max(age-uptime-countedAge, 0), t.downtime)
}

// getReconnectPeriod returns how long t outlasts its TTL, so that its client's backoff ends first.
func (t *timer) getReconnectPeriod() time.Duration {
	// A renewed lease has this much left at a start. It also exceeds the
	// serving time that was not logged, so a restart without downtime adds nothing.
	remaining := max(t.getTTL()/2, min(t.getTTL(), maxGracePeriod))
	return max(min(t.downtime, maxReconnectBackoff)-remaining, 0)
}

// getExtendedEnd returns the serving time at which the reconnect period ends.
func (t *timer) getExtendedEnd() time.Duration { return t.end + t.getReconnectPeriod() }
