// Package retry is the only code that repeats a failed store request, apart from the log's own claims and probes.
//
// It has two policies. Store never gives up, and is for background work. DoBounded gives
// up after a few seconds, and is for requests whose failure an operator must see.
package retry

import (
	"context"
	"time"

	"github.com/nilvane/tailrace/internal/base/scheduler"
)

// backoff is a delay that doubles from initial to maximum.
type backoff struct{ initial, maximum time.Duration }

// repeatAttempts calls attempt, with attemptCount from 1, until it returns true. It fails only if ctx ends.
func (b backoff) repeatAttempts(ctx context.Context, tasks scheduler.Scheduler, attempt func(attemptCount int) (isDone bool)) error {
	for attemptCount, delay := 1, b.initial; !attempt(attemptCount); attemptCount, delay = attemptCount+1, min(2*delay, b.maximum) {
		if err := tasks.Sleep(ctx, delay); err != nil {
			return err
		}
	}
	return nil
}
