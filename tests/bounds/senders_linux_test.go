package bounds_test

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"github.com/nilvane/tailrace/internal/api/concurrencypb"
	"github.com/nilvane/tailrace/internal/state/command/commandtest"
)

const (
	// largeLeaseID holds many keys, and lockLeaseID none.
	largeLeaseID = 1
	lockLeaseID  = 2
)

// disturbance is one kind of costly request, which senderCount goroutines send.
type disturbance struct {
	name        string
	senderCount int
	// isSentOnce is set if each goroutine sends one request. Otherwise they repeat it.
	isSentOnce bool
	send       func(context.Context) error
}

// drainStream receives until the stream ends.
func drainStream[Message any](stream grpc.ServerStreamingClient[Message], err error) error {
	for err == nil {
		_, err = stream.Recv()
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

func dropResponse[Response any](_ Response, err error) error { return err }

// listServiceDisturbances returns the costly requests other than unary KV calls. They delete no generated key.
func (f *fixture) listServiceDisturbances() []disturbance {
	connection, anySize := f.client.ActiveConnection(), grpc.MaxCallRecvMsgSize(1<<30)
	kv, leases, maintenance := pb.NewKVClient(connection), pb.NewLeaseClient(connection), pb.NewMaintenanceClient(connection)
	var callCount atomic.Int64
	return []disturbance{
		{"RangeStream of all keys", 300, false, func(ctx context.Context) error {
			return drainStream(kv.RangeStream(ctx, &pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}, KeysOnly: true}, anySize))
		}},
		{"watch of all history, prev_kv", 100, false, func(ctx context.Context) error {
			stream, err := pb.NewWatchClient(connection).Watch(ctx, anySize)
			if err == nil {
				create := &pb.WatchCreateRequest{Key: []byte{0}, RangeEnd: []byte{0}, StartRevision: int64(*benchmarkKeyCount) + 1, PrevKv: true}
				err = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}})
			}
			return drainStream[pb.WatchResponse](stream, err)
		}},
		{"HashKV", 300, false, func(ctx context.Context) error { return dropResponse(maintenance.HashKV(ctx, &pb.HashKVRequest{})) }},
		{"Snapshot", 300, false, func(ctx context.Context) error { return drainStream(maintenance.Snapshot(ctx, &pb.SnapshotRequest{})) }},
		{"keys of a large lease", 300, false, func(ctx context.Context) error {
			return dropResponse(leases.LeaseTimeToLive(ctx, &pb.LeaseTimeToLiveRequest{ID: largeLeaseID, Keys: true}, anySize))
		}},
		{"Lock on the prefix of all keys", 300, false, func(ctx context.Context) error {
			request := &concurrencypb.LockRequest{Name: []byte(keyPrefix[:len(keyPrefix)-1]), Lease: lockLeaseID}
			return dropResponse(concurrencypb.NewLockClient(connection).Lock(ctx, request))
		}},
		{"Leader on the prefix of all keys", 300, false, func(ctx context.Context) error {
			return dropResponse(concurrencypb.NewElectionClient(connection).Leader(ctx, &concurrencypb.LeaderRequest{Name: []byte(keyPrefix[:len(keyPrefix)-1])}))
		}},
		{"new users with passwords", 300, false, func(ctx context.Context) error {
			return dropResponse(f.client.UserAdd(ctx, strconv.FormatInt(callCount.Add(1), 10), "password"))
		}},
	}
}

// regrantLease is cheap by every limit, but its revocation scans the lease's former attachments.
func (f *fixture) regrantLease(ctx context.Context) error {
	// Without the delay, all grants share one entry and all revocations the next, so that only one of each succeeds.
	time.Sleep(rand.N(100 * time.Millisecond))
	// The grant fails if another sender was first.
	_, _ = pb.NewLeaseClient(f.client.ActiveConnection()).LeaseGrant(ctx, &pb.LeaseGrantRequest{ID: largeLeaseID, TTL: 600})
	return dropResponse(f.client.Revoke(ctx, clientv3.LeaseID(largeLeaseID)))
}

// newSameTimestampSender returns puts whose request IDs are all in one bucket.
func (f *fixture) newSameTimestampSender() func(context.Context) error {
	getTimestamp := sync.OnceValue(func() int64 { return time.Now().UnixMilli() })
	var callCount atomic.Uint64
	return func(ctx context.Context) error {
		return dropResponse(f.client.Put(withRequestID(ctx, commandtest.FormatUUIDv7(getTimestamp(), callCount.Add(1))), "result", ""))
	}
}

// newSenderAfter returns send, whose calls wait until prepare has run once.
func newSenderAfter(prepare func() error, send func(context.Context) error) func(context.Context) error {
	prepare = sync.OnceValue(prepare)
	return func(ctx context.Context) error {
		if err := prepare(); err != nil {
			return err
		}
		return send(ctx)
	}
}

func (f *fixture) compactHistory() error {
	response, err := f.client.Put(f.ctx, "result", "")
	if err != nil {
		return err
	}
	return dropResponse(f.client.Compact(f.ctx, response.Header.Revision))
}
