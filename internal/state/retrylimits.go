package state

import (
	"cmp"
	"errors"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"github.com/nilvane/tailrace/internal/base/codec"
	"github.com/nilvane/tailrace/internal/state/command"
)

// validateCommand lets a command with a recorded request ID exceed the limits, which may have been lowered since
// its first attempt. executeOnce never executes it. Members leave the size of a transaction with an ID to this check too.
func (a *applier) validateCommand(c *command.Command) error {
	refusal := c.Validate(a.settings.WorkLimits)
	if c.RequestID == "" || !a.rules.exemptsRetries {
		return refusal
	}
	if refusal == nil && c.Txn != nil && int64(proto.Size(c.Txn)) > a.settings.WorkLimits.GetRequestBytes() {
		refusal = rpctypes.ErrGRPCRequestTooLarge
	}
	if !IsLimitError(refusal) {
		return refusal
	}
	found, err := a.findRequest(a.parseRequestID(c.RequestID), new(requestRecord))
	if found || err != nil {
		return err
	}
	return refusal
}

// IsLimitError reports whether err refuses a request for a limit that the settings can change.
func IsLimitError(err error) bool {
	return errors.Is(err, rpctypes.ErrGRPCRequestTooLarge) || errors.Is(err, rpctypes.ErrGRPCTooManyOps)
}

// AnswerOversizedWrite returns the result of c, which exceeds the present limits: refusal, unless its request ID has a record.
// isAnswered is false for a retry that apply will answer.
func (m *Machine) AnswerOversizedWrite(c *command.Command, refusal error) (result Result, isAnswered bool) {
	var record requestRecord
	switch found, err := m.readRequest(c.RequestID, &record); {
	case err != nil || !found:
		result.Err = cmp.Or(err, refusal)
	case !record.matchesRequest(c, computeFingerprint(c, new(codec.Writer))):
		result.Err = ErrRequestIDReused
	default:
		return Result{}, false
	}
	return result, true
}
