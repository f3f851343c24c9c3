package lease

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/knownbug"
)

func TestSuspensionDoesNotCountTowardTheTTL(t *testing.T) {
	runCluster(t, 1, func(c *cluster) {
		c.grantLeases(1, 30)
		c.sleep(10 * time.Second)
		c.members[0].SuspendFor(time.Minute)
		c.requireExpiryBetween(80*time.Second, 82*time.Second)
	})
}

func TestUnnoticedStartsOfOutagesDoNotCountTowardTheTTL(t *testing.T) {
	const ttl, outageCount, servingTime, outage = 60 * time.Second, 10, 3 * time.Second, 4 * time.Second
	runCluster(t, 3, func(c *cluster) {
		c.readsTail = true
		c.grantLeases(1, int64(ttl.Seconds()))
		for range outageCount {
			c.sleep(servingTime)
			c.outageStart, c.outageEnd = c.sim.Now(), c.sim.Now()+outage
			c.sleep(outage)
		}
		c.requireExpiryBetween(ttl-outageCount*servingTime, ttl-outageCount*servingTime+maxGracePeriod)
	})
}

func TestRollingRestartDelaysExpiryByLessThanAGracePeriod(t *testing.T) {
	runCluster(t, 3, func(c *cluster) {
		c.grantLeases(1, 600)
		c.sleep(110 * time.Second)
		for rank, m := range c.members {
			m.SetAcceptsRenewals(false)
			m.process.Go(func() { m.LogElapsedTime(c.ctx) })
			c.sleep(time.Second)
			c.replaceMember(rank)
		}
		c.requireExpiryBetween(487*time.Second, 487*time.Second+maxGracePeriod)
	})
}

// restartUntilExpiry replaces one member each interval, and returns how long the leases last, up to timeout.
func (c *cluster) restartUntilExpiry(interval, timeout time.Duration) (elapsed time.Duration) {
	for rank := 0; c.machine.LeaseCount() > 0 && elapsed < timeout; rank = (rank + 1) % len(c.members) {
		c.replaceMember(rank)
		c.sleep(interval)
		elapsed += interval
	}
	return elapsed
}

func TestRepeatedRestartsDoNotPreventExpiry(t *testing.T) {
	const ttl = 15 * time.Second
	runCluster(t, 3, func(c *cluster) {
		c.grantLeases(1, int64(ttl.Seconds()))
		elapsed := c.restartUntilExpiry(3*time.Second, time.Minute)
		assert.Greater(t, elapsed, ttl)
		assert.LessOrEqual(t, elapsed, 2*ttl)
	})
}

func TestRepeatedRestartsDoNotPreventExpiryOfShortLeases(t *testing.T) {
	const ttl = maxGracePeriod
	expected := knownbug.ExpectFailure(t, "3.9", knownbug.Always)
	runCluster(t, 3, func(c *cluster) {
		c.grantLeases(1, int64(ttl.Seconds()))
		elapsed := c.restartUntilExpiry(2*time.Second, time.Minute)
		assert.Greater(t, elapsed, ttl)
		assert.LessOrEqual(t, elapsed, ttl+maxGracePeriod+4*time.Second)
		assert.LessOrEqual(expected, elapsed, ttl+maxGracePeriod+2*time.Second)
	})
}

func TestSecondRestartLeavesTimeToRenewAShortLease(t *testing.T) {
	const ttl = 5 * time.Second
	runCluster(t, 1, func(c *cluster) {
		c.grantLeases(1, int64(ttl.Seconds()))
		c.replaceMember(0)
		c.sleep(ttl)
		c.replaceMember(0)
		c.requireExpiryBetween(ttl+expiryMargin, ttl+2*time.Second)
	})
}

func TestRenewalEndsTheTicksForAShortLease(t *testing.T) {
	runCluster(t, 3, func(c *cluster) {
		c.grantLeases(1, 5)
		c.replaceMember(0)
		c.renewFor(time.Minute, 2*time.Second)
		assert.Equal(t, 1, c.proposalCounts[command.KindLeaseTick])
	})
}

// readTTLOnNewMember returns what a member reports that starts 25 s after a grant of ttl, and after the store's date went back by step.
func readTTLOnNewMember(t *testing.T, ttl int64, step time.Duration, isStepBeforeGrant bool) (remainingTTL int64) {
	runClusterWithSettings(t, command.DefaultSettings(), 2, func(c *cluster) {
		c.dateOffset = step
		if c.commit(); isStepBeforeGrant {
			c.dateOffset = 0
		}
		c.grantLeases(1, ttl)
		c.sleep(25 * time.Second)
		c.dateOffset = 0
		c.replaceMember(1)
		remainingTTL = c.members[1].GetRemainingTTL(1)
	})
	return remainingTTL
}

func TestRemainingTTLIsALowerBoundAfterAWrongDate(t *testing.T) {
	assert.InDelta(t, 19, readTTLOnNewMember(t, 45, 25*time.Second, true), 1)
	assert.LessOrEqual(t, readTTLOnNewMember(t, 45, 9*time.Second, false), int64(20))
}

func TestRemainingTTLIsALowerBoundAfterASmallStepOfTheDate(t *testing.T) {
	expected := knownbug.ExpectFailure(t, "3.8", knownbug.Always)
	assert.LessOrEqual(expected, readTTLOnNewMember(t, 600, 9*time.Second, false), int64(575))
}

// A write probe that commits before the outage may return after the deadline.
func TestOutageOfASlowStoreLeavesTimeToRenew(t *testing.T) {
	const ttl, outage = 5 * time.Second, 19 * time.Second
	for _, latency := range []time.Duration{1300 * time.Millisecond, 2500 * time.Millisecond} {
		for age := 3 * time.Second; age < ttl; age += 230 * time.Millisecond {
			runCluster(t, 3, func(c *cluster) {
				c.latency, c.readsTail = latency, true
				c.grantLeases(1, int64(ttl.Seconds()))
				c.renewFor(30*time.Second, 2100*time.Millisecond)
				c.sleep(age)
				c.allowsReads, c.outageStart, c.outageEnd = true, c.sim.Now(), c.sim.Now()+outage
				c.requireExpiryBetween(outage+ttl, outage+2*ttl+4*latency)
			})
		}
	}
}
