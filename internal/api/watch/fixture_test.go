package watch

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"github.com/nilvane/tailrace/internal/state/mvcc"
)

// receiveTimeout only turns a hang into a failure.
const receiveTimeout = time.Minute

// testingT is what testing.TB and rapid.T have in common.
type testingT interface {
	require.TestingT
	Cleanup(func())
}

// fixture is a Hub on an in-memory store. The test takes the role of the apply goroutine.
type fixture struct {
	t     testingT
	store *mvcc.Store
	hub   *Hub
}

func newFixture(t testingT, options Options) *fixture {
	return newFixtureWithStore(t, options, mvcc.Options{Directory: "store", FS: vfs.NewMem(), CacheSize: 32 << 20})
}

func newFixtureWithStore(t testingT, options Options, storeOptions mvcc.Options) *fixture {
	store, err := mvcc.Open(storeOptions)
	require.NoError(t, err)
	hub := NewHub(store, options)
	t.Cleanup(func() {
		hub.Close()
		require.NoError(t, store.Close())
	})
	return &fixture{t: t, store: store, hub: hub}
}

// restartHub empties the window, as a restart of the member does.
func (f *fixture) restartHub() {
	f.hub.Close()
	f.hub = NewHub(f.store, f.hub.options)
	f.t.Cleanup(f.hub.Close)
}

// write puts value, or deletes key if value is empty.
type write struct{ key, value string }

// deleteRange defers the deletion if the store allows it.
func (f *fixture) deleteRange(batch *mvcc.Batch, keys keyRange) {
	count, err := batch.DeleteRangeDeferredV2([]byte(keys.start), []byte(keys.end), 1)
	if count == 0 && err == nil {
		_, err = batch.DeleteRange([]byte(keys.start), []byte(keys.end), false, nil)
	}
	require.NoError(f.t, err)
}

// commit applies one batch of transactions and returns its events without publishing them.
func (f *fixture) commit(transactions ...[]write) []mvcc.Event {
	return f.commitBatch(func(batch *mvcc.Batch) {
		for _, transaction := range transactions {
			for _, w := range transaction {
				var err error
				if w.value == "" {
					_, err = batch.DeleteRange([]byte(w.key), nil, false, nil)
				} else {
					_, err = batch.Put([]byte(w.key), []byte(w.value), 0, false)
				}
				require.NoError(f.t, err)
			}
			batch.EndTransaction()
		}
	})
}

func (f *fixture) commitBatch(fill func(*mvcc.Batch)) []mvcc.Event {
	batch, err := f.store.NewBatch()
	require.NoError(f.t, err)
	defer batch.Close()
	fill(batch)
	events, err := batch.Commit()
	require.NoError(f.t, err)
	return events
}

// apply commits and publishes one transaction, and returns the store's revision.
func (f *fixture) apply(writes ...write) int64 {
	f.hub.Publish(f.commit(writes))
	return f.store.Revision()
}

func (f *fixture) compact(revision int64) {
	f.commitBatch(func(batch *mvcc.Batch) { require.NoError(f.t, batch.Compact(revision)) })
}

func (f *fixture) waitForDispatch() {
	for current := f.hub.window.Load(); current.revision < f.store.Revision(); current = f.hub.window.Load() {
		<-current.superseded
	}
}

// client is one stream. It has no buffer for responses, so the stream blocks until receive is called.
type client struct {
	t         testingT
	requests  chan *pb.WatchRequest
	responses chan *pb.WatchResponse
	result    chan error
	close     func()
}

func (f *fixture) connect(connection Connection) *client {
	ctx, cancel := context.WithCancel(context.Background())
	var server sync.WaitGroup
	c := &client{
		t:         f.t,
		requests:  make(chan *pb.WatchRequest, 1024),
		responses: make(chan *pb.WatchResponse),
		result:    make(chan error, 1),
		close:     func() { cancel(); server.Wait() },
	}
	connection.Requests = c.requests
	var message []byte
	var declaredLength int
	connection.Send = func(response *Response) error {
		decoded := new(pb.WatchResponse)
		header := &pb.ResponseHeader{Revision: response.Revision}
		if length := response.GetMessageLength(header); length != 0 {
			message, declaredLength = nil, length
		}
		if message = append(message, response.Encode(header).Materialize()...); !response.IsLastPart() {
			return nil
		}
		if declaredLength > 0 && declaredLength != len(message) {
			return fmt.Errorf("message has %d bytes, expected %d", len(message), declaredLength)
		}
		if err := proto.Unmarshal(message, decoded); err != nil {
			return err
		}
		select {
		case c.responses <- decoded:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	server.Go(func() { c.result <- f.hub.Serve(ctx, connection) })
	f.t.Cleanup(c.close)
	return c
}

func newCreateRequest(request *pb.WatchCreateRequest) *pb.WatchRequest {
	return &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request}}
}

// create sends request and returns the next response.
func (c *client) create(request *pb.WatchCreateRequest) *pb.WatchResponse {
	c.requests <- newCreateRequest(request)
	return c.receive()
}

func (c *client) requestCancel(id int64) {
	c.requests <- &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{WatchId: id}}}
}

func (c *client) requestProgress() {
	c.requests <- &pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}}
}

func (c *client) receive() *pb.WatchResponse {
	select {
	case response := <-c.responses:
		return response
	case err := <-c.result:
		require.FailNow(c.t, "the stream ended", "error: %v", err)
	case <-time.After(receiveTimeout):
		require.FailNow(c.t, "timed out waiting for a response")
	}
	return nil
}

// receiveRevisions returns the revisions of the next eventCount events.
func (c *client) receiveRevisions(eventCount int) (revisions []int64) {
	for len(revisions) < eventCount {
		response := c.receive()
		require.NotEmpty(c.t, response.Events, "response: %v", response)
		revisions = append(revisions, listRevisions(response.Events)...)
	}
	return revisions
}

func listRevisions(events []*mvccpb.Event) (revisions []int64) {
	for _, event := range events {
		revisions = append(revisions, event.Kv.ModRevision)
	}
	return revisions
}

func requireEqualMessage(t require.TestingT, expected, actual proto.Message) {
	require.True(t, proto.Equal(expected, actual), "expected: %v\nactual: %v", expected, actual)
}
