package client

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/google/uuid"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"
)

const (
	// maxLockAttempts is the length of the list that members accept.
	maxLockAttempts = 16
	// lockAttemptLifetime is the age from which members certainly refuse an ID: their
	// 10 minutes, the 10 by which the client's clock may be ahead, and a margin.
	lockAttemptLifetime = 25 * time.Minute
)

type lockAttempt struct {
	id        string
	startTime time.Time
}

// invokeCandidacy runs a Lock or Campaign call. The request ID covers the grant of a lease.
// Each attempt puts the candidate under an ID of its own, and lists those of the earlier
// attempts. Before its member returns the key, it revokes their puts, applied or not (journal/lock-service.md).
func (p retryPolicy) invokeCandidacy(ctx context.Context, response proto.Message, send func(context.Context, proto.Message) error) error {
	var attempts []lockAttempt
	for selected, failureCount := new(selection), 1; ; failureCount++ {
		id, err := uuid.NewV7()
		if err != nil {
			return fmt.Errorf("generate attempt ID: %w", err)
		}
		attempt := lockAttempt{id.String(), time.Now()}
		attempts = slices.DeleteFunc(attempts, func(earlier lockAttempt) bool { return time.Since(earlier.startTime) > lockAttemptLifetime })
		attemptCtx := metadata.AppendToOutgoingContext(ctx, LockAttemptsKey, joinAttemptIDs(append(attempts, attempt)))
		member, err := invokeMovable(attemptCtx, selected, response, send)
		if outcome := classifyOutcome(err); outcome == finalOutcome || outcome == permanentRefusal || hasEnded(ctx) {
			return err
		}
		if member != nil {
			// A member of release 0.1 ignores the ID, so nothing could keep its put from applying after Unlock.
			if !member.isDescribed() {
				return err
			}
			attempts, selected = append(attempts, attempt), &selection{avoided: member, needsDescription: true}
		}
		// A call can wait for days, so only failures in quick succession count.
		if time.Since(attempt.startTime) > exclusionPeriod {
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

func joinAttemptIDs(attempts []lockAttempt) string {
	ids := make([]string, len(attempts))
	for index, attempt := range attempts {
		ids[index] = attempt.id
	}
	return strings.Join(ids, ",")
}
