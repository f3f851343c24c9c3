package devstore

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/dev/latency"
)

func TestPlanFollowsPlacementAndUnknownRate(t *testing.T) {
	const sampleCount = 100_000
	distribution, err := latency.Parse("fixed:100ms")
	require.NoError(t, err)
	for placement, expectedMean := range map[Placement]time.Duration{PlacementBefore: 100 * time.Millisecond, PlacementAfter: 0, "": 50 * time.Millisecond} {
		faults := Faults{Latency: distribution, Placement: placement, UnknownRate: 0.01}
		source := rand.NewPCG(1, 2)
		var commitDelaySum time.Duration
		failureCount := 0
		for range sampleCount {
			read := faults.samplePlan(storeRequest{operation: operationGet}, nil, source)
			require.Empty(t, read.failure)
			require.Equal(t, 100*time.Millisecond, read.responseDelay)
			commitDelaySum += read.commitDelay
			if faults.samplePlan(storeRequest{operation: operationCreate}, nil, source).failure != "" {
				failureCount++
			}
		}
		assert.InDelta(t, expectedMean, commitDelaySum/sampleCount, float64(time.Millisecond))
		assert.InEpsilon(t, sampleCount/100, failureCount, 0.1)
	}
}
