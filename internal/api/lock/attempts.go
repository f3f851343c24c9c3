package lock

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"

	"github.com/google/uuid"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/internal/api/transport"
	"github.com/nilvane/tailrace/internal/state"
)

const (
	// AttemptsKey is the request metadata that lists the attempts of a call, oldest first.
	AttemptsKey = "tailrace-lock-attempts"
	// RepeatableKey accompanies AttemptsKey if the caller chose the request ID, and so may use it again.
	RepeatableKey = "tailrace-lock-repeatable"
	// QueuedKey is the response metadata with Attempts.queuedRevision, which later attempts send under RepeatableKey.
	QueuedKey       = "tailrace-lock-queued"
	maxAttemptCount = 16
)

// Attempts identifies the attempts of a Lock or Campaign call that its client
// fails over. The zero value is a call without failover.
type Attempts struct {
	// grantID is the same in all attempts, so that they share one lease.
	grantID string
	// isRepeatable is set if grantID may also have attempts that are not listed.
	isRepeatable bool
	// queuedRevision, if positive, is the create revision of the key that an earlier attempt has waited with.
	queuedRevision int64
	// PutID is the request ID of this attempt's put, and AbandonedIDs are those of the earlier attempts.
	PutID        string
	AbandonedIDs []string
}

// parseAttempts takes the request ID of the call in ctx.
func parseAttempts(ctx context.Context, requestID string) (Attempts, error) {
	text := strings.Join(transport.GetMetadata(ctx, AttemptsKey), ",") // HTTP treats several values as one list.
	attempts, repeatable := Attempts{grantID: requestID}, ""
	if values := transport.GetMetadata(ctx, RepeatableKey); len(values) > 0 {
		repeatable = values[0]
	}
	attempts.isRepeatable = attempts.grantID != "" && (text == "" || repeatable != "")
	attempts.queuedRevision, _ = strconv.ParseInt(repeatable, 10, 64) // Another value only marks the call.
	if text == "" {
		return attempts, nil
	}
	ids := strings.SplitN(text, ",", maxAttemptCount+1)
	for index, id := range ids {
		// The canonical form is required, because another spelling of this attempt's ID would revoke its own put.
		if parsed, err := uuid.Parse(id); err != nil || parsed.Version() != 7 || parsed.String() != id || index == maxAttemptCount || slices.Contains(ids[:index], id) {
			return attempts, status.Errorf(codes.InvalidArgument,
				"tailrace: %s must list at most %d distinct lowercase UUIDv7s, but value %d is %.40q", AttemptsKey, maxAttemptCount, index+1, id)
		}
	}
	attempts.PutID, attempts.AbandonedIDs = ids[len(ids)-1], ids[:len(ids)-1]
	return attempts, nil
}

// revokeAbandonedPuts ends the part of the earlier attempts in the key. It follows this attempt's
// put, which keeps the key and its create revision. It precedes the response, so no put of an
// earlier attempt can create the key again after Unlock.
func (c *Candidacy) revokeAbandonedPuts(ctx context.Context) error {
	for _, id := range c.abandonedIDs {
		_, err := c.service.config.Server.ProposeAsCaller(ctx, newEmptyTxnCommand(id))
		switch {
		case err == nil, errors.Is(err, state.ErrRequestIDTooOld): // The put cannot apply any more.
			continue
		case !errors.Is(err, state.ErrRequestIDReused):
			return err
		}
		// The put has applied, so repeating it only returns its version.
		abandoned := *c
		abandoned.put.RequestID = id
		if err = abandoned.proposePut(ctx); err == nil {
			err = abandoned.proposeWithdrawal(ctx)
		}
		// After any other error the put has failed, or its version is lost. That keeps the key, which is safe.
		if isTransient(err) || isServerStopped(err) {
			return err
		}
	}
	return nil
}
