package watch

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

func TestCompactionEndsStreamWithinLargeRevision(t *testing.T) {
	f := newFixture(t, Options{WindowBytes: 1, MaxWholeBytes: 4})
	var writes []write
	for index := range 10 {
		writes = append(writes, write{fmt.Sprint("key", index), "value"})
	}
	revision := f.apply(writes...)
	f.apply(write{"other", "value"})
	f.waitForDispatch()
	requests := make(chan *pb.WatchRequest, 1)
	requests <- &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{
		Key: []byte("key"), RangeEnd: []byte("kez"), StartRevision: revision,
	}}}
	err := f.hub.Serve(t.Context(), Connection{Requests: requests, Send: func(response *Response) error {
		if !response.created {
			require.False(t, response.IsLastPart(), "the client must not get a complete message with only some events")
			f.compact(revision + 1)
			runtime.GC() // Drops the cached pages.
		}
		return nil
	}})
	require.ErrorIs(t, err, errPageChanged)
	require.Empty(t, f.hub.largeRevisions)
}
