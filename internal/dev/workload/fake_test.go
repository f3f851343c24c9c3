package workload

import (
	"bytes"
	"context"
	"maps"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
)

// defect is a deliberate bug of the fake store.
type defect string

const (
	defectCorruptValue   defect = "corrupts values"
	defectLostWrite      defect = "acknowledges writes that it drops"
	defectLostKey        defect = "loses keys"
	defectOldRevision    defect = "reports old revisions"
	defectIgnoredCompare defect = "ignores comparisons"
	defectSkippedEvent   defect = "skips events"
	defectRepeatedEvent  defect = "repeats events"
	defectSilentWatch    defect = "delivers no events"
	defectResumeAtHead   defect = "ignores the start revision of a watch"
	defectLostLease      defect = "loses leases"
	defectEarlyExpiry    defect = "expires leases early"
	defectDivergedHash   defect = "has a hash for each member"
	defectWrongCount     defect = "miscounts ranges"
)

// fakeStore is the part of etcd that the generator uses, shared by all fake members.
type fakeStore struct {
	defect defect

	mutex      sync.Mutex
	revision   int64
	pairs      map[string]*mvccpb.KeyValue
	history    []*mvccpb.Event
	leaseTTLs  []int64 // by ID - 1
	hashCount  uint32
	writeCount int
}

type fakeMember struct {
	pb.UnimplementedKVServer
	pb.UnimplementedWatchServer
	pb.UnimplementedLeaseServer
	pb.UnimplementedMaintenanceServer
	*fakeStore
	server     *grpc.Server
	isHanging  atomic.Bool
	isRefusing atomic.Bool
	// refusedGrantCount is the number of lease grants that are yet to be refused.
	refusedGrantCount int
}

func startFakeCluster(t *testing.T, memberCount int, defect defect, options ...grpc.ServerOption) (members []*fakeMember, addresses []string) {
	store := &fakeStore{defect: defect, revision: 1, pairs: map[string]*mvccpb.KeyValue{}}
	for range memberCount {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		member := &fakeMember{fakeStore: store}
		// It is the last interceptor, so that one in options can delay a request without holding the mutex.
		member.server = grpc.NewServer(append(options, grpc.ChainUnaryInterceptor(member.interceptRequest))...)
		pb.RegisterKVServer(member.server, member)
		pb.RegisterWatchServer(member.server, member)
		pb.RegisterLeaseServer(member.server, member)
		pb.RegisterMaintenanceServer(member.server, member)
		go func() { _ = member.server.Serve(listener) }()
		t.Cleanup(member.server.Stop)
		members, addresses = append(members, member), append(addresses, listener.Addr().String())
	}
	return members, addresses
}

// interceptRequest runs every unary handler under the store's mutex.
func (m *fakeMember) interceptRequest(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	if m.isRefusing.Load() {
		return nil, rpctypes.ErrGRPCRequestTooManyRequests
	}
	if m.isHanging.Load() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if _, isGrant := request.(*pb.LeaseGrantRequest); isGrant && m.refusedGrantCount > 0 {
		m.refusedGrantCount--
		return nil, rpctypes.ErrGRPCRequestTooManyRequests
	}
	return handler(ctx, request)
}

func (s *fakeStore) newHeader() *pb.ResponseHeader { return &pb.ResponseHeader{Revision: s.revision} }

func isInRange(candidate, key, end []byte) bool {
	return bytes.Equal(candidate, key) || bytes.Compare(candidate, key) > 0 && bytes.Compare(candidate, end) < 0
}

func (s *fakeStore) findPairs(key, end []byte) (pairs []*mvccpb.KeyValue) {
	for pair := range maps.Values(s.pairs) {
		if isInRange(pair.Key, key, end) {
			pairs = append(pairs, pair)
		}
	}
	slices.SortFunc(pairs, func(a, b *mvccpb.KeyValue) int { return bytes.Compare(a.Key, b.Key) })
	return pairs
}

func (s *fakeStore) readRange(request *pb.RangeRequest) *pb.RangeResponse {
	pairs := s.findPairs(request.Key, request.RangeEnd)
	response := &pb.RangeResponse{Header: s.newHeader(), Kvs: pairs, Count: int64(len(pairs))}
	if response.More = request.Limit > 0 && response.Count > request.Limit; response.More {
		response.Kvs = pairs[:request.Limit]
	}
	switch s.defect {
	case defectOldRevision:
		response.Header.Revision--
	case defectLostKey:
		response.Kvs, response.Count = nil, 0
	case defectWrongCount:
		response.Count++
	}
	return response
}

func (s *fakeStore) storePair(request *pb.PutRequest) {
	s.writeCount++
	pair := &mvccpb.KeyValue{Key: request.Key, Value: request.Value, ModRevision: s.revision}
	if s.defect == defectCorruptValue && len(pair.Value) > valueHeaderSize {
		pair.Value[len(pair.Value)-1]++
	}
	s.pairs[string(pair.Key)] = pair
	s.history = append(s.history, &mvccpb.Event{Kv: pair})
}

func (s *fakeStore) deletePairs(key, end []byte) int64 {
	pairs := s.findPairs(key, end)
	if len(pairs) > 0 {
		s.revision++
	}
	for _, pair := range pairs {
		delete(s.pairs, string(pair.Key))
		s.history = append(s.history, &mvccpb.Event{Type: mvccpb.Event_DELETE, Kv: &mvccpb.KeyValue{Key: pair.Key, ModRevision: s.revision}})
	}
	return int64(len(pairs))
}

func (m *fakeMember) Range(_ context.Context, request *pb.RangeRequest) (*pb.RangeResponse, error) {
	return m.readRange(request), nil
}

func (m *fakeMember) Put(_ context.Context, request *pb.PutRequest) (*pb.PutResponse, error) {
	if m.revision++; m.defect != defectLostWrite {
		m.storePair(request)
	}
	if request.Lease != 0 { // Only leases that are never renewed get a plain put.
		ttl := time.Duration(m.leaseTTLs[request.Lease-1]) * time.Second
		if m.defect == defectEarlyExpiry {
			ttl = 0
		}
		time.AfterFunc(ttl, func() {
			m.mutex.Lock()
			defer m.mutex.Unlock()
			m.deletePairs(request.Key, nil)
		})
	}
	return &pb.PutResponse{Header: m.newHeader()}, nil
}

func (m *fakeMember) DeleteRange(_ context.Context, request *pb.DeleteRangeRequest) (*pb.DeleteRangeResponse, error) {
	deletedCount := m.deletePairs(request.Key, request.RangeEnd)
	return &pb.DeleteRangeResponse{Header: m.newHeader(), Deleted: deletedCount}, nil
}

func (m *fakeMember) Txn(_ context.Context, request *pb.TxnRequest) (*pb.TxnResponse, error) {
	response, operations := &pb.TxnResponse{Succeeded: true}, request.Success
	for _, compare := range request.Compare {
		pair := m.pairs[string(compare.Key)]
		if compare.Target == pb.Compare_VALUE {
			response.Succeeded = bytes.Equal(pair.GetValue(), compare.GetValue())
		} else {
			response.Succeeded = pair.GetModRevision() == compare.GetModRevision() || m.defect == defectIgnoredCompare
		}
	}
	if !response.Succeeded {
		operations = request.Failure
	}
	for index, operation := range operations {
		switch request := operation.Request.(type) {
		case *pb.RequestOp_RequestPut:
			if index == 0 {
				m.revision++
			}
			m.storePair(request.RequestPut)
		case *pb.RequestOp_RequestDeleteRange:
			m.deletePairs(request.RequestDeleteRange.Key, nil)
		case *pb.RequestOp_RequestRange:
			result := &pb.ResponseOp_ResponseRange{ResponseRange: m.readRange(request.RequestRange)}
			response.Responses = append(response.Responses, &pb.ResponseOp{Response: result})
		}
	}
	response.Header = m.newHeader()
	return response, nil
}

func (m *fakeMember) HashKV(context.Context, *pb.HashKVRequest) (*pb.HashKVResponse, error) {
	if m.defect == defectDivergedHash {
		m.hashCount++
	}
	return &pb.HashKVResponse{Hash: m.hashCount}, nil
}

func (m *fakeMember) LeaseGrant(_ context.Context, request *pb.LeaseGrantRequest) (*pb.LeaseGrantResponse, error) {
	m.leaseTTLs = append(m.leaseTTLs, request.TTL)
	return &pb.LeaseGrantResponse{ID: int64(len(m.leaseTTLs)), TTL: request.TTL}, nil
}

func (m *fakeMember) LeaseKeepAlive(stream pb.Lease_LeaseKeepAliveServer) error {
	for {
		request, err := stream.Recv()
		if err != nil {
			return err
		}
		response := &pb.LeaseKeepAliveResponse{ID: request.ID, TTL: 60}
		if m.defect == defectLostLease {
			response.TTL = 0
		}
		if err := stream.Send(response); err != nil {
			return err
		}
	}
}

type fakeWatcher struct {
	request   *pb.WatchCreateRequest
	nextIndex int // into history
}

// Watch polls the history, and answers at most one request after each poll.
func (m *fakeMember) Watch(stream pb.Watch_WatchServer) error {
	requests := make(chan *pb.WatchRequest, 1000)
	go func() {
		for request, err := stream.Recv(); err == nil; request, err = stream.Recv() {
			requests <- request
		}
	}()
	var watchers []*fakeWatcher
	for {
		var request *pb.WatchRequest
		select {
		case <-stream.Context().Done():
			return nil
		case request = <-requests:
			if m.defect == defectResumeAtHead {
				// The defect loses only the writes during a reconnection, which may otherwise be none.
				time.Sleep(100 * time.Millisecond)
			}
		case <-time.After(20 * time.Millisecond):
		}
		m.mutex.Lock()
		history, header := m.history, m.newHeader()
		m.mutex.Unlock()
		var responses []*pb.WatchResponse
		if create := request.GetCreateRequest(); create != nil {
			if create.StartRevision == 0 || m.defect == defectResumeAtHead {
				create.StartRevision = header.Revision + 1
			}
			watchers = append(watchers, &fakeWatcher{request: create})
			responses = append(responses, &pb.WatchResponse{Header: header, WatchId: create.WatchId, Created: true})
		} else {
			for _, watcher := range watchers {
				if events := m.collectEvents(watcher, history); len(events) > 0 {
					responses = append(responses, &pb.WatchResponse{Header: header, WatchId: watcher.request.WatchId, Events: events})
				}
			}
		}
		if request.GetProgressRequest() != nil {
			responses = append(responses, &pb.WatchResponse{Header: header, WatchId: progressWatchID})
		}
		for _, response := range responses {
			if err := stream.Send(response); err != nil {
				return err
			}
		}
	}
}

func (m *fakeMember) collectEvents(watcher *fakeWatcher, history []*mvccpb.Event) (events []*mvccpb.Event) {
	request := watcher.request
	for _, event := range history[watcher.nextIndex:] {
		isFiltered := len(request.Filters) > 0 && event.Type == mvccpb.Event_PUT ||
			m.defect == defectSilentWatch || m.defect == defectSkippedEvent && event.Kv.ModRevision%3 == 0
		if !isFiltered && event.Kv.ModRevision >= request.StartRevision && isInRange(event.Kv.Key, request.Key, request.RangeEnd) {
			if events = append(events, event); m.defect == defectRepeatedEvent {
				events = append(events, event)
			}
		}
	}
	watcher.nextIndex = len(history)
	return events
}

func (s *fakeStore) countKeys(prefix string) (count int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for key := range s.pairs {
		if strings.HasPrefix(key, prefix) {
			count++
		}
	}
	return count
}
