package replay_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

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
	f.requireRevision(45, replay.Point{Time: afterCorrection.Add(2 * time.Hour)})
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
