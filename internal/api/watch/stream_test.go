package watch

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"
)

var (
	keyA = []byte("a")
	keyB = []byte("b")
	putA = write{"a", "value"}
	putB = write{"b", "value"}
)

func newHeader(revision int64) *pb.ResponseHeader { return &pb.ResponseHeader{Revision: revision} }

func requireProgress(t *testing.T, c *client, watchID, revision int64) {
	t.Helper()
	requireEqualMessage(t, &pb.WatchResponse{Header: newHeader(revision), WatchId: watchID}, c.receive())
}

func TestAutomaticIDsSkipExplicitOnes(t *testing.T) {
	c := newFixture(t, Options{}).connect(Connection{})
	var ids []int64
	for _, requestedID := range []int64{1, 0, 0, 7, 0} {
		ids = append(ids, c.create(&pb.WatchCreateRequest{Key: keyA, WatchId: requestedID}).WatchId)
	}
	require.Equal(t, []int64{1, 0, 2, 7, 3}, ids)
}

func TestInvalidCreateRequestsAreRefused(t *testing.T) {
	c := newFixture(t, Options{}).connect(Connection{Authorize: func(key, _ []byte) error {
		if string(key) == "secret" {
			return errors.New("denied \xff")
		}
		return nil
	}})
	c.create(&pb.WatchCreateRequest{Key: keyA, WatchId: 5})
	for reason, request := range map[string]*pb.WatchCreateRequest{
		reasonDuplicateID:             {Key: keyB, WatchId: 5},
		reasonEmptyRange:              {Key: keyB, RangeEnd: keyA},
		rpctypes.ErrCompacted.Error(): {Key: keyA, StartRevision: -1},
		"denied ?":                    {Key: []byte("secret")},
	} {
		expected := &pb.WatchResponse{Header: newHeader(1), WatchId: -1, Created: true, Canceled: true, CancelReason: reason}
		requireEqualMessage(t, expected, c.create(request))
	}
}

func TestWatchStartsAfterCommitsThatAreNotYetDispatched(t *testing.T) {
	f := newFixture(t, Options{})
	c := f.connect(Connection{})
	undispatched := f.commit([]write{putA})
	require.EqualValues(t, 2, c.create(&pb.WatchCreateRequest{Key: keyA}).Header.Revision)
	f.hub.Publish(undispatched)
	f.apply(putA)
	require.Equal(t, []int64{3}, c.receiveRevisions(1))
}

func TestProgressWaitsForCommitsThatAreNotYetDispatched(t *testing.T) {
	f := newFixture(t, Options{})
	c := f.connect(Connection{})
	c.create(&pb.WatchCreateRequest{Key: keyA})
	undispatched := f.commit([]write{putB})
	c.requestProgress()
	require.True(t, c.create(&pb.WatchCreateRequest{Key: keyA}).Created)
	f.hub.Publish(undispatched)
	requireProgress(t, c, -1, 2)
}

func TestProgressRequestIsDroppedWithoutWatcherOrWithFutureStart(t *testing.T) {
	f := newFixture(t, Options{})
	c := f.connect(Connection{})
	c.requestProgress()
	require.True(t, c.create(&pb.WatchCreateRequest{Key: keyA, StartRevision: 3}).Created)
	c.requestProgress()
	require.True(t, c.create(&pb.WatchCreateRequest{Key: keyB}).Created)
	f.apply(putA)
	f.apply(putA)
	require.Equal(t, []int64{3}, c.receiveRevisions(1))
	c.requestProgress()
	requireProgress(t, c, -1, 3)
}

func TestPeriodicProgressReachesOnlyWatchersThatAskedForIt(t *testing.T) {
	f := newFixture(t, Options{})
	f.apply(putB)
	c := f.connect(Connection{ProgressInterval: time.Millisecond})
	c.create(&pb.WatchCreateRequest{Key: keyA})
	c.create(&pb.WatchCreateRequest{Key: keyA, ProgressNotify: true, StartRevision: 100})
	id := c.create(&pb.WatchCreateRequest{Key: keyA, ProgressNotify: true}).WatchId
	for range 5 {
		requireProgress(t, c, id, 2)
	}
}

// The filter makes the watcher look idle while it reads its backlog.
func TestPeriodicProgressWaitsForBacklog(t *testing.T) {
	f := newFixture(t, Options{WindowBytes: 1, ResponseBytes: 1})
	for range 300 {
		f.apply(putA)
	}
	revision := f.apply(write{key: "a"})
	f.waitForDispatch()
	c := f.connect(Connection{ProgressInterval: time.Microsecond})
	c.create(&pb.WatchCreateRequest{
		Key: keyA, StartRevision: 2, ProgressNotify: true,
		Filters: []pb.WatchCreateRequest_FilterType{pb.WatchCreateRequest_NOPUT},
	})
	require.Equal(t, []int64{revision}, c.receiveRevisions(1))
	requireProgress(t, c, 0, revision)
}

// The dispatcher marks watchers before it publishes the window that holds their events.
func TestRoundLeavesLaterRevisionsPending(t *testing.T) {
	s, partlyPublished, unpublished := new(stream), new(watcher), new(watcher)
	s.markPending(partlyPublished, revisionSpan{3, 9})
	s.markPending(unpublished, revisionSpan{7, 8})
	s.takeDeliveries(5)
	require.Len(t, s.deliveries, 1)
	require.Equal(t, revisionSpan{3, 5}, s.deliveries[0].span)
	require.Equal(t, revisionSpan{6, 9}, partlyPublished.pending)
	require.Equal(t, revisionSpan{7, 8}, unpublished.pending)
	require.Len(t, s.ready, 2)
}

func TestCompactedStartIsCanceledAndKeepsItsID(t *testing.T) {
	f := newFixture(t, Options{})
	f.apply(putA)
	deleteRevision := f.apply(write{key: "a"})
	f.apply(putA)
	f.compact(deleteRevision)
	c := f.connect(Connection{})

	request := &pb.WatchCreateRequest{Key: keyA, WatchId: 9, StartRevision: deleteRevision - 1}
	requireEqualMessage(t, &pb.WatchResponse{Header: newHeader(4), WatchId: 9, Created: true}, c.create(request))
	requireEqualMessage(t, &pb.WatchResponse{Header: newHeader(0), WatchId: 9, Canceled: true, CompactRevision: 3}, c.receive())
	require.Equal(t, reasonDuplicateID, c.create(request).CancelReason)
	c.requestCancel(1234)
	c.requestCancel(9)
	requireEqualMessage(t, &pb.WatchResponse{Header: newHeader(4), WatchId: 9, Canceled: true}, c.receive())

	request.StartRevision = deleteRevision
	c.create(request)
	require.Equal(t, []int64{3, 4}, c.receiveRevisions(2))
}

func TestRevisionIsSplitOnlyWithFragmentOption(t *testing.T) {
	const fragmentBytes = 2500
	f := newFixture(t, Options{ResponseBytes: 1})
	c := f.connect(Connection{FragmentBytes: fragmentBytes})
	value := strings.Repeat("v", 1000)
	f.apply(write{"a1", value}, write{"a2", value}, write{"a3", value}, write{"a4", value}, write{"a5", value})

	c.create(&pb.WatchCreateRequest{Key: keyA, RangeEnd: keyB, StartRevision: 2})
	require.Len(t, c.receive().Events, 5)
	c.create(&pb.WatchCreateRequest{Key: keyA, RangeEnd: keyB, StartRevision: 2, Fragment: true})
	for _, eventCount := range []int{2, 2, 1} {
		response := c.receive()
		require.Len(t, response.Events, eventCount)
		require.Equal(t, eventCount == 2, response.Fragment)
		require.Less(t, proto.Size(response), fragmentBytes)
	}
}

func TestBlockedStreamDelaysNoOtherAndCatchesUpFromHistory(t *testing.T) {
	f := newFixture(t, Options{WindowBytes: 4096, ResponseBytes: 256})
	blocked, live := f.connect(Connection{}), f.connect(Connection{})
	blocked.create(&pb.WatchCreateRequest{Key: keyA})
	live.create(&pb.WatchCreateRequest{Key: keyA})
	var revisions []int64
	for range 500 {
		revision := f.apply(putA)
		revisions = append(revisions, revision)
		require.Equal(t, []int64{revision}, live.receiveRevisions(1))
	}
	require.Equal(t, revisions, blocked.receiveRevisions(len(revisions)))
	require.Positive(t, f.hub.GetStatistics().HistoryReadCount)
}

func TestCompactionCancelsOnlyWatchersThatLostEvents(t *testing.T) {
	f := newFixture(t, Options{WindowBytes: 1, ResponseBytes: 1})
	c := f.connect(Connection{})
	busyID := c.create(&pb.WatchCreateRequest{Key: keyA}).WatchId
	c.create(&pb.WatchCreateRequest{Key: keyB})
	for range 10 {
		f.apply(putA)
		f.waitForDispatch()
	}
	f.compact(10)
	response := c.receive()
	if !response.Canceled { // The stream may have been blocked in the send of the first event.
		response = c.receive()
	}
	requireEqualMessage(t, &pb.WatchResponse{Header: newHeader(0), WatchId: busyID, Canceled: true, CompactRevision: 10}, response)
	require.Equal(t, []int64{f.apply(putB)}, c.receiveRevisions(1))
}

func TestResumingOnIdleWatchedRangeReadsNoHistory(t *testing.T) {
	f := newFixture(t, Options{WindowBytes: 1})
	c := f.connect(Connection{})
	c.create(&pb.WatchCreateRequest{Key: keyA, RangeEnd: keyB})
	for range 5 {
		f.apply(putB)
		f.waitForDispatch()
	}
	c.create(&pb.WatchCreateRequest{Key: keyA, RangeEnd: keyB, StartRevision: 2})
	c.requestProgress()
	requireProgress(t, c, -1, 6)
	require.Zero(t, f.hub.GetStatistics().HistoryReadCount)
}

func TestOverflowOfBacklogLosesNoEvent(t *testing.T) {
	f := newFixture(t, Options{WindowBytes: 1})
	c := f.connect(Connection{})
	c.create(&pb.WatchCreateRequest{Key: keyA})
	f.hub.indexMutex.Lock()
	for _, w := range []write{putB, putA, putA, putB} {
		f.apply(w)
	}
	f.hub.indexMutex.Unlock()
	require.Equal(t, []int64{3, 4}, c.receiveRevisions(2))
	require.Positive(t, f.hub.GetStatistics().HistoryReadCount)
}

func TestCloseEndsStreamsAndReleasesWatchers(t *testing.T) {
	f := newFixture(t, Options{})
	c := f.connect(Connection{})
	c.create(&pb.WatchCreateRequest{Key: keyA})
	c.create(&pb.WatchCreateRequest{Key: keyA, RangeEnd: keyB})
	require.Equal(t, Statistics{StreamCount: 1, WatcherCount: 2}, f.hub.GetStatistics())
	f.hub.Close()
	require.ErrorIs(t, <-c.result, rpctypes.ErrGRPCStopped)
	require.Equal(t, Statistics{}, f.hub.GetStatistics())
	require.Equal(t, newIndex(), f.hub.index)
}

// The storage suite of Kubernetes expects a watch from the compacted revision to fail for this reason.
func TestEventAtCompactedRevisionHasNoPrevKV(t *testing.T) {
	for name, options := range map[string]Options{"window": {}, "history": {WindowBytes: 1}} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, options)
			f.apply(putA)
			compactedRevision := f.apply(putA)
			f.apply(putA)
			f.compact(compactedRevision)
			f.waitForDispatch()
			for revision, hasPrevKV := range map[int64]bool{compactedRevision: false, compactedRevision + 1: true} {
				events, err := f.hub.WaitForEvents(t.Context(), &pb.WatchCreateRequest{Key: keyA, StartRevision: revision, PrevKv: true})
				require.NoError(t, err)
				require.Equal(t, hasPrevKV, events[0].PrevKv != nil, "revision %d", revision)
			}
		})
	}
}

func TestWaitForEvents(t *testing.T) {
	f := newFixture(t, Options{})
	f.apply(putA)
	f.apply(write{key: "a"})
	request := &pb.WatchCreateRequest{
		Key: keyA, StartRevision: 2, PrevKv: true,
		Filters: []pb.WatchCreateRequest_FilterType{pb.WatchCreateRequest_NOPUT},
	}
	events, err := f.hub.WaitForEvents(t.Context(), request)
	require.NoError(t, err)
	require.Equal(t, []int64{3}, listRevisions(events))
	require.Equal(t, putA.value, string(events[0].PrevKv.Value))

	f.compact(3)
	_, err = f.hub.WaitForEvents(t.Context(), request)
	require.ErrorIs(t, err, rpctypes.ErrGRPCCompacted)

	ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	_, err = f.hub.WaitForEvents(ctx, &pb.WatchCreateRequest{Key: keyA})
	require.ErrorIs(t, err, context.DeadlineExceeded)
}

func TestConcurrentWaitsGetTheirOwnEvents(t *testing.T) {
	f := newFixture(t, Options{})
	f.apply(putA, putB)
	var waiters errgroup.Group
	for _, key := range [][]byte{keyA, keyB, keyA, keyB} {
		waiters.Go(func() error {
			for range 500 {
				events, err := f.hub.WaitForEvents(t.Context(), &pb.WatchCreateRequest{Key: key, StartRevision: 2})
				if err != nil || len(events) != 1 || !bytes.Equal(events[0].Kv.Key, key) {
					return errors.Join(fmt.Errorf("the watch of %q returned %v", key, events), err)
				}
			}
			return nil
		})
	}
	require.NoError(t, waiters.Wait())
}

func TestUndecidedAuthorizationEndsStream(t *testing.T) {
	for _, expected := range []error{rpctypes.ErrGRPCTimeout, context.Canceled} {
		requests := make(chan *pb.WatchRequest, 1)
		requests <- newCreateRequest(&pb.WatchCreateRequest{Key: keyA})
		err := newFixture(t, Options{}).hub.Serve(t.Context(), Connection{
			Requests:  requests,
			Authorize: func(_, _ []byte) error { return expected },
			Send:      func(*Response) error { return errors.New("the watch was answered") },
		})
		require.ErrorIs(t, err, expected)
	}
}

func TestProgressRequestIsAnsweredForWatchFromNextRevision(t *testing.T) {
	f := newFixture(t, Options{})
	c := f.connect(Connection{})
	require.True(t, c.create(&pb.WatchCreateRequest{Key: keyA, StartRevision: 2}).Created)
	c.requestProgress()
	requireProgress(t, c, -1, 1)
}
