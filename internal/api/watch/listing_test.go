package watch

import (
	"context"
	"fmt"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/state/mvcc"
)

func TestListingHasEachLastingWatchOnceWhileOthersChange(t *testing.T) {
	store, err := mvcc.Open(mvcc.Options{Directory: "state", FS: vfs.NewMem(), CacheSize: 16 << 20})
	require.NoError(t, err)
	defer store.Close()
	hub := NewHub(store, Options{})
	defer hub.Close()
	var streams sync.WaitGroup
	defer streams.Wait()
	const watchCount = 3 * listingStep
	openWatches := func(ctx context.Context, user string) {
		requests, created := make(chan *pb.WatchRequest, watchCount), make(chan struct{}, watchCount)
		for index := range watchCount {
			request := &pb.WatchCreateRequest{Key: fmt.Appendf(nil, "%d/%s", index, user)}
			if index%2 == 0 {
				request.RangeEnd = fmt.Appendf(nil, "%d0", index)
			}
			requests <- &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request}}
		}
		streams.Go(func() {
			_ = hub.Serve(ctx, Connection{Requests: requests, Identify: func() Owner { return Owner{User: user} }, Send: func(*Response) error {
				created <- struct{}{}
				return nil
			}})
		})
		for range watchCount {
			<-created
		}
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	openWatches(ctx, "lasting")
	transientCtx, endTransient := context.WithCancel(ctx)
	openWatches(transientCtx, "transient")
	counts, visitCount := map[string]int{}, 0
	hub.VisitWatchers(nil, []byte{0}, func(listed Listed) {
		if visitCount++; visitCount%(2*watchCount/3) == 0 && visitCount < 2*watchCount {
			endTransient()
			openWatches(ctx, fmt.Sprint("later-", visitCount))
		}
		if listed.User == "lasting" {
			counts[listed.Key]++
			require.Equal(t, 1, counts[listed.Key])
		}
	})
	endTransient()
	require.Len(t, counts, watchCount)
}
