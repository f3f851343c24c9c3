package lease

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/testing/knownbug"
)

func TestLaggingMajorityDelaysExpiryWithinABound(t *testing.T) {
	runCluster(t, 2, func(c *cluster) {
		c.grantLeases(1, 5)
		c.hasLaggingMajority = true
		c.requireExpiryBetween(5*time.Second+maxLagDelay, 6*time.Second+maxLagDelay)
	})
}

func TestGracePeriodFollowsALaggingMajority(t *testing.T) {
	runCluster(t, 2, func(c *cluster) {
		c.grantLeases(2, 5)
		c.hasLaggingMajority = true
		c.sleep(30 * time.Second)
		c.hasLaggingMajority = false
		c.sleep(7 * time.Second)
		require.EqualValues(t, 2, c.machine.LeaseCount())
		c.renewFor(4*time.Second, time.Second)
		require.EqualValues(t, 1, c.machine.LeaseCount())
		c.requireExpiryBetween(5*time.Second, 6*time.Second)
	})
}

func TestRepeatedLagsDelayExpiryOnce(t *testing.T) {
	runCluster(t, 1, func(c *cluster) {
		c.grantLeases(1, 5)
		for range 15 {
			c.hasLaggingMajority = !c.hasLaggingMajority
			c.sleep(maxLagDelay / 15)
		}
		c.requireExpiryBetween(5*time.Second, 6*time.Second)
	})
}

func TestLeaseOutlastsALagOfOverAMinute(t *testing.T) {
	expected := knownbug.ExpectFailure(t, "3.3", knownbug.Always)
	runCluster(t, 1, func(c *cluster) {
		c.grantLeases(1, 5)
		c.hasLaggingMajority = true
		c.sleep(2 * time.Minute)
		assert.Positive(expected, c.machine.LeaseCount())
	})
}

func TestLagMarkShortlyBeforeTheDeadlineDelaysExpiry(t *testing.T) {
	for markedAt := 4 * time.Second; markedAt <= 5200*time.Millisecond; markedAt += 200 * time.Millisecond {
		runCluster(t, 1, func(c *cluster) {
			// As in a replica, each check has the records that the previous one requested.
			var isMarkCached bool
			c.members[0].config.HasLaggingMajority = func() (isLagging bool) {
				isLagging, isMarkCached = isMarkCached, c.hasLaggingMajority
				return isLagging
			}
			c.grantLeases(1, 5)
			c.sleep(markedAt)
			c.hasLaggingMajority = true
			c.sleep(10 * time.Second)
			assert.Positive(t, c.machine.LeaseCount(), "marked after %v", markedAt)
		})
	}
}
