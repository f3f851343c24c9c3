package api

import (
	"context"
	"errors"
	"time"

	"github.com/nilvane/tailrace/internal/api/admission"
	"github.com/nilvane/tailrace/internal/replica"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/command"
)

// asyncWrite takes a valid command through admission, each writeStage and the log to
// its response. Every write of a client takes this path. Apply decides on its permissions.
type asyncWrite struct {
	asyncCall
	proposal    command.Command
	resultIndex int
	// applyCost is its demand at admission.Apply.
	applyCost int64
	// A result can send the write back to stageAuthorization and to stageLimits, once each. The
	// checks of limits and response size are not repeated on the way to firstUnvisitedStage.
	firstUnvisitedStage               writeStage
	hasReauthorized, hasCheckedRecord bool
	// returnsValues is set if the response may hold keys, and holdsResponseShare by stageResponseShare.
	returnsValues, holdsResponseShare bool
	// returnsLargeValue is set if the response is expected to exceed smallResponseBytes.
	returnsLargeValue bool
}

// startWrite proposes the one command of a call, under the call's request ID.
func startWrite(call asyncCall, proposal command.Command) (err error) {
	if proposal.RequestID, err = parseRequestID(call.Context); err != nil {
		return err
	}
	return startCommand(call, &proposal)
}

func startCommand(call asyncCall, proposal *command.Command) error {
	w := &asyncWrite{asyncCall: call, proposal: *proposal}
	if w.startedAt.IsZero() {
		w.startedAt = time.Now()
	}
	var demand admission.Demand
	if proposal.LeaseRenew == nil {
		if demand = getWriteDemand(proposal); demand[admission.HeavyReads] > 0 {
			returnedBytes := call.server.estimateReturnedBytes(proposal)
			demand[admission.HeavyWrites] += returnedBytes
			w.returnsValues, w.returnsLargeValue = true, returnedBytes > 0
		}
		if call.server.backend.BypassesCongestion(proposal, int(demand[admission.LogSpace])) {
			demand[admission.LogSpace] = 0 // The release of a lock must not wait behind its connection's bulk writes.
		}
	}
	w.applyCost, w.proposal.ClientAddress = demand[admission.Apply], call.server.getRecordedAddress(call.Context, proposal)
	w.admit(demand, admission.StoreSlots, w)
	// A write that waits for its own caller's share must not hold back the uploads of others.
	if call.transport != nil && !call.server.uploads.ObserveWrite(demand[admission.LogSpace]) {
		call.releaseUpload()
	}
	return nil
}

// proposeRequest is startWrite for a handler that waits.
func proposeRequest[Response response](ctx context.Context, s *Server, proposal command.Command) (none Response, err error) {
	if proposal.RequestID, err = parseRequestID(ctx); err != nil {
		return none, err
	}
	return proposeCommand[Response](ctx, s, proposal)
}

// proposeCommand proposes one of the commands of a call under the caller's identity, and waits for its response.
func proposeCommand[Response response](ctx context.Context, s *Server, proposal command.Command) (Response, error) {
	return runAsyncCall[Response](markAdmitted(ctx), s, startCommand, &proposal)
}

// finish ends every write that has passed admission, so its command may be in the log.
func (w *asyncWrite) finish(result response, err error) {
	w.releaseResponseShare()
	w.asyncCall.finish(result, convertCancellation(err))
}

func (w *asyncWrite) run() error {
	w.releaseUpload()
	return w.advanceFrom(stageAuthorization)
}

// startProposal is stageProposal.
func (w *asyncWrite) startProposal() error {
	if isLargeTxn(w.proposal.Txn) {
		go w.proposeLargeTxn()
		return nil
	}
	if err := w.server.recordDelay(&w.proposal, w.startedAt); err != nil {
		return err
	}
	pending, index, err := w.server.backend.StartProposal(w.proposal)
	if err == nil {
		w.resultIndex = index
		w.server.admission.StartWrite(w.applyCost)
		w.resumeAfter(pending, w)
	}
	return err
}

func (w *asyncWrite) annotateProposal() {
	if c := &w.proposal; c.Identity.User == "" && (c.Put != nil || c.Txn != nil) {
		c.Annotations.ProxiedCaller = getProxiedCaller(w.Context)
	}
}

func (w *asyncWrite) resume(results []state.Result, err error) {
	w.server.admission.FinishWrite(w.applyCost)
	if errors.Is(err, replica.ErrBatchExpired) {
		go w.completeAndFinish(state.Result{Err: state.ErrDeferred})
		return
	}
	if err != nil {
		w.server.listener.metrics.failedWrites.Inc()
		w.finish(nil, err)
		return
	}
	if w.resultIndex == 0 && w.transport != nil && !w.wasQueued {
		w.server.writeLatencies.addSample(w.startedAt, time.Now())
	}
	if result := &results[w.resultIndex]; result.IsComplete() {
		w.finishResult(*result)
	} else {
		go w.completeAndFinish(*result)
	}
}

func (w *asyncWrite) completeAndFinish(result state.Result) {
	w.releaseResponseShare()
	if completed, err := w.server.completeResult(w.Context, w.proposal, w.startedAt, result); err != nil {
		w.finish(nil, err)
	} else {
		w.finishResult(completed)
	}
}

func (w *asyncWrite) finishResult(result state.Result) {
	if !w.hasReauthorized && isIdentityOutdated(w.proposal.Identity, result.Err) {
		w.hasReauthorized = true
		go w.waitAndAdvance(stageAuthorization)
		return
	}
	// A member that lagged behind a lowered limit has not spent the request ID yet.
	if state.IsLimitError(result.Err) && w.proposal.RequestID != "" && !w.hasCheckedRecord {
		go w.waitAndAdvance(stageLimits)
		return
	}
	if w.proposal.Auth != nil {
		result.Err = markRecordedError(w.Context, w.proposal.Identity, result.Err)
	}
	answer, err := getResponse[response](convertProvisionalRefusal(w.Context, result))
	w.server.chargeRead(w.Context, answer)
	if w.returnsValues {
		w.recordResponseSize(answer)
	}
	if result.IsAuthRepeat {
		answer = repeatedAuthResponse{answer}
	}
	w.finish(answer, err)
}
