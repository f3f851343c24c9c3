package migrate

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/state"
)

// checkRestoreOrder restores older and then newer, a minute after startTime.
func checkRestoreOrder(t assert.TestingT, name string, older, newer state.Summary) {
	first := computeStartRevision(older, startTime.Add(time.Minute))
	assert.Greater(t, computeStartRevision(newer, startTime.Add(time.Minute+time.Second)), first+100_000, name)
}

func newBackupSummary(revision int64, delay time.Duration) state.Summary {
	return state.Summary{Revision: revision, RequestFloor: startTime.Add(delay).UnixMilli()}
}

func TestLaterRestoreStartsAboveEarlierOne(t *testing.T) {
	imported := computeStartRevision(state.Summary{Revision: 5}, startTime)
	checkRestoreOrder(t, "imported", newBackupSummary(imported, time.Second), newBackupSummary(imported, 16*time.Second))
	checkRestoreOrder(t, "without entries", state.Summary{Revision: 1, RequestFloor: 100}, newBackupSummary(20, 0))
	restored := newBackupSummary(startTime.UnixMicro(), time.Second)
	checkRestoreOrder(t, "restored by release 0.1", restored, restored)
	checkRestoreOrder(t, "with an estimate that lags", newBackupSummary(restored.Revision, -clockResolution), restored)
}

// Every restore that is not refused starts above all earlier ones, with any source and with either clock wrong.
func TestRestoreStartsAboveRestoreThatWasAheadOfTheClock(t *testing.T) {
	random, now := rand.New(rand.NewPCG(1, 0)), startTime.Add(time.Minute)
	sources := []state.Summary{newBackupSummary(5, 0), newBackupSummary(computeClockRevision(startTime), time.Second), newBackupSummary(5e13, 0), newBackupSummary(5e13, 15*time.Second)}
	var issuedRevision int64
	for range 1000 {
		source := sources[random.IntN(len(sources))]
		offset := []time.Duration{0, 50 * time.Second, 10 * time.Minute, -10 * time.Minute}[random.IntN(4)]
		clocks := [2]time.Time{now, now}
		clocks[random.IntN(2)] = now.Add(offset)
		start, err := selectRevisionStart(source, 0, clocks[0], clocks[1])
		if source.Revision == 5e13 || offset.Abs() > time.Minute {
			require.ErrorContains(t, err, "--start-revision")
			continue
		}
		require.NoError(t, err)
		require.Greater(t, start.revision, issuedRevision)
		issuedRevision, now = start.revision+100_000, now.Add(start.delay)
	}
}

func TestRequestedRevisionReplacesClocks(t *testing.T) {
	source := newBackupSummary(5e13, 0)
	start, err := selectRevisionStart(source, 6e13, startTime, startTime.Add(year))
	require.NoError(t, err)
	assert.Equal(t, revisionStart{revision: 6e13}, start)
	for _, requestedRevision := range []int64{-1, source.Revision, revisionLimit} {
		_, err := selectRevisionStart(source, requestedRevision, startTime, startTime)
		assert.ErrorContains(t, err, "--start-revision must be above")
	}
}
