package storehttp

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/nilvane/tailrace/internal/objectstore"
)

// Operation is a kind of request, as named in errors and in the metric's label.
type Operation string

// The operations. OperationGet includes ranged reads.
const (
	OperationGet           Operation = "get"
	OperationPut           Operation = "put"
	OperationCreate        Operation = "create"
	OperationCopy          Operation = "copy"
	OperationList          Operation = "list"
	OperationDelete        Operation = "delete"
	OperationGetSettings   Operation = "get_settings"
	OperationCreateBucket  Operation = "create_bucket"
	OperationCreateSession Operation = "create_session"
)

// Meter counts and times the requests of one back end.
type Meter struct {
	durations          *prometheus.HistogramVec
	putCount, getCount atomic.Uint64
}

// NewMeter returns a Meter without requests.
func NewMeter() *Meter {
	return &Meter{durations: prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name:    "tailrace_store_request_duration_seconds",
		Help:    "Duration of object store requests, by operation and outcome.",
		Buckets: prometheus.ExponentialBuckets(0.0025, 2, 12),
	}, []string{"operation", "outcome"})}
}

// Collector implements objectstore.Backend.
func (m *Meter) Collector() prometheus.Collector { return m.durations }

// CountRequests implements objectstore.Backend.
func (m *Meter) CountRequests() objectstore.RequestCounts {
	return objectstore.RequestCounts{PutCount: m.putCount.Load(), GetCount: m.getCount.Load()}
}

// MeasureRequest calls send, which makes one request and returns the errors of package objectstore.
func (m *Meter) MeasureRequest(operation Operation, send func() error) error {
	switch operation {
	case OperationGet:
		m.getCount.Add(1)
	case OperationPut, OperationCreate, OperationCopy, OperationList:
		m.putCount.Add(1)
	}
	startTime := time.Now()
	err := send()
	m.durations.WithLabelValues(string(operation), getOutcomeLabel(err)).Observe(time.Since(startTime).Seconds())
	return err
}

func getOutcomeLabel(err error) string {
	switch {
	case err == nil:
		return "ok"
	case errors.Is(err, objectstore.ErrNotFound):
		return "not_found"
	case errors.Is(err, objectstore.ErrExists), errors.Is(err, objectstore.ErrModified):
		return "exists"
	case errors.Is(err, objectstore.ErrThrottled): // ErrTooManyRequests matches ErrConflict too.
		return "throttled"
	case errors.Is(err, objectstore.ErrConflict):
		return "conflict"
	case errors.Is(err, objectstore.ErrFull):
		return "full"
	case errors.Is(err, context.Canceled), errors.Is(err, context.DeadlineExceeded):
		return "canceled"
	default:
		return "error"
	}
}
