package api

import (
	"context"
	"errors"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/nilvane/tailrace/internal/replica"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/command"
)

var rangeBufferPool = sync.Pool{New: func() any { return new(state.RangeBuffer) }}

// registerAsyncMethods replaces the gRPC handlers of the frequent calls with ones that need no goroutine.
func (s *Server) registerAsyncMethods() {
	s.waiting.batches = map[replica.Pending]*callBatch{}
	registerAsyncMethod(s, "Range", startRangeCall)
	registerAsyncMethod(s, "Put", startPutCall)
	registerAsyncMethod(s, "DeleteRange", startDeleteRangeCall)
	registerAsyncMethod(s, "Txn", startTxnCall)
}

func registerAsyncMethod[Request any](s *Server, name string, start startFunction[Request]) {
	service := pb.KV_ServiceDesc.ServiceName
	s.grpc.RegisterAsync("/"+service+"/"+name, newAsyncHandler(s, s.listener.metrics.resolveUnary(service, name), start))
}

func startRangeCall(call asyncCall, request *pb.RangeRequest) error {
	if err := command.ValidateRange(request); err != nil {
		return err
	}
	return (&asyncRead{asyncCall: call, rangeRequest: request}).start(request.Serializable)
}

func startPutCall(call asyncCall, request *pb.PutRequest) error {
	if err := command.ValidatePut(request); err != nil {
		return err
	}
	return startWrite(call, command.Command{Put: request})
}

func startDeleteRangeCall(call asyncCall, request *pb.DeleteRangeRequest) error {
	if err := command.ValidateDeleteRange(request); err != nil {
		return err
	}
	return startWrite(call, command.Command{DeleteRange: request})
}

func startTxnCall(call asyncCall, request *pb.TxnRequest) error {
	if err := command.ValidateTxn(request); err != nil {
		return err
	}
	if command.IsReadOnlyTxn(request) {
		return (&asyncRead{asyncCall: call, txnRequest: request}).start(command.IsSerializableTxn(request))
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
	// hasPassedBarrier makes a "future revision" final.
	hasPassedBarrier bool
}

func (r *asyncRead) start(allowsStale bool) error {
	s := r.server
	minRevision, err := parseMinRevision(r.Context)
	if err != nil {
		return err
	}
	isRecent := minRevision <= s.state.Revision()
	if isRecent && !allowsStale {
		pending, err := s.backend.StartBarrier()
		if err == nil {
			r.resumeAfter(pending, r)
			r.prefetchValue()
		}
		return err
	}
	// The read may wait for the disk, so it must not hold back other requests.
	if isRecent && !r.delaysOtherCalls() {
		if identity, err := s.authorizeLocally(r.Context, (*auth.State).CheckAuthenticated); err == nil {
			r.answer(identity)
			return nil
		}
	}
	r.finishBlocking(func(ctx context.Context) (response, error) {
		identity, err := s.prepareRead(ctx, allowsStale)
		if err != nil {
			return nil, err
		}
		return r.execute(ctx, identity)
	})
	return nil
}

func (r *asyncRead) isSingleKey() bool {
	return r.txnRequest == nil && len(r.rangeRequest.RangeEnd) == 0
}

func (r *asyncRead) prefetchValue() {
	request := r.rangeRequest
	if !r.isSingleKey() || request.KeysOnly || request.CountOnly || request.Revision > 0 {
		return
	}
	if _, err := r.server.authorizeLocally(r.Context, (*auth.State).CheckAuthenticated); err == nil {
		r.server.prefetches.offerKey(request.Key)
	}
}

func (r *asyncRead) resume(_ []state.Result, err error) {
	var identity auth.Identity
	if err == nil {
		r.hasPassedBarrier, err = true, r.Err()
	}
	if err == nil {
		identity, err = r.server.authorizeLocally(r.Context, (*auth.State).CheckAuthenticated)
	}
	if err != nil {
		r.finish(nil, err)
		return
	}
	r.answer(identity)
}

// answer reads one small value on the calling goroutine. Any other read may
// take long or wait for memory.
func (r *asyncRead) answer(identity auth.Identity) {
	if r.isSingleKey() && r.server.canReadWithoutReservation(r.Context, r.rangeRequest.Key) {
		var buffer *state.RangeBuffer
		if r.transport != nil { // It encodes the response before finish returns.
			buffer = rangeBufferPool.Get().(*state.RangeBuffer)
			defer rangeBufferPool.Put(buffer)
		}
		result, err := r.server.state.RangeInto(buffer, identity, r.rangeRequest, smallResponseBytes)
		if !errors.Is(err, state.ErrResponseTooLarge) && (r.hasPassedBarrier || !errors.Is(err, rpctypes.ErrGRPCFutureRev)) {
			r.finish(result, err)
			return
		}
	}
	r.finishBlocking(func(ctx context.Context) (response, error) { return r.execute(ctx, identity) })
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

func (r *asyncRead) executeOnce(ctx context.Context, identity auth.Identity) (response, error) {
	if r.txnRequest != nil {
		return executeRead(ctx, r.server, identity, r.txnRequest, (*state.Machine).TxnContext)
	}
	return executeRead(ctx, r.server, identity, r.rangeRequest, (*state.Machine).RangeContext)
}

type asyncWrite struct {
	asyncCall
	proposal    command.Command
	resultIndex int
}

func startWrite(call asyncCall, proposal command.Command) (err error) {
	if !call.server.admission.writes.admit() {
		return errTooManyRequests
	}
	if proposal.RequestID, err = parseRequestID(call.Context); err != nil {
		return err
	}
	write := &asyncWrite{asyncCall: call, proposal: proposal}
	if write.proposal.Identity, err = call.server.authorizeLocally(call.Context, (*auth.State).CheckAuthenticated); err != nil {
		write.finishBlocking(write.propose)
		return nil //nolint:nilerr // Only a refusal after a barrier is final.
	}
	var pending replica.Pending
	if pending, write.resultIndex, err = call.server.backend.StartProposal(write.proposal); err == nil {
		call.resumeAfter(pending, write)
	}
	return err
}

func (w *asyncWrite) resume(results []state.Result, err error) {
	if w.resultIndex == 0 && err == nil && w.transport != nil {
		w.server.writeLatencies.addSample(w.startedAt, time.Now())
	}
	switch {
	case err != nil:
		w.finish(nil, err)
	case lacksIdentity(w.proposal, results[w.resultIndex]):
		w.finishBlocking(w.propose)
	default:
		w.finishResult(results[w.resultIndex])
	}
}

func (w *asyncWrite) propose(ctx context.Context) (response, error) {
	return proposeCommand[response](ctx, w.server, w.proposal)
}
