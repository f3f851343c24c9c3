package recovery_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/state/command/commandtest"
)

func TestIdleClusterFinishesDeferredDeletionAfterRestart(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		member := f.members[0]
		f.writeUntil(member, "there are 100 keys", func() bool { return f.writeCount == 100 })
		settings := command.DefaultSettings()
		settings.DeferredDeletionKeys = 4
		for _, proposal := range []command.Command{{Settings: &settings}, {DeleteRange: commandtest.NewDelete("key-", "key.")}} {
			result, err := member.replica.Propose(f.ctx, proposal)
			require.NoError(f.t, err)
			require.NoError(f.t, result.Err)
		}
		require.True(f.t, member.replica.State().Store().HasPendingDeletions())
		member.stop()
		f.startMember(member)
		f.sleepFor(time.Minute)
		require.False(f.t, member.replica.State().Store().HasPendingDeletions())
		require.Zero(f.t, member.replica.State().Store().Stats().LiveBytes)
	})
}
