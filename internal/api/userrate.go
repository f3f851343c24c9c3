package api

import (
	"context"
	"time"

	"google.golang.org/grpc"

	"github.com/nilvane/tailrace/internal/api/admission"
	"github.com/nilvane/tailrace/internal/base/wakeup"
	"github.com/nilvane/tailrace/internal/state/command"
)

// userRateInterval is the time after which a changed rate takes effect, and between the reports to the other members.
const userRateInterval = 250 * time.Millisecond

// mustWaitForRate counts the call of ctx against its user's rate, unless it has to wait for that.
func (s *Server) mustWaitForRate(ctx context.Context) bool {
	return s.admission.HasUserRates() && !s.admission.TryAdmitUser(s.getUser(ctx))
}

// enqueueForRate follows mustWaitForRate. It calls resume once, which must not block. request may be nil.
func (s *Server) enqueueForRate(ctx context.Context, request any, resume func(error)) {
	s.recordThrottling(ctx, request)
	s.admission.EnqueueUser(ctx, s.getCaller(ctx), func(err error) { resume(convertAdmissionError(err)) })
}

// waitForRate blocks until the call of ctx is within its user's rate.
func (s *Server) waitForRate(ctx context.Context) error {
	if !s.mustWaitForRate(ctx) {
		return nil
	}
	result := make(chan error, 1)
	s.enqueueForRate(ctx, nil, func(err error) { result <- err })
	return <-result
}

// admitAfterRate is the rest of admit for a call that has to wait for its user's rate.
func (c *asyncCall) admitAfterRate(demand admission.Demand, slot admission.Resource, next admittedStep) {
	c.wasQueued = true
	c.server.enqueueForRate(c.Context, c.request, func(err error) {
		if err != nil {
			c.finish(nil, err)
		} else {
			c.passGates(demand, slot, next)
		}
	})
}

// limitRate makes a unary call wait for its user's rate.
func (s *Server) limitRate(handler grpc.MethodHandler) grpc.MethodHandler {
	return func(service any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		if err := s.waitForRate(ctx); err != nil {
			return nil, err
		}
		return handler(service, ctx, decode, nil)
	}
}

// startUserRates follows the settings, and shares each user's rate with the other members, until the Server drains.
func (s *Server) startUserRates() {
	rates := s.state.Settings().UserRates
	s.admission.SetUserRates(rates.ToMap())
	s.tasks.Go(func() { s.runUserRates(s.drainCtx, rates) })
}

func (s *Server) runUserRates(ctx context.Context, rates command.LimitTable) {
	wakeup.RunPeriodically(ctx, userRateInterval, func(time.Time) {
		if current := s.state.Settings().UserRates; current != rates {
			rates = current
			s.admission.SetUserRates(rates.ToMap())
		}
		if demands := s.admission.AdjustUserRates(s.backend.GetApplyProgress().MemberCount); len(demands) > 0 {
			s.broadcast(topicUserDemands, demands.Encode())
		}
	})
}
