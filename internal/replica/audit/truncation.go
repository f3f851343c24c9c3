package audit

import (
	"context"
	"slices"

	"github.com/nilvane/tailrace/internal/log/logstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
	"github.com/nilvane/tailrace/internal/replica/datadir"
)

// ClassifyTruncatedState returns the verdict on a state at position, which is behind the truncation. It also compares
// the last retired position that this member applied, which is higher if a kill took the unflushed end of the state.
func (a *Auditor) ClassifyTruncatedState(ctx context.Context, position uint64) (datadir.Verdict, error) {
	lastPosition := a.config.Applied.GetLastPosition()
	// One marker must not block the restore, which keeps the state as unconfirmed.
	store := a.config.LogStore.WithAnyFailureCounted()
	result, err := a.compareRetiredEntry(ctx, store, position)
	if err != nil || result == datadir.Diverged || lastPosition <= position {
		return result, err
	}
	retiredCount, err := a.config.LogStore.CountRetiredSegments(ctx)
	retiredEnd := retiredCount * a.config.LogStore.SegmentSize()
	if err != nil || retiredEnd <= position+1 {
		return result, err
	}
	if laterResult, err := a.compareRetiredEntry(ctx, store, min(lastPosition, retiredEnd-1)); err != nil || laterResult != datadir.Unconfirmed {
		return laterResult, err
	}
	return result, nil
}

// compareRetiredEntry compares the entry that this member applied at position with its retirement marker.
// The last checksum up to position that both know can contradict it, but only that of position confirms it.
func (a *Auditor) compareRetiredEntry(ctx context.Context, store *logstore.Store, position uint64) (datadir.Verdict, error) {
	if position == 0 {
		return datadir.Confirmed, nil
	}
	size := a.config.LogStore.SegmentSize()
	checksums, err := store.ReadRetiredChecksums(ctx, position/size)
	if retry.IgnoreUnreadable(err) != nil {
		return datadir.Unconfirmed, err
	}
	for offset, retiredChecksum := range slices.Backward(checksums) {
		comparedPosition := position/size*size + uint64(offset)
		appliedChecksum, isKnown := a.config.Applied.GetChecksum(comparedPosition)
		if comparedPosition > position || !isKnown || retiredChecksum == 0 {
			continue
		}
		if appliedChecksum == retiredChecksum && comparedPosition == position {
			return datadir.Confirmed, nil
		}
		if appliedChecksum != retiredChecksum {
			if isStored, err := a.isAppliedEntryStored(ctx, store, comparedPosition); err != nil || !isStored {
				return datadir.Diverged, err
			}
		}
		break
	}
	if isStored, err := a.isAppliedEntryStored(ctx, store, position); err != nil || !isStored {
		return datadir.Unconfirmed, err
	}
	return datadir.Confirmed, nil
}

// isAppliedEntryStored reports whether position still holds the entry that this member applied, as it does below a stray marker.
func (a *Auditor) isAppliedEntryStored(ctx context.Context, store *logstore.Store, position uint64) (bool, error) {
	checksum, isKnown := a.config.Applied.GetChecksum(position)
	if !isKnown {
		return false, nil
	}
	object, err := store.ReadEntry(ctx, position)
	return object.IsDecoded() && object.Entry.Checksum == checksum, retry.IgnoreUnreadable(err)
}
