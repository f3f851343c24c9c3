package simulation

import (
	"time"

	"github.com/nilvane/tailrace/internal/replica/lease"
)

// A lease that is valid when the store falls silent for minOutageDuration must
// remain so for minGracePeriod after the store answers again.
const (
	minOutageDuration = 6 * time.Second
	minGracePeriod    = time.Second
)

// leasePromise is the TTL that a client was last told.
type leasePromise struct {
	requestStart
	// duration runs from the start of the request to the end of the reported TTL.
	duration time.Duration
}

type interval struct{ start, end time.Duration }

// leaseChecker checks that no lease expires while its holder may rely on it.
// Clocks decide expiry, so it allows for the errors injected into them, and no more.
type leaseChecker struct {
	simulatedCluster *simulatedCluster
	promises         map[int64]leasePromise
	endTimes         map[int64]time.Duration
	grantedTTLs      map[int64]time.Duration
	outages          []interval
	// commitTimes holds when each position joined the committed prefix.
	commitTimes map[uint64]time.Duration
	// interruptions are the times of the scenario's LeaseFault, each with its recoveryAllowance.
	interruptions []interval

	maxClockRate   float64
	totalClockJump time.Duration
}

func newLeaseChecker(w *simulatedCluster) *leaseChecker {
	return &leaseChecker{
		simulatedCluster: w, promises: map[int64]leasePromise{}, endTimes: map[int64]time.Duration{}, commitTimes: map[uint64]time.Duration{}, maxClockRate: 1,
		grantedTTLs: map[int64]time.Duration{},
	}
}

// observeStoreSilence records a time in which no member got a response.
func (c *leaseChecker) observeStoreSilence(start, end time.Duration) {
	if end-start >= minOutageDuration {
		c.outages = append(c.outages, interval{start, end})
	}
}

// recordPromise notes the TTL that the API layer would report.
func (c *leaseChecker) recordPromise(start requestStart, id, ttl int64) {
	elapsed := c.simulatedCluster.Now() - start.time
	reportedTTL := time.Duration(lease.AdjustTTL(ttl, elapsed)) * time.Second
	if previous := c.promises[id]; reportedTTL > 0 && start.time+elapsed+reportedTTL > previous.time+previous.duration {
		c.promises[id] = leasePromise{requestStart: start, duration: elapsed + reportedTTL}
		c.checkPromise(id)
	}
}

// checkExpiry runs when an expiry commits, which is before any member applies it.
func (c *leaseChecker) checkExpiry(id int64) {
	c.simulatedCluster.recorder.addCount("apply: lease expired", 1)
	c.endTimes[id] = c.simulatedCluster.Now()
	c.checkPromise(id)
}

func (c *leaseChecker) checkPromise(id int64) {
	promise, isPromised := c.promises[id]
	endTime, hasExpired := c.endTimes[id]
	if !isPromised || !hasExpired {
		return
	}
	clockJump := c.totalClockJump - promise.totalClockJump
	earliestEnd := promise.time + time.Duration(float64(promise.duration)/c.maxClockRate) - clockJump
	for _, outage := range c.outages {
		if promise.time < outage.start && outage.start < earliestEnd {
			c.simulatedCluster.recorder.addCount("apply: lease outlasted an outage", 1)
			earliestEnd = max(earliestEnd, outage.end+minGracePeriod-clockJump)
		}
	}
	if endTime < earliestEnd {
		c.simulatedCluster.failf(propertyLeaseSafety, "lease %d expired at %v, but a request from %v secured it until %v", id, endTime, promise.time, earliestEnd)
	}
}
