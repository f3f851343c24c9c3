package state

import (
	"errors"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"github.com/nilvane/tailrace/internal/state/command"
)

// validateCommand lets a command with a recorded request ID exceed the limits, which may have been lowered since
// its first attempt. executeOnce never executes it. Members leave the size of a transaction with an ID to this check too.
func (a *applier) validateCommand(c *command.Command) error {
	refusal := c.Validate(a.settings.WorkLimits)
	if c.RequestID == "" || !a.isStrict() {
		return refusal
	}
	if refusal == nil && c.Txn != nil && int64(proto.Size(c.Txn)) > a.settings.WorkLimits.GetRequestBytes() {
		refusal = rpctypes.ErrGRPCRequestTooLarge
	}
	if !errors.Is(refusal, rpctypes.ErrGRPCRequestTooLarge) && !errors.Is(refusal, rpctypes.ErrGRPCTooManyOps) {
		return refusal
	}
	found, err := a.findRequest(a.parseRequestID(c.RequestID), new(requestRecord))
	if found || err != nil {
		return err
	}
	return refusal
}
