package api

import (
	"context"
	"errors"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/api/admission"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/command"
)

var rangeBufferPool = sync.Pool{New: func() any { return new(state.RangeBuffer) }}

// registerAsyncMethods replaces the gRPC handlers of the frequent calls with ones that need no goroutine.
func (s *Server) registerAsyncMethods() {
	registerAsyncMethod(s, "Range", startRangeCall)
	registerAsyncMethod(s, "Put", startPutCall)
	registerAsyncMethod(s, "DeleteRange", startDeleteRangeCall)
	registerAsyncMethod(s, "Txn", startTxnCall)
}

func registerAsyncMethod[Request any](s *Server, name string, start startFunction[Request]) {
	service := pb.KV_ServiceDesc.ServiceName
	s.grpc.RegisterAsync("/"+service+"/"+name, newAsyncHandler(s, s.listener.metrics.resolveUnary(service, name), name == "Range", start))
}

func startRangeCall(call asyncCall, request *pb.RangeRequest) error {
	if err := command.ValidateRange(request); err != nil {
		return err
	}
	if len(request.Key)+len(request.RangeEnd) > messageOverheadBytes {
		if err := call.checkMessageSize(); err != nil {
			return err
		}
	}
	return (&asyncRead{asyncCall: call, rangeRequest: request}).start(request.Serializable)
}

func startPutCall(call asyncCall, request *pb.PutRequest) error {
	proposal := command.Command{Put: request}
	if err := call.deferLimitError(&proposal, call.server.getLimits().ValidatePut(request)); err != nil {
		return err
	}
	return startWrite(call, proposal)
}

func startDeleteRangeCall(call asyncCall, request *pb.DeleteRangeRequest) error {
	proposal := command.Command{DeleteRange: request}
	if err := call.deferLimitError(&proposal, call.server.getLimits().ValidateDeleteRange(request)); err != nil {
		return err
	}
	return startWrite(call, proposal)
}

func startTxnCall(call asyncCall, request *pb.TxnRequest) error {
	if err := call.server.getLimits().ValidateTxn(request); err != nil &&
		(command.IsReadOnlyTxn(request) || call.deferLimitError(&command.Command{Txn: request}, err) != nil) {
		return err
	}
	if command.IsReadOnlyTxn(request) {
		return (&asyncRead{asyncCall: call, txnRequest: request}).start(command.IsSerializableTxn(request))
	}
	if err := command.CheckPutsKeepNoDeletedKey(request); err != nil {
		return err
	}
	if call.server.isLateAcquisition(call.Context, request) {
		call.finishBlocking(waitForDeadline)
		return nil
	}
	return startWrite(call, command.Command{Txn: request})
}

// asyncRead is a read-only transaction or, if txnRequest is nil, a range.
type asyncRead struct {
	asyncCall
	rangeRequest *pb.RangeRequest
	txnRequest   *pb.TxnRequest
	// hasPassedBarrier makes a "future revision" or a denial final.
	hasPassedBarrier bool
	allowsStale      bool
	minRevision      int64
}

func (r *asyncRead) start(allowsStale bool) (err error) {
	if r.minRevision, err = parseMinRevision(r.Context); err != nil {
		return err
	}
	if r.allowsStale = allowsStale; r.transport != nil {
		r.transport.AllowDelay()
	}
	slot, cost := admission.StoreSlots, admission.GetCost(1, 0)
	if allowsStale && r.minRevision <= r.server.state.Revision() {
		slot = admission.LocalSlots
	}
	if r.txnRequest != nil {
		size := measureTxn(r.txnRequest)
		cost = admission.GetCost(size.operationCount, size.byteCount)
	}
	r.admit(getReadDemand(cost), slot, r)
	return nil
}

func (r *asyncRead) run() error {
	switch {
	case !r.allowsStale:
		pending, err := r.server.backend.StartBarrier()
		if err == nil {
			r.prefetchValues()
			r.resumeAfter(pending, r)
		}
		return err
	case r.delaysOtherCalls() && !r.mayFetchValues(): // The read may wait for the disk.
		r.finishBlocking(r.prepareAndExecute)
	default:
		r.answerIfPrepared()
	}
	return nil
}

func (r *asyncRead) isSingleKey() bool {
	return r.txnRequest == nil && len(r.rangeRequest.RangeEnd) == 0
}

func (r *asyncRead) resume(_ []state.Result, err error) {
	if err == nil {
		r.hasPassedBarrier, err = true, r.Err()
	}
	if err != nil {
		r.finish(nil, err)
		return
	}
	r.answerIfPrepared()
}

// answerIfPrepared needs no goroutine if completeReadPreparation would return at once.
func (r *asyncRead) answerIfPrepared() {
	if r.minRevision <= r.server.state.Revision() {
		if identity, err := r.server.authorizeLocally(r.Context, (*auth.State).CheckAuthenticated); err == nil {
			r.answer(identity)
			return
		}
	}
	r.finishBlocking(r.prepareAndExecute)
}

func (r *asyncRead) prepareAndExecute(ctx context.Context) (response, error) {
	identity, err := r.server.completeReadPreparation(ctx, r.minRevision, r.hasPassedBarrier)
	if err != nil {
		return nil, err
	}
	return r.execute(ctx, identity)
}

// answer reads one small value on the calling goroutine, if it is local. Any other read may
// take long or wait for memory.
func (r *asyncRead) answer(identity auth.Identity) {
	if !r.mayFetchValues() {
		r.readAndFinish(identity, r.hasPassedBarrier)
	} else if !r.runWithWaitMemory(func() { r.readColdAndFinish(identity) }) {
		r.finish(nil, errTooManyRequests)
	}
}

func (r *asyncRead) mayFetchValues() bool {
	store := r.server.state.Store()
	return store.IsPartial() && (!r.isSingleKey() || store.MayFetchValue(r.rangeRequest.Key, r.rangeRequest.Revision))
}

// readColdAndFinish reserves no response for one key, which would limit such reads to a few hundred at once.
func (r *asyncRead) readColdAndFinish(identity auth.Identity) {
	if !r.tryFinishSmallRead(identity, false) {
		r.finish(r.execute(r.Context, identity))
	}
}

// readAndFinish leaves the write of a small response to callBatch.runWorker if isOnWorker is set.
func (r *asyncRead) readAndFinish(identity auth.Identity, isOnWorker bool) {
	if !r.tryFinishSmallRead(identity, isOnWorker) {
		r.finishBlocking(func(ctx context.Context) (response, error) { return r.execute(ctx, identity) })
	}
}

func (r *asyncRead) tryFinishSmallRead(identity auth.Identity, isOnWorker bool) (isFinished bool) {
	if r.isSingleKey() && r.server.canReadWithoutReservation(r.Context, r.rangeRequest.Key) {
		var buffer *state.RangeBuffer
		if r.transport != nil { // It encodes the response before finish returns.
			buffer = rangeBufferPool.Get().(*state.RangeBuffer)
			defer rangeBufferPool.Put(buffer)
		}
		result, err := r.server.state.RangeInto(buffer, identity, r.rangeRequest, smallResponseBytes)
		if !errors.Is(err, state.ErrResponseTooLarge) && (r.hasPassedBarrier || !mayResultFromLag(err)) {
			if r.server.chargeRead(r.Context, result); isOnWorker && r.transport != nil {
				r.transport.DeferFlush()
			}
			r.finish(result, convertFetchRefusal(err))
			return true
		}
	}
	return false
}

func (r *asyncRead) execute(ctx context.Context, identity auth.Identity) (result response, err error) {
	if r.hasPassedBarrier {
		return r.executeOnce(ctx, identity)
	}
	err = r.server.confirmFutureRevision(ctx, func() (err error) {
		result, err = r.executeOnce(ctx, identity)
		return err
	})
	return result, err
}

func (r *asyncRead) executeOnce(ctx context.Context, identity auth.Identity) (result response, err error) {
	if r.txnRequest != nil {
		result, err = executeRead(ctx, r.server, identity, r.txnRequest, (*state.Machine).TxnContext)
	} else {
		result, err = executeRead(ctx, r.server, identity, r.rangeRequest, (*state.Machine).RangeContext)
	}
	return result, convertFetchRefusal(err)
}
