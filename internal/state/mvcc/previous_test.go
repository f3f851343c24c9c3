package mvcc

import (
	"bytes"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// failingDownload has no value, and fails each fetch of a client while isFailing is set.
type failingDownload struct {
	unfinishedDownload
	isFailing *atomic.Bool
}

func (d failingDownload) IsLocal(Extent) bool { return !d.isFailing.Load() }

func (d failingDownload) Fetch(_ Extent, priority FetchPriority) error {
	if priority != FetchForWriter && d.isFailing.Load() {
		return ErrValueUnavailable
	}
	return nil
}

// A failed fetch must be an error. It may delay an event beyond a compaction, but only that removes its prev_kv.
func TestPreviousValueIsMissingOnlyAfterItsCompaction(t *testing.T) {
	const putCount = 20
	key, isFailing := formatTestKey(0), new(atomic.Bool)
	store := openTestStore(t, Options{Deterministic: true, Partial: failingDownload{isFailing: isFailing}})
	newValue := func(revision int64) []byte { return bytes.Repeat([]byte{byte(revision)}, 5000) }
	var events []Event
	for range putCount {
		events = append(events, commitBatch(t, store, func(batch *Batch) {
			_, err := batch.Put(key, newValue(batch.Stats().Revision+1), 0, false)
			require.NoError(t, err)
		})...)
		require.NoError(t, store.Flush())
	}
	unavailableCount, missingCount := 0, 0
	checkPrevious := func(revision int64, value []byte, err error) {
		switch {
		case errors.Is(err, ErrValueUnavailable):
			unavailableCount++
		case value == nil:
			missingCount++
			require.LessOrEqual(t, revision, store.CompactedRevision(), "error %v", err)
		default:
			require.Equal(t, newValue(revision-1), value)
		}
	}
	for compacted := int64(1); compacted <= store.Revision(); compacted++ {
		compactStore(t, store, compacted)
		for _, fails := range []bool{true, false} {
			isFailing.Store(fails)
			for _, event := range events[1:] {
				revision := event.Kv.ModRevision
				previous, err := store.ReadPrevious(event)
				checkPrevious(revision, previous.GetValue(), err)
				if result, err := store.ReadEvents(EventQuery{Key: key, FromRevision: revision, ToRevision: revision, WithPrevious: true}); err == nil {
					checkPrevious(revision, result.Events[0].PrevKv.GetValue(), nil)
				} else {
					checkPrevious(revision, nil, err)
				}
			}
		}
	}
	require.Positive(t, unavailableCount)
	require.Positive(t, missingCount)
}
