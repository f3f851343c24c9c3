package datadir

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

func TestStoppedStateWithoutAppliedEntriesWarnsOfMissingWrites(t *testing.T) {
	directory := testassert.RequireOK(Lock(vfs.Default, t.TempDir()))(t)
	machine := testassert.RequireOK(state.Open(state.Options{ClusterID: 1, InitialSettings: command.DefaultSettings(), Directory: directory.GetPath(StateName), CacheSize: 1 << 20}))(t)
	testassert.RequireOK(machine.Apply([]state.Entry{{Position: 1}}))(t)
	require.NoError(t, machine.Close())
	require.NoError(t, directory.lock.Close())

	var output strings.Builder
	options := state.Options{Directory: directory.path, FS: vfs.Default, CacheSize: 1 << 20, Logger: slog.New(slog.NewTextHandler(&output, nil))}
	require.NoError(t, testassert.RequireOK(OpenStoppedState(options))(t).Close())
	require.Contains(t, output.String(), "if the member was killed")
}

func TestStoppedStateSkipsReplacedDatabaseThatDiverged(t *testing.T) {
	directory := testassert.RequireOK(Lock(vfs.Default, t.TempDir()))(t)
	require.NoError(t, directory.lock.Close())
	writeState := func(entries ...state.Entry) {
		machine := testassert.RequireOK(state.Open(state.Options{ClusterID: 1, InitialSettings: command.DefaultSettings(), Directory: directory.GetPath(StateName), CacheSize: 1 << 20}))(t)
		testassert.RequireOK(machine.Apply(entries))(t)
		require.NoError(t, machine.Close())
	}
	requireOpened := func(expectedPosition uint64, expectedWarning string) {
		var output strings.Builder
		options := state.Options{Directory: directory.path, FS: vfs.Default, CacheSize: 1 << 20, Logger: slog.New(slog.NewTextHandler(&output, nil))}
		opened := testassert.RequireOK(OpenStoppedState(options))(t)
		defer opened.Close()
		require.Equal(t, expectedPosition, opened.Position())
		require.Contains(t, output.String(), expectedWarning)
	}
	writeState(state.Entry{Position: 1}, state.Entry{Position: 2})
	directory.MarkState(Diverged)
	require.NoError(t, vfs.Default.Rename(directory.GetPath(StateName), directory.GetPath(ReplacedName)))
	writeState(state.Entry{Position: 1})
	requireOpened(1, "skipping a database that differs")
	require.NoError(t, vfs.Default.RemoveAll(directory.GetPath(StateName)))
	requireOpened(2, "prefer another member's directory")
}

func TestStoppedStateDeletesNoTemporaryDatabase(t *testing.T) {
	directory := testassert.RequireOK(Lock(vfs.Default, t.TempDir()))(t)
	machine := testassert.RequireOK(state.Open(state.Options{ClusterID: 1, InitialSettings: command.DefaultSettings(), Directory: directory.GetPath(StateName), CacheSize: 1 << 20}))(t)
	testassert.RequireOK(machine.Apply([]state.Entry{{Position: 1}}))(t)
	require.NoError(t, machine.Close())
	require.NoError(t, vfs.Default.MkdirAll(directory.GetPath(SnapshotName), 0o700))
	require.NoError(t, directory.lock.Close())

	options := state.Options{Directory: directory.path, FS: vfs.Default, CacheSize: 1 << 20, Logger: slog.New(slog.DiscardHandler)}
	require.NoError(t, testassert.RequireOK(OpenStoppedState(options))(t).Close())
	require.DirExists(t, directory.GetPath(SnapshotName))
}
