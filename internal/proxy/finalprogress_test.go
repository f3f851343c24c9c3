package proxy

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/metadata"

	"github.com/nilvane/tailrace/internal/api/adminpb"
	"github.com/nilvane/tailrace/internal/testing/knownbug"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

func TestFinalProgressNeedsClientv3AndACompaction(t *testing.T) {
	const eventRevision, progressRevision = 12, 20
	for name, test := range map[string]struct {
		clientVersion     string
		compactedRevision int64
		expectsProgress   bool
	}{
		"compaction after the event":     {"3.7", 15, true},
		"compaction at the next event":   {"3.7", eventRevision + 1, false},
		"compaction after the progress":  {"3.7", progressRevision + 2, false},
		"client without a version field": {"", 15, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				member, dial := startProxy(t)
				conn, ctx := dial(), metadata.AppendToOutgoingContext(t.Context(), rpctypes.MetadataClientAPIVersionKey, test.clientVersion)
				caller := testassert.RequireOK(pb.NewWatchClient(conn).Watch(ctx))(t)
				f := &watchFixture{member, conn, caller, <-member.streams}
				f.sendEvents(f.startWatch(), false, eventRevision)
				require.Equal(t, []int64{eventRevision}, f.receiveRevisions())
				require.NoError(t, caller.Send(progressRequest))
				f.receiveUpstream(func(request *pb.WatchRequest) bool { return request.GetProgressRequest() != nil })
				f.respond(progressRevision, &pb.WatchResponse{WatchId: streamWatchID, CompactRevision: test.compactedRevision})
				require.Zero(t, f.receiveResponse().CompactRevision)

				f.errs <- adminpb.ErrTokenKeyReplaced
				if test.expectsProgress {
					require.EqualValues(t, progressRevision, f.receiveResponse().Header.Revision)
				}
				_, err := caller.Recv()
				require.ErrorIs(t, err, adminpb.ErrTokenKeyReplaced)
			})
		})
	}
}

func TestFinalProgressFollowsUnreportedCompaction(t *testing.T) {
	var err error
	synctest.Test(t, func(t *testing.T) {
		member, dial := startProxy(t)
		conn, ctx := dial(), metadata.AppendToOutgoingContext(t.Context(), rpctypes.MetadataClientAPIVersionKey, "3.7")
		caller := testassert.RequireOK(pb.NewWatchClient(conn).Watch(ctx))(t)
		f := &watchFixture{member, conn, caller, <-member.streams}
		f.startWatch()
		f.receiveUpstream(func(request *pb.WatchRequest) bool { return request.GetProgressRequest() != nil })
		// The member compacts at this revision after its last progress response.
		f.respond(2*startRevision, &pb.WatchResponse{WatchId: streamWatchID})
		f.errs <- adminpb.ErrTokenKeyReplaced
		_, err = caller.Recv()
	})
	assert.NoError(knownbug.ExpectFailure(t, "7.37"), err)
}

func TestGoClientGetsFinalProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		member, dial := startProxy(t)
		conn, ctx := dial(), metadata.AppendToOutgoingContext(t.Context(), rpctypes.MetadataClientAPIVersionKey, "3.7", watchPositionsKey, "true")
		caller := testassert.RequireOK(pb.NewWatchClient(conn).Watch(ctx))(t)
		f := &watchFixture{member, conn, caller, <-member.streams}
		f.requestWatch(&pb.WatchCreateRequest{StartRevision: startRevision})
		f.acceptWatch(startRevision)
		require.True(t, f.receiveResponse().Created)
		f.receiveUpstream(func(request *pb.WatchRequest) bool { return request.GetProgressRequest() != nil })
		synctest.Wait()
		f.respond(2*startRevision, &pb.WatchResponse{WatchId: streamWatchID, CompactRevision: 2 * startRevision})
		f.errs <- adminpb.ErrTokenKeyReplaced
		require.EqualValues(t, 2*startRevision, f.receiveResponse().Header.Revision)
	})
}

func TestCompactedWatchOfClientv3LeavesItsStreamOpen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		member, dial := startProxy(t)
		conn, ctx := dial(), metadata.AppendToOutgoingContext(t.Context(), rpctypes.MetadataClientAPIVersionKey, "3.7")
		caller := testassert.RequireOK(pb.NewWatchClient(conn).Watch(ctx))(t)
		f := &watchFixture{member, conn, caller, <-member.streams}
		f.startWatch()
		f.failMember()
		f.respond(0, &pb.WatchResponse{WatchId: f.acceptWatch(60).WatchId, Canceled: true, CompactRevision: 52})
		f.upstream = <-f.streams
		f.respond(0, &pb.WatchResponse{WatchId: f.acceptWatch(60).WatchId, Canceled: true, CompactRevision: 52})
		require.EqualValues(t, 52, f.receiveResponse().CompactRevision)
		f.sendEvents(f.startWatch(), false, 61)
		require.Equal(t, []int64{61}, f.receiveRevisions())
	})
}
