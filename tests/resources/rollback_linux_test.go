package resources

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

func TestSmallDiskKeepsLastCopyAfterRollback(t *testing.T) { runRollbackOnSmallDisk(t, false) }

func TestSmallDiskKeepsLastCopyBehindEmptyMarkers(t *testing.T) { runRollbackOnSmallDisk(t, true) }

func runRollbackOnSmallDisk(t *testing.T, hasEmptyMarkers bool) {
	const segmentSize = 32
	cluster := startOnSmallDisks(t, testcluster.Options{MemberCount: 1, SegmentSize: segmentSize})
	member, bucket := cluster.Members[0], cluster.Store.Open(t, devcluster.StoreURL)
	listKeys := func(prefix string) (keys []string) {
		for _, object := range testassert.RequireOK(bucket.List(t.Context(), prefix, 0))(t) {
			keys = append(keys, object.Key)
		}
		return keys
	}
	client := member.NewClient()
	for index := range 40 {
		testassert.RequireOK(client.Put(t.Context(), formatKey(index), newValue(256<<10)))(t)
	}
	member.Stop()
	backup := map[string][]byte{}
	for _, key := range listKeys("") {
		backup[key] = testassert.RequireOK(bucket.Get(t.Context(), key))(t)
	}
	member.Restart()
	waitForPut(t, member.NewClient())
	member.Stop()
	lastSegment := len(listKeys("log/")) / segmentSize
	require.NoError(t, bucket.Delete(t.Context(), listKeys("")...))
	for key, body := range backup {
		require.NoError(t, bucket.Put(t.Context(), key, body))
	}

	writer := cluster.AddStoppedMember()
	writer.ServeFlags = append(writer.ServeFlags, "--checkpoint-interval", "500ms", "--log-retention", "1s")
	writer.Restart()
	client = writer.NewClient()
	testassert.WaitUntil(t, "the lost positions are truncated", func() bool {
		waitForPut(t, client)
		return len(listKeys("retired/")) > lastSegment+1
	})
	if hasEmptyMarkers {
		writer.Stop()
		for _, key := range listKeys("retired/") {
			require.NoError(t, bucket.Put(t.Context(), key, nil))
		}
	}

	removeFiller := fillDisk(t, member, 7<<20)
	member.Start()
	testassert.WaitUntil(t, "a restore has ended", func() bool {
		return strings.Contains(member.ReadLog(), "may be the only copy") || strings.Contains(member.ReadLog(), "restored a checkpoint")
	})
	require.NotContains(t, member.ReadLog(), "restored a checkpoint")
	removeFiller()
	keptName := "diverged"
	if hasEmptyMarkers {
		keptName = "unconfirmed"
	}
	testassert.WaitUntil(t, "the database is in "+keptName, func() bool {
		_, err := os.Stat(filepath.Join(member.DataDirectory, keptName))
		return err == nil
	})
}
