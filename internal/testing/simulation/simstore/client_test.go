package simstore_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/testing/simulation/simscheduler"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

func runWithBucket(t *testing.T, test func(ctx context.Context, simulation *simscheduler.Simulation, bucket *simstore.Bucket)) {
	simulation := simscheduler.New(1)
	defer simulation.Close()
	require.NoError(t, simulation.Run(func(ctx context.Context) { test(ctx, simulation, simstore.NewBucket(simulation)) }))
}

// The tests of package storetest check the results of requests.
func TestEachPageOfListingIsOneRequest(t *testing.T) {
	runWithBucket(t, func(ctx context.Context, simulation *simscheduler.Simulation, bucket *simstore.Bucket) {
		bucket.ListPageSize = 2
		store := bucket.NewClient(simulation)
		for _, key := range []string{"a/3", "a/1", "b/1", "a/2", "a/4"} {
			require.NoError(t, store.Create(ctx, key, []byte(key)))
		}
		objects, err := store.List(ctx, "a/", 0)
		require.NoError(t, err)
		require.Len(t, objects, 4)
		assert.Equal(t, 2, store.RequestCounts[simstore.OperationList])
	})
}

func TestFaultsDecideResponseAndEffect(t *testing.T) {
	for name, test := range map[string]struct {
		faults                        simstore.Faults
		expectedErr                   error
		existsAtResponse, existsLater bool
	}{
		"lost request":        {simstore.Faults{LostRequest: 1}, context.DeadlineExceeded, false, false},
		"lost response":       {simstore.Faults{LostResponse: 1}, context.DeadlineExceeded, true, true},
		"error before commit": {simstore.Faults{ErrorBeforeCommit: 1}, simstore.ErrConnectionReset, false, false},
		"error after commit":  {simstore.Faults{ErrorAfterCommit: 1}, simstore.ErrConnectionReset, true, true},
		"late commit":         {simstore.Faults{LateCommit: 1, MaxDelay: time.Hour}, simstore.ErrConnectionReset, false, true},
		"slow request":        {simstore.Faults{SlowRequest: 1, MaxDelay: time.Hour}, context.DeadlineExceeded, false, true},
		"conflict":            {simstore.Faults{Conflict: 1}, simstore.ErrConflict, false, false},
		"throttle":            {simstore.Faults{Throttle: 1}, objectstore.ErrThrottled, false, false},
	} {
		runWithBucket(t, func(ctx context.Context, simulation *simscheduler.Simulation, bucket *simstore.Bucket) {
			bucket.Faults = test.faults
			requestCtx, cancel := simulation.WithTimeout(ctx, time.Second)
			defer cancel()
			require.ErrorIs(t, bucket.NewClient(simulation).Create(requestCtx, "key", nil), test.expectedErr, name)
			_, exists := bucket.Lookup("key")
			assert.Equal(t, test.existsAtResponse, exists, name)
			require.NoError(t, simulation.Sleep(ctx, time.Hour))
			_, exists = bucket.Lookup("key")
			assert.Equal(t, test.existsLater, exists, name)
		})
	}
}

func TestRequestLandsAfterItsSenderIsKilled(t *testing.T) {
	runWithBucket(t, func(ctx context.Context, simulation *simscheduler.Simulation, bucket *simstore.Bucket) {
		process := simulation.NewProcess("sender")
		store := bucket.NewClient(process)
		process.Go(func() {
			for _, key := range []string{"first", "second"} {
				assert.NoError(t, store.Put(ctx, key, nil))
			}
		})
		simulation.AfterFunc(time.Millisecond, process.Kill)
		require.NoError(t, simulation.Sleep(ctx, time.Minute))
		assert.Equal(t, []string{"first"}, bucket.ListKeys(""))
	})
}

func TestBodiesUseTheLinkUntilTheContextEnds(t *testing.T) {
	runWithBucket(t, func(ctx context.Context, simulation *simscheduler.Simulation, bucket *simstore.Bucket) {
		const megabyte = 1_000_000
		store, body := bucket.NewClient(simulation), make([]byte, 3*megabyte)
		store.Link.SetRate(megabyte)
		bucket.Set("stored", body)
		requireTimeout := func(request func(context.Context) error) {
			requestCtx, cancel := simulation.WithTimeout(ctx, time.Second)
			defer cancel()
			require.ErrorIs(t, request(requestCtx), context.DeadlineExceeded)
			require.NoError(t, simulation.Sleep(ctx, time.Minute))
		}
		requireTimeout(func(ctx context.Context) error { return store.Create(ctx, "uploaded", body) })
		assert.InEpsilon(t, megabyte, store.Link.CountSentBytes(), 0.1)
		requireTimeout(func(ctx context.Context) error { return store.GetRange(ctx, "stored", 0, body) })
		assert.InEpsilon(t, megabyte, store.Link.CountReceivedBytes(), 0.1)

		startTime := simulation.Now()
		require.NoError(t, store.Create(ctx, "uploaded", body), "the partial upload has no effect")
		assert.InDelta(t, 3, (simulation.Now() - startTime).Seconds(), 0.1)
	})
}
