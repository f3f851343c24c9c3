package lease

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyTheRenewerExtendsALeaseAndOnlyWithinTheFailoverPeriod(t *testing.T) {
	const ttl, age = 5, 3 * time.Second
	runCluster(t, 2, func(c *cluster) {
		c.sleep(DefaultReconnectPeriod)
		c.grantLeases(1, ttl)
		c.sleep(age)
		require.False(t, c.members[1].ExtendRenewal(1, ttl, age), "the renewer would expire it at the earlier TTL")
		require.False(t, c.members[0].ExtendRenewal(1, ttl, DefaultFailoverPeriod+1), "the others would")
		require.True(t, c.members[0].ExtendRenewal(1, ttl, age))
		c.requireExpiryBetween(ttl*time.Second, (ttl+1)*time.Second)
	})
}
