package api

import (
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/nilvane/tailrace/internal/base/budget"
)

// withdrawalGracePeriod lets a Lock or Campaign that has timed out delete its key before the response.
const withdrawalGracePeriod = 500 * time.Millisecond

func getJSONDeadline(ctx context.Context) (deadline time.Time, hasDeadline bool) {
	deadline, hasDeadline = ctx.Deadline()
	return deadline, hasDeadline && ctx.Value(connectionKey{}) != nil
}

// enforceJSONTimeout applies waitForOutcome to the handler of Lock or Campaign, whose writes ignore the deadline.
func (s *Server) enforceJSONTimeout(handler grpc.MethodHandler) grpc.MethodHandler {
	return func(service any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		deadline, hasDeadline := getJSONDeadline(ctx)
		if !hasDeadline {
			return handler(service, ctx, decode, nil)
		}
		requests, outcomes := make(chan any, 1), make(chan callOutcome, 1)
		go func() {
			message, err := handler(service, ctx, func(request any) error {
				defer func() { requests <- request }()
				return decode(request)
			}, nil)
			result, _ := message.(response)
			outcomes <- callOutcome{result, err}
		}()
		var outcome callOutcome
		select {
		case outcome = <-outcomes:
		case request := <-requests: // decode uses the HTTP request, so it must precede the response.
			waitCtx, cancel := context.WithDeadline(context.WithoutCancel(ctx), deadline.Add(withdrawalGracePeriod))
			defer cancel()
			outcome = s.waitForOutcome(waitCtx, outcomes, request)
		}
		return outcome.result, outcome.err
	}
}

// waitForOutcome returns early at the deadline of a JSON call, because an HTTP client, unlike
// one of gRPC, does not enforce that itself. The call then finishes as a task, which Stop waits for.
func (s *Server) waitForOutcome(ctx context.Context, outcomes <-chan callOutcome, request any) callOutcome {
	deadline, hasDeadline := getJSONDeadline(ctx)
	if !hasDeadline {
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
