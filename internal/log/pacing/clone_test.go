package pacing

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestScheduledCloneSendsOneClaim(t *testing.T) {
	snapshot := Snapshot{Members: []Member{{ID: 1, CanClaim: true, Slowdown: 1, IdealRacerCount: 2}}, PutBudget: 30, ForeignCount: 2, GroupCount: 2}
	require.Equal(t, scheduledRacerCount, snapshot.ComputePlan().RacerCount)
	snapshot.HasClone = true
	require.Equal(t, 1, snapshot.ComputePlan().RacerCount)
}

func TestScheduledClonesSharePollBudget(t *testing.T) {
	const putBudget, groupCount = 100, 2
	for cloneCount := range 4 {
		plan := Snapshot{
			Members: []Member{{ID: 1, CanClaim: true, Slowdown: 1}}, PutBudget: putBudget,
			ForeignCount: 1 + cloneCount, GroupCount: groupCount, HasClone: cloneCount > 0, CloneCount: cloneCount,
		}.ComputePlan()
		require.InDelta(t, pollFactor*putBudget, float64(groupCount*(1+cloneCount))/plan.PollSpacing.Seconds(), 1, "%d clones", cloneCount)
	}
}
