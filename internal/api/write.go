package api

import (
	"context"
	"errors"
	"time"

	"github.com/nilvane/tailrace/internal/api/admission"
	"github.com/nilvane/tailrace/internal/replica"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/command"
)

// asyncWrite takes a valid command through admission, authentication and the log to
// its response. Every write of a client takes this path. Apply decides on its permissions.
type asyncWrite struct {
	asyncCall
	proposal    command.Command
	resultIndex int
	// applyCost is its demand at admission.Apply.
	applyCost int64
	// isRetry is set for the second proposal of a command whose identity was outdated.
	isRetry bool
	// hasUncheckedReads is set until needsResponseCheck has run for a command that returns values.
	hasUncheckedReads bool
	// hasCheckedRecord is set once proposeIfRetry has run.
	hasCheckedRecord bool
	// returnsValues is set if the response may hold keys, and holdsResponseShare by proposeWithinShare.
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
			w.hasUncheckedReads, w.returnsValues, w.returnsLargeValue = true, true, returnedBytes > 0
		}
	}
	w.applyCost, w.proposal.ClientAddress = demand[admission.Apply], call.server.getRecordedAddress(call.Context, proposal)
	w.admit(demand, admission.StoreSlots, w)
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
	if identity, err := w.server.authorizeLocally(w.Context, (*auth.State).CheckUser); err == nil {
		return w.propose(identity)
	}
	go w.proposeAfterAuthorization()
	return nil
}

// proposeAfterAuthorization waits for a barrier, because only a decision after one is final.
func (w *asyncWrite) proposeAfterAuthorization() {
	identity, err := w.server.authorizeAfterBarrier(w.Context, (*auth.State).CheckUser)
	if err == nil {
		err = w.propose(identity)
	}
	if err != nil {
		w.finish(nil, err)
	}
}

func (w *asyncWrite) propose(identity auth.Identity) error {
	if w.proposal.Identity = identity; w.exceedsLimits {
		w.exceedsLimits = false
		go w.proposeIfRetry()
		return nil
	}
	if w.annotateProposal(); w.needsResponseCheck() {
		go w.proposeAfterResponseCheck()
		return nil
	}
	if w.needsResponseShare() {
		go w.proposeWithinShare()
		return nil
	}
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
	} else if c.Auth != nil && !w.server.state.AcceptsClockReadings() {
		c.Annotations.HostDate = w.server.clock.selectCredentialDate()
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
	if !w.isRetry && isIdentityOutdated(w.proposal.Identity, result.Err) {
		w.isRetry = true
		go w.proposeAfterAuthorization()
		return
	}
	// A member that lagged behind a lowered limit has not spent the request ID yet.
	if state.IsLimitError(result.Err) && w.proposal.RequestID != "" && !w.hasCheckedRecord {
		go w.proposeIfRetry()
		return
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
