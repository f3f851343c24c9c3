package api

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/nilvane/tailrace/internal/api/admission"
	"github.com/nilvane/tailrace/internal/api/transport"
	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/replica"
	"github.com/nilvane/tailrace/internal/state"
)

const (
	// callsPerWorker is the number of released calls for which one worker starts at once.
	callsPerWorker = 128
	// workerInterval is the time after which a batch that is not finished gets
	// another worker, because its reads may be waiting for the disk.
	workerInterval = 2 * time.Millisecond
	maxWorkerCount = 32
)

// maxInitialWorkerCount leaves processors to the log and to apply.
var maxInitialWorkerCount = max(1, runtime.GOMAXPROCS(0)/2)

// asyncCall is a short call that waits for the store without a goroutine.
type asyncCall struct {
	context.Context
	server *Server
	// request is nil until it is decoded.
	request any

	// transport, metrics and startedAt are those of a call from newAsyncHandler. Every write has startedAt.
	transport *transport.Call
	metrics   *methodMetrics
	startedAt time.Time
	// outcome is that of a call from runAsyncCall.
	outcome chan<- callOutcome

	// isStep is set if the call is part of another, which has passed admission or needs none.
	isStep bool
	// exceedsLimits is set for a write that deferLimitError has passed.
	exceedsLimits bool
	// slot is the kind of slot that the call needs. wasQueued is set if it had to wait for admission.
	slot                 admission.Resource
	holdsSlot, wasQueued bool
}

type callOutcome struct {
	result response
	err    error
}

// startFunction arranges for one call of finish, unless it returns an error.
type startFunction[Request any] func(asyncCall, *Request) error

// newAsyncHandler serves a call of the gRPC transport without a goroutine.
func newAsyncHandler[Request any](s *Server, metrics *methodMetrics, isRead bool, start startFunction[Request]) transport.AsyncHandler {
	return func(transport *transport.Call) {
		call := asyncCall{Context: transport, server: s, transport: transport, metrics: metrics, startedAt: time.Now()}
		if isRead && s.admission.MustRefuseRead(func() any { return getCallerConnection(transport) }) {
			call.finish(nil, errTooManyRequests)
			return
		}
		request := new(Request)
		err := convertDepthError(transport.Decode(request))
		if err == nil {
			err = cmp.Or(s.isolation.checkCall(transport, request), s.checkLeader(transport))
		}
		if err == nil {
			call.request = request
			err = start(call, request)
		}
		if err == errRefusalDelayed { //nolint:errorlint // It is never wrapped.
			call.finishBlocking(delayRefusal)
		} else if err != nil {
			call.finish(nil, err)
		}
	}
}

// runAsyncCall blocks until the call finishes. Its wait for the store ends with
// the backend's timeout, not with ctx, except at the deadline of a JSON call.
func runAsyncCall[Response response, Request any](ctx context.Context, s *Server, start startFunction[Request], request *Request) (none Response, err error) {
	outcomes := make(chan callOutcome, 1)
	if err := start(asyncCall{Context: ctx, server: s, request: request, outcome: outcomes, isStep: ctx.Value(admittedKey{}) != nil}, request); err != nil {
		return none, err
	}
	outcome := s.waitForOutcome(ctx, outcomes, request)
	if outcome.err != nil {
		return none, outcome.err
	}
	return outcome.result.(Response), nil
}

// admittedStep is the part of an asyncCall that follows its admission.
type admittedStep interface {
	// run arranges for one call of finish, unless it returns an error. It must not wait.
	run() error
}

// admit runs next once the call has passed the gates of demand, and holds a slot. It finishes a refused call.
func (c *asyncCall) admit(demand admission.Demand, slot admission.Resource, next admittedStep) {
	if !c.isStep && c.server.mustWaitForRate(c.Context) {
		c.admitAfterRate(demand, slot, next)
	} else {
		c.passGates(demand, slot, next)
	}
}

func (c *asyncCall) passGates(demand admission.Demand, slot admission.Resource, next admittedStep) {
	if c.isStep {
		demand[admission.Serving] = 0
		if c.Value(exemptKey{}) != nil && demand[admission.LogSpace] <= maxExemptCommandBytes {
			demand = admission.Demand{}
		}
	} else {
		demand[slot] = 1
	}
	if slot == admission.StoreSlots && !c.isStep && c.server.mustKeepHeadroom(c.Context) {
		c.finish(nil, errTooManyRequests)
		return
	}
	c.slot = slot
	caller := c.server.getCaller(c.Context)
	caller.IsWrite = demand[admission.Apply] > 0
	if c.server.admission.Classify(caller, &demand); c.server.admission.TryAdmit(&demand) {
		c.runAdmitted(next, nil)
		return
	}
	if !c.wasQueued {
		c.server.recordThrottling(c.Context, c.request)
	}
	c.wasQueued = true
	c.server.admission.Enqueue(c.Context, caller, demand, func(err error) {
		c.runAdmitted(next, convertAdmissionError(err))
	})
}

func (c *asyncCall) runAdmitted(next admittedStep, err error) {
	if err == nil {
		c.holdsSlot = !c.isStep
		err = next.run()
	}
	if err != nil {
		c.finish(nil, err)
	}
}

// delaysOtherCalls reports whether other requests wait for the admittedStep to return.
func (c *asyncCall) delaysOtherCalls() bool {
	return c.wasQueued || c.transport != nil && c.transport.HasMoreInput()
}

// finish completes the header of result, which is ignored if err is set.
func (c *asyncCall) finish(result response, err error) {
	if c.holdsSlot {
		c.server.admission.ReleaseSlot(c.slot)
	}
	if err == nil {
		c.server.completeHeader(result.GetHeader())
	}
	switch {
	case c.transport == nil:
		c.outcome <- callOutcome{result, err}
	case err == errTooManyRequests: //nolint:errorlint // Only this value has a prepared encoding.
		c.metrics.refused().Inc()
		c.server.recordCall(c.Context, &finishedCall{request: c.request, err: err})
		c.transport.Finish(nil, err)
	default:
		err = convertError(err)
		c.server.observeCall(c.Context, c.metrics, c.startedAt, &finishedCall{c.request, result, err})
		c.transport.Finish(result, err)
	}
}

// finishBlocking moves the rest of the call to its own goroutine.
func (c asyncCall) finishBlocking(run func(context.Context) (response, error)) {
	go func() {
		scheduler.GrowStack()
		c.finish(run(c.Context))
	}()
}

// continuation is the part of an asyncCall that follows its wait.
type continuation interface {
	// resume gets the outcome of the wait. It must not wait again.
	resume(results []state.Result, err error)
}

// waitingCalls holds one batch of calls, and one goroutine, for each Pending.
type waitingCalls struct {
	mutex   sync.Mutex
	batches map[replica.Pending]*callBatch
	// previousLength sizes the next batch.
	previousLength int

	stall   stallMonitor
	latency admission.DecayingMean
}

// resumeAfter resumes next once pending has ended, or the server aborts.
func (c asyncCall) resumeAfter(pending replica.Pending, next continuation) {
	w := &c.server.waiting
	w.mutex.Lock()
	defer w.mutex.Unlock()
	batch := w.batches[pending]
	if batch == nil {
		if w.batches == nil {
			w.batches = map[replica.Pending]*callBatch{}
		}
		// If pending has already ended, this batch runs at once.
		batch = &callBatch{calls: make([]continuation, 0, w.previousLength), createdAt: time.Now(), latency: &w.latency, transport: c.server.grpc}
		w.stall.startWait(batch.createdAt)
		w.batches[pending] = batch
		go w.runBatch(c.server.abortCtx, c.server.admission, pending, batch)
	}
	batch.calls = append(batch.calls, next)
}

func (w *waitingCalls) runBatch(ctx context.Context, controller *admission.Controller, pending replica.Pending, batch *callBatch) {
	batch.results, batch.err = pending.Wait(ctx)
	if batch.err = convertCancellation(batch.err); batch.err == nil {
		w.stall.recordSuccess()
		batch.stages, batch.hasStages = replica.MeasureStages(pending)
	}
	w.mutex.Lock()
	delete(w.batches, pending)
	w.previousLength = min(len(batch.calls), callsPerWorker)
	w.mutex.Unlock()

	batch.releasedAt, batch.initialWorkerCount = time.Now(), int64(min(1+len(batch.calls)/callsPerWorker, maxInitialWorkerCount))
	batch.workerCount.Store(1)
	batch.runWorker()
	if stages := &batch.stages; batch.hasStages && !stages.IsBarrier {
		controller.RecordCommit(stages.Gather + stages.Store + stages.Apply + time.Since(batch.releasedAt))
	}
}

// convertCancellation exists because clientv3 repeats even a write after a cancellation that it did not cause.
func convertCancellation(err error) error {
	if errors.Is(err, context.Canceled) {
		return rpctypes.ErrGRPCStopped
	}
	return err
}

// callBatch is the calls that one outcome releases.
type callBatch struct {
	calls     []continuation
	results   []state.Result
	err       error
	stages    replica.Stages
	hasStages bool
	transport *transport.Server

	// latency gets the time from createdAt until each worker ends.
	latency            *admission.DecayingMean
	createdAt          time.Time
	releasedAt         time.Time
	initialWorkerCount int64
	workerCount        atomic.Int64
	nextIndex          atomic.Int64
}

func (b *callBatch) runWorker() {
	scheduler.GrowStack()
	for index := b.nextIndex.Add(1) - 1; index < int64(len(b.calls)); index = b.nextIndex.Add(1) - 1 {
		if b.addWorkerIfNeeded(); index%prefetchCallCount == 0 {
			prefetchCalls(b.calls[index:min(index+prefetchCallCount, int64(len(b.calls)))])
		}
		if call, isTraced := b.calls[index].(tracedCall); isTraced && b.hasStages {
			call.traceStages(&b.stages, b.releasedAt)
		}
		b.calls[index].resume(b.results, b.err)
	}
	now := time.Now()
	b.latency.Add(now, now.Sub(b.createdAt), 1)
	if _, isRead := b.calls[0].(*asyncRead); isRead {
		b.transport.FlushDeferred()
	}
}

func (b *callBatch) addWorkerIfNeeded() {
	count := b.workerCount.Load()
	needed := min(b.initialWorkerCount+int64(time.Since(b.releasedAt)/workerInterval), maxWorkerCount)
	if count < needed && b.nextIndex.Load() < int64(len(b.calls)) && b.workerCount.CompareAndSwap(count, count+1) {
		go b.runWorker()
	}
}
