package replay_test

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/ops/replay"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/state/command/commandtest"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

// clockErrors are how far the dates of an entry are ahead of the true time.
type clockErrors struct{ claimant, store, host time.Duration }

func newStoreError(lead time.Duration) clockErrors { return clockErrors{claimant: lead, store: lead} }

// appendPutsWithClocks appends one put a second, each with a reading. f.now is the true time.
func (f *fixture) appendPutsWithClocks(count int, leads clockErrors) {
	for range count {
		trueTime := f.now.Add(time.Second)
		batch := f.newBatch(command.Command{Put: commandtest.NewPut("key", "", 0), Clocks: &command.ClockReading{
			StoreDate: trueTime.Add(leads.store).UnixMilli(), HostDate: trueTime.Add(leads.host).UnixMilli(),
		}})
		f.now = f.now.Add(leads.claimant)
		batch.ExpiresAt = f.reference.GetLogTime(f.now.Add(time.Second).UnixMilli())
		f.appendEntry(batch)
		f.now = trueTime
	}
}

func TestTimeBeforeLowDateOfIdleClusterOmitsItsChange(t *testing.T) {
	t.Parallel()
	f := newFixture(t, command.DefaultSettings())
	f.appendPutsWithClocks(1, clockErrors{})
	instant := f.now.Add(15 * time.Minute)
	f.now = f.now.Add(20 * time.Minute)
	f.appendPutsWithClocks(1, newStoreError(-10*time.Minute))
	_, err := f.replayTo(replay.Point{Time: instant})
	assert.ErrorContains(t, err, "between revisions 2 and 3")
	assert.Equal(t, []string{"put key@3"}, f.listChanges(instant))
}

func TestTimeFarFromSmallDateDecreaseIsRefused(t *testing.T) {
	t.Parallel()
	f := newFixture(t, command.DefaultSettings())
	instant := f.now.Add(30 * time.Second)
	f.appendPutsWithClocks(10, clockErrors{})
	f.appendPutsWithClocks(200, newStoreError(10*time.Second))
	f.appendPutsWithClocks(60, clockErrors{})
	_, err := f.replayTo(replay.Point{Time: instant})
	assert.ErrorContains(t, err, "between revisions 21 and 31")
}

func TestTimeOutsideADateJumpSelectsItsState(t *testing.T) {
	t.Parallel()
	for _, jump := range []time.Duration{time.Hour, -time.Hour} {
		f := newFixture(t, command.DefaultSettings())
		startTime := f.now
		for _, lead := range []time.Duration{0, jump, 0} {
			f.appendPutsWithClocks(10, newStoreError(lead))
		}
		f.requireRevision(6, replay.Point{Time: startTime.Add(5 * time.Second)})
		f.requireRevision(26, replay.Point{Time: startTime.Add(25 * time.Second)})
	}
}

func TestHostClockThatWasAlwaysAheadOmitsNoChange(t *testing.T) {
	t.Parallel()
	f := newFixture(t, command.DefaultSettings())
	f.appendPutsWithClocks(segmentSize, clockErrors{host: time.Hour})
	f.uploadCheckpoint()
	f.retireFirstSegment()
	f.appendPutsWithClocks(2, clockErrors{host: time.Hour})
	_, err := f.replayTo(replay.Point{Time: f.now})
	assert.ErrorContains(t, err, "between the start of the recovery window and revision 11")
	assert.Equal(t, []string{"put key@10", "put key@11"}, f.listChanges(f.now))
}

func TestTimeSelectsTheRightStateOrNamesItsBounds(t *testing.T) {
	t.Parallel()
	const periodCount, periodLength = 6, 20
	boundsPattern := regexp.MustCompile(`between revisions (\d+) and (\d+)`)
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f, random := newFixture(t, command.DefaultSettings()), rand.New(rand.NewPCG(seed, 0))
			startTime := f.now
			for period := range uint64(periodCount) {
				lead := []time.Duration{-time.Hour, -15 * time.Second, 15 * time.Second, time.Hour}[random.IntN(4)]
				f.appendPutsWithClocks(periodLength, []clockErrors{{}, newStoreError(lead), {claimant: lead}, {store: lead}, {host: lead}}[random.IntN(5)])
				if period == seed%periodCount {
					f.uploadCheckpoint()
				}
			}
			for position := 3; position < periodCount*periodLength; position += 9 {
				instant, expected := startTime.Add(time.Duration(position)*time.Second), position+1
				assert.GreaterOrEqual(t, len(f.listChanges(instant)), periodCount*periodLength-position)
				revision, err := f.replayTo(replay.Point{Time: instant})
				if err == nil {
					assert.EqualValues(t, expected, revision)
					continue
				}
				bounds := boundsPattern.FindStringSubmatch(err.Error())
				require.NotNil(t, bounds, err)
				assert.LessOrEqual(t, testassert.RequireOK(strconv.Atoi(bounds[1]))(t), expected, err)
				assert.GreaterOrEqual(t, testassert.RequireOK(strconv.Atoi(bounds[2]))(t), expected, err)
			}
		})
	}
}
