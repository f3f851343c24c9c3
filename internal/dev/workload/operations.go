package workload

import (
	"context"
	"math/rand/v2"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// operation is one arrival.
type operation struct {
	class        class
	client       *client
	rank         uint32 // of a key, or of a lock
	intendedTime time.Duration
}

// execute sends the operation's requests, and records and checks the results.
func (o operation) execute(ctx context.Context, random *rand.Rand) {
	switch o.class {
	case classPut:
		o.putKey(ctx, random, drawValueSize(random, o.client.run.config.ValueSize))
	case classCAS:
		o.swapKey(ctx, random)
	case classDelete:
		o.deleteKey(ctx)
	case classLock:
		o.cycleLock(ctx, random)
	default:
		o.executeRead(ctx)
	}
}

// recordResult reports whether the request succeeded.
func (o operation) recordResult(err error) bool {
	o.client.getRecorder(o.class).recordResult(o.intendedTime, err)
	if isRefusal(err) {
		o.client.getRecorder(classRefusal).recordResult(o.intendedTime, nil)
	}
	return err == nil
}

func (o operation) recordConflict() { o.client.getRecorder(o.class).conflictCount.Add(1) }

// startStep returns a follow-up operation that is due now.
func (o operation) startStep(class class) operation {
	o.class, o.intendedTime = class, o.client.run.clock.getTime()
	return o
}

func (o operation) newPut(random *rand.Rand, size int) *pb.PutRequest {
	r := o.client.run
	key := r.keys.formatKey(o.rank)
	return &pb.PutRequest{Key: key, Value: encodeValue(random, key, size, r.writerID, o.intendedTime)}
}

func (o operation) putKey(ctx context.Context, random *rand.Rand, size int) {
	r := o.client.run
	request, floor := o.newPut(random, size), r.checker.revision.Load()
	var response pb.PutResponse
	if o.recordResult(o.client.invokeWrite(ctx, pb.KV_Put_FullMethodName, request, &response)) {
		r.checkWrite(o.rank, floor, response.Header.GetRevision(), request.Value)
	}
}

// swapKey reads a key from the local member, then replaces that version.
func (o operation) swapKey(ctx context.Context, random *rand.Rand) {
	r := o.client.run
	read := o
	read.class = classStaleRead
	expectedRevision, ok := read.executeRead(ctx)
	if !ok {
		return
	}
	o = o.startStep(classCAS)
	put, floor := o.newPut(random, drawValueSize(random, r.config.ValueSize)), r.checker.revision.Load()
	request := newSwap(put, expectedRevision)
	var response pb.TxnResponse
	if !o.recordResult(o.client.invokeWrite(ctx, pb.KV_Txn_FullMethodName, request, &response)) {
		return
	}
	revision := response.Header.GetRevision()
	if response.Succeeded {
		r.checker.checkCASWinner(o.rank, expectedRevision, revision)
		r.checkWrite(o.rank, floor, revision, put.Value)
		return
	}
	o.recordConflict()
	r.checker.checkRevision(floor, revision, false)
	if r.checker.checkCount("responses in a failed transaction", int64(len(response.Responses)), 1) {
		r.checker.checkCASLoser(o.rank, expectedRevision, response.Responses[0].GetResponseRange().GetKvs(), revision)
	}
}

func (o operation) deleteKey(ctx context.Context) {
	r := o.client.run
	rank, floor := o.rank|deletableMask, r.checker.revision.Load()
	var response pb.DeleteRangeResponse
	err := o.client.invokeWrite(ctx, pb.KV_DeleteRange_FullMethodName, &pb.DeleteRangeRequest{Key: r.keys.formatKey(rank)}, &response)
	if !o.recordResult(err) {
		return
	}
	revision := response.Header.GetRevision()
	if response.Deleted > 0 {
		r.checkWrite(rank, floor, revision, nil)
		return
	}
	o.recordConflict()
	r.checker.checkRevision(floor, revision, false)
	r.checker.checkObservation(rank, observeAbsent(revision))
}

// checkWrite checks an acknowledged change, with a nil value for a delete, and
// obliges every watch on the key to deliver it.
func (r *run) checkWrite(rank uint32, floor, revision int64, value []byte) {
	r.checker.checkRevision(floor, revision, true)
	if value == nil {
		r.checker.checkObservation(rank, observeAbsent(revision))
	} else {
		r.checker.checkVersion(rank, revision, revision, getChecksum(value))
	}
	for digitCount := range keyDigitCount + 1 {
		if target := r.watchTargets[newKeyGroup(rank, digitCount)]; target != nil {
			r.checker.checkChange(target, revision, revision)
		}
	}
}

// newSwap returns a transaction that replaces expectedRevision of put's key, or else reads the key.
func newSwap(put *pb.PutRequest, expectedRevision int64) *pb.TxnRequest {
	return &pb.TxnRequest{
		Compare: compareModRevision(put.Key, expectedRevision),
		Success: []*pb.RequestOp{wrapPut(put)},
		Failure: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: put.Key}}}},
	}
}

func compareModRevision(key []byte, revision int64) []*pb.Compare {
	return []*pb.Compare{{Key: key, Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: revision}}}
}

func wrapPut(request *pb.PutRequest) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: request}}
}
