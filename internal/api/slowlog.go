package api

import (
	"context"
	"time"

	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/internal/api/concurrencypb"
)

const (
	// maxSlowCallLines bounds the log in each usage.WindowInterval, because in overload every call is slow.
	maxSlowCallLines  = 10
	maxLoggedKeyBytes = 256
)

// observeCall adds a unary call that has just ended to the metrics, the usage and the slow-request log.
func (s *Server) observeCall(ctx context.Context, metrics *methodMetrics, startedAt time.Time, call *finishedCall) {
	duration := time.Since(startedAt)
	metrics.observeUnary(duration, selectCountedError(ctx, startedAt.Add(duration), call.err))
	s.recordCall(ctx, call)
	if threshold := s.config.SlowRequestDuration; duration >= threshold && threshold > 0 {
		s.logSlowCall(ctx, metrics.method, duration, call)
	}
}

func (s *Server) logSlowCall(ctx context.Context, method string, duration time.Duration, call *finishedCall) {
	switch call.request.(type) {
	case *concurrencypb.LockRequest, *concurrencypb.CampaignRequest:
		return // They wait for other clients.
	}
	if s.listener.metrics.slowCalls.Inc(); s.slowCallCount.Add(1) > maxSlowCallLines {
		return
	}
	source := s.getSource(ctx, call.request)
	_, _, requestBytes := describeRequest(call.request)
	attributes := []any{
		"method", method, "duration", duration.Round(time.Millisecond), "user", source.User, "host", source.Host,
		"key", string(source.Key[:min(len(source.Key), maxLoggedKeyBytes)]), "request_bytes", requestBytes, "response_bytes", call.getResponseBytes(),
	}
	if call.err != nil && call.request == nil {
		// The error of a decoder may quote a value or a password.
		attributes = append(attributes, "error", status.Code(call.err).String())
	} else if call.err != nil {
		attributes = append(attributes, "error", call.err)
	}
	s.listener.logger.Warn("slow request", attributes...)
}

func (s *Server) finishSlowCallPeriod() {
	if count := s.slowCallCount.Swap(0); count > maxSlowCallLines {
		s.listener.logger.Warn("further slow requests were not logged (`tailrace top` shows who causes the load)", "count", count-maxSlowCallLines)
	}
}
