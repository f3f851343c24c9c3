package workload

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// cycleLock tries to create a lock key under the client's lease, holds it and
// deletes it. A second holder, in any shard, would have replaced the first
// one's token, so a release that does not find its token while the lease is
// valid proves that mutual exclusion failed.
func (o operation) cycleLock(ctx context.Context, random *rand.Rand) {
	r, lease := o.client.run, &o.client.leases[0]
	key := fmt.Appendf(nil, "%slock/%d", r.config.Prefix, o.rank)
	token := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, r.writerID), random.Uint64())
	leaseID, floor := lease.id.Load(), r.checker.revision.Load()
	acquire, release := newLockRequests(key, token, leaseID)
	var response pb.TxnResponse
	if o.recordResult(o.client.invokeWrite(ctx, pb.KV_Txn_FullMethodName, acquire, &response)) {
		r.checker.checkRevision(floor, response.Header.GetRevision(), response.Succeeded)
		if !response.Succeeded {
			o.recordConflict()
			return
		}
		sleepFor(ctx, r.config.LockHoldTime)
		floor = r.checker.revision.Load()
		if o.startStep(classLock).recordResult(o.client.invokeWrite(ctx, pb.KV_Txn_FullMethodName, release, &response)) {
			r.checker.checkRevision(floor, response.Header.GetRevision(), response.Succeeded)
			if !response.Succeeded && lease.isValid(leaseID, r.clock.getTime()) {
				r.checker.reportViolation(violationLock, "lock %q changed holder while lease %x held it", key, leaseID)
			}
			return
		}
	}
	// The outcome is unknown and already counted as an error: free the lock if it is held.
	_, _ = o.client.invoke(ctx, pb.KV_Txn_FullMethodName, release, &response)
}

func newLockRequests(key, token []byte, leaseID int64) (acquire, release *pb.TxnRequest) {
	acquire = &pb.TxnRequest{
		Compare: compareModRevision(key, 0),
		Success: []*pb.RequestOp{wrapPut(&pb.PutRequest{Key: key, Value: token, Lease: leaseID})},
	}
	release = &pb.TxnRequest{
		Compare: []*pb.Compare{{Key: key, Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: token}}},
		Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: key}}}},
	}
	return acquire, release
}
