package log

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/testing/simulation/simlink"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

// runRegionCatchUp gives six distant members a link of three times the log, and calls injectFault, which returns when the fault has ended.
func runRegionCatchUp(t *testing.T, seed uint64, injectFault func(c *regionCluster, rate simlink.Rate, runLoad func(time.Duration))) {
	const writeRate, maxRecoveryTime = 10, 20 * time.Second
	c := newRegionCluster(t, seed, regionLayout{"abcaxyzxyz", "0000111111", testRegionRoundTrip})
	c.paddingBytes = 5000
	rate := simlink.Rate(3 * len(c.regions) * writeRate * c.paddingBytes)
	c.run(func(ctx context.Context) {
		c.startMembers(ctx, len(c.regions))
		runLoad := func(duration time.Duration) { c.runLoad(ctx, duration, writeRate, 1) }
		runLoad(5 * time.Second)
		c.limitInboundRate(rate)
		runLoad(time.Second)
		injectFault(c, rate, runLoad)
		runLoad(maxRecoveryTime)
		c.resetMeasurements()
		runLoad(3 * time.Second)
	})
	for _, member := range c.members {
		require.NotEmpty(t, member.writeLatencies, "member %d", member.config.MemberID)
		require.Less(t, slices.Max(member.writeLatencies), time.Second, "member %d", member.config.MemberID)
	}
}

var regionFaults = map[string]func(c *regionCluster, rate simlink.Rate, runLoad func(time.Duration)){
	"the link is slow": func(c *regionCluster, rate simlink.Rate, runLoad func(time.Duration)) {
		c.limitInboundRate(rate / 20)
		runLoad(5 * time.Second)
		c.limitInboundRate(rate)
	},
	"the region is cut off": func(c *regionCluster, _ simlink.Rate, runLoad func(time.Duration)) {
		for _, member := range c.listMembers(false) {
			member.store.Outage = simstore.OutageRefuse
			for _, other := range c.listMembers(true) {
				c.network.CutLink(member.config.MemberID, other.config.MemberID)
				c.network.CutLink(other.config.MemberID, member.config.MemberID)
			}
		}
		runLoad(5 * time.Second)
		c.network.RestoreLinks()
		for _, member := range c.members {
			member.store.Outage = simstore.OutageNone
		}
	},
}

func TestDistantRegionCatchesUpOverOneSharedLink(t *testing.T) {
	for name, injectFault := range regionFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runRegionCatchUp(t, 1, injectFault)
		})
	}
}
