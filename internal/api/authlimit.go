package api

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/internal/base/budget"
	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/command"
)

// maxOrdinarySecretBytes exceeds a bcrypt hash and a token key. Only a hashedPassword of the caller can be longer.
const maxOrdinarySecretBytes = 128

// checkAuthSpace refuses a change that adds to an auth state at its limit. It passes a retry, and a command whose refusal apply will record.
func (s *Server) checkAuthSpace(ctx context.Context, proposal *command.Command) error {
	limitBytes := budget.GetClient(ctx).Responses.GetCapacity() / 2
	hasSpace := func() bool {
		current := s.state.Auth()
		return current.EstimateBytes() < limitBytes || current.ReplacesPermission(proposal.Auth)
	}
	if !isAuthGrowth(proposal.Auth) || hasSpace() {
		return nil
	}
	if err := s.backend.Barrier(ctx); err != nil || hasSpace() {
		return err
	}
	if isRetry, err := s.state.IsRequestIDUsed(proposal.RequestID); isRetry || err != nil {
		return err
	}
	refusal := status.Errorf(codes.ResourceExhausted,
		"tailrace: users, roles and permissions have used their %d bytes of memory; delete some, or raise --memory-mib", limitBytes)
	if s.state.AnnotateRefusal(proposal, refusal) {
		return nil
	}
	return refusal
}

func isAuthGrowth(operation *auth.Operation) bool {
	switch operation.Kind {
	case auth.UserAdd, auth.UserGrantRole, auth.RoleAdd, auth.RoleGrantPermission:
		return true
	default:
		return len(operation.Secret) > maxOrdinarySecretBytes
	}
}
