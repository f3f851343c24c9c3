package compatibility_test

import (
	"errors"
	"log/slog"
	"maps"
	"path"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/replica"
	"github.com/nilvane/tailrace/internal/replica/checkpoint"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/teststore"
)

// bucketReader reads a bucket without a member, which would append to its log.
type bucketReader struct {
	*checkpoint.Repository
	t        *testing.T
	store    objectstore.Backend
	identity cluster.Identity
}

func newBucketReader(t *testing.T, server *teststore.Server) bucketReader {
	store := server.Open(t, devcluster.StoreURL)
	identity := testassert.RequireOK(cluster.Load(t.Context(), store))(t)
	repository := checkpoint.NewRepository(scheduler.System{}, store, store, identity.ClusterID, slog.New(slog.DiscardHandler))
	return bucketReader{Repository: repository, t: t, store: store, identity: identity}
}

func (r bucketReader) openState(directory string) *state.Machine {
	machine := testassert.RequireOK(state.Open(state.Options{
		ClusterID: r.identity.ClusterID, InitialSettings: r.identity.InitialSettings, Directory: directory, FS: vfs.Default, Logger: slog.New(slog.DiscardHandler),
	}))(r.t)
	r.t.Cleanup(func() { require.NoError(r.t, machine.Close()) })
	return machine
}

func (r bucketReader) openCheckpoint(id uint64) *state.Machine {
	manifest, directory := testassert.RequireOK(r.ReadManifest(r.t.Context(), id))(r.t), r.t.TempDir()
	require.NoError(r.t, r.Download(r.t.Context(), manifest, vfs.Default, directory, new(atomic.Int64)))
	machine := r.openState(directory)
	require.Equal(r.t, manifest.Position, machine.Position())
	require.Equal(r.t, manifest.Hash, machine.Hash())
	return machine
}

func (r bucketReader) openNewestCheckpoint() *state.Machine {
	return r.openCheckpoint(testassert.RequireOK(r.ListVerified(r.t.Context()))(r.t)[0])
}

func (r bucketReader) listProgressKeys() (keys []string) {
	for _, object := range testassert.RequireOK(r.store.List(r.t.Context(), "checkpoints/data/", 0))(r.t) {
		if path.Base(object.Key) == "progress.json" {
			keys = append(keys, object.Key)
		}
	}
	return keys
}

// replayLog applies the rest of the log, and returns the kinds of its commands.
func (r bucketReader) replayLog(machine *state.Machine) map[command.Kind]bool {
	kinds := map[command.Kind]bool{}
	for {
		position := machine.Position() + 1
		object, err := r.store.Get(r.t.Context(), logformat.FormatKey(position))
		if errors.Is(err, objectstore.ErrNotFound) {
			return kinds
		}
		require.NoError(r.t, err)
		stored := testassert.RequireOK(logformat.DecodeEntry(object, r.identity.ClusterID, position))(r.t)
		entry := testassert.RequireOK(replica.DecodeEntry(stored))(r.t)
		testassert.RequireOK(machine.Apply([]state.Entry{entry}))(r.t)
		for _, batch := range entry.Batches {
			for _, replayed := range batch.Commands {
				kinds[replayed.Kind()] = true
			}
		}
	}
}

// waitForDeletions repeats replayLog until machine has no unfinished deletion.
func (r bucketReader) waitForDeletions(machine *state.Machine) map[command.Kind]bool {
	kinds := map[command.Kind]bool{}
	testassert.WaitUntil(r.t, "the deferred deletions finish", func() bool {
		maps.Copy(kinds, r.replayLog(machine))
		return !machine.Store().HasPendingDeletions()
	})
	return kinds
}

// A change of the hash would make members of two releases take each other for wrong.
func TestReplayReproducesStateHash(t *testing.T) {
	forEachFixture(t, func(t *testing.T, f fixture) {
		reader := newBucketReader(t, f.loadBucket(t, 0))
		machines := []*state.Machine{reader.openState(filepath.Join(f.extractDataDirectory(t), "state"))}
		ids := testassert.RequireOK(reader.ListVerified(t.Context()))(t)
		require.Len(t, ids, 2)
		for _, id := range ids {
			machines = append(machines, reader.openCheckpoint(id))
		}
		for _, machine := range machines {
			reader.replayLog(machine)
			assert.Equal(t, f.Position, machine.Position())
			assert.Equal(t, f.Hash, machine.Hash())
		}
	})
}
