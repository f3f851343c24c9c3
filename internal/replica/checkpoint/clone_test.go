package checkpoint

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// A clone has the author's member ID, so it resumes an upload that is still running.
func TestCloneThatResumesRunningUploadDamagesNoCheckpoint(t *testing.T) {
	for seed := range uint64(20) {
		runCluster(t, seed, 1, func(ctx context.Context, cluster *testCluster) {
			const fileCount = 100
			for range fileCount {
				cluster.addFile()
			}
			cluster.sleepFor(ctx, cluster.simulation.DrawDuration(4*time.Second, 14*time.Second))
			original := cluster.members[0]
			clone := &testMember{id: original.id, files: maps.Clone(original.files), snapshots: map[uint64]map[string][]byte{}}
			cluster.members = append(cluster.members, clone)
			cluster.startMember(ctx, clone)
			if seed%2 == 0 {
				cluster.addFile() // The two databases diverge under the same file names.
			}
			cluster.sleepFor(ctx, 30*time.Second)
			// The clone takes another member ID.
			clone.process.Kill()
			clone.id++
			cluster.startMember(ctx, clone)
			cluster.addCheckpoints(ctx, 1)

			for _, verified := range cluster.catalog.Verified {
				fs := vfs.NewMem()
				require.NoError(t, cluster.repository.Download(ctx, cluster.readManifest(ctx, verified.ID), fs, "state", new(atomic.Int64)))
				files := readFiles(t, fs, "state")
				require.True(t, slices.ContainsFunc(cluster.members, func(member *testMember) bool {
					return maps.EqualFunc(member.snapshots[verified.Position], files, slices.Equal)
				}), "seed %d: checkpoint %d mixes the files of two databases", seed, verified.ID)
			}
		})
	}
}
