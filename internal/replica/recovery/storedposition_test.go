package recovery_test

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/replica/datadir"
	"github.com/nilvane/tailrace/internal/state"
)

func TestExitMessageAfterCrashNamesPositionOfDatabase(t *testing.T) {
	runWithoutCheckpoints(t, 1, func(f *fixture) {
		member := f.members[0]
		member.stop()
		f.startMember(member)
		f.waitUntilServing(member)
		f.writeKeys(member, 5)
		f.sleepFor(time.Second)
		crashed := member.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: f.Random})
		member.stop()
		member.fs = crashed

		stopped, err := datadir.OpenStoppedState(state.Options{Directory: dataDirectory, FS: crashed, Deterministic: true, Logger: slog.New(slog.DiscardHandler)})
		require.NoError(f.t, err)
		require.Less(f.t, stopped.Position(), uint64(105))
		expected := fmt.Sprintf("log up to position %d.", stopped.Position())
		require.NoError(f.t, stopped.Close())

		assert.ErrorContains(f.t, datadir.DescribeLostPrefix(crashed, dataDirectory), expected)
		f.removeEntriesAbove(90)
		for range 2 { // The second start has a stop record, and opens no database.
			f.startMember(member)
			f.requireStop(member)
			assert.ErrorContains(f.t, member.stopError, expected)
			assert.ErrorContains(f.t, datadir.ReadStop(crashed, dataDirectory), expected)
		}
	})
}
