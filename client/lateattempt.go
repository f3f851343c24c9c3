package client

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"
)

// lateAttempt is a first attempt that goes on after its timeout, beside the later ones.
// With a slow store, it can be the only one that has the time to finish before the deadline.
type lateAttempt struct {
	// retryCtx is for the later attempts. It ends once winner is set.
	retryCtx      context.Context
	cancelRetries context.CancelFunc
	cancelCopies  context.CancelFunc
	// ended is closed once no copy runs. winner is then the first one with a final outcome, or nil.
	ended  chan struct{}
	winner *callCopy
	// mayHaveApplied is set, by the close of ended, unless every copy was refused.
	mayHaveApplied bool
}

func (h *hedger) startLateAttempt(ctx context.Context, kind callKind, cancelCopies context.CancelFunc, finished <-chan *callCopy, runningCount int, mayHaveApplied bool) *lateAttempt {
	a := &lateAttempt{cancelCopies: cancelCopies, ended: make(chan struct{}), mayHaveApplied: mayHaveApplied}
	a.retryCtx, a.cancelRetries = context.WithCancel(ctx)
	go func() {
		defer close(a.ended)
		for range runningCount {
			c := <-finished
			outcome := kind.classifyOutcome(c.err)
			a.mayHaveApplied = a.mayHaveApplied || outcome == finalOutcome || outcome == unknownOutcome
			if a.winner == nil && outcome == finalOutcome {
				a.winner = c
				h.recordCopy(ctx, kind, c, c.err, h.getDelay(kind))
				a.cancelRetries()
			}
		}
	}()
	return a
}

// waitForRefusal reports whether every copy was refused within timeout.
func (a *lateAttempt) waitForRefusal(timeout time.Duration) bool {
	select {
	case <-a.ended:
		return !a.mayHaveApplied
	case <-time.After(timeout):
		return false
	}
}

// finishCall takes the result of the later attempts, and stores that of the call in response.
func (a *lateAttempt) finishCall(response, result proto.Message, err error) error {
	a.cancelCopies()
	a.cancelRetries()
	<-a.ended
	if err != nil && a.winner != nil {
		result, err = a.winner.response, a.winner.err
	}
	if result != response {
		proto.Reset(response)
		proto.Merge(response, result)
	}
	return err
}
