package workload

import (
	"context"
	"fmt"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// expiryGrace is how long after their deadline leases may take to expire before they count as timeouts.
const expiryGrace = 30 * time.Second

// expireLeases grants leases with one key each during one second, never renews
// them, and records how long after its deadline each key's deletion arrives.
func (r *run) expireLeases(ctx context.Context) {
	grantOffset := r.config.ExpireAt - r.config.LeaseTTL
	if !r.sleepUntil(ctx, grantOffset) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, r.config.LeaseTTL+expiryGrace)
	defer cancel()
	keys := keyspace{fmt.Sprintf("%sexpiring/%x/", r.config.Prefix, r.writerID)}
	leases := make([]lease, r.config.getShardPortion(r.config.ExpiringLeaseCount))
	recorder := r.clients[0].getRecorder(classExpiry)
	stream, err := r.watchDeletions(ctx, keys)
	if err != nil {
		recorder.recordResult(0, err)
		return
	}

	var grants sync.WaitGroup
	for index := range leases {
		r.sleepUntil(ctx, grantOffset+time.Duration(index)*time.Second/time.Duration(len(leases)))
		grants.Go(func() {
			c, l := r.clients[index%len(r.clients)], &leases[index]
			err := c.grantLease(ctx, l)
			if err == nil {
				request := &pb.PutRequest{Key: keys.formatKey(uint32(index)), Lease: l.id.Load()}
				_, err = c.invoke(ctx, pb.KV_Put_FullMethodName, request, &pb.PutResponse{})
			}
			if err != nil {
				l.id.Store(0)
				recorder.recordResult(0, err)
			}
		})
	}
	grants.Wait()
	pending := map[string]*lease{}
	for index := range leases {
		if leases[index].id.Load() != 0 {
			pending[string(keys.formatKey(uint32(index)))] = &leases[index]
		}
	}

	for len(pending) > 0 {
		response, err := stream.Recv()
		if err != nil {
			for range pending {
				recorder.recordResult(0, err)
			}
			return
		}
		for _, event := range response.Events {
			key := string(event.Kv.GetKey())
			if l := pending[key]; l != nil {
				delete(pending, key)
				if l.isValid(l.id.Load(), r.clock.getTime()) {
					r.checker.reportViolation(violationLeaseLost, "key %q was deleted within the TTL of its lease", key)
				}
				recorder.recordResult(time.Duration(l.validUntil.Load()), nil)
			}
		}
	}
}

// watchDeletions returns an established watch for deletions in keys.
func (r *run) watchDeletions(ctx context.Context, keys keyspace) (pb.Watch_WatchClient, error) {
	stream, err := pb.NewWatchClient(r.chooseEndpoint(r.endpoints[0], 0).control).Watch(ctx)
	if err != nil {
		return nil, err
	}
	key, end := keys.formatRange(keyGroup{})
	create := &pb.WatchCreateRequest{Key: key, RangeEnd: end, Filters: []pb.WatchCreateRequest_FilterType{pb.WatchCreateRequest_NOPUT}}
	if err := stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}); err != nil {
		return nil, err
	}
	_, err = stream.Recv()
	return stream, err
}
