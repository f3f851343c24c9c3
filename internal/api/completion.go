package api

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/command"
)

// A deferred command waits for a random time below a bound that doubles with each attempt.
const (
	minDeferralBackoff = 20 * time.Millisecond
	maxDeferralBackoff = 2 * time.Second
)

// completeResult does the work that apply left to the proposer, outside the apply
// path: it proposes a deferred command again, and reads a deferred response.
func (s *Server) completeResult(ctx context.Context, proposal command.Command, acceptedAt time.Time, result state.Result) (_ state.Result, err error) {
	for backoff := minDeferralBackoff; result.NeedsProposal(); backoff = min(2*backoff, maxDeferralBackoff) {
		if needsProof := errors.Is(result.Err, state.ErrProofRequired); needsProof && proposal.CompareProof != nil {
			proposal.CompareProof, err = s.state.ReplaceProof(s.withScanTurns(ctx), proposal.Txn)
		} else if needsProof {
			proposal.CompareProof, err = s.state.ProveCompares(s.withScanTurns(ctx), proposal.Txn, nil)
		} else if err = (scheduler.System{}).Sleep(ctx, rand.N(backoff)); err == nil && proposal.CompareProof != nil {
			proposal.CompareProof, err = s.state.ProveCompares(s.withScanTurns(ctx), proposal.Txn, proposal.CompareProof)
		}
		if err == nil {
			err = s.waitForAdmission(ctx, getWriteDemand(&proposal))
		}
		if err == nil {
			result, err = s.proposeWithinLimit(ctx, proposal, acceptedAt)
		}
		if err != nil {
			return state.Result{}, err
		}
	}
	deferred := result.Deferred
	if deferred == nil {
		return result, nil
	}
	defer deferred.Release()
	result = state.Result{}
	err = runRead(ctx, func(maxBytes int64) error {
		s.waitForReadDebts(ctx)
		return repeatWhileUnavailable(ctx, func() (err error) {
			result.Response, err = s.state.ReadResponse(s.withScanTurns(ctx), deferred, maxBytes)
			return err
		})
	})
	// The write has taken effect, so its error must not look like a refusal.
	if err != nil && ctx.Err() == nil && status.Code(err) == codes.ResourceExhausted {
		err = deferred.NewTooLargeError()
	}
	return result, err
}
