package state

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/state/command/commandtest"
)

const dateJump = 8 * time.Hour

func (h *harness) putWithIDAt(timestamp int64) error {
	return h.applyCommand(command.Command{RequestID: commandtest.FormatUUIDv7(timestamp, 1), Put: newPut("k", "", 0)}).Err
}

// jumpDate applies one entry with a date that is distance ahead.
func (h *harness) jumpDate(distance time.Duration) {
	h.advanceTime(distance)
	h.now -= distance.Milliseconds()
}

func (h *harness) correctTime() {
	h.requireApplied(command.Command{TimeCorrection: &command.TimeCorrection{Offset: h.LogTime() - h.now, AheadSince: h.now}})
}

func (h *harness) enableTimeCorrections() {
	h.updateSettings(func(settings *command.Settings) { settings.FeatureVersion = command.FeatureBoundedApply })
	h.advanceTime(time.Second)
}

func TestTimeCorrectionAcceptsNewIDsAndRevivesNothing(t *testing.T) {
	h := newHarnessAtVersion(t, 1)
	h.enableTimeCorrections()
	oldTime, fastClockTime := h.now, h.now+(5*time.Minute).Milliseconds()
	require.NoError(t, h.putWithIDAt(oldTime))
	require.NoError(t, h.putWithIDAt(fastClockTime))
	oldBatch := Batch{Incarnation: 2, ExpiresAt: h.now + 30_000, Commands: []command.Command{newPutCommand("batch", "", 0)}, NeedsResults: true}
	require.Equal(t, BatchApplied, h.applyBatches(oldBatch)[0].Status)

	for round := range 2 {
		h.jumpDate(dateJump)
		h.requireApplied(command.Command{RequestID: fmt.Sprint("stored at the wrong date ", round), Put: newPut("k", "", 0)})
		h.jumpDate(2 * dateJump)
		h.now += time.Second.Milliseconds()
		require.Equal(t, ErrRequestIDTooOld, h.putWithIDAt(h.now))
		h.correctTime()
		h.restart()
		assert.NoError(t, h.putWithIDAt(h.now))
		assert.Equal(t, ErrRequestIDTooOld, h.putWithIDAt(oldTime))
		assert.Equal(t, ErrRequestIDTooOld, h.putWithIDAt(fastClockTime))
		assert.Equal(t, BatchExpired, h.applyBatches(oldBatch)[0].Status)
	}

	logTime := h.LogTime()
	h.advanceTime(7 * 24 * time.Hour)
	assert.Equal(t, logTime+(7*24*time.Hour).Milliseconds(), h.LogTime())
	assert.NoError(t, h.putWithIDAt(h.now), "the first write after an idle week")
}

func TestTimeCorrectionOfAnOlderFeatureVersionRefusesOneWindow(t *testing.T) {
	h := newHarnessAtVersion(t, 1)
	fastClockTime := h.now + RequestWindow.Milliseconds() - 1
	require.NoError(t, h.putWithIDAt(fastClockTime))
	h.jumpDate(dateJump)
	h.correctTime()
	require.Zero(t, h.applier.calendar.timeOffset, "below the feature version")

	h.enableTimeCorrections()
	h.correctTime()
	assert.Equal(t, ErrRequestIDTooOld, h.putWithIDAt(fastClockTime))
	h.advanceTime(RequestWindow)
	assert.NoError(t, h.putWithIDAt(h.now))
}

func TestEvictedSpansStayBoundedAndCoverEveryBucket(t *testing.T) {
	var dates calendar
	const spanCount, distance = 3 * maxTimeSpanCount, 2 * maxMergedGapMillis
	for index := range int64(spanCount) {
		start := index * 7 % spanCount * distance
		dates.evictedSpans = addLegacySpan(dates.evictedSpans, timeSpan{start: start, end: start + bucketMillis})
	}
	assert.Len(t, dates.evictedSpans, maxTimeSpanCount)
	for index := range int64(spanCount) {
		assert.True(t, dates.mayHaveEvicted(index*distance))
	}
	assert.False(t, dates.mayHaveEvicted((spanCount-1)*distance-1))
}
