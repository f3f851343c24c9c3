package wakeup

import (
	"context"
	"time"
)

// RunPeriodically calls task after each interval until ctx ends. It skips the intervals that pass during a call.
func RunPeriodically(ctx context.Context, interval time.Duration, task func(now time.Time)) {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case now := <-ticker.C:
			task(now)
		}
	}
}
