package api

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/nilvane/tailrace/internal/base/budget"
	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/mvcc"
)

const (
	partialPollInterval = 100 * time.Millisecond
	// fetchWaitBytes is the stack and the iterator of a read that waits for a value.
	fetchWaitBytes = 24 << 10
	// A write is harder for its client to repeat than a read.
	maxProposalReadAttempts = 2
)

var errPartialState = status.Error(codes.Unavailable, "tailrace: this call needs all data, and the member is still downloading it; `tailrace status` shows the time left")

// prefetchValues overlaps the ranged GETs of a default read with its barrier.
func (r *asyncRead) prefetchValues() {
	store, request := r.server.state.Store(), r.rangeRequest
	if request == nil || !store.IsPartial() || r.isSingleKey() && !store.MayFetchValue(request.Key, request.Revision) {
		return
	}
	if identity, err := r.server.authorizeLocally(r.Context, (*auth.State).CheckAuthenticated); err == nil {
		go r.server.state.PrefetchRange(identity, proto.CloneOf(request)) // The call may end first.
	}
}

// runWithWaitMemory runs wait on a new goroutine, or returns false if the connection has no memory for that.
// Calls that wait for a partial state leave half of the memory for requests to other calls.
func (c *asyncCall) runWithWaitMemory(wait func()) (hasStarted bool) {
	account := &budget.GetClient(c.Context).Requests
	if account.IsPoolContended() || !account.TryCharge(fetchWaitBytes) {
		return false
	}
	go func() {
		defer account.Release(fetchWaitBytes)
		wait()
	}()
	return true
}

// fetchValues is stageValues.
func (w *asyncWrite) fetchValues() error {
	s, account := w.server, &budget.GetClient(w.Context).Requests
	list, needsExecution := s.state.ListProposalValues(&w.proposal)
	if list.Len() == 0 && !needsExecution {
		return nil
	}
	if !account.TryCharge(fetchWaitBytes) {
		return errTooManyRequests
	}
	defer account.Release(fetchWaitBytes)
	if err := list.FetchValues(mvcc.FetchForProposal); err != nil || !needsExecution {
		return err
	}
	// Its ranges share the budget of reads. It holds no reservation afterwards.
	ctx := context.WithValue(w.Context, longCallKey{}, true)
	return runRead(ctx, func(int64) (err error) {
		for range maxProposalReadAttempts {
			if err = s.state.ReadProposalValues(s.withScanTurns(ctx), &w.proposal); !errors.Is(err, mvcc.ErrValueUnavailable) || errors.Is(err, mvcc.ErrFetchBudgetExceeded) {
				break
			}
		}
		return err
	})
}

// convertFetchRefusal reports a read beyond the budget of ranged GETs as an overload, because clientv3 repeats
// Unavailable up to 100 times. It is only for calls that have had no effect, as that error promises.
func convertFetchRefusal(err error) error {
	if errors.Is(err, mvcc.ErrFetchBudgetExceeded) {
		return errTooManyRequests
	}
	return err
}

// waitForWholeState precedes a read of all values, which would use up the cluster's ranged GETs.
// It fails just before the deadline of ctx, so that the client learns the cause.
func (s *Server) waitForWholeState(ctx context.Context) error {
	for s.state.Store().IsPartial() {
		if deadline, isSet := ctx.Deadline(); isSet && time.Until(deadline) < 3*partialPollInterval {
			return errPartialState
		}
		if err := (scheduler.System{}).Sleep(ctx, partialPollInterval); err != nil {
			return err
		}
	}
	return nil
}

// repeatWhileUnavailable is for the response of a write that has taken effect, which the client cannot simply request again.
func repeatWhileUnavailable(ctx context.Context, read func() error) error {
	for {
		if err := read(); !errors.Is(err, mvcc.ErrValueUnavailable) {
			return err
		}
		if err := (scheduler.System{}).Sleep(ctx, partialPollInterval); err != nil {
			return err
		}
	}
}
