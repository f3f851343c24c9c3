package proxy

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/testing/testassert"
)

func TestRetainedWatchSurvivesMemberThatLagsBelowCompaction(t *testing.T) {
	const laggingRevision = acceptedCompactRevision - 2
	for _, revision := range []int64{0, acceptedCompactRevision, startRevision + 1} {
		t.Run(fmt.Sprint("start revision ", revision), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := startWatchFixture(t)
				testassert.RequireOK(pb.NewKVClient(f.conn).Compact(t.Context(), &pb.CompactionRequest{Revision: acceptedCompactRevision}))(t)
				f.requestWatch(&pb.WatchCreateRequest{StartRevision: revision})
				id := f.acceptWatch(laggingRevision).WatchId
				require.True(t, f.receiveResponse().Created)
				if revision != 0 {
					id = f.acceptWatch(laggingRevision).WatchId // The proxy restarts a future watch at the member's revision.
				}
				f.sendEvents(id, false, laggingRevision+1, startRevision+1)
				require.Equal(t, []int64{startRevision + 1}, f.receiveRevisions())
			})
		})
	}
}
