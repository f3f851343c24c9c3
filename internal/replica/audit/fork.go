package audit

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/log/logstore"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
	"github.com/nilvane/tailrace/internal/replica/checkpoint"
	"github.com/nilvane/tailrace/internal/state"
)

// A copy of a prefix keeps the cluster ID, so its checkpoints and data directories
// pass every other check. This file finds those that belong to another history than the log's.

const (
	// maxTimestampLag bounds how far below the log's date a claimant's timestamp normally is.
	maxTimestampLag = 10 * time.Second
	// maxDateEntryCount bounds the entries that are searched for the one that set a state's date.
	maxDateEntryCount = 1024
	lastEntryTimeout  = 5 * time.Second
)

// CheckCheckpointEntry returns an *objectstore.ContradictionError if the log holds another
// entry than the last one in the checkpoint of manifest. Either of the two may be the foreign one.
func CheckCheckpointEntry(ctx context.Context, store *logstore.Store, manifest checkpoint.Manifest) error {
	if manifest.EntryChecksum == 0 {
		return nil
	}
	object, err := store.ReadEntry(ctx, manifest.Position)
	if !object.IsDecoded() || object.Entry.Checksum == manifest.EntryChecksum {
		return retry.IgnoreUnreadable(err) // The checkpoint may be the only way past that entry.
	}
	// A late PUT may have written the position again after its truncation.
	if isRetired, err := store.IsRetired(ctx, manifest.Position); err != nil || isRetired {
		return err
	}
	return &objectstore.ContradictionError{Key: checkpoint.FormatVerifiedKey(manifest.ID), Evidence: fmt.Sprintf(
		"ends with an entry with checksum %08x, but %s has %08x (one of them is from a copy of this prefix)",
		manifest.EntryChecksum, logformat.FormatName(manifest.Position), object.Entry.Checksum)}
}

// IsForeignState reports whether machine may be from another history than the log's.
func (a *Auditor) IsForeignState(ctx context.Context, machine *state.Machine) (bool, error) {
	check := forkCheck{a.config.Scheduler, a.config.LogStore, machine}
	// A power loss leaves checksums of earlier positions. Only release 0.1 leaves none, and no owner.
	if machine.Position() > a.config.Applied.GetLastPosition() && !a.config.Directory.HasOwner() {
		return check.hasForeignHistory(ctx)
	}
	return check.lacksLastEntry(ctx)
}

// forkCheck compares the log with machine, which applies nothing meanwhile.
type forkCheck struct {
	scheduler scheduler.Scheduler
	logStore  *logstore.Store
	machine   *state.Machine
}

// hasForeignHistory reports whether no entry up to the state's position has set the state's date, or the state
// lacks a batch of one of the last entries, which tells forks apart within the date's resolution of a second. That
// identifies the history of a state whose checksums are unknown, as after release 0.1.
// A wrong date of the store can cause true too, so it justifies a restore and not a stop.
func (c *forkCheck) hasForeignHistory(ctx context.Context) (bool, error) {
	date, lastPosition := c.machine.Date(), c.machine.Position()
	// hasLaggingEntry makes the state foreign, unless an earlier entry explains the lag.
	var hasLaggingEntry bool
	for readCount := uint64(0); readCount < min(lastPosition, maxDateEntryCount); {
		// The last entry usually decides.
		entries := make([]logformat.Entry, min(readCount+1, readConcurrency, lastPosition-readCount))
		if err := scheduler.ForEach(ctx, c.scheduler, len(entries), len(entries), func(ctx context.Context, index int) error {
			object, err := c.logStore.ReadEntry(ctx, lastPosition-readCount-uint64(index))
			if object.IsDecoded() {
				entries[index] = object.Entry
			}
			return err
		}); err != nil {
			return false, err
		}
		for _, entry := range entries {
			isLagging := entry.Timestamp < date-maxTimestampLag.Milliseconds()
			switch {
			case slices.ContainsFunc(entry.Batches, c.lacksBatch):
				isRetired, err := c.logStore.IsRetired(ctx, entry.Position)
				return !isRetired, err
			case entry.Position == 0: // An unreadable entry is no evidence.
				return hasLaggingEntry, nil
			case entry.Timestamp == date:
				return false, nil
			case entry.IsStray():
			case isLagging && slices.ContainsFunc(entry.Batches, c.hasBatch): // The store's date was ahead and has been corrected.
				return false, nil
			case entry.Timestamp > date, isLagging:
				isRetired, err := c.logStore.IsRetired(ctx, entry.Position)
				if err != nil || isRetired || !isLagging || slices.ContainsFunc(entry.Batches, hasPayload) {
					return !isRetired, err
				}
				hasLaggingEntry = true
			}
		}
		readCount += uint64(len(entries))
	}
	return hasLaggingEntry || lastPosition > 0 && lastPosition <= maxDateEntryCount, nil
}

// lacksLastEntry reports whether the state cannot have applied the entry at its position. The checksums
// do not show that, because they are outside the database. No date can cause true: apply records
// each batch of that entry that has not expired at the state's log time.
func (c *forkCheck) lacksLastEntry(ctx context.Context) (bool, error) {
	// An entry that the store does not return is no evidence, and must not block a start.
	readCtx, cancel := c.scheduler.WithTimeout(ctx, lastEntryTimeout)
	defer cancel()
	object, _ := c.logStore.ReadEntry(readCtx, c.machine.Position())
	if !object.IsDecoded() || !slices.ContainsFunc(object.Entry.Batches, c.lacksBatch) {
		return false, ctx.Err()
	}
	// A late PUT may have written the position again after its truncation.
	isRetired, err := c.logStore.MayBeRemoved(ctx, object.Entry.Position)
	return err == nil && !isRetired, retry.IgnoreUnreadable(err)
}

func (c *forkCheck) lacksBatch(batch logformat.Batch) bool {
	return len(batch.Payload) > 0 && c.machine.LacksBatch(batch.ID.Incarnation, batch.ID.Sequence, batch.ExpiresAt)
}

// hasBatch reports whether the state has applied batch. Like lacksBatch, it is false for an expired one.
func (c *forkCheck) hasBatch(batch logformat.Batch) bool {
	return hasPayload(batch) && batch.ExpiresAt >= c.machine.LogTime() && !c.lacksBatch(batch)
}

func hasPayload(batch logformat.Batch) bool { return len(batch.Payload) > 0 }
