package watch

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/state/mvcc"
)

func TestResumedWatchPassesOnlyCompactedRevisionsThatAreKnownToBeEmpty(t *testing.T) {
	for name, test := range map[string]struct {
		key         string
		windowBytes int
		isCompacted bool
	}{
		"idle":                  {key: "idle"},
		"missed events":         {key: "deleted", isCompacted: true},
		"older than the window": {key: "idle", windowBytes: 1, isCompacted: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, Options{WindowBytes: test.windowBytes})
			startRevision := f.store.Revision() + 1
			for _, change := range []write{{"other", "1"}, {"deleted", "1"}, {"deleted", ""}, {"other", "2"}} {
				f.apply(change)
				f.waitForDispatch()
			}
			compactedRevision := f.store.Revision()
			f.compact(compactedRevision)
			c := f.connect(Connection{})
			c.create(&pb.WatchCreateRequest{Key: []byte(test.key), StartRevision: startRevision, Filters: []pb.WatchCreateRequest_FilterType{resumedFilter}})
			c.requestProgress()
			if response := c.receive(); test.isCompacted {
				require.Equal(t, compactedRevision, response.CompactRevision)
			} else {
				require.False(t, response.Canceled)
				require.Equal(t, []int64{f.apply(write{test.key, "1"})}, c.receiveRevisions(1))
			}
		})
	}
}

func TestTrackedStreamReportsCreationRevisionAndProgress(t *testing.T) {
	f := newFixture(t, Options{})
	revision := f.apply(write{"small", "1"}, write{"large", strings.Repeat("x", maxCreationEventBytes)})
	c := f.connect(Connection{TracksPositions: true})
	c.create(&pb.WatchCreateRequest{Key: []byte("small")})
	require.Equal(t, []int64{revision}, c.receiveRevisions(1))
	id := c.create(&pb.WatchCreateRequest{Key: []byte("large")}).WatchId
	requireEqualMessage(t, &pb.WatchResponse{Header: new(pb.ResponseHeader), WatchId: id}, c.receive())
	c.create(&pb.WatchCreateRequest{Key: []byte("idle")})
	require.True(t, c.create(&pb.WatchCreateRequest{Key: []byte("future"), StartRevision: revision + 100}).Created)
	c.requestProgress()
	requireEqualMessage(t, &pb.WatchResponse{Header: &pb.ResponseHeader{Revision: revision}, WatchId: invalidWatchID}, c.receive())
}

func TestResumedWatchDoesNotPassCompactedRangeDeletion(t *testing.T) {
	f := newFixture(t, Options{})
	startRevision := f.apply(write{"a", "1"}, write{"b", "1"}, write{"c", "1"}) + 1
	f.hub.Publish(f.commitBatch(func(batch *mvcc.Batch) {
		f.deleteRange(batch, newKeyRange([]byte("a"), []byte("d")))
		batch.EndTransaction()
	}))
	compactedRevision := f.apply(write{"other", "1"})
	f.compact(compactedRevision)
	c := f.connect(Connection{})
	c.create(&pb.WatchCreateRequest{Key: []byte("b"), StartRevision: startRevision, Filters: []pb.WatchCreateRequest_FilterType{resumedFilter}})
	c.requestProgress()
	require.Equal(t, compactedRevision, c.receive().CompactRevision)
}
