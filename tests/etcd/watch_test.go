package etcd_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"
)

const maxOpenWatches = 12

var progressRequest = &pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}}

func newCreateRequest(request *pb.WatchCreateRequest) *pb.WatchRequest {
	return &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request}}
}

func newCancelRequest(id int64) *pb.WatchRequest {
	return &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{WatchId: id}}}
}

type watchStream struct {
	pb.Watch_WatchClient
	t         *testing.T
	responses chan *pb.WatchResponse
	close     func()
}

func openWatchStream(t *testing.T, connection *grpc.ClientConn) *watchStream {
	ctx, cancel := context.WithCancel(t.Context())
	client, err := pb.NewWatchClient(connection).Watch(ctx)
	require.NoError(t, err)
	s := &watchStream{Watch_WatchClient: client, t: t, responses: make(chan *pb.WatchResponse), close: cancel}
	go func() {
		defer close(s.responses)
		for response, err := client.Recv(); err == nil; response, err = client.Recv() {
			select {
			case s.responses <- response:
			case <-ctx.Done():
			}
		}
	}()
	return s
}

func (s *watchStream) send(request *pb.WatchRequest) { require.NoError(s.t, s.Send(request)) }

// receive returns the next response. If retried is not nil, it sends that request until one arrives.
func (s *watchStream) receive(retried *pb.WatchRequest) *pb.WatchResponse {
	timeout := time.After(requestTimeout)
	for {
		select {
		case response, isOpen := <-s.responses:
			require.True(s.t, isOpen, "the watch stream ended")
			return response
		case <-time.After(2 * time.Millisecond):
			if retried != nil {
				s.send(retried)
			}
		case <-timeout:
			require.FailNow(s.t, "timed out waiting for a watch response")
		}
	}
}

// receiveThrough returns the events before a progress response for revision, or before a cancellation.
func (s *watchStream) receiveThrough(revision int64) (events []*mvccpb.Event, canceled *pb.WatchResponse) {
	for {
		response := s.receive(progressRequest)
		events = append(events, response.Events...)
		switch {
		case response.Canceled:
			return events, response
		case response.WatchId == -1 && response.Header.Revision >= revision:
			return events, nil
		}
	}
}

// watchPair is the same watch on etcd and on Tailrace, each on a stream of its own.
type watchPair struct {
	request           *pb.WatchCreateRequest
	reference, actual *watchStream
}

func (c *comparison) openStreams() *watchPair {
	return &watchPair{reference: openWatchStream(c.t, c.reference), actual: openWatchStream(c.t, c.drawCurrentMember())}
}

func (p *watchPair) send(request *pb.WatchRequest) {
	p.reference.send(request)
	p.actual.send(request)
}

func (p *watchPair) close() {
	p.reference.close()
	p.actual.close()
}

// compareNextResponse returns the next response of etcd's stream, which must equal Tailrace's.
func (c *comparison) compareNextResponse(pair *watchPair) *pb.WatchResponse {
	expected := pair.reference.receive(nil)
	c.requireNoDifference(expected, pair.actual.receive(nil), fmt.Sprint(pair.request))
	return expected
}

func (c *comparison) createWatch(pair *watchPair, request *pb.WatchCreateRequest) *pb.WatchResponse {
	pair.request = request
	pair.send(newCreateRequest(request))
	return c.compareNextResponse(pair)
}

func (c *comparison) openWatch(request *pb.WatchCreateRequest) {
	pair := c.openStreams()
	if c.createWatch(pair, request).Canceled {
		pair.close()
		return
	}
	c.watches = append(c.watches, pair)
}

// compareWatchEvents compares the events of every open watch through the current revision.
// It ignores how they are divided into responses, which depends on timing.
func (c *comparison) compareWatchEvents() {
	var remaining []*watchPair
	for index, pair := range c.watches {
		if pair.request.StartRevision > c.revision {
			remaining = append(remaining, pair)
			continue
		}
		expected, expectedCancel := pair.reference.receiveThrough(c.revision)
		actual, actualCancel := pair.actual.receiveThrough(c.revision)
		description := fmt.Sprintf("watch %v at revision %d, compacted at %d", pair.request, c.revision, c.compactedRevision)
		c.requireNoDifference(&pb.WatchResponse{Events: expected}, &pb.WatchResponse{Events: actual}, description)
		c.requireNoDifference(expectedCancel, actualCancel, description)
		if expectedCancel == nil && len(c.watches)-index <= maxOpenWatches {
			remaining = append(remaining, pair)
		} else {
			pair.close()
		}
	}
	c.watches = remaining
}

// The store is empty, so the stream carries only the answers to requests.
func TestWatchControlRequestsMatchEtcd(t *testing.T) {
	t.Parallel()
	runSeeds(t, func(c *comparison) {
		pair := c.openStreams()
		for range *stepCount / 5 {
			if c.drawBool(40) {
				c.createWatch(pair, c.drawWatch())
				continue
			}
			pair.send(drawElement(&c.generator, newCancelRequest(c.Int64N(12)-1), newCancelRequest(-7), new(pb.WatchRequest)))
			// These requests may have no answer. A refused create request marks the end.
			pair.send(newCreateRequest(&pb.WatchCreateRequest{StartRevision: -1}))
			if !c.compareNextResponse(pair).Created {
				c.compareNextResponse(pair)
			}
		}
	})
}

func TestWatchFragmentsAndHalfCloseMatchEtcd(t *testing.T) {
	t.Parallel()
	c := newComparison(t, *firstSeed)
	for index := range 7 {
		require.NoError(t, c.comparePut(&pb.PutRequest{Key: fmt.Append(nil, "a", index), Value: []byte(strings.Repeat("z", 600_000))}))
	}
	fragmented, whole := c.openStreams(), c.openStreams()
	for _, pair := range []*watchPair{fragmented, whole} {
		c.createWatch(pair, &pb.WatchCreateRequest{Key: []byte("a"), RangeEnd: []byte("b"), PrevKv: true, Fragment: pair == fragmented})
		require.NoError(t, pair.reference.CloseSend())
		require.NoError(t, pair.actual.CloseSend())
	}
	request := &pb.DeleteRangeRequest{Key: []byte("a"), RangeEnd: []byte("b")}
	require.NoError(t, compareUnary(c, c.drawMember(), pb.NewKVClient, pb.KVClient.DeleteRange, request))

	require.Len(t, c.compareNextResponse(whole).Events, 7)
	for _, eventCount := range []int{3, 3, 1} {
		require.Len(t, c.compareNextResponse(fragmented).Events, eventCount)
	}
}
