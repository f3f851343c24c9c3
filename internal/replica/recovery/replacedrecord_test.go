package recovery_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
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
