package recovery_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

func (f *fixture) startAgeClockCluster(memberCount int) {
	f.initialSettings, f.checkpointInterval = command.DefaultSettings(), 10*time.Minute
	f.initialSettings.HistoryBytes = 1
	for range memberCount {
		f.addMember()
	}
	f.sleepFor(10 * time.Second)
}

func (f *fixture) restartWithDateOffsets(member *testMember, storeOffset, hostOffset time.Duration) {
	member.stop()
	f.bucket.Faults.DateOffset, f.bucket.Faults.HostDateOffset = storeOffset, hostOffset
	f.startMember(member)
	f.sleepFor(5 * time.Second)
}

func TestAgeClockFollowsRealTimeFromBelow(t *testing.T) {
	t.Parallel()
	runSimulation(t, 1, 0, func(f *fixture) {
		f.startAgeClockCluster(3)
		start := f.Now()
		for _, offset := range []time.Duration{0, 8 * time.Hour, -8 * time.Hour} {
			f.restartWithDateOffsets(f.members[0], offset, 0)
			f.overwriteKeyFor(time.Minute, f.members...)
		}
		age, elapsed := time.Duration(f.members[2].replica.State().AgeClock().Millis)*time.Millisecond, f.Now()-start
		t.Logf("age %v after %v", age, elapsed)
		assert.LessOrEqual(t, age, elapsed)
		assert.Greater(t, age, elapsed*9/10)
	})
}

func TestOneWriteAgesHistoryByAWholeIdlePeriod(t *testing.T) {
	t.Parallel()
	runSimulation(t, 1, 0, func(f *fixture) {
		f.startAgeClockCluster(1)
		member := f.members[0]
		f.overwriteKeyFor(10*time.Second, member)
		f.sleepFor(f.initialSettings.HistoryRetention)
		f.overwriteKeyFor(time.Second, member)
		assert.Positive(t, member.replica.State().Store().CompactedRevision())
	})
}

func TestAgeClockAddsNoEntry(t *testing.T) {
	t.Parallel()
	// A cluster at feature version 4, which has no age clock, took this many for the same calls.
	const expectedEntryCount = 26
	runSimulation(t, 1, 0, func(f *fixture) {
		f.startAgeClockCluster(1)
		for range 20 {
			f.overwriteKeyFor(time.Second, f.members[0])
			f.sleepFor(time.Minute)
		}
		f.sleepFor(30 * time.Minute)
		assert.EqualValues(t, expectedEntryCount, f.members[0].replica.State().Position())
	})
}

func TestStepOfBothClocksDoesNotShortenWindow(t *testing.T) {
	t.Parallel()
	runSimulation(t, 1, 0, func(f *fixture) {
		f.initialSettings = command.DefaultSettings()
		f.initialSettings.RecoveryWindow = 2 * time.Minute
		member := f.addMember()
		f.writeFor(member, 20*time.Second)
		f.restartWithDateOffsets(member, 48*time.Hour, 48*time.Hour)
		f.requireRecoverable(member, 0, f.initialSettings.RecoveryWindow)
		f.sleepFor(time.Minute)
		assert.Positive(t, f.countRetiredPositions(), "the window also ends on an idle log")
	})
}

func TestIdleClusterRecoversFromDateThatWasAhead(t *testing.T) {
	t.Parallel()
	runSimulation(t, 1, 0, func(f *fixture) {
		f.startAgeClockCluster(1)
		member := f.members[0]
		f.restartWithDateOffsets(member, 365*24*time.Hour, 0)
		machine, addedAt := member.replica.State(), f.bucket.Now()
		isValid := func(issuedAt time.Time) bool {
			_, err := machine.Auth().VerifyOutsideClaims(auth.OutsideClaims{User: "alice", IssuedAt: issuedAt})
			return err == nil
		}
		testassert.RequireOK(member.replica.Propose(f.ctx, command.Command{Auth: &auth.Operation{Kind: auth.UserAdd, User: "alice"}}))(t)
		require.False(t, isValid(f.bucket.Now()), "the host's clock may be the wrong one")
		f.bucket.Faults.DateOffset = 0
		f.sleepFor(time.Minute)
		assert.True(t, isValid(f.bucket.Now()))
		assert.False(t, isValid(addedAt.Add(-5*time.Second)))
		assert.False(t, machine.IsLogTimeStalled(f.bucket.Now().UnixMilli()))
		position := machine.Position()
		f.sleepFor(time.Minute)
		assert.Equal(t, position, machine.Position())
	})
}

func TestReadingsBoundTheTimeOfEachWrite(t *testing.T) {
	t.Parallel()
	const tolerance = 10 * time.Second
	for seed := range uint64(4) {
		runSimulation(t, seed, 0, func(f *fixture) {
			f.startAgeClockCluster(3)
			random := rand.New(rand.NewPCG(seed, 0))
			offsets := []time.Duration{0, 20 * time.Second, -20 * time.Second, time.Hour, -time.Hour}
			for round := range 8 {
				for range 10 {
					f.sleepFor([]time.Duration{0, time.Second, 4 * time.Second, 20 * time.Second}[random.IntN(4)])
					writer := f.members[random.IntN(len(f.members))].replica
					if _, err := writer.Propose(f.ctx, newPut("key")); err != nil {
						require.Positive(t, round, "only a jump of the date expires a write: %v", err)
						continue
					}
					bounds := writer.State().GetDateBounds()
					require.WithinRange(t, f.bucket.Now(), time.UnixMilli(bounds.Earliest).Add(-tolerance), time.UnixMilli(bounds.Latest).Add(tolerance))
					if round == 0 {
						require.Equal(t, bounds.Earliest, bounds.Latest, "right dates leave no doubt")
					}
				}
				f.restartWithDateOffsets(f.members[random.IntN(len(f.members))], offsets[random.IntN(len(offsets))], 0)
			}
		})
	}
}
