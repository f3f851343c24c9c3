package lease

import "time"

const (
	// maxLagDelay is how long an expiry waits for a lagging majority. Such members stay in service, and
	// commit no renewal once their backlog is full. It counts from each deadline, so repeated lags do not add up.
	maxLagDelay = time.Minute
	// lagCheckInterval leaves time in the probeWindow for a check that has the records that an earlier one requested.
	lagCheckInterval = time.Second
	// finalCheckWindow is how long before a deadline each poll checks. The mark of a
	// stall that began with a renewal precedes the deadline of a lease of 5 s by less than a lagCheckInterval.
	finalCheckWindow = time.Second
)

// checkLag calls Config.HasLaggingMajority if that is due. remaining is the time until the first deadline. The caller holds the mutex.
func (e *Expirer) checkLag(now, remaining time.Duration) {
	isUrgent := remaining <= finalCheckWindow && e.getLagDelay() == 0
	if e.config.HasLaggingMajority == nil || now < e.nextLagCheckAt && !isUrgent {
		return
	}
	if e.nextLagCheckAt = now + lagCheckInterval; e.config.HasLaggingMajority() {
		e.lagDelayEnd = e.timers.serving.now + maxGracePeriod
	}
}

// getLagDelay returns how long an expiry now waits after its deadline. The caller holds the mutex.
func (e *Expirer) getLagDelay() time.Duration {
	if e.timers.serving.now < e.lagDelayEnd {
		return maxLagDelay
	}
	return 0
}
