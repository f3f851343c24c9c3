package lease

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/nilvane/tailrace/internal/state/command"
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

func TestRenewalEndsTheTicksForAShortLease(t *testing.T) {
	runCluster(t, 3, func(c *cluster) {
		c.grantLeases(1, 5)
		c.replaceMember(0)
		c.renewFor(time.Minute, 2*time.Second)
		assert.Equal(t, 1, c.proposalCounts[command.KindLeaseTick])
	})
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
