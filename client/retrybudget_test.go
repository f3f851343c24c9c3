package client_test

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/metadata"

	"github.com/nilvane/tailrace/client"
)

func TestRefusedWritesAreRepeatedWithinABudget(t *testing.T) {
	const writeCount, overloadDuration = 200, 5 * time.Second
	for name, valueBytes := range map[string]int{"small writes": 6 << 10, "large writes": 32 << 10} {
		t.Run(name, func(t *testing.T) {
			// The backoffs are random, and about one trial in 400 takes just over 5 s.
			drainTimes := make([]time.Duration, 7)
			for trial := range drainTimes {
				synctest.Test(t, func(t *testing.T) {
					overloadEnd := time.Now().Add(overloadDuration)
					cluster := startCluster(t, client.Options{}, func(context.Context, int) (int64, error) {
						if time.Sleep(50 * time.Millisecond); time.Now().Before(overloadEnd) {
							return 0, rpctypes.ErrGRPCRequestTooManyRequests
						}
						return 7, nil
					})
					var writes sync.WaitGroup
					for range writeCount {
						writes.Go(func() {
							_, err := cluster.Put(t.Context(), "key", strings.Repeat("v", valueBytes))
							assert.NoError(t, err)
						})
					}
					time.Sleep(overloadDuration - 100*time.Millisecond)
					repetitionCount := len(cluster.getCalls()) - writeCount
					assert.Positive(t, repetitionCount)
					assert.Less(t, repetitionCount*valueBytes, 256<<10, "bytes repeated during the overload")
					writes.Wait()
					drainTimes[trial] = time.Since(overloadEnd)
					assert.Less(t, drainTimes[trial], 10*time.Second, "time to drain the backlog")
				})
			}
			slices.Sort(drainTimes)
			assert.Less(t, drainTimes[len(drainTimes)/2], 5*time.Second, "median time to drain the backlog")
		})
	}
}

func TestRefusedCallerLeavesTheRetryBudgetOfAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var wasRefused atomic.Bool
		cluster := startCluster(t, client.Options{}, func(ctx context.Context, _ int) (int64, error) {
			if metadata.ValueFromIncomingContext(ctx, rpctypes.TokenFieldNameGRPC)[0] == "limited" || !wasRefused.Swap(true) {
				return 0, rpctypes.ErrGRPCRequestTooManyRequests
			}
			return 7, nil
		})
		put := func(token string) error {
			ctx, cancel := context.WithTimeout(metadata.AppendToOutgoingContext(t.Context(), rpctypes.TokenFieldNameGRPC, token), 5*time.Second)
			defer cancel()
			_, err := cluster.Put(ctx, "key", strings.Repeat("v", 1000))
			return err
		}
		var writes sync.WaitGroup
		for range 200 {
			writes.Go(func() { assert.Error(t, put("limited")) })
		}
		time.Sleep(time.Second)
		startTime := time.Now()
		assert.NoError(t, put("other"))
		assert.Less(t, time.Since(startTime), 20*time.Millisecond, "the simulated time exceeds the first backoff")
		writes.Wait()
	})
}
