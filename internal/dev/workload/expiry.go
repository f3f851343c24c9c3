package workload

import (
	"context"
	"fmt"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/status"
)

// expiryGrace is how long after their deadline leases may take to expire before they count as
// timeouts. It exceeds the default reconnect period, which applies if a lease's member fails in a new cluster.
const expiryGrace = 3 * time.Minute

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

	// Deletions are timed on arrival, because a slow grant would otherwise hide the early expiry of the other leases.
	deletions := make(chan keyDeletion, len(leases))
	go r.receiveDeletions(ctx, stream, deletions)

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
		deletion, isOpen := <-deletions
		if !isOpen {
			deletion.err = status.FromContextError(ctx.Err()).Err()
		}
		if deletion.err != nil {
			for range pending {
				recorder.recordResult(0, deletion.err)
			}
			return
		}
		if l := pending[deletion.key]; l != nil {
			delete(pending, deletion.key)
			if l.isValid(l.id.Load(), deletion.arrivalTime) {
				r.checker.reportViolation(violationLeaseLost, "key %q was deleted within the TTL of its lease", deletion.key)
			}
			recorder.recordResult(time.Duration(l.validUntil.Load()), nil)
		}
	}
}

// keyDeletion is a watch event, or the error that ended the watch.
type keyDeletion struct {
	key         string
	arrivalTime time.Duration
	err         error
}

// receiveDeletions closes deletions after it has sent an error, or when ctx ends.
func (r *run) receiveDeletions(ctx context.Context, stream pb.Watch_WatchClient, deletions chan<- keyDeletion) {
	defer close(deletions)
	sendDeletion := func(deletion keyDeletion) {
		select {
		case deletions <- deletion:
		case <-ctx.Done():
		}
	}
	for {
		response, err := stream.Recv()
		if err != nil {
			sendDeletion(keyDeletion{err: err})
			return
		}
		arrivalTime := r.clock.getTime()
		for _, event := range response.Events {
			sendDeletion(keyDeletion{key: string(event.Kv.GetKey()), arrivalTime: arrivalTime})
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
