package workload

import (
	"context"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

const (
	minRangeSize = 4
	rangeLimit   = 8
)

// read is an operation on one key or a small range, with what was known before its request.
type read struct {
	operation
	group  keyGroup
	before observation
	// floor is the highest revision of any response or, for a stale read, of one on the initial session.
	floor   int64
	initial *session
}

func (o operation) isRead() bool {
	return o.class == classGet || o.class == classRange || o.class == classStaleRead
}

func (o operation) newRead() read {
	checker := o.client.run.checker
	r := read{operation: o, group: keyGroup{o.rank, keyDigitCount}, initial: o.client.session.Load()}
	if o.class == classRange {
		r.group = newKeyGroup(o.rank, getDigitCount(checker.keyCount, minRangeSize))
	} else {
		r.before = checker.getLatest(o.rank)
	}
	if o.class != classStaleRead {
		r.floor = checker.revision.Load()
	} else if r.initial != nil {
		r.floor = r.initial.staleRevision.Load()
	}
	return r
}

func (r *read) newRangeCall() *rangeCall {
	call := rangeCalls.Get().(*rangeCall)
	request := &call.request
	request.Key, request.RangeEnd = r.client.run.keys.formatRange(r.group)
	if request.Limit, request.Serializable = 0, r.class == classStaleRead; r.class == classRange {
		request.Limit = rangeLimit
	}
	return call
}

// executeRead returns the mod revision of a single key.
func (o operation) executeRead(ctx context.Context) (modRevision int64, ok bool) {
	r := o.newRead()
	return r.complete(ctx, time.Now().Add(o.client.run.config.RequestTimeout), attempt{})
}

// complete continues after last, as completeCall does.
func (r *read) complete(ctx context.Context, deadline time.Time, last attempt) (modRevision int64, ok bool) {
	call := r.newRangeCall()
	defer call.release()
	answering, err := r.client.completeCall(ctx,
		unaryCall{method: pb.KV_Range_FullMethodName, request: &call.request, response: call, deadline: deadline, isIdempotent: true}, last)
	if !r.recordResult(err) {
		return 0, false
	}
	return r.checkResponse(answering, call), true
}

func (r *read) checkResponse(answering *session, call *rangeCall) (modRevision int64) {
	checker, revision, floor := r.client.run.checker, call.Header.GetRevision(), r.floor
	if r.class == classStaleRead { // It may lag, but one connection never goes back.
		if answering.staleRevision.raiseTo(revision); answering != r.initial {
			floor = 0
		}
	}
	if checker.checkRevision(floor, revision, false); r.class != classRange {
		return checker.checkGet(r.rank, r.before, call.Kvs, revision, r.class == classStaleRead)
	}
	checker.checkPairs(r.group, call.Kvs, revision)
	checker.checkRangeCount(r.group, call.Count)
	checker.checkCount("keys in a range response", int64(len(call.Kvs)), min(call.Count, rangeLimit))
	return 0
}

// startedRead is the transport.Handler of a read that has no goroutine unless its first attempt fails.
type startedRead struct {
	read
	ctx        context.Context
	operations *inFlightOperations
	deadline   time.Time
	token      string
	// response is nil until a message arrives.
	response *rangeCall
}

// startRead reports false if the read has to wait for its connection. Otherwise it removes the read from operations at its end.
func (o operation) startRead(ctx context.Context, operations *inFlightOperations) (isStarted bool) {
	now, run := time.Now(), o.client.run
	r := &startedRead{read: o.newRead(), ctx: ctx, operations: operations, deadline: now.Add(run.config.RequestTimeout), token: o.client.account.getToken()}
	call := r.newRangeCall()
	defer call.release()
	if r.initial == nil || !r.initial.connection.StartCall(pb.KV_Range_FullMethodName, r.deadline, &call.request, r, newTokenHeader(r.token)) {
		return false
	}
	run.schedulingLag.recordLatency(now.Sub(run.clock.origin) - o.intendedTime)
	return true
}

func (r *startedRead) HandleMessage(data []byte) error {
	r.response = rangeCalls.Get().(*rangeCall)
	return r.response.Decode(data)
}

func (r *startedRead) HandleEnd(err error) {
	if err != nil {
		go func() {
			r.complete(r.ctx, r.deadline, attempt{r.initial, r.token, err})
			r.operations.removeOne()
		}()
		return
	}
	r.recordResult(nil)
	r.checkResponse(r.initial, r.response)
	r.response.release()
	r.operations.removeOne()
}
