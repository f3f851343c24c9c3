package etcdapi

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/testassert"
)

func TestAdmissionFollowsSustainedDelay(t *testing.T) {
	const maxLimit = 20_000
	a := newAdmission(maxLimit)
	observe := func(delay time.Duration, sampleCount int) {
		for range sampleCount {
			a.observeDelay(delay)
		}
	}
	a.count.Store(5000)
	observe(time.Minute, 1)
	observe(0, 1)
	observe(2*maxQueueingDelay, 2)
	require.True(t, a.enter(), "a pause or a burst is not overload")

	observe(2*maxQueueingDelay, 2)
	require.False(t, a.enter())
	observe(time.Second, 100)
	require.EqualValues(t, minInflightLimit, a.limit.Load())

	observe(0, int(3*time.Second/probeInterval))
	require.EqualValues(t, maxLimit, a.limit.Load())
}

func TestDelayProbeSamplesUntilCanceled(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	sampleCount := 0
	testassert.RequireOK(newDelayProbe())(t).run(ctx, func(delay time.Duration) {
		require.GreaterOrEqual(t, delay, time.Duration(0))
		if sampleCount++; sampleCount == 3 {
			cancel()
		}
	})
	require.Equal(t, 3, sampleCount)
}
