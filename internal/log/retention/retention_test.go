package retention

import (
	"context"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/log/logstore"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
	"github.com/nilvane/tailrace/internal/testing/simulation/simscheduler"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

const (
	testSegmentSize = 4
	testTail        = 20
	testRetention   = time.Minute
)

type fixture struct {
	t          *testing.T
	simulation *simscheduler.Simulation
	bucket     *simstore.Bucket
	client     *simstore.Client
}

// runFixture starts with positions 1 to testTail, all older than the retention.
func runFixture(t *testing.T, seed uint64, test func(ctx context.Context, f fixture)) {
	simulation := simscheduler.New(seed)
	defer simulation.Close()
	bucket := simstore.NewBucket(simulation)
	f := fixture{t, simulation, bucket, bucket.NewClient(simulation)}
	require.NoError(t, simulation.Run(func(ctx context.Context) {
		for position := range uint64(testTail) {
			bucket.Set(logformat.FormatKey(position+1), []byte("entry"))
		}
		bucket.Set(cluster.IdentityKey, []byte(`{"cluster_id":"7"}`))
		f.sleepFor(ctx, 2*testRetention)
		test(ctx, f)
	}))
}

func (f fixture) sleepFor(ctx context.Context, duration time.Duration) {
	require.NoError(f.t, f.simulation.Sleep(ctx, duration))
}

func (f fixture) newPins() *Pins {
	return NewPins(PinsConfig{Scheduler: f.simulation, Store: f.client, Clock: f.client, Logger: slog.New(slog.DiscardHandler), LogStore: f.newLogStore(f.client, testSegmentSize)})
}

func (f fixture) newLogStore(store objectstore.Store, segmentSize uint64) *logstore.Store {
	bucket := retry.Store{Scheduler: f.simulation, Store: store, Clock: f.client, Logger: slog.New(slog.DiscardHandler), Timeout: pageTimeout}
	return logstore.New(bucket, cluster.Identity{ClusterID: 7, SegmentSize: segmentSize})
}

// runSweep runs one whole sweep.
func (f fixture) runSweep(ctx context.Context, collector *Collector, floor uint64) {
	for isFinished := false; !isFinished; {
		var err error
		isFinished, err = collector.Sweep(ctx, floor)
		require.NoError(f.t, err)
	}
}

func (f fixture) acquirePin(ctx context.Context, pins *Pins, segment uint64) bool {
	isValid, err := pins.Acquire(ctx, segment)
	require.NoError(f.t, err)
	return isValid
}

func (f fixture) newCollector() *Collector {
	return NewCollector(CollectorConfig{
		Scheduler: f.simulation, Store: f.client, Clock: f.client, Logger: slog.New(slog.DiscardHandler), LogStore: f.newLogStore(f.client, testSegmentSize), LogRetention: testRetention,
	})
}

// describeLog has one character for each position: an entry (e), a tombstone (t) or a vacancy (-).
func (f fixture) describeLog() string {
	description := []byte(strings.Repeat("-", testTail))
	for index := range description {
		if body, exists := f.bucket.Lookup(logformat.FormatKey(uint64(index + 1))); len(body) > 0 {
			description[index] = 'e'
		} else if exists {
			description[index] = 't'
		}
	}
	return string(description)
}

func TestCollectDeletesWholeSegmentsBelowFloor(t *testing.T) {
	runFixture(t, 1, func(ctx context.Context, f fixture) {
		require.NoError(t, f.newCollector().Collect(ctx, 14))
		assert.Equal(t, "-----------eeeeeeeee", f.describeLog())
		pins := f.newPins()
		assert.False(t, f.acquirePin(ctx, pins, 2))
		assert.True(t, f.acquirePin(ctx, pins, 3))
	})
}

func TestCollectKeepsEntriesForRetention(t *testing.T) {
	runFixture(t, 1, func(ctx context.Context, f fixture) {
		f.bucket.Set(logformat.FormatKey(7), []byte("entry"))
		collector := f.newCollector()
		require.NoError(t, collector.Collect(ctx, 8))
		assert.Equal(t, "---eeeeeeeeeeeeeeeee", f.describeLog())
		assert.False(t, collector.IsDue(8))
		f.sleepFor(ctx, testRetention+2*time.Second)
		require.True(t, collector.IsDue(8))
		require.NoError(t, collector.Collect(ctx, 8))
		assert.Equal(t, "-------eeeeeeeeeeeee", f.describeLog())
	})
}

func TestPinnedSegmentHasTombstonesUntilItsOwnerReleasesIt(t *testing.T) {
	runFixture(t, 1, func(ctx context.Context, f fixture) {
		pins := f.newPins()
		require.True(t, f.acquirePin(ctx, pins, 1))
		require.NoError(t, f.newCollector().Collect(ctx, 12))
		f.bucket.Set(logformat.FormatKey(2), []byte("late PUT"))
		f.runSweep(ctx, f.newCollector(), 12)
		assert.Equal(t, "---tttt----eeeeeeeee", f.describeLog())

		require.NoError(t, pins.ReleaseAll(ctx))
		f.runSweep(ctx, f.newCollector(), 12)
		assert.Equal(t, "-----------eeeeeeeee", f.describeLog())
	})
}

func TestVerifyReplacesLostPinUnlessSegmentIsRetired(t *testing.T) {
	runFixture(t, 1, func(ctx context.Context, f fixture) {
		pins := f.newPins()
		require.True(t, f.acquirePin(ctx, pins, 1))
		require.NoError(t, f.client.Delete(ctx, f.bucket.ListKeys(pinPrefix)...))
		require.NoError(t, pins.Verify(ctx))
		require.NoError(t, f.newCollector().Collect(ctx, 8))
		assert.Equal(t, "---tttteeeeeeeeeeeee", f.describeLog())
		require.NoError(t, pins.Verify(ctx))

		lostKeys := f.bucket.ListKeys(pinPrefix)
		require.NoError(t, f.client.Delete(ctx, lostKeys...))
		var contradiction *objectstore.ContradictionError
		require.ErrorAs(t, pins.Verify(ctx), &contradiction)
		assert.Equal(t, lostKeys, []string{contradiction.Key})
	})
}

func TestVerifyToleratesConcurrentRelease(t *testing.T) {
	for seed := range uint64(100) {
		runFixture(t, seed, func(ctx context.Context, f fixture) {
			f.bucket.Faults = simstore.Faults{SlowRequest: 0.3, MaxDelay: 900 * time.Millisecond}
			pins := f.newPins()
			require.True(t, f.acquirePin(ctx, pins, 1))
			require.NoError(t, f.newCollector().Collect(ctx, 8))
			f.simulation.Go(func() { _ = pins.Run(ctx) })
			f.simulation.AfterFunc(f.simulation.DrawDuration(0, 50*time.Millisecond), func() { pins.Release(1) })
			require.NoError(t, pins.Verify(ctx), "seed %d", seed)
			f.sleepFor(ctx, 10*time.Second)
			require.Empty(t, f.bucket.ListKeys(pinPrefix), "seed %d", seed)
		})
	}
}

func TestReleaseAllDeletesFailedAttemptsToo(t *testing.T) {
	runFixture(t, 1, func(ctx context.Context, f fixture) {
		f.client.Intercept = func(simstore.Operation, string) *simstore.Outcome {
			f.client.Intercept = nil
			return &simstore.Outcome{Err: simstore.ErrConnectionReset}
		}
		pins := f.newPins()
		require.True(t, f.acquirePin(ctx, pins, 1))
		assert.Len(t, f.bucket.ListKeys(pinPrefix), 2, "each attempt has its own key")
		require.NoError(t, pins.ReleaseAll(ctx))
		assert.Empty(t, f.bucket.ListKeys(pinPrefix))
	})
}

func TestPinThatLandsAfterItsReleaseIsDeletedAgain(t *testing.T) {
	runFixture(t, 1, func(ctx context.Context, f fixture) {
		f.client.Intercept = func(simstore.Operation, string) *simstore.Outcome {
			f.client.Intercept = nil
			return &simstore.Outcome{Err: simstore.ErrConnectionReset, CommitDelay: time.Minute}
		}
		pins := f.newPins()
		f.simulation.Go(func() { _ = pins.Run(ctx) })
		for segment, expectedCount := range []int{1, 0} {
			require.True(t, f.acquirePin(ctx, pins, uint64(segment)))
			pins.Release(uint64(segment))
			f.sleepFor(ctx, 2*time.Minute)
			assert.Len(t, f.bucket.ListKeys(pinPrefix), expectedCount)
		}
	})
}

func TestNewCollectorSkipsRetiredSegmentsInFewRequests(t *testing.T) {
	runFixture(t, 1, func(ctx context.Context, f fixture) {
		const segmentCount = 10_000
		for segment := range uint64(segmentCount) {
			f.bucket.Set(logstore.FormatRetirementKey(segment), nil)
		}
		f.runSweep(ctx, f.newCollector(), segmentCount*testSegmentSize)
		assert.Empty(t, f.bucket.ListKeys(logformat.KeyPrefix))
		// The bisection takes 15, the sweep itself 3, and the identity check 1.
		assert.LessOrEqual(t, f.client.RequestCounts[simstore.OperationGet]+f.client.RequestCounts[simstore.OperationList], 19)
	})
}

func TestValidPinNeverSeesVacancy(t *testing.T) {
	validCount, retiredCount := 0, 0
	for seed := range uint64(500) {
		runFixture(t, seed, func(ctx context.Context, f fixture) {
			f.bucket.SplitLatency = true
			f.bucket.Faults = simstore.Faults{LostRequest: 0.05, ErrorAfterCommit: 0.05, LateCommit: 0.2, SlowRequest: 0.1, MaxDelay: 4 * time.Second}
			for range 2 {
				collector := f.newCollector()
				f.simulation.Go(func() {
					_ = collector.Collect(ctx, 16)
					_, _ = collector.Sweep(ctx, 16)
				})
			}
			pins := f.newPins()
			f.simulation.Go(func() { _ = pins.Run(ctx) })
			for f.acquirePin(ctx, pins, 1) {
				validCount++
				f.sleepFor(ctx, f.simulation.DrawDuration(0, 2*time.Second))
				require.NotContains(t, f.describeLog()[3:7], "-", "seed %d", seed)
				pins.Release(1)
			}
			retiredCount++
		})
	}
	assert.Greater(t, validCount, retiredCount/2, "too few pins raced with a collector")
}
