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
