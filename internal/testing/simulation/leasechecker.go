package simulation

import (
	"cmp"
	"time"

	"github.com/nilvane/tailrace/internal/replica/lease"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/command"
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

// ownRenewal is a grant or renewal that its proposer has applied.
type ownRenewal struct {
	proposer *generation
	id       int64
	position uint64
}

// leaseChecker checks that no lease expires while its holder may rely on it.
// Clocks decide expiry, so it allows for the errors injected into them, and no more.
type leaseChecker struct {
	simulatedCluster *simulatedCluster
	promises         map[int64]leasePromise
	endTimes         map[int64]time.Duration
	grantedTTLs      map[int64]time.Duration
	outages          []interval
	// renewedPositions holds the positions of each lease's grant and renewals.
	renewedPositions map[int64][]uint64
	ownRenewals      map[ownRenewal]bool
	// commitTimes holds when each position joined the committed prefix.
	commitTimes map[uint64]time.Duration
	// interruptions are the times of the scenario's LeaseFault, each with its recoveryAllowance.
	interruptions []interval
	// replayEnds holds when each member had last applied the entries that committed during an interruption.
	replayEnds map[string]time.Duration

	maxClockRate   float64
	totalClockJump time.Duration
}

func newLeaseChecker(w *simulatedCluster) *leaseChecker {
	return &leaseChecker{
		simulatedCluster: w, promises: map[int64]leasePromise{}, endTimes: map[int64]time.Duration{}, commitTimes: map[uint64]time.Duration{}, maxClockRate: 1,
		grantedTTLs: map[int64]time.Duration{}, renewedPositions: map[int64][]uint64{}, ownRenewals: map[ownRenewal]bool{},
		replayEnds: map[string]time.Duration{},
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

// checkOwnExpiries takes each call of Apply, and checks the expiries that g has proposed, whether or not they took effect.
func (c *leaseChecker) checkOwnExpiries(g *generation, entries []state.Entry, changes state.LeaseChanges) {
	for _, change := range changes.Changes {
		c.renewedPositions[change.ID] = append(c.renewedPositions[change.ID], change.RenewedPosition)
	}
	for _, entry := range entries {
		for _, batch := range entry.Batches {
			for index := 0; batch.NeedsResults && index < len(batch.Commands); index++ {
				proposal := &batch.Commands[index]
				if id := cmp.Or(proposal.LeaseGrant.GetID(), proposal.LeaseRenew.GetID()); id != 0 {
					c.ownRenewals[ownRenewal{g, id, entry.Position}] = true
				} else if proposal.LeaseExpire != nil && proposal.LeaseExpire.Position < entry.Position {
					c.checkPeriods(g, proposal.LeaseExpire, c.commitTimes[entry.Position])
				}
			}
		}
	}
}

// checkPeriods requires g to have waited for the failover and reconnect periods of the leases that another process renewed last.
func (c *leaseChecker) checkPeriods(g *generation, expiry *command.LeaseExpire, committedAt time.Duration) {
	w, periods := c.simulatedCluster, c.simulatedCluster.scenario.LeasePeriods
	hasElapsed := func(start, duration time.Duration) bool {
		return committedAt >= start+time.Duration(float64(duration)/c.maxClockRate)-c.totalClockJump
	}
	for _, id := range expiry.IDs {
		var position uint64
		for _, renewedPosition := range c.renewedPositions[id] {
			if renewedPosition <= expiry.Position {
				position = max(position, renewedPosition)
			}
		}
		if c.ownRenewals[ownRenewal{g, id, position}] || committedAt == 0 {
			continue
		}
		w.recorder.addCount("apply: expiry after a failover period", 1)
		switch renewedAt, ttl := c.commitTimes[position], c.grantedTTLs[id]; {
		case !hasElapsed(renewedAt, ttl+periods.Failover):
			w.failf(propertyLeaseSafety, "%s expired lease %d with TTL %v at %v, but another process renewed it at %v", g.process.name, id, ttl, committedAt, renewedAt)
		case !hasElapsed(g.readyAt, periods.Reconnect) && !hasElapsed(renewedAt, ttl+periods.Reconnect):
			w.failf(propertyLeaseSafety, "%s expired lease %d of another process at %v, but serves only since %v", g.process.name, id, committedAt, g.readyAt)
		}
	}
}
