package state

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestOriginsAreIncompleteBeforeOpenAndBeyondTheMemoryLimit(t *testing.T) {
	h := newHarness(t)
	h.requireApplied(newPutCommand("a", "", 0))
	h.restart()
	h.advanceTime(time.Second)
	h.requireApplied(newGrantCommand(1), newPutCommand("b", "", 0))
	_, isComplete := h.ListOrigins(1, startTime-1, 10)
	assert.False(t, isComplete)
	for afterRevision, afterDate := range map[int64]int64{2: 0, 0: startTime} {
		entries, isComplete := h.ListOrigins(afterRevision, afterDate, 10)
		require.True(t, isComplete)
		require.Len(t, entries, 1)
		indexes, err := entries[0].ListCommands()
		require.NoError(t, err)
		assert.Equal(t, []CommandIndex{{Command: 1}}, indexes)
	}

	h.applier.origins.add(Origins{Date: h.now, BaseRevision: 3, LastRevision: 4, RevisionCounts: make([]byte, maxOriginBytes)})
	_, isComplete = h.ListOrigins(2, 0, 10)
	assert.False(t, isComplete)
}

func FuzzOriginsListCommands(f *testing.F) {
	f.Add([]byte{0, 3, 1, 0, 2}, uint16(3))
	f.Add([]byte{1, math.MaxUint8, math.MaxUint8, math.MaxUint8, 1}, uint16(1))
	f.Fuzz(func(t *testing.T, counts []byte, revisionCount uint16) {
		if indexes, err := (Origins{LastRevision: int64(revisionCount), RevisionCounts: counts}).ListCommands(); err == nil {
			require.Len(t, indexes, int(revisionCount))
		}
	})
}
