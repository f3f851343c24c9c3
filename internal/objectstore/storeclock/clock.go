// Package storeclock estimates a store's time and latency from its responses. It reads no clock and sends no request.
package storeclock

import (
	"time"

	"github.com/nilvane/tailrace/internal/objectstore"
)

// Clock is an Estimator with its source of monotonic time.
type Clock struct {
	Estimator
	GetMonotonicTime func() time.Duration
}

var _ objectstore.Clock = (*Clock)(nil)

// EstimateTime implements objectstore.Clock.
func (c *Clock) EstimateTime() time.Time { return c.Estimate(c.GetMonotonicTime()) }
