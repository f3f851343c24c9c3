package client_test

import (
	"context"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/nilvane/tailrace/client"
)

func TestRefusedWritesAreRepeatedWithinABudget(t *testing.T) {
	const writeCount, overloadDuration = 200, 5 * time.Second
	for name, valueBytes := range map[string]int{"small writes": 6 << 10, "large writes": 32 << 10} {
		t.Run(name, func(t *testing.T) {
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
				assert.Less(t, time.Since(overloadEnd), 10*time.Second, "time to drain the backlog")
			})
		})
	}
}
