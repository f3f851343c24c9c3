package log

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/log/pacing"
)

// The limits are simulated times, and far below racerTimeout.
func TestRacersStopWaitingForDeadZoneAfterTwoPositions(t *testing.T) {
	const storeLatency, detectionTime = 30 * time.Millisecond, 50 * time.Millisecond
	for seed := range uint64(3) {
		c := newTestCluster(t, seed)
		c.bucket.DrawLatency = func() time.Duration { return storeLatency }
		var claimDelays []time.Duration
		c.run(func(ctx context.Context) {
			c.startMembers(ctx, 7)
			c.runLoad(ctx, 2*time.Second, 300, 0)
			for _, index := range []int{0, 3, 6} {
				c.members[index].process.Kill()
			}
			c.runLoad(ctx, detectionTime, 300, 0)
			survivor := c.members[1]
			firstSequence := survivor.intake.lastSequence + 1
			c.runLoad(ctx, racerTimeout-2*detectionTime, 300, 0)
			c.sleep(ctx, time.Second)
			for sequence := firstSequence; sequence <= survivor.intake.lastSequence; sequence++ {
				timeline, isKnown := survivor.GetBatchTimeline(sequence)
				require.True(t, isKnown)
				claimDelays = append(claimDelays, timeline.ReachedStoreAt-timeline.SentAt)
			}
		})
		require.Greater(t, len(claimDelays), 5)
		require.Less(t, computePercentile(claimDelays, 100), float64(pacing.MaxGatherDelay.Milliseconds())/3)
	}
}
