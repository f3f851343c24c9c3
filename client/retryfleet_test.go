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
	"github.com/nilvane/tailrace/internal/testing/knownbug"
)

// Writes of this size cross the link before their admission. Each client has one waiting write. The clients share no state, so each has its own fake members.
func TestFleetDoesNotDoubleAnOverloadByRepetitions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const clientCount, overloadDuration = 20, 5 * time.Second
		var writes sync.WaitGroup
		var repetitionCounts [clientCount]int
		for index := range clientCount {
			cluster := startCluster(t, client.Options{}, func(context.Context, int) (int64, error) { return 0, rpctypes.ErrGRPCRequestTooManyRequests })
			writes.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), overloadDuration)
				defer cancel()
				_, err := cluster.Put(ctx, "key", strings.Repeat("v", 1_900))
				assert.Error(t, err)
				repetitionCounts[index] = len(cluster.getCalls()) - 1
			})
		}
		writes.Wait()
		repetitionCount := 0
		for _, count := range repetitionCounts {
			repetitionCount += count
		}
		assert.Less(knownbug.ExpectFailure(t, "10.42"), repetitionCount, clientCount)
	})
}
