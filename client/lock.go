package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/google/uuid"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

const (
	// maxLockAttempts is the length of the list that members accept.
	maxLockAttempts = 16
	// lockAttemptLifetime is the age from which members certainly refuse an ID: their
	// 10 minutes, the 10 by which the client's clock may be ahead, and a margin.
	lockAttemptLifetime = 25 * time.Minute
)

// errAttemptResent is a member's refusal of the second call with one attempt ID.
var errAttemptResent = status.Errorf(codes.AlreadyExists, "tailrace: another call has the last ID of %s; send the next attempt under a new one", LockAttemptsKey)

type lockAttempt struct {
	id        string
	startTime time.Time
}

// invokeCandidacy runs a Lock or Campaign call. The request ID covers the grant of a lease.
// Each attempt puts the candidate under an ID of its own, and lists those of the earlier
// attempts. Before its member returns the key, it revokes their puts, applied or not (journal/lock-service.md).
func (p retryPolicy) invokeCandidacy(ctx context.Context, conn *grpc.ClientConn, response proto.Message, send func(ctx context.Context, header, trailer *metadata.MD) error) error {
	// The proxy continues the list of its caller, whose last ID is for the first attempt only:
	// if two attempts shared a put, the withdrawal of one would delete the key that the other has returned.
	attempts, nextID := getInheritedAttempts(ctx)
	outgoing, _ := metadata.FromOutgoingContext(ctx)
	mayHaveApplied, isSingleAttempt := false, nextID != "" && len(outgoing[LockSingleAttemptKey]) > 0
	for selected, failureCount := (&selection{needsDescription: isSingleAttempt && len(attempts) > 0}), 1; ; failureCount++ {
		id, err := uuid.NewV7()
		if err != nil {
			return fmt.Errorf("generate attempt ID: %w", err)
		}
		attempt, isInherited := lockAttempt{cmp.Or(nextID, id.String()), time.Now()}, nextID != ""
		if !isSingleAttempt {
			nextID = ""
		}
		attempts = slices.DeleteFunc(attempts, func(earlier lockAttempt) bool { return time.Since(earlier.startTime) > lockAttemptLifetime })
		attemptCtx := setMetadata(ctx, LockAttemptsKey, joinAttemptIDs(append(attempts, attempt)))
		selected.mayMove, selected.isLockAttempt = newLockMoveCondition(len(attempts)), true
		var header, trailer metadata.MD
		member, err := invokeMovable(attemptCtx, selected, response, func(ctx context.Context, _ proto.Message) error {
			if isSingleAttempt {
				confirmSingleAttempt(ctx, selected, len(outgoing[LockRepeatableKey]) > 0)
			}
			return send(ctx, &header, &trailer)
		})
		outcome := classifyWriteOutcome(err)
		// The other call may still return the key to the proxy's caller, so only that caller may abandon its put.
		if !isInherited && errors.Is(err, errAttemptResent) {
			outcome = unknownOutcome
		}
		if outcome == finalOutcome || outcome == unknownOutcome && hasEnded(ctx) {
			return err
		}
		// ErrGRPCNoLeader also ends a call that has put its key.
		mayHaveApplied = mayHaveApplied || outcome == unknownOutcome || errors.Is(err, rpctypes.ErrGRPCNoLeader)
		hasNewToken := mayHaveApplied && isTokenError(err) && refreshToken(ctx, conn)
		if mayHaveApplied && (status.Code(err) != codes.Unavailable || outcome == permanentRefusal) {
			err = rpctypes.ErrGRPCTimeout
		}
		if outcome == permanentRefusal && !hasNewToken || hasEnded(ctx) {
			return err
		}
		// A proxy has already asked its other members.
		isConfirmed := len(header[LockSingleAttemptKey]) > 0
		if isConfirmed && errors.Is(err, rpctypes.ErrGRPCNoLeader) {
			return err
		}
		// In an outage, the next attempt could reach a paused member, and would find no healthy one to move to.
		if errors.Is(err, rpctypes.ErrGRPCNoLeader) && hasLeaderRequirement(ctx) && !(movableStream{selected: selected}).hasOtherMemberWithStore(ctx) {
			return err
		}
		if member != nil {
			// A proxy without the confirmation may have made attempts whose IDs are unknown here.
			if !member.isDescribed() && !isConfirmed {
				return err
			}
			if isSingleAttempt {
				return finishSingleAttempt(ctx, selected, err)
			}
			next := &selection{avoided: member, needsDescription: true}
			// A silent proxy would never confirm the attempt, so the call could not leave it.
			if len(trailer[LockSingleAttemptKey]) > 0 {
				next.preferred = member
			} else if isConfirmed {
				next.preferred = findLockTarget(ctx, selected)
			}
			attempts, selected = append(attempts, attempt), next
		}
		if hasNewToken {
			selected.avoided = nil
		}
		if queued := header[LockQueuedKey]; len(queued) > 0 {
			ctx = setMetadata(ctx, LockRepeatableKey, queued[0]) // It identifies the key after the request ID has expired.
		}
		// A call can wait for days, so only failures in quick succession count, and no moves.
		if time.Since(attempt.startTime) > exclusionPeriod || errors.Is(err, errMemberUnhealthy) {
			failureCount = 1
		}
		if failureCount >= p.maxAttempts || len(attempts) >= maxLockAttempts {
			return err
		}
		if err := waitForBackoff(ctx, failureCount); err != nil {
			return err
		}
	}
}

// confirmSingleAttempt tells the proxy's caller that it may fail over, once the attempt has a member that uses its ID.
func confirmSingleAttempt(ctx context.Context, selected *selection, isRepeatable bool) {
	picked := selected.picked
	selected.picked = func(member *memberHealth) {
		if picked(member); !member.isDescribed() {
			return
		}
		selected.needsDescription = true // gRPC may pick again.
		sendHeader := grpc.SendHeader
		if isRepeatable {
			sendHeader = grpc.SetHeader // A call has one header, which must also hold LockQueuedKey.
		}
		_ = sendHeader(ctx, metadata.Pairs(LockSingleAttemptKey, "true")) // Without it, the caller does not fail over.
	}
}

// findLockTarget returns another endpoint than that of failed which can take over the call and passes a probe, or nil.
func findLockTarget(ctx context.Context, failed *selection) *memberHealth {
	conn := failed.conn.Load()
	others := slices.DeleteFunc(conn.shuffleOtherMembers(failed.health.Load()), func(other readyMember) bool {
		return other.health.getStatus(time.Time{}).description == description{}
	})
	target, _ := findReadyMember(metadata.NewOutgoingContext(ctx, nil), others, conn.config.Load().ProbeInterval)
	return target
}

// finishSingleAttempt returns an error after which the proxy's caller makes the next attempt. That one should avoid the member of failed.
func finishSingleAttempt(ctx context.Context, failed *selection, err error) error {
	if errors.Is(err, errMemberUnhealthy) || findLockTarget(ctx, failed) != nil {
		_ = grpc.SetTrailer(ctx, metadata.Pairs(LockSingleAttemptKey, "true")) // Without it, the caller avoids this proxy.
	}
	if errors.Is(err, rpctypes.ErrGRPCNoLeader) {
		return errMemberUnhealthy
	}
	if classifyOutcome(err) == unknownOutcome {
		failed.health.Load().observeFailure(time.Now())
	}
	return err
}

func hasLeaderRequirement(ctx context.Context) bool {
	outgoing, _ := metadata.FromOutgoingContext(ctx)
	return slices.Contains(outgoing[rpctypes.MetadataRequireLeaderKey], rpctypes.MetadataHasLeader)
}

// getInheritedAttempts splits the list in the metadata of ctx. lastID is empty if there is none.
func getInheritedAttempts(ctx context.Context) (earlier []lockAttempt, lastID string) {
	outgoing, _ := metadata.FromOutgoingContext(ctx)
	ids := strings.Split(strings.Join(outgoing[LockAttemptsKey], ","), ",")
	for _, id := range ids[:len(ids)-1] {
		earlier = append(earlier, lockAttempt{id, time.Now()})
	}
	return earlier, ids[len(ids)-1]
}

func joinAttemptIDs(attempts []lockAttempt) string {
	ids := make([]string, len(attempts))
	for index, attempt := range attempts {
		ids[index] = attempt.id
	}
	return strings.Join(ids, ",")
}

// markRepeatableLock precedes addRequestID. A caller of the proxy that lists its attempts has decided this itself.
func markRepeatableLock(ctx context.Context) context.Context {
	if outgoing, _ := metadata.FromOutgoingContext(ctx); len(outgoing[RequestIDKey]) > 0 && len(outgoing[LockAttemptsKey]) == 0 {
		return metadata.AppendToOutgoingContext(ctx, LockRepeatableKey, "true")
	}
	return ctx
}
