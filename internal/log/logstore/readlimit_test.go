package logstore

import (
	"context"
	"errors"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/log/logstore/mirror"
)

// listRefusalTimes sends 50 GETs a second for two minutes, and returns when the limit refused one.
func listRefusalTimes(t *testing.T, role mirror.Role, drawLatency func(f fixture, elapsed time.Duration) time.Duration) (refusalTimes []time.Duration) {
	runFixture(t, func(ctx context.Context, f fixture) {
		store := Open(ctx, f.bucket, cluster.Identity{ClusterID: testClusterID, SegmentSize: testSegmentSize}, mirror.Options{Role: role})
		startTime := f.simulation.Now()
		f.objects.DrawLatency = func() time.Duration { return drawLatency(f, f.simulation.Now()-startTime) }
		for f.simulation.Now()-startTime < 2*time.Minute {
			f.simulation.Go(func() {
				if _, err := store.FetchEntry(ctx, testPosition); errors.Is(err, errReadLimit) {
					refusalTimes = append(refusalTimes, f.simulation.Now()-startTime)
				}
			})
			_ = f.simulation.Sleep(ctx, 20*time.Millisecond)
		}
	})
	return refusalTimes
}

func TestStoreThatIsMerelySlowHasNoReadLimit(t *testing.T) {
	assert.Empty(t, listRefusalTimes(t, mirror.RoleMember, func(f fixture, elapsed time.Duration) time.Duration {
		return time.Duration(f.simulation.Random.IntN(200))*time.Millisecond + elapsed/(20*time.Second)%2*2500*time.Millisecond
	}), "steps")
	assert.Empty(t, listRefusalTimes(t, mirror.RoleMember, func(f fixture, _ time.Duration) time.Duration {
		return time.Duration(math.Exp(f.simulation.Random.NormFloat64()/2) * float64(time.Second))
	}), "a wide distribution")
}

func TestReadLimitEndsUnlessItLowersTheLatency(t *testing.T) {
	drawLatency := func(_ fixture, elapsed time.Duration) time.Duration { return min(elapsed, 2*time.Second) }
	assert.Empty(t, listRefusalTimes(t, mirror.RoleWriter, drawLatency), "a tool has no limit")
	refusalTimes := listRefusalTimes(t, mirror.RoleMember, drawLatency)
	if assert.NotEmpty(t, refusalTimes, "the rise looks like a queue") {
		assert.Less(t, refusalTimes[len(refusalTimes)-1], 30*time.Second, "simulated time")
	}
}
