package log

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/testing/simulation/simlink"
)

var noTrigger = overloadTrigger{"none", func(context.Context, *overloadRun) {}}

// They would move to the parent's own link, which has the queue.
func TestQueueOfTheParentSendsNoFollowerAway(t *testing.T) {
	const followerID = 10
	for parentDelay, expected := range map[time.Duration]parentState{0: parentDegraded, 50 * time.Millisecond: parentHealthy} {
		p := newFollower(t)
		p.setPeers([]Peer{{ID: testParentID}, {ID: followerID}})
		p.tree.upstream.parent.parent.roundTrip = 30 * time.Millisecond
		p.receive(testParentID, queueReport{memberDelay: parentDelay})
		p.flow.update(0)
		p.effects.unicasts = nil
		p.receive(followerID, followerReport{isAttached: true})
		require.Equal(t, expected, p.effects.unicasts[0].message.(parentReport).state, "the parent reports a queue of %v", parentDelay)
	}
}

// Wide trees would keep the log below the growth from which they narrow on free links.
func TestSaturatedLinksNarrowTheTrees(t *testing.T) {
	t.Parallel()
	r := runOverload(t, 1, overloadScenario{35, 20 * simlink.Mbps, 0.4e6}, noTrigger, 15*time.Second)
	require.Less(t, computePercentile(r.seconds[len(r.seconds)-1].latencies, 99), 300.0, r.formatSeconds())
}
