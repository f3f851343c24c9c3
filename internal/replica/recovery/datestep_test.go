package recovery_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

// startDuringDateStep starts two members, moves the store's date back by step, and returns a third that has started afterwards.
func (f *fixture) startDuringDateStep(step time.Duration) *testMember {
	f.initialSettings, f.checkpointInterval = command.DefaultSettings(), time.Minute
	f.initialSettings.HistoryRetention, f.initialSettings.HistoryBytes = time.Hour, 1
	f.addMember()
	f.addMember()
	f.sleepFor(10 * time.Second)
	f.overwriteKeyFor(10*time.Second, f.members...)
	f.bucket.Faults.DateOffset = -step
	started := f.addMember()
	f.sleepFor(10 * time.Second)
	return started
}

func (f *fixture) overwriteKeyFor(duration time.Duration, members ...*testMember) {
	for end := f.Now() + duration; f.Now() < end; f.sleepFor(time.Second) {
		for _, member := range members {
			require.NoError(f.t, member.replica.Barrier(f.ctx)) // A jump of log time that the member has not seen would expire its batch.
			_, err := member.replica.Propose(f.ctx, newPut("key"))
			assert.NoError(f.t, err)
		}
	}
}

// putWithRequestID returns the error of apply for a put under a constant ID that is not a UUIDv7.
func (f *fixture) putWithRequestID(member *testMember) error {
	put := newPut("key")
	put.RequestID = "job"
	return testassert.RequireOK(member.replica.Propose(f.ctx, put))(f.t).Err
}

func (f *fixture) requireCorrectedDate(member *testMember) {
	require.WithinDuration(f.t, f.bucket.Now().Add(f.bucket.Faults.DateOffset), time.UnixMilli(member.replica.State().Date()), 5*time.Second)
}

func TestBackwardDateStepKeepsHistory(t *testing.T) {
	t.Parallel()
	for _, step := range []time.Duration{2 * time.Minute, 15 * time.Minute, 24 * time.Hour} {
		runSimulation(t, 1, 0, func(f *fixture) {
			started := f.startDuringDateStep(step)
			f.overwriteKeyFor(8*time.Minute, f.members...)
			assert.LessOrEqual(t, started.replica.State().Store().Stats().CompactedRevision, int64(0), "step %v", step)
			assert.Less(t, started.replica.State().LogTime(), f.bucket.Now().Add(time.Second).UnixMilli(), "step %v", step)
			f.requireCorrectedDate(started)
		})
	}
}

func TestBackwardDateStepKeepsResponses(t *testing.T) {
	t.Parallel()
	runSimulation(t, 1, 0, func(f *fixture) {
		started := f.startDuringDateStep(2 * time.Hour)
		require.NoError(t, f.putWithRequestID(started))
		f.sleepFor(4 * time.Minute)
		f.overwriteKeyFor(time.Second, f.members...)
		require.NoError(t, f.putWithRequestID(started))
	})
}

func TestDateIsCorrectedOnceMembersWithOldDateAreGone(t *testing.T) {
	t.Parallel()
	runSimulation(t, 1, 0, func(f *fixture) {
		started := f.startDuringDateStep(time.Hour)
		f.members[0].stop()
		f.members[1].stop()
		f.overwriteKeyFor(130*time.Second, started)
		f.requireCorrectedDate(started)
	})
}

func TestEndOfLastingDateStepKeepsHistoryAndResponses(t *testing.T) {
	t.Parallel()
	runSimulation(t, 1, 0, func(f *fixture) {
		started := f.startDuringDateStep(2 * time.Hour)
		f.overwriteKeyFor(8*time.Minute, f.members...)
		require.NoError(t, f.putWithRequestID(started))
		f.bucket.Faults.DateOffset = 0
		f.overwriteKeyFor(30*time.Second, started)
		assert.LessOrEqual(t, started.replica.State().Store().Stats().CompactedRevision, int64(0))
		assert.NoError(t, f.putWithRequestID(started))
	})
}

func TestRestartOfAllMembersDuringDateStepKeepsHistoryAndResponses(t *testing.T) {
	t.Parallel()
	runSimulation(t, 1, 0, func(f *fixture) {
		started := f.startDuringDateStep(2 * time.Hour)
		for _, member := range f.members[:2] {
			member.stop()
			f.startMember(member)
		}
		f.overwriteKeyFor(130*time.Second, started)
		f.requireCorrectedDate(started)
		require.NoError(t, f.putWithRequestID(started))
		f.bucket.Faults.DateOffset = 0
		f.overwriteKeyFor(30*time.Second, started)
		assert.LessOrEqual(t, started.replica.State().Store().Stats().CompactedRevision, int64(0))
		assert.NoError(t, f.putWithRequestID(started))
	})
}

func TestPauseOfMemberWithOldDateKeepsHistoryAndResponses(t *testing.T) {
	t.Parallel()
	runSimulation(t, 1, 0, func(f *fixture) {
		started := f.startDuringDateStep(2 * time.Hour)
		f.members[0].stop()
		paused := f.members[1]
		paused.process.Pause()
		f.overwriteKeyFor(130*time.Second, started)
		f.requireCorrectedDate(started)
		require.NoError(t, f.putWithRequestID(started))
		paused.process.Resume()
		f.writeFor(paused, 30*time.Second)
		require.NoError(t, started.replica.Barrier(f.ctx))
		assert.LessOrEqual(t, started.replica.State().Store().Stats().CompactedRevision, int64(0))
		assert.NoError(t, f.putWithRequestID(started))
	})
}

func TestForwardDateStepAgesHistoryOnlyOnce(t *testing.T) {
	t.Parallel()
	for step, duration := range map[time.Duration]time.Duration{2 * time.Minute: 8 * time.Minute, 15 * time.Minute: time.Minute} {
		runSimulation(t, 1, 0, func(f *fixture) {
			started := f.startDuringDateStep(-step)
			f.overwriteKeyFor(duration, started, f.members[0], f.members[1])
			assert.LessOrEqual(t, started.replica.State().Store().Stats().CompactedRevision, int64(0), "step %v", step)
			f.bucket.Faults.DateOffset = 0
			f.overwriteKeyFor(20*time.Second, f.members...)
			f.requireCorrectedDate(started)
			assert.Less(t, started.replica.State().LogTime(), f.bucket.Now().Add(step+time.Second).UnixMilli(), "step %v", step)
		})
	}
}
