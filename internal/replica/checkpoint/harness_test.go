package checkpoint

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/log/logstore"
	"github.com/nilvane/tailrace/internal/state/catalog"
	"github.com/nilvane/tailrace/internal/testing/simulation/simscheduler"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

const testFileSize = 2500

var testPolicy = Policy{Interval: 2 * time.Second, ChunkSize: 1000, UploadRate: 20_000}

// testCluster has an in-memory log, and databases that are maps of files.
type testCluster struct {
	t          *testing.T
	simulation *simscheduler.Simulation
	bucket     *simstore.Bucket
	repository *Repository
	catalog    catalog.Catalog
	position   uint64
	members    []*testMember
}

type testMember struct {
	id      uint64
	process *simscheduler.Process
	client  *simstore.Client
	history *History
	files   map[string][]byte
	// snapshots holds the files at each position at which a snapshot was taken.
	snapshots     map[uint64]map[string][]byte
	restoredFiles []File
	hashOffset    uint64
	validationErr error
	runErr        error

	isDatabaseNew, isRestoring, isDistant bool
}

type testLog struct {
	cluster *testCluster
	process *simscheduler.Process
}

func (l testLog) GetCatalog() catalog.Catalog { return l.cluster.catalog }

func (l testLog) ProposeOperation(ctx context.Context, operation catalog.Operation) error {
	if err := l.process.Sleep(ctx, l.cluster.bucket.DrawLatency()); err != nil {
		return err
	}
	l.cluster.catalog.Apply(operation, l.cluster.bucket.Now().UnixMilli())
	l.cluster.appendEntry(false)
	return nil
}

func runCluster(t *testing.T, seed uint64, memberCount int, test func(ctx context.Context, cluster *testCluster)) {
	simulation := simscheduler.New(seed)
	defer simulation.Close()
	cluster := &testCluster{t: t, simulation: simulation, bucket: simstore.NewBucket(simulation)}
	cluster.repository = newRepository(simulation.Process, cluster.bucket.NewClient(simulation.Process))
	require.NoError(t, simulation.Run(func(ctx context.Context) {
		for index := range memberCount {
			member := &testMember{id: uint64(index + 1), files: map[string][]byte{}, snapshots: map[uint64]map[string][]byte{}}
			cluster.members = append(cluster.members, member)
			cluster.startMember(ctx, member)
		}
		test(ctx, cluster)
	}))
}

func newRepository(process *simscheduler.Process, client *simstore.Client) *Repository {
	return NewRepository(process, client, client, 1, slog.New(slog.DiscardHandler))
}

func (c *testCluster) startMember(ctx context.Context, member *testMember) {
	member.process, member.history = c.simulation.NewProcess(fmt.Sprint(member.id)), NewHistory(c.position, c.position+member.hashOffset)
	member.client = c.bucket.NewClient(member.process)
	fs, repository := vfs.NewMem(), newRepository(member.process, member.client)
	checkpointer := NewCheckpointer(Config{
		Policy: testPolicy, Scheduler: member.process, Repository: repository, Log: testLog{c, member.process},
		LogStore: logstore.New(repository.store, cluster.Identity{SegmentSize: 8}),
		History:  member.history, Logger: repository.store.Logger, MemberID: member.id, FS: fs, Directory: "snapshot",
		CatalogChanged: member.process.NewSignal(), GetDamagedPosition: func() uint64 { return 0 },
		WriteSnapshot: func(directory string) (uint64, uint64, error) {
			member.snapshots[c.position] = maps.Clone(member.files)
			writeFiles(c.t, fs, directory, member.files)
			return c.position, c.position + member.hashOffset, nil
		},
		ValidateFile: func(string) error { return member.validationErr },
		GetPeerIDs: func() (ids []uint64) {
			for _, peer := range c.members {
				if peer != member {
					ids = append(ids, peer.id)
				}
			}
			return ids
		},
		IsStoreReachable: func() bool { return true }, IsDatabaseNew: member.isDatabaseNew, RestoredFiles: member.restoredFiles,
		HasLogQueue: func() bool { return false },
		IsDistant:   func() bool { return member.isDistant },
		IsRestoring: func(memberID uint64) bool { return c.members[memberID-1].isRestoring },
	})
	member.process.Go(func() {
		_, _ = repository.ListVerified(ctx) // The response sets the store's time.
		member.runErr = checkpointer.Run(ctx)
	})
}

func (c *testCluster) appendEntry(hasChange bool) {
	c.position++
	for _, member := range c.members {
		member.history.ObserveCheckpointID(c.catalog.LastID)
		member.history.Append(c.position+member.hashOffset, 100, hasChange)
	}
}

// addFile gives each member a file with the same name and size but its own content.
func (c *testCluster) addFile() {
	c.appendEntry(true)
	for _, member := range c.members {
		content := make([]byte, testFileSize)
		for index := range content {
			content[index] = byte(c.simulation.Uint64())
		}
		member.files[fmt.Sprintf("%06d.sst", c.position)] = content
		member.files["MANIFEST-000001"] = content[:10]
	}
}

// waitForCheckpoint returns a verified checkpoint that covers the present log.
func (c *testCluster) waitForCheckpoint(ctx context.Context) catalog.Checkpoint {
	for position, deadline := c.position, c.simulation.Now()+5*time.Minute; c.catalog.GetNewest().Position < position; {
		require.Less(c.t, c.simulation.Now(), deadline, "no checkpoint reached position %d", position)
		require.NoError(c.t, c.simulation.Sleep(ctx, 100*time.Millisecond))
	}
	return c.catalog.GetNewest()
}

func (c *testCluster) addCheckpoints(ctx context.Context, count int) (newest catalog.Checkpoint) {
	for range count {
		c.addFile()
		newest = c.waitForCheckpoint(ctx)
	}
	return newest
}

func (c *testCluster) collectGarbage(ctx context.Context) {
	for _, checkpoint := range c.catalog.Verified {
		c.catalog.Apply(catalog.Operation{Kind: catalog.Drop, ID: checkpoint.ID}, 0)
	}
	require.NoError(c.t, c.repository.Reconcile(ctx, testLog{c, c.simulation.Process}, c.catalog))
}

func (c *testCluster) readManifest(ctx context.Context, id uint64) Manifest {
	manifest, err := c.repository.ReadManifest(ctx, id)
	require.NoError(c.t, err)
	return manifest
}

// restoreCheckpoint downloads checkpoint and compares it with its author's snapshot.
func (c *testCluster) restoreCheckpoint(ctx context.Context, checkpoint catalog.Checkpoint) error {
	fs := vfs.NewMem()
	if err := c.repository.Download(ctx, c.readManifest(ctx, checkpoint.ID), fs, "state", new(atomic.Int64)); err != nil {
		return err
	}
	require.Equal(c.t, c.members[checkpoint.AuthorID-1].snapshots[checkpoint.Position], readFiles(c.t, fs, "state"))
	return nil
}

// requireNoGarbage checks that the bucket holds exactly the verified checkpoints.
func (c *testCluster) requireNoGarbage(ctx context.Context) {
	var expectedKeys []string
	for _, checkpoint := range c.catalog.Verified {
		expectedKeys = append(expectedKeys, formatManifestKey(checkpoint.ID), FormatVerifiedKey(checkpoint.ID))
		for _, file := range c.readManifest(ctx, checkpoint.ID).Files {
			for index := range file.Checksums {
				expectedKeys = append(expectedKeys, file.formatChunkKey(index))
			}
		}
	}
	slices.Sort(expectedKeys)
	require.Equal(c.t, slices.Compact(expectedKeys), c.bucket.ListKeys(""))
}

func writeFiles(t *testing.T, fs vfs.FS, directory string, files map[string][]byte) {
	require.NoError(t, fs.MkdirAll(directory, 0o700))
	for name, content := range files {
		file, err := fs.Create(fs.PathJoin(directory, name), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.WriteAt(content, 0)
		require.NoError(t, err)
		require.NoError(t, file.Close())
	}
}

func readFiles(t *testing.T, fs vfs.FS, directory string) map[string][]byte {
	names, err := fs.List(directory)
	require.NoError(t, err)
	files := map[string][]byte{}
	for _, name := range names {
		file, err := fs.Open(fs.PathJoin(directory, name))
		require.NoError(t, err)
		files[name], err = io.ReadAll(file)
		require.NoError(t, err)
		require.NoError(t, file.Close())
	}
	return files
}
