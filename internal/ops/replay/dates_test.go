package replay_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/ops/inspect"
	"github.com/nilvane/tailrace/internal/ops/replay"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/state/command/commandtest"
)

func TestTimeAfterDateJumpIsRefused(t *testing.T) {
	t.Parallel()
	f := newFixture(t, command.DefaultSettings())
	f.appendPuts(3)
	beforeJump := f.now
	f.now = f.now.Add(time.Hour)
	f.appendPuts(40)
	f.now = f.now.Add(-time.Hour)
	correction := f.newBatch(command.Command{TimeCorrection: &command.TimeCorrection{Offset: time.Hour.Milliseconds(), AheadSince: f.now.UnixMilli()}})
	correction.ExpiresAt += time.Hour.Milliseconds()
	f.appendEntry(correction)
	appendCorrectedPuts := func(count int) {
		for range count {
			batch := f.newBatch(command.Command{Put: commandtest.NewPut("key", "", 0)})
			batch.ExpiresAt += time.Hour.Milliseconds()
			f.appendEntry(batch)
		}
	}
	appendCorrectedPuts(1)
	afterCorrection := f.now
	f.now = f.now.Add(10 * time.Hour)
	appendCorrectedPuts(30)

	f.requireRevision(3, replay.Point{Time: beforeJump.Add(-time.Second)})
	_, err := f.replayTo(replay.Point{Time: afterCorrection})
	assert.ErrorContains(t, err, "between revisions 4 and 45")
	// The same log results if the higher dates were right, and the date of revision 45 was three hours behind.
	_, err = f.replayTo(replay.Point{Time: afterCorrection.Add(2 * time.Hour)})
	assert.ErrorContains(t, err, "between revisions 44 and 45")
	f.requireRevision(46, replay.Point{Time: afterCorrection.Add(10*time.Hour + time.Second)})
}

func TestHistoryHasFirstChangesOfWindowBelowFeatureVersion3(t *testing.T) {
	t.Parallel()
	settings := command.FallbackSettings()
	f := newFixture(t, settings)
	since := f.now
	f.appendPuts(segmentSize)
	f.uploadCheckpoint()
	f.retireFirstSegment()
	f.appendPuts(2)
	assert.Equal(t, []string{"put key@10", "put key@11"}, f.listChanges(since))
}

// appendLateEntry appends an entry whose batch is still valid after a correction of an hour.
func (f *fixture) appendLateEntry(appended command.Command) {
	batch := f.newBatch(appended)
	batch.ExpiresAt += time.Hour.Milliseconds()
	f.appendEntry(batch)
}

func (f *fixture) listEntryPositions(filter replay.Filter) (positions []uint64) {
	assert.NoError(f.t, (&inspect.Bucket{Source: f.Source}).ListEntries(f.t.Context(), inspect.LogQuery{Filter: filter, Count: 1000}, func(entry inspect.Entry) error {
		positions = append(positions, entry.Position)
		return nil
	}))
	return positions
}

func TestTimeBeforeLowDatesOmitsNothing(t *testing.T) {
	t.Parallel()
	for _, hasCheckpoint := range []bool{false, true} {
		f, put := newFixture(t, command.DefaultSettings()), command.Command{Put: commandtest.NewPut("key", "", 0)}
		f.appendPuts(2)
		instant := f.now
		f.appendPuts(2)
		f.now = f.now.Add(-time.Hour)
		f.appendLateEntry(command.Command{TimeCorrection: &command.TimeCorrection{Offset: time.Hour.Milliseconds(), AheadSince: f.now.UnixMilli()}})
		for range 20 {
			f.appendLateEntry(put)
		}
		if hasCheckpoint {
			f.uploadCheckpoint()
		}
		checkTimeOfLowDates := func() {
			// At this time, the date was behind and the revision was 12.
			point := replay.Point{Time: instant.Add(10 * time.Second)}
			_, err := f.replayTo(point)
			assert.ErrorContains(t, err, "between revisions 5 and 25")
			assert.Len(t, f.listChanges(point.Time), int(f.reference.Revision())-5)
		}
		checkTimeOfLowDates()
		assert.ErrorIs(t, f.CheckDateAfterLog(t.Context(), instant.Add(10*time.Second).UnixMilli()), replay.ErrAmbiguousTime)
		f.now = f.now.Add(time.Hour)
		f.appendLateEntry(put)
		f.requireRevision(26, replay.Point{Time: f.now})

		assert.Len(t, f.listChanges(instant), 23)
		_, err := f.replayTo(replay.Point{Time: instant})
		assert.ErrorContains(t, err, "3 if the lower dates were wrong, and 25 if the higher ones were")
		assert.ErrorIs(t, f.CheckDate(t.Context(), instant, f.reference.Position(), f.now.UnixMilli()), replay.ErrAmbiguousTime)
		assert.Len(t, f.listEntryPositions(replay.Filter{Since: instant}), 24)

		checkTimeOfLowDates()
	}
}

func TestLogContinuesAfterDateJump(t *testing.T) {
	t.Parallel()
	f := newFixture(t, command.DefaultSettings())
	since := f.now
	f.appendPuts(1)
	f.now = f.now.Add(time.Hour)
	f.appendPuts(2)
	f.now = f.now.Add(-time.Hour)
	f.appendPuts(2)
	until := f.now
	f.appendPuts(2)
	assert.Equal(t, []uint64{1, 2, 3, 4, 5}, f.listEntryPositions(replay.Filter{Since: since, Until: until}))
}

func TestDelayedClaimMakesNoTimeAmbiguous(t *testing.T) {
	t.Parallel()
	f := newFixture(t, command.DefaultSettings())
	f.appendPuts(3)
	pipelined := f.encodeEntryAfter(5, 3, f.newBatch(command.Command{Put: commandtest.NewPut("key", "", 0)}))
	f.now = f.now.Add(7 * time.Second)
	f.appendPuts(1)
	assert.NoError(t, f.bucket.Put(t.Context(), logformat.FormatKey(5), pipelined))
	f.requireRevision(6, replay.Point{Time: f.now.Add(time.Minute)})
}
