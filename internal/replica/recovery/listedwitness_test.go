package recovery_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

func (m *testMember) failRequestsOfKey(failingKey string, fault simstore.Outcome) {
	m.client.Intercept = func(_ simstore.Operation, key string) *simstore.Outcome {
		if key != failingKey {
			return nil
		}
		return &fault
	}
}

func TestNoReadFaultOfSupersededRecordBlocksSurvivors(t *testing.T) {
	for name, fault := range readFaults {
		t.Run(name, func(t *testing.T) {
			runWithoutCheckpoints(t, 3, func(f *fixture) {
				recordKey, survivors := f.members[0].getRecordKey(), f.members[1:]
				f.members[0].stop()
				f.sleepFor(time.Minute)
				for _, member := range survivors {
					member.failRequestsOfKey(recordKey, fault)
					member.process.Pause()
				}
				f.sleepFor(5 * time.Second)
				for _, member := range survivors {
					member.process.Resume()
				}
				for _, member := range survivors {
					require.True(f.t, f.passesBarrier(member, time.Minute))
				}
				added := f.addMember()
				added.failRequestsOfKey(recordKey, fault)
				f.waitUntil(3*time.Minute, "the new member serves", func() bool { return added.replica != nil })
			})
		})
	}
}

func TestNoReadFaultHidesTheOnlyWitness(t *testing.T) {
	for name, fault := range readFaults {
		t.Run(name, func(t *testing.T) {
			runWithoutCheckpoints(t, 1, func(f *fixture) {
				f.sleepFor(time.Minute)
				f.members[0].stop()
				f.removeEntriesAbove(90)
				added := f.addMember()
				added.failRequestsOfKey(f.members[0].getRecordKey(), fault)
				f.sleepFor(5 * time.Minute)
				require.Nil(f.t, added.replica)
			})
		})
	}
}
