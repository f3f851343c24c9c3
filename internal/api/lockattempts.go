package api

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"

	"github.com/google/uuid"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/internal/api/transport"
	"github.com/nilvane/tailrace/internal/state"
)

const (
	lockAttemptsKey = "tailrace-lock-attempts"
	// lockRepeatableKey accompanies lockAttemptsKey if the caller chose the request ID, and so may use it again.
	lockRepeatableKey = "tailrace-lock-repeatable"
	// lockQueuedKey is the response metadata with lockAttempts.queuedRevision, which later attempts send under lockRepeatableKey.
	lockQueuedKey   = "tailrace-lock-queued"
	maxLockAttempts = 16
)

// lockAttempts identifies the attempts of a Lock or Campaign call that its client
// fails over. The zero value is a call without failover.
type lockAttempts struct {
	// grantID is the same in all attempts, so that they share one lease.
	grantID string
	// isRepeatable is set if grantID may also have attempts that are not listed.
	isRepeatable bool
	// queuedRevision, if positive, is the create revision of the key that an earlier attempt has waited with.
	queuedRevision int64
	// putID is the request ID of this attempt's put, and abandonedIDs are those of the earlier attempts.
	putID        string
	abandonedIDs []string
}

func parseLockAttempts(ctx context.Context) (attempts lockAttempts, err error) {
	// A proxy of release 0.2 sends its caller's list and its own as two values.
	text := strings.Join(transport.GetMetadata(ctx, lockAttemptsKey), ",")
	attempts.grantID, err = parseRequestID(ctx)
	attempts.isRepeatable = attempts.grantID != "" && (text == "" || getMetadata(ctx, lockRepeatableKey) != "")
	attempts.queuedRevision, _ = strconv.ParseInt(getMetadata(ctx, lockRepeatableKey), 10, 64) // Another value only marks the call.
	if err != nil || text == "" {
		return attempts, err
	}
	ids := strings.SplitN(text, ",", maxLockAttempts+1)
	for index, id := range ids {
		// The canonical form is required, because another spelling of this attempt's ID would revoke its own put.
		if parsed, err := uuid.Parse(id); err != nil || parsed.Version() != 7 || parsed.String() != id || index == maxLockAttempts || slices.Contains(ids[:index], id) {
			return attempts, status.Errorf(codes.InvalidArgument,
				"tailrace: %s must list at most %d distinct lowercase UUIDv7s, but value %d is %.40q", lockAttemptsKey, maxLockAttempts, index+1, id)
		}
	}
	attempts.putID, attempts.abandonedIDs = ids[len(ids)-1], ids[:len(ids)-1]
	return attempts, nil
}

// revokeAbandonedPuts ends the part of the earlier attempts in the key. It follows this attempt's
// put, which keeps the key and its create revision. It precedes the response, so no put of an
// earlier attempt can create the key again after Unlock.
func (c *candidacy) revokeAbandonedPuts(ctx context.Context) error {
	for _, id := range c.abandonedIDs {
		_, err := proposeCommand[*pb.TxnResponse](ctx, c.server, newEmptyTxnCommand(id))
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
