package identity

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
	"github.com/nilvane/tailrace/internal/testing/testtool"
)

const smallSegmentSize = 16

func startTruncatingCluster(t *testing.T, options testcluster.Options) *testcluster.Cluster {
	options.ServeFlags = []string{"--checkpoint-interval", "500ms", "--log-retention", "1s"}
	return testcluster.Start(t, options)
}

// copyDirectory copies file by file, and skips those that a running member removes meanwhile.
func copyDirectory(t *testing.T, source, destination string) {
	require.NoError(t, filepath.WalkDir(source, func(path string, entry fs.DirEntry, err error) error {
		target := destination + path[len(source):]
		var content []byte
		if err == nil && entry.IsDir() {
			return os.MkdirAll(target, 0o700)
		} else if err == nil {
			content, err = os.ReadFile(path)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return errors.Join(err, os.WriteFile(target, content, 0o600))
	}))
}

func listObjects(t *testing.T, c *testcluster.Cluster, prefix string) []objectstore.ObjectInfo {
	objects, err := c.Store.Open(t, devcluster.StoreURL).List(t.Context(), prefix, 0)
	require.NoError(t, err)
	return objects
}

// waitForRemoval waits until no entry up to position is left.
func waitForRemoval(t *testing.T, c *testcluster.Cluster, position float64) {
	t.Helper()
	testassert.WaitUntil(t, "the log is truncated", func() bool {
		return !slices.ContainsFunc(listObjects(t, c, logformat.KeyPrefix), func(object objectstore.ObjectInfo) bool {
			return object.Size > 0 && object.Key <= logformat.FormatKey(uint64(position))
		})
	})
}

func TestCloneLeavesPinsOfOriginal(t *testing.T) {
	t.Parallel()
	for name, isOriginalOld := range map[string]bool{"this build": false, "original of the previous release": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startTruncatingCluster(t, testcluster.Options{MemberCount: 1, SegmentSize: smallSegmentSize, UsePreviousRelease: isOriginalOld})
			original := c.Members[0]
			putValue(t, original, "key", "old")
			position := readMetric(t, original, "log_committed_position")
			original.Pause()
			pins := listObjects(t, c, "pins/")
			require.NotEmpty(t, pins)

			// The clone has the original's name, as on a machine image.
			clone := c.AddStoppedMember()
			clone.Executable, clone.ServeFlags = testtool.BuildTailrace(t), append(clone.ServeFlags, "--name", original.Name)
			copyDirectory(t, original.DataDirectory, clone.DataDirectory)
			clone.Restart()
			stopWriter := startWriter(t, clone, "clone/")
			waitForRemoval(t, c, position+8*smallSegmentSize)
			stopWriter()
			putValue(t, clone, "key", "new")
			clone.Stop()
			assert.Subset(t, listObjects(t, c, "pins/"), pins)

			original.Resume()
			require.Equal(t, "new", readValues(t, original)["key"])
			putValue(t, original, "after", "resume")
			clone.Wipe()
			clone.Restart()
			assert.Equal(t, "resume", readValues(t, clone)["after"])
		})
	}
}

// The copies are not atomic, and the original is writing, flushing and uploading checkpoints.
func TestCopiesOfBusyMemberAreSafeToStart(t *testing.T) {
	t.Parallel()
	c := startTruncatingCluster(t, testcluster.Options{MemberCount: 1, SegmentSize: smallSegmentSize})
	original, clone := c.Members[0], c.AddStoppedMember()
	clone.ServeFlags = append(clone.ServeFlags, "--name", original.Name)
	stopWriter := startWriter(t, original, "original/")
	var keys []string
	for _, round := range []string{"a/", "b/", "c/", "d/"} {
		waitForPositions(t, original, 2*smallSegmentSize)
		clone.Wipe()
		copyDirectory(t, original.DataDirectory, clone.DataDirectory)
		clone.Restart()
		stopCloneWriter := startWriter(t, clone, round)
		waitForPositions(t, clone, 4*smallSegmentSize)
		keys = append(keys, stopCloneWriter()...)
	}
	waitForRemoval(t, c, readMetric(t, original, "log_committed_position"))
	keys = append(keys, stopWriter()...)

	// The checkpoints and the log alone must hold every acknowledged write.
	original.Wipe()
	clone.Wipe()
	original.Restart()
	values := readValues(t, original)
	for _, key := range keys {
		require.Contains(t, values, key)
	}
	assert.NotContains(t, original.ReadLog()+clone.ReadLog(), "level=ERROR")
}
