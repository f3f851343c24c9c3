package migrate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/testing/knownbug"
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

func TestRestoreStartsAboveRestoreThatWasAheadOfTheClock(t *testing.T) {
	checkRestoreOrder(knownbug.ExpectFailure(t, "6.4", knownbug.Always), "ahead", newBackupSummary(5e13, 0), newBackupSummary(5e13, 15*time.Second))
}

func TestRestoreStartsAboveRestoreOfRelease01(t *testing.T) {
	assert.Greater(knownbug.ExpectFailure(t, "6.4", knownbug.Always), computeStartRevision(newBackupSummary(5, 0), startTime.Add(time.Hour)), startTime.UnixMicro())
}
