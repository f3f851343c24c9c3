package faults

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"

	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

// stockLeaseTTL is that of the reference load.
const stockLeaseTTL = 15 * time.Second

// leaseHolder renews one lease with the default settings of clientv3, and calls KeepAlive again if its channel closes.
type leaseHolder struct {
	fixture *fixture

	mutex sync.Mutex
	// events lists the last response that renewed the lease, and the end of each keep-alive stream since.
	events []string
	// failures has those events for each closed channel.
	failures []string
}

// startLeaseHolders returns a function that stops the holders, and describes each closed channel.
func (f *fixture) startLeaseHolders(count int) (stop func() (failures []string)) {
	tasks, holders := newTaskGroup(), make([]*leaseHolder, count)
	f.t.Cleanup(tasks.stop)
	for index := range holders {
		holder := &leaseHolder{fixture: f}
		client := testcluster.NewClient(f.t, clientv3.Config{Endpoints: f.Endpoints(), DialOptions: []grpc.DialOption{grpc.WithChainStreamInterceptor(holder.traceStream)}})
		grant, err := client.Grant(f.t.Context(), int64(stockLeaseTTL.Seconds()))
		require.NoError(f.t, err)
		holders[index] = holder
		tasks.start(func(ctx context.Context) { holder.renewLease(ctx, client, grant.ID) })
	}
	return func() (failures []string) {
		tasks.stop()
		for _, holder := range holders {
			failures = append(failures, holder.failures...)
		}
		return failures
	}
}

// renewLease returns when ctx ends or the lease is lost.
func (h *leaseHolder) renewLease(ctx context.Context, client *clientv3.Client, id clientv3.LeaseID) {
	for isAlive := true; isAlive; {
		responses, _ := client.KeepAlive(ctx, id) // After an error, the channel is closed.
		for range responses {
			continue
		}
		if ctx.Err() != nil {
			return
		}
		h.addEvent("the channel closes")
		h.mutex.Lock()
		events := strings.Join(h.events, "; ")
		h.mutex.Unlock()
		var remaining *clientv3.LeaseTimeToLiveResponse
		err := retryUntilSuccess(ctx, func(ctx context.Context) (err error) {
			remaining, err = client.TimeToLive(ctx, id)
			return err
		})
		isAlive = err == nil && remaining.TTL >= 0
		h.failures = append(h.failures, fmt.Sprintf("lease %x (alive: %t): %s", id, isAlive, events))
	}
}

func (h *leaseHolder) addEvent(format string, arguments ...any) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.events = append(h.events, fmt.Sprintf("%.1fs ", h.fixture.recorder.getTime().Seconds())+fmt.Sprintf(format, arguments...))
}

// traceStream only observes.
func (h *leaseHolder) traceStream(ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
	stream, err := open(ctx, description, connection, method, options...)
	if err != nil {
		h.addEvent("no stream: %v", err)
		return nil, err
	}
	return &tracedStream{ClientStream: stream, holder: h}, nil
}

type tracedStream struct {
	grpc.ClientStream
	holder *leaseHolder
}

// getMemberName follows a result of RecvMsg, because an earlier call of Context would disable gRPC's transparent retries.
func (s *tracedStream) getMemberName() string {
	if server, found := peer.FromContext(s.Context()); found {
		for _, candidate := range s.holder.fixture.Members {
			if candidate.Address == server.Addr.String() {
				return candidate.Name
			}
		}
	}
	return "an unknown member"
}

func (s *tracedStream) RecvMsg(message any) error {
	err := s.ClientStream.RecvMsg(message)
	if err != nil {
		s.holder.addEvent("the stream of %s ends: %v", s.getMemberName(), err)
	} else if response, isRenewal := message.(*pb.LeaseKeepAliveResponse); isRenewal {
		if response.TTL > 0 {
			s.holder.mutex.Lock()
			s.holder.events = nil
			s.holder.mutex.Unlock()
		}
		s.holder.addEvent("%s returns TTL %d", s.getMemberName(), response.TTL)
	}
	return err
}
