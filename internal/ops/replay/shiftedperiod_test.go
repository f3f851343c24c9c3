package replay_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/nilvane/tailrace/internal/ops/replay"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/state/command/commandtest"
)

// newShiftedFixture writes one put a second from startTime on: 10 with the right date, putCount with dateError, and 60 with the right date.
func newShiftedFixture(t *testing.T, dateError time.Duration, putCount int) (f *fixture, startTime time.Time) {
	f = newFixture(t, command.DefaultSettings())
	startTime = f.now
	appendAfterStep := func(step time.Duration, count int) {
		f.now = f.now.Add(step)
		for range count {
			f.appendLateEntry(command.Command{Put: commandtest.NewPut("key", "", 0)})
		}
	}
	appendAfterStep(0, 10)
	appendAfterStep(dateError, putCount)
	appendAfterStep(-dateError, 60)
	return f, startTime
}

func TestTimeWithinPeriodLongerThanItsDateErrorIsRefused(t *testing.T) {
	t.Parallel()
	for _, dateError := range []time.Duration{30 * time.Second, -30 * time.Second} {
		f, startTime := newShiftedFixture(t, dateError, 120)
		for _, position := range []uint64{20, 70, 120} {
			instant := startTime.Add(time.Duration(position) * time.Second)
			revision, err := f.replayTo(replay.Point{Time: instant})
			assert.ErrorIs(t, err, replay.ErrAmbiguousTime, "error %v, position %d, revision %d", dateError, position, revision)
			assert.GreaterOrEqual(t, uint64(len(f.listChanges(instant))), f.reference.Position()-position, "error %v, position %d", dateError, position)
		}
		assert.ErrorIs(t, f.CheckDate(t.Context(), startTime.Add(69*time.Second+dateError), 70, startTime.Add(70*time.Second+dateError).UnixMilli()), replay.ErrAmbiguousTime)
		f.requireRevision(171, replay.Point{Time: startTime.Add(170 * time.Second)})
		if dateError > 0 {
			f.requireRevision(6, replay.Point{Time: startTime.Add(5 * time.Second)})
		}
	}
}

func TestTimeAtEndOfShiftedPeriodIsRefusedBeforeEntriesWithoutChanges(t *testing.T) {
	t.Parallel()
	for _, dateError := range []time.Duration{-30 * time.Second, 0} {
		f, startTime := newShiftedFixture(t, dateError, 120)
		// The period ends at position 130. The members name position 180 as the next change, or none.
		instant := startTime.Add(115 * time.Second)
		for _, err := range []error{
			f.CheckDate(t.Context(), instant, 180, startTime.Add(180*time.Second).UnixMilli()),
			f.CheckDateAfterLog(t.Context(), instant.UnixMilli()),
		} {
			if dateError == 0 {
				assert.NoError(t, err)
			} else {
				assert.ErrorIs(t, err, replay.ErrAmbiguousTime)
			}
		}
	}
}
