package api

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/nilvane/tailrace/internal/state/auth"
)

// errRepeatedPasswordDiffers has a code that no client retries or mistakes for a refusal.
var errRepeatedPasswordDiffers = status.Error(codes.AlreadyExists,
	"tailrace: request was processed under this request ID, but the user has another password: the first request had another one, or it was changed since")

// repeatedAuthResponse is the stored response of an earlier change of access under the same request ID.
type repeatedAuthResponse struct{ response }

// checkRepeatedPassword completes the comparison of a repeated request with the first one.
// Apply cannot compare passwords, because each attempt's hash has its own salt.
func (s *authService) checkRepeatedPassword(ctx context.Context, identity auth.Identity, request proto.Message, operation *auth.Operation) error {
	withPassword, hasPassword := request.(interface{ GetPassword() string })
	if !hasPassword {
		return nil
	}
	return s.runUserHash(ctx, identity, request, func() error {
		if s.state.Auth().HasOtherPassword(operation, withPassword.GetPassword()) {
			return errRepeatedPasswordDiffers
		}
		return nil
	})
}
