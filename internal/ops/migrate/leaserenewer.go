package migrate

import (
	"context"
	"errors"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/nilvane/tailrace/internal/base/scheduler"
)

const renewalCheckInterval, streamRetryInterval = 100 * time.Millisecond, 500 * time.Millisecond

// leaseRenewer keeps leases alive on one stream at a time. clientv3's KeepAlive repeats each
// unanswered renewal every 500 ms, so a follower that needs longer for a pass falls ever further behind.
type leaseRenewer struct {
	ttls    map[int64]int64
	granted <-chan int64
	// expiryTimes has the leases that were received from granted.
	expiryTimes map[int64]time.Time
}

// runLeaseRenewer renews the IDs from granted until ctx ends. Etcd.renewLeases reports a lease that has expired.
func runLeaseRenewer(ctx context.Context, lessor pb.LeaseClient, ttls map[int64]int64, granted <-chan int64) {
	r := &leaseRenewer{ttls, granted, map[int64]time.Time{}}
	for delay := renewalCheckInterval; (scheduler.System{}).Sleep(ctx, delay) == nil; {
		err := r.renewDueLeases(ctx, lessor)
		if delay = renewalCheckInterval; err != nil {
			delay = streamRetryInterval
		}
		if errors.Is(err, rpctypes.ErrGRPCInvalidAuthToken) {
			refreshToken(ctx, lessor)
		}
	}
}

// refreshToken makes a unary call, for which clientv3 logs in if the token has expired.
func refreshToken(ctx context.Context, lessor pb.LeaseClient) {
	ctx, cancel := context.WithTimeout(clientv3.WithRequireLeader(ctx), etcdTimeout)
	defer cancel()
	_, _ = lessor.LeaseTimeToLive(ctx, &pb.LeaseTimeToLiveRequest{}) // After an error, the next stream fails again.
}

// renewDueLeases opens a stream for each pass, because permanent ones could take all that the server allows on a connection.
func (r *leaseRenewer) renewDueLeases(ctx context.Context, lessor pb.LeaseClient) error {
	ids := r.listDueLeases()
	if len(ids) == 0 {
		return nil
	}
	ctx, cancel := context.WithCancel(clientv3.WithRequireLeader(ctx))
	defer cancel()
	stream, err := lessor.LeaseKeepAlive(ctx)
	if err != nil {
		return err
	}
	go sendRenewals(stream, ids)
	for _, id := range ids {
		if _, err := stream.Recv(); err != nil {
			return err
		}
		r.expiryTimes[id] = time.Now().Add(r.getTTL(id))
	}
	return nil
}

func (r *leaseRenewer) getTTL(id int64) time.Duration { return time.Duration(r.ttls[id]) * time.Second }

// listDueLeases returns the new leases and those that have used a third of their TTL, the most urgent first.
func (r *leaseRenewer) listDueLeases() (ids []int64) {
	now := time.Now()
	for len(r.granted) > 0 {
		r.expiryTimes[<-r.granted] = now // It may be from an earlier export.
	}
	for id, expiryTime := range r.expiryTimes {
		if expiryTime.Sub(now) <= r.getTTL(id)/3*2 {
			ids = append(ids, id)
		}
	}
	slices.SortFunc(ids, func(a, b int64) int { return r.expiryTimes[a].Compare(r.expiryTimes[b]) })
	return ids
}

func sendRenewals(stream pb.Lease_LeaseKeepAliveClient, ids []int64) {
	for _, id := range ids {
		if stream.Send(&pb.LeaseKeepAliveRequest{ID: id}) != nil {
			return // Recv returns the stream's error.
		}
	}
}
