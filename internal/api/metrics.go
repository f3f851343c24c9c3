package api

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// metrics uses etcd's names, so that its dashboards and alerts keep working.
type metrics struct {
	handled  *prometheus.CounterVec
	duration *prometheus.HistogramVec
	// The remaining metrics have names of their own.
	loginHashes, slowCalls, failedWrites prometheus.Counter
	stages                               *stageMetrics
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	m := &metrics{
		stages: newStageMetrics(registerer),
		handled: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "grpc_server_handled_total", Help: "Completed client calls, over gRPC and JSON.",
		}, []string{"grpc_type", "grpc_service", "grpc_method", "grpc_code"}),
		duration: prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name: "grpc_server_handling_seconds", Help: "Duration of unary client calls.",
			Buckets: []float64{.001, .01, .025, .05, .075, .1, .15, .25, .5, 1, 5},
		}, []string{"grpc_type", "grpc_service", "grpc_method"}),
		loginHashes:  prometheus.NewCounter(prometheus.CounterOpts{Name: "tailrace_login_hashes_total", Help: "Logins that computed a password hash."}),
		failedWrites: prometheus.NewCounter(prometheus.CounterOpts{Name: "tailrace_writes_failed_total", Help: "Proposed writes that got no result from the log in time."}),
		slowCalls:    prometheus.NewCounter(prometheus.CounterOpts{Name: "tailrace_slow_requests_total", Help: "Calls that took longer than --warning-unary-request-duration."}),
	}
	registerer.MustRegister(m.handled, m.duration, m.loginHashes, m.slowCalls, m.failedWrites)
	return m
}

// methodMetrics resolves labels once, so that a successful call needs no lookup.
type methodMetrics struct {
	method    string
	handled   *prometheus.CounterVec
	succeeded prometheus.Counter
	refused   func() prometheus.Counter // The series exists from its first use.
	duration  prometheus.Observer       // nil for a stream
}

func (m *metrics) resolveUnary(service, method string) *methodMetrics {
	metrics := m.resolveMethod("unary", service, method)
	metrics.duration = m.duration.WithLabelValues("unary", service, method)
	return metrics
}

func (m *metrics) resolveStream(service string, stream grpc.StreamDesc) *methodMetrics {
	if stream.ClientStreams {
		return m.resolveMethod("bidi_stream", service, stream.StreamName)
	}
	return m.resolveMethod("server_stream", service, stream.StreamName)
}

func (m *metrics) resolveMethod(callType, service, method string) *methodMetrics {
	handled := m.handled.MustCurryWith(prometheus.Labels{"grpc_type": callType, "grpc_service": service, "grpc_method": method})
	return &methodMetrics{
		method: method, handled: handled, succeeded: handled.WithLabelValues(codes.OK.String()),
		refused: sync.OnceValue(func() prometheus.Counter { return handled.WithLabelValues(status.Code(errTooManyRequests).String()) }),
	}
}

// selectCountedError returns the result that the client saw. Calls that share a barrier or an entry continue after their deadline.
func selectCountedError(ctx context.Context, endedAt time.Time, err error) error {
	// The client's own timer runs ahead by the transit time of its request.
	const cancellationLead = 50 * time.Millisecond
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline && (endedAt.After(deadline) || status.Code(err) == codes.Canceled && deadline.Sub(endedAt) < cancellationLead) {
		return status.FromContextError(context.DeadlineExceeded).Err()
	}
	return err
}

func (m *methodMetrics) observeUnary(duration time.Duration, err error) {
	m.countResult(err)
	m.duration.Observe(duration.Seconds())
}

func (m *methodMetrics) countResult(err error) {
	if err == nil {
		m.succeeded.Inc()
	} else {
		m.handled.WithLabelValues(status.Code(err).String()).Inc()
	}
}
