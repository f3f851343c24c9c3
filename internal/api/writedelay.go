package api

import (
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/nilvane/tailrace/internal/state/command"
)

const (
	// writeLifetime is the time from the acceptance of a write until it is void. It equals that of a batch.
	writeLifetime = 30 * time.Second
	// minRecordedDelay keeps the delay out of nearly all commands.
	minRecordedDelay = time.Second
)

// recordDelay precedes each proposal of a write, so that waits and deferrals do not extend its lifetime.
func (s *Server) recordDelay(proposal *command.Command, acceptedAt time.Time) error {
	delay := time.Since(acceptedAt)
	if delay >= writeLifetime {
		return rpctypes.ErrGRPCTimeout
	}
	if delay >= minRecordedDelay {
		proposal.DelayMillis = delay.Milliseconds()
	}
	return nil
}
