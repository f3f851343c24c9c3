package checkpoint

import (
	"context"
	"math"
	"time"

	"github.com/nilvane/tailrace/internal/log/logstore"
	"github.com/nilvane/tailrace/internal/state/catalog"
)

// This file keeps frequent restarts and wipes from preventing every checkpoint, and so truncation.

const (
	firstSaveDelay = 250 * time.Millisecond
	// toleratedFailureCount consecutive checkpoints may fail before the upload rate rises.
	toleratedFailureCount = 1
	maxRateDoublings      = 4
	// Whatever the log's delay, an upload stores all but deferrableBytes within maxUploadTime, so that checkpoints keep up with any load.
	maxUploadTime   = 4 * targetUploadTime
	deferrableBytes = 64 << 20
)

// computeUploadRate returns the rate that stores missingBytes in targetUploadTime, within UploadRate.
// It doubles the rate for each further failure. A new database shares no
// file with a discarded upload, so only a shorter upload can end before the next wipe.
func (p Policy) computeUploadRate(current catalog.Catalog, missingBytes int64) int64 {
	failureCount := current.LastID - min(current.Pending.ID, 1)
	if count := len(current.Verified); count > 0 {
		failureCount -= current.Verified[count-1].ID
	}
	factor := int64(1) << min(max(failureCount, toleratedFailureCount)-toleratedFailureCount, maxRateDoublings)
	return min(max(missingBytes/int64(targetUploadTime/time.Second), nominalUploadRate), p.UploadRate, math.MaxInt64/factor) * factor
}

// computeMinUploadRate returns the rate that an upload keeps beside a congested log. It also
// lets a chunk be stored, read back and reported before another member takes over.
func (p Policy) computeMinUploadRate(missingBytes int64) int64 {
	return max((missingBytes-deferrableBytes)/int64(maxUploadTime/time.Second), 3*p.ChunkSize/int64(p.getStallTimeout()/time.Second), minBodyRate)
}

// measureLogAge returns the age of the oldest entry, up to the interval, so that restarts do not postpone the first checkpoint.
func (c *Checkpointer) measureLogAge(ctx context.Context) (age time.Duration) {
	// After an error, the interval starts now.
	_ = c.config.LogStore.ScanPositions(ctx, 1, logstore.MaxPosition, func(oldest logstore.ObjectInfo) bool {
		age = min(max(c.config.Repository.store.Clock.EstimateTime().Sub(oldest.LastModified), 0), c.config.Interval)
		return false
	})
	return age
}

// saveEarlyProgress saves the progress of a process that may not live until its first report.
func (c *Checkpointer) saveEarlyProgress(ctx context.Context, id uint64, progress *progressRecord) {
	for delay := firstSaveDelay; delay < c.config.getStallTimeout()/12 && c.config.Scheduler.Sleep(ctx, delay) == nil; delay += firstSaveDelay {
		_ = progress.saveChanges(ctx, c.config.Repository, id) // It fails only when ctx ends.
	}
}

// isOverdue reports whether the chunks in progress were uploaded at less than half of the upload rate.
func (c *Checkpointer) isOverdue(pending catalog.Checkpoint, progress *progressRecord) bool {
	uploadedBytes := Manifest{Files: progress.listFiles()}.GetSize()
	return uploadedBytes > 0 && c.measureAge(pending) > max(2*c.config.estimateUploadTime(uint64(uploadedBytes)), c.config.getStallTimeout())
}

// paceLocalRead follows the checksum of a chunk that needs no upload. Each process
// repeats those, so an overdue upload does not spend its uptime waiting for them.
func (u *upload) paceLocalRead(ctx context.Context, chunk []byte) error {
	if u.isOverdue {
		return ctx.Err()
	}
	return u.limiter.waitFor(ctx, int64(len(chunk))/localReadFactor)
}
