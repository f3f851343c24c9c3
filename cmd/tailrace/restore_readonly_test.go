package main

import (
	"io"
	"log/slog"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/replica/datadir"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

type readOnlyMount struct{ vfs.FS }

func (readOnlyMount) Lock(string) (io.Closer, error) { return nil, syscall.EROFS }
func (readOnlyMount) RemoveAll(string) error         { return syscall.EROFS }

func TestDataDirectoryOpensOnReadOnlyMount(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, datadir.CheckDirectory(vfs.Default, directory))
	machine := testassert.RequireOK(state.Open(state.Options{ClusterID: 1, InitialSettings: command.DefaultSettings(), Directory: filepath.Join(directory, "state"), CacheSize: sourceCacheSize}))(t)
	testassert.RequireOK(machine.Apply([]state.Entry{{Position: 1}}))(t)
	require.NoError(t, machine.Close())

	options := state.Options{Directory: directory, FS: readOnlyMount{vfs.Default}, CacheSize: sourceCacheSize, Logger: slog.New(slog.DiscardHandler)}
	_, err := datadir.OpenStoppedState(options)
	require.ErrorIs(t, err, syscall.EROFS)
	options.FS = sourceFS{options.FS}
	require.NoError(t, testassert.RequireOK(datadir.OpenStoppedState(options))(t).Close())
}
