package recovery_test

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/replica/registry"
)

func TestRecordRemainsWitnessAfterWipeOfItsMember(t *testing.T) {
	for name, isTailLost := range map[string]bool{"lost tail": true, "intact log": false} {
		t.Run(name, func(t *testing.T) {
			runWithoutCheckpoints(t, 3, func(f *fixture) {
				writer, paused := f.members[0], f.members[1:]
				for _, member := range paused {
					member.process.Pause()
				}
				f.sleepFor(4 * time.Second)
				f.writeKeys(writer, 20)
				f.sleepFor(35 * time.Second) // A heartbeat reports the position.
				for range 2 {
					writer.stop()
					if isTailLost {
						f.removeEntriesAbove(105)
					}
					writer.fs = vfs.NewCrashableMem()
					f.startMember(writer)
					f.sleepFor(3 * time.Second)
				}
				for _, member := range f.members {
					member.mayStop = isTailLost
				}
				for _, member := range paused {
					member.process.Resume()
				}
				f.sleepFor(time.Minute)
				for _, member := range f.members {
					assert.Equal(f.t, !isTailLost, f.isServing(member), member.name)
				}
			})
		})
	}
}

// Bug 6.50: a member that had found the position above a lost tail vacant reported that it had seen the tail.
func TestMemberBehindMissingEntryRefutesNoRecord(t *testing.T) {
	runWithoutCheckpoints(t, 1, func(f *fixture) {
		member := f.members[0]
		f.writeKeys(member, 20)
		f.sleepFor(35 * time.Second) // A heartbeat reports the position.
		member.stop()
		f.removeEntriesAbove(105)
		lostAt := member.client.EstimateTime()
		member.fs = vfs.NewCrashableMem()
		f.startMember(member)
		f.sleepFor(time.Minute)
		assert.False(f.t, f.isServing(member))
		stored, _ := f.bucket.Lookup(f.bucket.ListKeys("members/")[0])
		var record registry.Record
		require.NoError(f.t, json.Unmarshal(stored, &record))
		assert.Less(f.t, record.TailSeenAt, lostAt)
	})
}
