package lease

import (
	"testing"
	"time"
)

// Renewals wait in the same backlog as the member's own barriers and proposals, although earlier entries keep committing.
func TestStalledStoreCallsInterruptTimersWhileEntriesCommit(t *testing.T) {
	const stall, entryInterval = 2400 * time.Millisecond, 200 * time.Millisecond
	runCluster(t, 1, func(c *cluster) {
		c.grantLeases(1, 5)
		c.sleep(3500 * time.Millisecond)
		c.outageStart, c.outageEnd = c.sim.Now(), c.sim.Now()+stall
		for range stall / entryInterval {
			c.commit()
			c.sleep(entryInterval)
		}
		c.requireExpiryBetween(2*time.Second, 7*time.Second)
	})
}
