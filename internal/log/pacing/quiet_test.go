package pacing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyConcurrentWritersWaitAfterCommit(t *testing.T) {
	snapshot := Snapshot{PutLatency: 77 * time.Millisecond, PutSpread: 53 * time.Millisecond, WriteRate: 25, PositionRate: 25}
	require.Zero(t, snapshot.ComputeCommitDelay())
	snapshot.WriteRate = 50
	require.Equal(t, maxCommitDelay, snapshot.ComputeCommitDelay())
	snapshot.PutLatency, snapshot.PutSpread = 4*time.Millisecond, 0
	require.Equal(t, 500*time.Microsecond, snapshot.ComputeCommitDelay())
}

func TestEarlyReadsFollowTheirSuccess(t *testing.T) {
	var credit EarlyReadCredit
	countAttempts := func(attemptsPerSuccess int) (count int) {
		for range 1000 {
			if credit.Acquire() {
				if count++; attemptsPerSuccess > 0 && count%attemptsPerSuccess == 0 {
					credit.ObserveSuccess()
				}
			}
		}
		return count
	}
	require.InDelta(t, 1000/attemptCost, countAttempts(0), 1)
	require.Greater(t, countAttempts(4), 850)
	require.Less(t, countAttempts(0), 70)
}

func TestOverlapKeepsOneUnusedInterval(t *testing.T) {
	plan, now := Plan{OverlapInterval: 30 * time.Millisecond}, time.Hour
	pacedUntil := plan.AdvanceOverlap(0, now)
	require.Equal(t, now, pacedUntil)
	for range 3 {
		pacedUntil = plan.AdvanceOverlap(pacedUntil, now)
		require.Equal(t, now+plan.OverlapInterval, pacedUntil)
	}
}
