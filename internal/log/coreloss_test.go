package log

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

// About one seed in ten once exceeded the limit.
func TestCoreWithoutStoreIsReplacedInTimeOnEverySeed(t *testing.T) {
	t.Parallel()
	faults := listTreeFaults()
	fault := faults[slices.IndexFunc(faults, func(fault treeFault) bool { return fault.name == "core-loses-store" })]
	for seed := range uint64(96) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			figures := measureScale(t, scaleScenario{memberCount: 24, tuning: Tuning{FanOut: 2}, writeRate: 300, duration: 3 * time.Second, inject: fault.inject}, seed)
			require.Less(t, figures["write-p100-ms"], fault.maxWriteMilliseconds)
		})
	}
}

func TestMemberThatCanClaimDoesNotYieldToCoreThatCannot(t *testing.T) {
	p := newProtocol(Config{MemberID: 9, SegmentSize: 1024, Tuning: Tuning{CoreSize: 1}, Logger: slog.New(slog.DiscardHandler)}, rand.NewPCG(1, 1), &intake{}, 1)
	p.pinAndObserveEmptyLog()
	p.setPeers([]Peer{{ID: 2}})
	stepWithPeer := func(canClaim bool) {
		p.now += heartbeatInterval
		p.group.findPeer(2).couldClaimAt, p.writes.committedAt = 0, p.now
		p.receive(2, linkReport{})
		p.receive(2, heartbeat{canClaim: canClaim, heardIDs: []uint64{9}})
		p.step()
	}
	stepWithPeer(false)
	require.False(t, p.tree.isFollower())
	stepWithPeer(true)
	require.True(t, p.tree.isFollower())
}

func TestGroupWithoutStoreStopsOpeningPositions(t *testing.T) {
	c := newTestCluster(t, 1)
	c.run(func(ctx context.Context) {
		c.startMembers(ctx, 3)
		c.runLoad(ctx, 2*time.Second, 100, 0)
		c.bucket.Outage = simstore.OutageRefuse
		c.runLoad(ctx, 700*time.Millisecond, 100, 0)
		frontier := c.members[0].Status().Frontier
		c.runLoad(ctx, time.Second, 100, 0)
		require.Equal(t, frontier, c.members[0].Status().Frontier)
		require.Less(t, frontier, c.members[0].position+logformat.ClaimWindow)
		c.bucket.Outage = simstore.OutageNone
		c.sleep(ctx, 3*time.Second)
	})
	requireAllCompleted(t, c.members)
}
