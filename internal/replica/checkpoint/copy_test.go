package checkpoint

import (
	"context"
	"maps"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/state/catalog"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

// restoreAllMembers gives every member the files of the newest checkpoint, which it returns.
func (c *testCluster) restoreAllMembers(ctx context.Context) Manifest {
	newest := c.addCheckpoints(ctx, 10)
	manifest, files := c.readManifest(ctx, newest.ID), c.members[newest.AuthorID-1].snapshots[newest.Position]
	for _, member := range c.members {
		member.process.Kill()
		member.files, member.restoredFiles, member.isDatabaseNew = maps.Clone(files), manifest.Files, true
		c.startMember(ctx, member)
	}
	return manifest
}

// countReadBacks counts the GETs of chunks from now on. outcome applies to the test of the store's copies.
func (c *testCluster) countReadBacks(outcome *simstore.Outcome) *int {
	count := new(int)
	for _, member := range c.members {
		member.client.Intercept = func(operation simstore.Operation, key string) *simstore.Outcome {
			if operation == simstore.OperationGet && strings.Contains(key, ".sst.") {
				*count++
			} else if strings.HasSuffix(key, "copy-test") {
				return outcome
			}
			return nil
		}
	}
	return count
}

func (c *testCluster) requireIndependentCheckpoint(ctx context.Context, checkpoint catalog.Checkpoint, previous Manifest) {
	c.collectGarbage(ctx)
	c.requireNoGarbage(ctx)
	for _, chunk := range previous.ListChunks() {
		c.bucket.Remove(chunk.Key)
	}
	require.NoError(c.t, c.restoreCheckpoint(ctx, checkpoint))
}

func TestCheckpointAfterARestoreIsCopiedByTheStore(t *testing.T) {
	runCluster(t, 1, 3, func(ctx context.Context, c *testCluster) {
		restored := c.restoreAllMembers(ctx)
		readBackCount := c.countReadBacks(nil)
		next := c.addCheckpoints(ctx, 1)
		require.Equal(t, 1+3, *readBackCount, "the test of the store, and the new file")
		c.requireIndependentCheckpoint(ctx, next, restored)
	})
}

func TestStoreWithoutCopiesGetsAnUpload(t *testing.T) {
	runCluster(t, 1, 3, func(ctx context.Context, c *testCluster) {
		restored := c.restoreAllMembers(ctx)
		readBackCount := c.countReadBacks(&simstore.Outcome{Err: objectstore.ErrCopyUnsupported})
		next := c.addCheckpoints(ctx, 1)
		require.Equal(t, restored.ID+1, next.ID)
		require.Greater(t, *readBackCount, 30)
		c.requireIndependentCheckpoint(ctx, next, restored)
	})
}

func TestDamageOfTheSourceIsNotCopied(t *testing.T) {
	runCluster(t, 1, 3, func(ctx context.Context, c *testCluster) {
		restored := c.restoreAllMembers(ctx)
		c.bucket.Set(restored.Files[5].formatChunkKey(1), make([]byte, testPolicy.ChunkSize))
		next := c.addCheckpoints(ctx, 1)
		require.Greater(t, next.ID, restored.ID+1)
		c.requireIndependentCheckpoint(ctx, next, restored)
	})
}

func TestFileWithOtherContentIsNotCopied(t *testing.T) {
	runCluster(t, 1, 3, func(ctx context.Context, c *testCluster) {
		restored := c.restoreAllMembers(ctx)
		for _, member := range c.members {
			member.files[restored.Files[5].Name] = make([]byte, testFileSize)
		}
		next := c.addCheckpoints(ctx, 1)
		require.Equal(t, restored.ID+1, next.ID)
		c.requireIndependentCheckpoint(ctx, next, restored)
	})
}
