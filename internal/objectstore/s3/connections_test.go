package s3_test

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestUnansweredRequestClosesOlderIdleConnections(t *testing.T) {
	t.Parallel()
	const connectionCount = 50
	var droppedAddresses sync.Map
	var requestCount, droppedRequestCount atomic.Int32
	poolFilled := make(chan struct{})
	store := openStoreWithHandler(t, func(_ http.ResponseWriter, request *http.Request) {
		if count := requestCount.Add(1); count <= connectionCount {
			droppedAddresses.Store(request.RemoteAddr, true)
			if count == connectionCount {
				close(poolFilled)
			}
			<-poolFilled
		} else if _, isDropped := droppedAddresses.Load(request.RemoteAddr); isDropped {
			droppedRequestCount.Add(1)
			<-request.Context().Done()
		}
	})
	var group sync.WaitGroup
	for range connectionCount {
		group.Go(func() { assert.NoError(t, store.Delete(t.Context(), "key")) })
	}
	group.Wait()

	for isAnswered := false; !isAnswered; {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		isAnswered = store.Delete(ctx, "key") == nil
		cancel()
		require.Less(t, droppedRequestCount.Load(), int32(5))
	}
}
