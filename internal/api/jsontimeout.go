package api

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/nilvane/tailrace/internal/base/budget"
)

// waitForOutcome returns early at the deadline of a JSON call, because an HTTP client, unlike
// one of gRPC, does not enforce that itself. The call then finishes as a task, which Stop waits for.
func (s *Server) waitForOutcome(ctx context.Context, outcomes <-chan callOutcome, request any) callOutcome {
	deadline, hasDeadline := ctx.Deadline()
	if !hasDeadline || ctx.Value(connectionKey{}) == nil {
		return <-outcomes
	}
	select {
	case outcome := <-outcomes:
		return outcome
	case <-time.After(time.Until(deadline)):
	}
	// The gateway releases its charge for the request with the response.
	message, _ := request.(proto.Message)
	account, requestBytes := &budget.GetClient(ctx).Requests, int64(proto.Size(message))
	account.Charge(requestBytes)
	s.tasks.Go(func() {
		<-outcomes
		account.Release(requestBytes)
	})
	return callOutcome{err: context.DeadlineExceeded}
}
