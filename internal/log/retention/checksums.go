package retention

import (
	"context"
	"errors"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/log/logstore"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
)

// trailerConcurrency lets a collector that reads every trailer run at about twice the log's highest rate.
const trailerConcurrency = 128

// collectChecksums returns the checksums of the positions in [start, end). It reads the trailer
// of each entry that GetEntryChecksum does not know.
func (c *Collector) collectChecksums(ctx context.Context, start, end uint64) ([]uint32, error) {
	checksums, isComplete := make([]uint32, end-start), true
	for position := max(start, 1); position < end; position++ {
		if checksum, isKnown := c.config.GetEntryChecksum(position); isKnown {
			checksums[position-start] = checksum
		} else {
			isComplete = false
		}
	}
	if isComplete {
		return checksums, nil
	}
	var unknownEntries []logstore.ObjectInfo
	if err := c.logStore.ScanPositions(ctx, start, end-1, func(object logstore.ObjectInfo) bool {
		if checksums[object.Position-start] == 0 {
			unknownEntries = append(unknownEntries, object)
		}
		return true
	}); err != nil {
		return nil, err
	}
	store := c.getChecksumStore()
	return checksums, scheduler.ForEach(ctx, c.config.Scheduler, len(unknownEntries), trailerConcurrency, func(ctx context.Context, index int) error {
		// The checksum of an unreadable or removed entry stays unknown.
		checksums[unknownEntries[index].Position-start], _ = store.ReadChecksum(ctx, unknownEntries[index])
		return ctx.Err()
	})
}

// getChecksumStore returns a store whose reads wait for the end of an outage, but give up on
// a single object, whatever its error, so that it cannot block the truncation.
func (c *Collector) getChecksumStore() *logstore.Store {
	return c.logStore.WithTimeout(emptyPutTimeout).WithAnyFailureCounted()
}

// putRetirementRecords returns the segments whose records it has stored. It releases the reserve if a full bucket takes none.
func (c *Collector) putRetirementRecords(ctx context.Context, segments []segmentObjects) (retired []segmentObjects, err error) {
	for hasReleased := false; ; hasReleased = true {
		refusals := make([]error, len(segments))
		err = scheduler.ForEach(ctx, c.config.Scheduler, len(segments), putConcurrency, func(ctx context.Context, index int) (err error) {
			refusals[index], err = c.putRetirementRecord(ctx, segments[index])
			return err
		})
		if err != nil {
			return nil, err
		}
		for index, current := range segments {
			if refusals[index] == nil {
				retired = append(retired, current)
			}
		}
		if len(retired) > 0 || hasReleased || !errors.Is(errors.Join(refusals...), objectstore.ErrFull) {
			return retired, nil
		} else if hadReserve, err := c.releaseReserve(ctx); err != nil || !hadReserve {
			return nil, err
		}
	}
}

// putRetirementRecord retires a segment. It keeps the body of an existing record, because the entries
// that a later collector finds may be incomplete, or be from late PUTs. refusal is set
// if the bucket is full, or the store keeps rejecting the PUT.
func (c *Collector) putRetirementRecord(ctx context.Context, current segmentObjects) (refusal, err error) {
	key, body := logstore.FormatRetirementKey(current.segment), current.retirementRecord
	hasRecord := false
	if c.config.GetEntryChecksum != nil && !current.lacksRetirementRecord {
		if existingBody, err := c.getChecksumStore().ReadRetirementRecord(ctx, current.segment); err == nil || errors.Is(err, retry.ErrUnreadable) {
			body, hasRecord = existingBody, err == nil
		} else if !errors.Is(err, objectstore.ErrNotFound) {
			return nil, err
		}
	}
	failureCount := 0
	err = c.putStore.Do(ctx, key, func(ctx context.Context) error {
		err := c.putStore.Store.Put(ctx, key, body)
		if errors.Is(err, objectstore.ErrFull) && hasRecord {
			err = nil
		} else if errors.Is(err, objectstore.ErrFull) {
			err = c.createEmptyRecord(ctx, key)
		}
		if refusal = err; errors.Is(err, objectstore.ErrFull) {
			return nil // The caller may be able to free checkpoints meanwhile.
		}
		if errors.Is(err, objectstore.ErrAccessDenied) || errors.Is(err, objectstore.ErrInternal) {
			if failureCount++; failureCount == maxRetirementRecordFailures {
				c.config.Logger.Warn("keeping the entries of a segment, because the store rejects its retirement record", "key", key, "error", err)
				return nil
			}
		}
		return err
	})
	return refusal, err
}

// createEmptyRecord gives up a segment's checksums, because a full bucket may still accept an empty object.
func (c *Collector) createEmptyRecord(ctx context.Context, key string) error {
	if err := c.putStore.Store.Create(ctx, key, nil); !errors.Is(err, objectstore.ErrExists) {
		return err
	}
	return nil
}
