package api

import (
	"cmp"
	"errors"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/command"
)

func validateWrite(limits command.WorkLimits, proposal *command.Command) error {
	if proposal.Txn != nil {
		return limits.ValidateTxn(proposal.Txn)
	}
	return proposal.Validate(limits)
}

// deferLimitError takes the result of validating proposal, and returns it unless the write may be a retry from before a limit was lowered.
func (c *asyncCall) deferLimitError(proposal *command.Command, err error) error {
	if !state.IsLimitError(err) || getMetadata(c.Context, requestIDKey) == "" || validateWrite(command.GetMaxRequestLimits(), proposal) != nil {
		return err
	}
	c.exceedsLimits = true
	return nil
}

// refuseUnlessRetry refuses a write above the limits only if its request ID has no record. No other such write reaches the log.
func (w *asyncWrite) refuseUnlessRetry() error {
	w.hasCheckedRecord = true
	if err := w.server.backend.Barrier(w.Context); err != nil {
		return err
	}
	if refusal := validateWrite(w.server.getLimits(), &w.proposal); refusal != nil {
		if result, isAnswered := w.answerOversizedWrite(w.selectLimitError(refusal)); isAnswered {
			w.completeAndFinish(result)
			return errAnswered
		}
	}
	return nil
}

// answerOversizedWrite spends the request ID on an empty transaction before a refusal.
// Otherwise a delayed attempt could apply once the limit is raised.
func (w *asyncWrite) answerOversizedWrite(refusal error) (result state.Result, isAnswered bool) {
	s := w.server
	empty := command.Command{RequestID: w.proposal.RequestID, Identity: w.proposal.Identity, Txn: &pb.TxnRequest{}}
	spent, err := s.proposeWithinLimit(w.Context, empty, w.startedAt)
	if err == nil {
		spent, err = s.completeResult(w.Context, empty, w.startedAt, spent)
	}
	if err = cmp.Or(err, spent.Err); status.Code(err) == codes.AlreadyExists {
		err = nil // The request that was processed is the empty transaction.
	}
	if !errors.Is(err, state.ErrRequestIDReused) {
		return state.Result{Err: cmp.Or(err, refusal), IsProvisional: spent.IsProvisional}, true
	}
	return s.state.AnswerOversizedWrite(&w.proposal, refusal)
}

// selectLimitError returns the error that the write would have got without a request ID.
func (w *asyncWrite) selectLimitError(refusal error) error {
	return cmp.Or(w.checkMessageSize(), refusal)
}

// checkMessageSize enforces the limit that the transport raises for a call with a request ID.
func (c *asyncCall) checkMessageSize() error {
	if message, isMessage := c.request.(proto.Message); isMessage && c.transport != nil {
		return c.server.grpc.CheckMessageSize(proto.Size(message))
	}
	return nil
}
