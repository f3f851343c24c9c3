package api

import (
	"context"
	"errors"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/internal/state/auth"
)

// recordedErrorsKey is client.RecordedErrorsKey.
const recordedErrorsKey = "tailrace-recorded-errors"

// errRecordedUserNotFound is matched by the Go client.
var errRecordedUserNotFound = status.Error(codes.FailedPrecondition, "tailrace: every attempt under this request ID gets: etcdserver: user name not found")

// markRecordedError distinguishes the result of a write for an absent user from the equal refusal
// of an absent caller. Apply gives that refusal only to a user without a credential revision.
func markRecordedError(ctx context.Context, identity auth.Identity, applyErr error) error {
	if errors.Is(applyErr, rpctypes.ErrGRPCUserNotFound) && (identity.User == "" || identity.CredentialRevision != 0) && getMetadata(ctx, recordedErrorsKey) != "" {
		return errRecordedUserNotFound
	}
	return applyErr
}
