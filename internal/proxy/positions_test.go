package proxy

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc/metadata"

	"github.com/nilvane/tailrace/internal/testing/testassert"
)

func startTrackedStream(t *testing.T) *watchFixture {
	member, dial := startProxy(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	conn := dial()
	caller := testassert.RequireOK(pb.NewWatchClient(conn).Watch(metadata.AppendToOutgoingContext(ctx, watchPositionsKey, "true")))(t)
	return &watchFixture{member, conn, caller, <-member.streams}
}

// startTrackedWatch creates a watch without a start revision on a member at memberRevision.
func startTrackedWatch(t *testing.T, memberRevision int64) (f *watchFixture, upstreamID int64) {
	f = startTrackedStream(t)
	require.NoError(t, f.upstream.SetHeader(metadata.Pairs(watchPositionsKey, "true")))
	f.requestWatch(&pb.WatchCreateRequest{Fragment: true})
	upstreamID = f.acceptWatch(memberRevision).WatchId
	require.EqualValues(t, startRevision, f.receiveResponse().Header.Revision)
	require.Contains(t, testassert.RequireOK(f.caller.Header())(t), watchPositionsKey)
	return f, upstreamID
}

func (f *watchFixture) requireOmission() {
	response := f.receiveResponse()
	require.Zero(f.t, response.Header.Revision)
	require.Empty(f.t, response.Events)
	require.False(f.t, response.Canceled)
}

func (f *watchFixture) sendEventOfSize(id, revision int64, valueLength int) {
	f.respond(revision, &pb.WatchResponse{WatchId: id, Events: []*mvccpb.Event{{Kv: &mvccpb.KeyValue{ModRevision: revision, Value: make([]byte, valueLength)}}}})
}

func TestCreationEventsAreSentOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, id := startTrackedWatch(t, startRevision)
		f.sendEvents(id, false, 10)
		require.Equal(t, []int64{10}, f.receiveRevisions())
		f.failMember()
		require.EqualValues(t, 10, f.acceptWatch(11).StartRevision)
		f.sendEvents(id, false, 10, 11)
		require.Equal(t, []int64{11}, f.receiveRevisions())
	})
}

func TestCreationEventsOfLaggingMemberGetOwnResponse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, id := startTrackedWatch(t, 8)
		f.sendEvents(id, false, 8)
		f.sendEvents(id, true, 9, 10)
		f.sendEvents(id, false, 10, 11)
		require.Equal(t, []int64{10, 10}, f.receiveRevisions())
		require.Equal(t, []int64{11}, f.receiveRevisions())
	})
}

func TestCreationEventsComeFromNextMember(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, id := startTrackedWatch(t, startRevision)
		f.failMember()
		require.EqualValues(t, 10, f.acceptWatch(11).StartRevision)
		f.sendEvents(id, false, 10, 11)
		require.Equal(t, []int64{10}, f.receiveRevisions())
		require.Equal(t, []int64{11}, f.receiveRevisions())
	})
}

func TestOmittedCreationEventsAreReported(t *testing.T) {
	for name, omitEvents := range map[string]func(f *watchFixture, id int64){
		"omitted by the member": func(f *watchFixture, id int64) { f.respond(0, &pb.WatchResponse{WatchId: id}) },
		"too large":             func(f *watchFixture, id int64) { f.sendEventOfSize(id, 10, maxCreationEventBytes) },
		"compacted before a move": func(f *watchFixture, id int64) {
			f.failMember()
			f.acceptWatch(11)
			f.respond(0, &pb.WatchResponse{WatchId: id, Canceled: true, CompactRevision: 11})
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f, id := startTrackedWatch(t, startRevision)
				omitEvents(f, id)
				f.requireOmission()
			})
		})
	}
}

func TestCreationEventsAreOmittedOnPreviousRelease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startTrackedStream(t)
		f.startWatch()
		f.requireOmission()
	})
}

func TestCreationEventsDroppedDuringStallAreReported(t *testing.T) {
	for _, isOmittedByMember := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			f, id := startTrackedWatch(t, startRevision)
			busyID := f.startWatch()
			for revision := int64(11); revision < 51; revision++ {
				f.sendEventOfSize(busyID, revision, maxBacklogBytes/2)
			}
			if isOmittedByMember {
				f.respond(0, &pb.WatchResponse{WatchId: id})
			} else {
				f.sendEvents(id, false, 10)
			}
			time.Sleep(2 * stallTimeout)
			response := f.receiveResponse()
			for response.WatchId != 0 {
				response = f.receiveResponse()
			}
			require.Zero(t, response.Header.Revision)
		})
	}
}
