package lease

import (
	"slices"
	"time"
)

const (
	// minStallLimit is the longest gap between polls that counts as serving time.
	minStallLimit = time.Second
	// unnoticedOutage is how long an outage lasts before Config.IsStoreReachable reports it.
	unnoticedOutage = 2500 * time.Millisecond
	// lastAnswerDelay allows for an answer that arrives after the outage has begun, which delays that report.
	lastAnswerDelay = 500 * time.Millisecond
	// minGracePeriod and maxGracePeriod bound the time that clients get to renew
	// after an interruption. No lease gets more than its TTL.
	minGracePeriod = time.Second
	maxGracePeriod = 10 * time.Second
	// maxProposalDelay exceeds the time from the end of a grace period to the proposal of an expiry.
	maxProposalDelay = expiryMargin + maxRank*rankDelay + pollInterval
)

// gracePeriod follows an interruption. Both fields are in serving time.
type gracePeriod struct {
	start, length time.Duration
}

// servingClock measures serving time: a monotonic clock that starts at 0 and
// stands still during interruptions.
//
// An interruption is a time in which clients may have been unable to renew: the
// store was unreachable, a barrier or a write failed or stalled, the process
// was paused, or the member did not serve clients.
type servingClock struct {
	now       time.Duration
	isServing bool
	// refusesRenewals is an interruption, whatever the polls find. So is the scheduler time before suspendedUntil.
	refusesRenewals bool
	suspendedUntil  time.Duration
	// advancedAt and servedAt, the end of the last successful poll, are scheduler times.
	advancedAt, servedAt time.Duration
	// confirmedAt is the last scheduler time at which the store is known to have answered.
	confirmedAt time.Duration
	// rewound is the time that interrupt has taken back since the last rewindOverdueTimers.
	rewound time.Duration
	// latencies are those of the last two store calls. If both were slow, the
	// store is slow and not stalled, and leases must still expire.
	latencies [2]time.Duration
	// gracePeriods have rising starts and falling lengths.
	gracePeriods []gracePeriod
}

func (c *servingClock) getStallLimit() time.Duration {
	return max(minStallLimit, 3*min(c.latencies[0], c.latencies[1], requestTimeout))
}

// isStoreSlow reports whether the stall limit is raised. Only further store calls lower it again.
func (c *servingClock) isStoreSlow() bool { return c.getStallLimit() > minStallLimit }

// advance brings serving time up to the scheduler time now.
func (c *servingClock) advance(now time.Duration) {
	if c.isServing && now-c.servedAt > c.getStallLimit() {
		c.interrupt()
	}
	if c.isServing = c.isServing && !c.isSuspended(now); c.isServing {
		c.now += now - c.advancedAt
	}
	c.advancedAt = now
}

// interrupt stops the clock, and takes back the time in which the outage may have been unnoticed.
// That time still counts toward grace periods, because its errors would add up to more than they allow.
func (c *servingClock) interrupt() {
	unconfirmed := min(max(c.advancedAt-c.confirmedAt, 0), unnoticedOutage+lastAnswerDelay+pollInterval)
	c.isServing, c.now, c.rewound = false, c.now-unconfirmed, c.rewound+unconfirmed
	for index := range c.gracePeriods {
		c.gracePeriods[index].start -= unconfirmed
	}
}

// confirm records that the store answered at the scheduler time at.
func (c *servingClock) confirm(at time.Duration) { c.confirmedAt = max(c.confirmedAt, at) }

// observeLatency records the duration of a store call, after the poll that it belongs to.
func (c *servingClock) observeLatency(latency time.Duration) {
	c.latencies = [2]time.Duration{c.latencies[1], latency}
}

// observePoll records whether the store is answering at the scheduler time now.
func (c *servingClock) observePoll(now time.Duration, isAnswering bool) {
	if c.isServing && !isAnswering {
		c.interrupt()
		c.servedAt -= unnoticedOutage
	}
	c.advance(now)
	if !isAnswering || c.isSuspended(now) {
		return
	}
	if !c.isServing {
		// Renewals wait in the member through a short stall, and commit when it ends.
		// After a longer one, clients must also reconnect and perhaps log in.
		c.startGracePeriod(min(max(2*(now-c.servedAt-minStallLimit), minGracePeriod), maxGracePeriod))
		c.confirm(now)
	}
	c.isServing, c.servedAt = true, now
}

func (c *servingClock) startGracePeriod(length time.Duration) {
	c.gracePeriods = slices.DeleteFunc(c.gracePeriods, func(earlier gracePeriod) bool {
		return earlier.length <= length || earlier.start+earlier.length+maxProposalDelay < c.now
	})
	c.gracePeriods = append(c.gracePeriods, gracePeriod{start: c.now, length: length})
}

// addGracePeriod returns until when a lease may be renewed, if its ttl ends at end.
// A grace period counts from end at the latest, so all of them together add at most one.
func (c *servingClock) addGracePeriod(end, ttl time.Duration) time.Duration {
	extended := max(end, min(end, 0)+min(ttl, maxGracePeriod)) // The start of the member is an interruption too.
	for _, grace := range c.gracePeriods {
		extended = max(extended, min(grace.start, end)+min(grace.length, ttl))
	}
	return extended
}
