package proxy

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/testing/testassert"
)

const acceptedCompactRevision = 5

// compactingKV implements only a compaction at acceptedCompactRevision.
type compactingKV struct{ pb.UnimplementedKVServer }

func (kv *compactingKV) Compact(ctx context.Context, request *pb.CompactionRequest) (*pb.CompactionResponse, error) {
	if request.Revision != acceptedCompactRevision {
		return kv.UnimplementedKVServer.Compact(ctx, request)
	}
	return &pb.CompactionResponse{}, nil
}

func TestWatchGetsNoHistoryBelowAcknowledgedCompaction(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startWatchFixture(t)
		startWatchAt := func(revision int64) (upstreamID int64) {
			f.requestWatch(&pb.WatchCreateRequest{StartRevision: revision})
			upstreamID = f.acceptWatch(startRevision).WatchId
			require.True(t, f.receiveResponse().Created)
			return upstreamID
		}
		earlierID := startWatchAt(2)
		testassert.RequireOK(pb.NewKVClient(f.conn).Compact(t.Context(), &pb.CompactionRequest{Revision: acceptedCompactRevision}))(t)
		compactedID, retainedID := startWatchAt(2), startWatchAt(acceptedCompactRevision)

		f.sendEvents(compactedID, false, 4)
		require.EqualValues(t, acceptedCompactRevision, f.receiveResponse().CompactRevision)
		f.sendEvents(compactedID, false, 6)
		f.sendEvents(earlierID, false, 4)
		require.Equal(t, []int64{4}, f.receiveRevisions())
		f.sendEvents(retainedID, false, acceptedCompactRevision)
		require.Equal(t, []int64{acceptedCompactRevision}, f.receiveRevisions())
	})
}
