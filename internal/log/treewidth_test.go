package log

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/testing/simulation/simlink"
)

var noTrigger = overloadTrigger{"none", func(context.Context, *overloadRun) {}}

// countParentChanges counts those from the end of one second to the end of the run.
func (r *overloadRun) countParentChanges(secondIndex int) (count int) {
	for index, status := range r.seconds[len(r.seconds)-1].statuses {
		count += int(status.ParentChangeCount - r.seconds[secondIndex].statuses[index].ParentChangeCount)
	}
	return count
}

func TestFollowersKeepTheirParentsOnSaturatedLinks(t *testing.T) {
	t.Parallel()
	r := runOverload(t, 1, overloadScenario{21, 20 * simlink.Mbps, 1.2e6}, noTrigger, 20*time.Second)
	require.LessOrEqual(t, r.countParentChanges(14), 2)
}

// Wide trees would keep the log below the growth from which they narrow on free links.
func TestSaturatedLinksNarrowTheTrees(t *testing.T) {
	t.Parallel()
	r := runOverload(t, 1, overloadScenario{35, 20 * simlink.Mbps, 0.4e6}, noTrigger, 15*time.Second)
	require.Less(t, computePercentile(r.seconds[len(r.seconds)-1].latencies, 99), 300.0, r.formatSeconds())
}
