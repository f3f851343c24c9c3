package recovery

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/log/logstore"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
	"github.com/nilvane/tailrace/internal/replica/checkpoint"
	"github.com/nilvane/tailrace/internal/state/command"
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
func CheckCheckpointEntry(ctx context.Context, store retry.Store, identity cluster.Identity, manifest checkpoint.Manifest) error {
	return checkCheckpointEntry(ctx, logstore.New(store, identity), manifest)
}

// checkCheckpointEntry returns an *objectstore.ContradictionError if the log holds another
// entry than the last one in the checkpoint of manifest. Either of the two may be the foreign one.
func checkCheckpointEntry(ctx context.Context, store *logstore.Store, manifest checkpoint.Manifest) error {
	if manifest.EntryChecksum == 0 {
		return nil
	}
	object, err := store.ReadEntry(ctx, manifest.Position)
	if !object.IsDecoded() || object.Entry.Checksum == manifest.EntryChecksum {
		return ignoreUnreadable(err) // The checkpoint may be the only way past that entry.
	}
	// A late PUT may have written the position again after its truncation.
	if isRetired, err := store.IsRetired(ctx, manifest.Position); err != nil || isRetired {
		return err
	}
	return &objectstore.ContradictionError{Key: checkpoint.FormatVerifiedKey(manifest.ID), Evidence: fmt.Sprintf(
		"ends with an entry with checksum %08x, but %s has %08x (one of them is from a copy of this prefix)",
		manifest.EntryChecksum, logformat.FormatName(manifest.Position), object.Entry.Checksum)}
}

// compareRetiredEntry compares the entry that this member applied at position with its retirement marker.
// The last checksum up to position that both know can contradict it, but only that of position confirms it.
func (m *Manager) compareRetiredEntry(ctx context.Context, store *logstore.Store, position uint64) (verdict, error) {
	if position == 0 {
		return confirmed, nil
	}
	size := m.logStore.SegmentSize()
	checksums, err := store.ReadRetiredChecksums(ctx, position/size)
	if ignoreUnreadable(err) != nil {
		return unconfirmed, err
	}
	for offset, retiredChecksum := range slices.Backward(checksums) {
		comparedPosition := position/size*size + uint64(offset)
		appliedChecksum, isKnown := m.applied.getChecksum(comparedPosition)
		if comparedPosition > position || !isKnown || retiredChecksum == 0 {
			continue
		}
		if appliedChecksum == retiredChecksum && comparedPosition == position {
			return confirmed, nil
		}
		if appliedChecksum != retiredChecksum {
			if isStored, err := m.isAppliedEntryStored(ctx, store, comparedPosition); err != nil || !isStored {
				return diverged, err
			}
		}
		break
	}
	if isStored, err := m.isAppliedEntryStored(ctx, store, position); err != nil || !isStored {
		return unconfirmed, err
	}
	return confirmed, nil
}

// isAppliedEntryStored reports whether position still holds the entry that this member applied, as it does below a stray marker.
func (m *Manager) isAppliedEntryStored(ctx context.Context, store *logstore.Store, position uint64) (bool, error) {
	checksum, isKnown := m.applied.getChecksum(position)
	if !isKnown {
		return false, nil
	}
	object, err := store.ReadEntry(ctx, position)
	return object.IsDecoded() && object.Entry.Checksum == checksum, ignoreUnreadable(err)
}

// classifyTruncatedState returns the verdict on a state at position, which is behind the truncation. It also compares
// the last retired position that this member applied, which is higher if a kill took the unflushed end of the state.
func (m *Manager) classifyTruncatedState(ctx context.Context, position uint64) (verdict, error) {
	lastPosition := m.applied.getLastPosition()
	// One marker must not block the restore, which keeps the state as unconfirmed.
	store := m.logStore.WithAnyFailureCounted()
	result, err := m.compareRetiredEntry(ctx, store, position)
	if err != nil || result == diverged || lastPosition <= position {
		return result, err
	}
	retiredCount, err := m.logStore.CountRetiredSegments(ctx)
	retiredEnd := retiredCount * m.logStore.SegmentSize()
	if err != nil || retiredEnd <= position+1 {
		return result, err
	}
	if laterResult, err := m.compareRetiredEntry(ctx, store, min(lastPosition, retiredEnd-1)); err != nil || laterResult != unconfirmed {
		return laterResult, err
	}
	return result, nil
}

// getManifestChecksum implements checkpoint.Config.GetEntryChecksum.
func (m *Manager) getManifestChecksum(position uint64) uint32 {
	checksum, isKnown := m.applied.getChecksum(position)
	if !isKnown || m.machine.Settings().FeatureVersion < command.FeatureBoundedApply {
		return 0
	}
	return checksum
}

// hasForeignHistory reports whether no entry up to the state's position has set the state's date, or the state
// lacks a batch of one of the last entries, which tells forks apart within the date's resolution of a second. That
// identifies the history of a state whose checksums are unknown, as after release 0.1.
// A wrong date of the store can cause true too, so it justifies a restore and not a stop.
func (m *Manager) hasForeignHistory(ctx context.Context) (bool, error) {
	date, lastPosition := m.machine.Date(), m.machine.Position()
	// hasLaggingEntry makes the state foreign, unless an earlier entry explains the lag.
	var hasLaggingEntry bool
	for readCount := uint64(0); readCount < min(lastPosition, maxDateEntryCount); {
		// The last entry usually decides.
		entries := make([]logformat.Entry, min(readCount+1, replayWindow, lastPosition-readCount))
		if err := scheduler.ForEach(ctx, m.config.Scheduler, len(entries), len(entries), func(ctx context.Context, index int) error {
			object, err := m.logStore.ReadEntry(ctx, lastPosition-readCount-uint64(index))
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
			case slices.ContainsFunc(entry.Batches, m.lacksBatch):
				isRetired, err := m.logStore.IsRetired(ctx, entry.Position)
				return !isRetired, err
			case entry.Position == 0: // An unreadable entry is no evidence.
				return hasLaggingEntry, nil
			case entry.Timestamp == date:
				return false, nil
			case entry.IsStray():
			case isLagging && slices.ContainsFunc(entry.Batches, m.hasBatch): // The store's date was ahead and has been corrected.
				return false, nil
			case entry.Timestamp > date, isLagging:
				isRetired, err := m.logStore.IsRetired(ctx, entry.Position)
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
func (m *Manager) lacksLastEntry(ctx context.Context) (bool, error) {
	// An entry that the store does not return is no evidence, and must not block a start.
	readCtx, cancel := m.config.Scheduler.WithTimeout(ctx, lastEntryTimeout)
	defer cancel()
	object, _ := m.logStore.ReadEntry(readCtx, m.machine.Position())
	if !object.IsDecoded() || !slices.ContainsFunc(object.Entry.Batches, m.lacksBatch) {
		return false, ctx.Err()
	}
	// A late PUT may have written the position again after its truncation.
	isRetired, err := m.logStore.IsRetired(ctx, object.Entry.Position)
	return err == nil && !isRetired, ignoreUnreadable(err)
}

func (m *Manager) lacksBatch(batch logformat.Batch) bool {
	return len(batch.Payload) > 0 && m.machine.LacksBatch(batch.ID.Incarnation, batch.ID.Sequence, batch.ExpiresAt)
}

// hasBatch reports whether the state has applied batch. Like lacksBatch, it is false for an expired one.
func (m *Manager) hasBatch(batch logformat.Batch) bool {
	return hasPayload(batch) && batch.ExpiresAt >= m.machine.LogTime() && !m.lacksBatch(batch)
}

func hasPayload(batch logformat.Batch) bool { return len(batch.Payload) > 0 }

// discardForeignState has the open state restored, and kept as a diverged one, if it may be from another history.
func (m *Manager) discardForeignState(ctx context.Context) error {
	if m.machine == nil || m.machine.Position() == 0 {
		return nil
	}
	checkHistory := m.lacksLastEntry
	// A power loss leaves checksums of earlier positions. Only release 0.1 leaves none, and no owner.
	if m.machine.Position() > m.applied.getLastPosition() && !m.directory.contains(ownerName) {
		checkHistory = m.hasForeignHistory
	}
	if isForeign, err := checkHistory(ctx); err != nil || !isForeign {
		return err
	}
	m.config.Logger.Warn("restoring, because the log does not confirm the local state, which may be from a copy of this prefix", "position", m.machine.Position())
	err := m.directory.requireRestoreFrom(getReplayBaseID(m.machine.Catalog()))
	m.closeState()
	m.wasRestoreForced = true
	return err
}
