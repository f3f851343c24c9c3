package member

import (
	"context"
	"errors"
	"time"

	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/replica"
	"github.com/nilvane/tailrace/internal/state/mvcc"
)

const (
	minReopenDelay = 200 * time.Millisecond
	maxReopenDelay = 30 * time.Second
	// stableDuration is the life of a generation after which its failure counts as the first.
	stableDuration = 2 * time.Minute
)

// reopenBackoff spaces out the generations of a failure that recurs, because
// each may download a checkpoint or replay the log.
type reopenBackoff struct {
	delay      time.Duration
	reopenedAt time.Time
}

func (b *reopenBackoff) getNextDelay(now time.Time) time.Duration {
	if now.Sub(b.reopenedAt) > stableDuration {
		b.delay = 0
	}
	b.delay = min(max(2*b.delay, minReopenDelay), maxReopenDelay)
	b.reopenedAt = now.Add(b.delay)
	return b.delay
}

// waitToReopen returns nil once the next generation may start, or cause if a new one would not help.
func (m *member) waitToReopen(ctx context.Context, backoff *reopenBackoff, cause error) error {
	// A contradiction stops the member, also if the disk had no room to record it.
	_, isContradiction := errors.AsType[*objectstore.ContradictionError](cause)
	isShortage := mvcc.IsShortage(cause) && !isContradiction
	if !isShortage && !errors.Is(cause, replica.ErrRestoreRequired) {
		return addLeaseMemoryAdvice(cause)
	}
	delay := backoff.getNextDelay(time.Now())
	if isShortage {
		m.logger.Error("out of disk space, memory or file descriptors; the database is kept and will be opened again", "error", cause, "retry_delay", delay)
		m.releaseBallast()
		m.reportNeededDiskSpace()
	} else {
		m.restoreCount.Add(1)
		m.logger.Warn("restoring from a checkpoint", "reason", cause, "delay", delay)
	}
	return m.disk.waitForDelayOrSpace(ctx, delay)
}

// waitForDelayOrSpace returns after delay, or earlier once a shortage of the disk ends. It ignores one
// that ends within minReopenDelay: the failed generation has freed that space, and the next would fill it again.
func (d *diskState) waitForDelayOrSpace(ctx context.Context, delay time.Duration) error {
	deadline := time.Now().Add(delay)
	isRunning := sleep(ctx, minReopenDelay)
	for wasShort := false; isRunning && time.Now().Before(deadline); isRunning = sleep(ctx, min(diskSampleInterval, time.Until(deadline))) {
		isShort := d.isShort.Load()
		if wasShort && !isShort {
			break
		}
		wasShort = isShort
	}
	return ctx.Err()
}
