package recovery_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/testing/knownbug"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

func TestResumedMemberWaitsForUnlistedRecordOfKnownMember(t *testing.T) {
	runWithoutCheckpoints(t, 2, func(f *fixture) {
		f.sleepFor(time.Minute) // The members read each other's records.
		f.loseEntryDuringPause()
		f.damageMetadata(f.members[0].getRecordKey())
		f.sleepFor(3 * time.Minute)
		assert.False(knownbug.ExpectFailure(f.t, "1.12"), f.passesBarrier(f.members[1], time.Minute))
		f.members[1].client.Intercept = nil // The operator has deleted the record.
		require.True(f.t, f.passesBarrier(f.members[1], time.Minute))
	})
}

func TestResumedMemberHeedsReadableRecordThatListingOmits(t *testing.T) {
	runWithoutCheckpoints(t, 2, func(f *fixture) {
		f.sleepFor(time.Minute) // The members read each other's records.
		f.loseEntryDuringPause()
		f.members[1].client.Intercept = func(operation simstore.Operation, key string) *simstore.Outcome {
			return &simstore.Outcome{IsListingEmpty: operation == simstore.OperationList && key == "members/"}
		}
		require.Error(f.t, f.members[1].replica.Barrier(f.ctx))
		assert.Equal(f.t, logformat.FormatKey(101), f.requireStop(f.members[1]))
	})
}

func TestSupersededUnlistedRecordBlocksNoResumedMember(t *testing.T) {
	for name, test := range map[string]struct {
		memberCount int
		servingTime time.Duration
	}{
		"another member serves":    {memberCount: 3},
		"this member served since": {memberCount: 2, servingTime: 3 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			runWithoutCheckpoints(t, test.memberCount, func(f *fixture) {
				owner, paused := f.members[0], f.members[1]
				f.sleepFor(time.Minute)
				owner.stop()
				f.damageMetadata(owner.getRecordKey())
				f.sleepFor(test.servingTime)
				paused.process.Pause()
				f.sleepFor(10 * time.Second)
				paused.process.Resume()
				require.True(f.t, f.passesBarrier(paused, time.Minute))
			})
		})
	}
}

func TestUnreadableRecordOfDeadMemberBlocksNoMemberAfterOutage(t *testing.T) {
	runWithoutCheckpoints(t, 3, func(f *fixture) {
		owner, survivors := f.members[0], f.members[1:]
		f.sleepFor(time.Minute)
		owner.stop()
		f.damageMetadata(owner.getRecordKey())
		f.sleepFor(10 * time.Second)
		for _, member := range survivors {
			member.process.Pause()
		}
		f.sleepFor(5 * time.Second)
		for _, member := range survivors {
			member.process.Resume()
		}
		for _, member := range survivors {
			require.True(f.t, f.passesBarrier(member, 10*time.Second))
		}
	})
}

var readFaults = map[string]simstore.Outcome{
	"denied":    {Err: objectstore.ErrAccessDenied},
	"throttled": {Err: objectstore.ErrThrottled},
	"timeout":   {DropResponse: true},
}

func TestNoReadFaultOfUnlistedRecordBlocksSurvivors(t *testing.T) {
	for name, fault := range readFaults {
		t.Run(name, func(t *testing.T) {
			runWithoutCheckpoints(t, 3, func(f *fixture) {
				recordKey, survivors := f.members[0].getRecordKey(), f.members[1:]
				f.sleepFor(time.Minute)
				f.members[0].stop()
				f.removeObjects(recordKey)
				for _, member := range survivors {
					member.client.Intercept = func(_ simstore.Operation, key string) *simstore.Outcome {
						if key != recordKey {
							return nil
						}
						return &fault
					}
					member.process.Pause()
				}
				f.sleepFor(5 * time.Second)
				for _, member := range survivors {
					member.process.Resume()
				}
				for _, member := range survivors {
					require.True(f.t, f.passesBarrier(member, 10*time.Second))
				}
			})
		})
	}
}

func (f *fixture) passesBarrier(member *testMember, timeout time.Duration) bool {
	ctx, cancel := member.process.WithTimeout(f.ctx, timeout)
	defer cancel()
	for ctx.Err() == nil {
		if member.replica.Barrier(ctx) == nil {
			return true
		}
		f.sleepFor(time.Second)
	}
	return false
}
