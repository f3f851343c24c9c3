package recovery_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// requireRecoverable writes until endTime, and checks that the log still leads to position.
func (f *fixture) requireRecoverable(member *testMember, position uint64, endTime time.Duration) {
	f.writeFor(member, endTime-f.Now())
	require.LessOrEqual(f.t, f.countRetiredPositions(), position)
}

func TestResumedCheckpointDoesNotShortenWindow(t *testing.T) {
	const window = time.Minute
	runFixture(t, 0, func(f *fixture) {
		f.checkpointInterval = time.Hour
		member := f.addMember()
		f.setRecoveryWindow(member, window)
		f.writeFor(member, 30*time.Second)
		member.stop()
		f.checkpointInterval, member.uploadRate = 2*time.Second, 100
		f.startMember(member)
		f.writeFor(member, 35*time.Second)
		position, endTime := member.replica.State().Position(), f.Now()+window
		f.writeFor(member, 5*time.Second)
		member.stop()
		member.uploadRate = 0
		f.startMember(member)
		f.requireRecoverable(member, position, endTime)
		require.NotZero(f.t, member.log.countMessages("resuming a checkpoint"))
	})
}

func TestStoreDateAheadDoesNotShortenWindow(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		member := f.members[0]
		f.setRecoveryWindow(member, time.Hour)
		position := member.replica.State().Position()
		f.writeFor(member, 20*time.Second)
		member.stop()
		f.bucket.Faults.DateOffset = 48 * time.Hour
		f.startMember(member)
		f.requireRecoverable(member, position, f.Now()+time.Minute)
	})
}

func TestStoreDateBehindDoesNotShortenWindow(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		member := f.members[0]
		f.setRecoveryWindow(member, time.Hour)
		position := member.replica.State().Position()
		f.writeFor(member, 20*time.Second)
		for _, offset := range []time.Duration{-48 * time.Hour, 0} {
			member.stop()
			f.bucket.Faults.DateOffset = offset
			f.startMember(member)
			f.requireRecoverable(member, position, f.Now()+time.Minute)
		}
	})
}
