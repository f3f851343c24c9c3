package checkpoint

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

// largeFileCount files take 50 s to upload.
const largeFileCount = 400

func (c *testCluster) sleepFor(ctx context.Context, duration time.Duration) {
	require.NoError(c.t, c.simulation.Sleep(ctx, duration))
}

// interruptUpload kills the author of a large first checkpoint after 20 s, and returns it.
func (c *testCluster) interruptUpload(ctx context.Context) *testMember {
	for range largeFileCount {
		c.addFile()
	}
	c.sleepFor(ctx, 20*time.Second)
	author := c.members[c.catalog.Pending.AuthorID-1]
	author.process.Kill()
	return author
}

func TestUploadCompletesDuringRollingRestarts(t *testing.T) {
	// The stall timeout is 8 s.
	for _, downtime := range []time.Duration{time.Second, 12 * time.Second} {
		for _, memberCount := range []int{1, 3} {
			t.Run(fmt.Sprint(memberCount, " members down for ", downtime), func(t *testing.T) {
				runCluster(t, 1, memberCount, func(ctx context.Context, cluster *testCluster) {
					cluster.bucket.Faults = simstore.Faults{ErrorAfterCommit: 0.01}
					for range largeFileCount {
						cluster.addFile()
					}
					for roundCount := 0; len(cluster.catalog.Verified) == 0; roundCount++ {
						require.Less(t, roundCount, 10, "rounds of restarts without a checkpoint")
						cluster.sleepFor(ctx, 20*time.Second)
						cluster.addFile()
						// The author is always the member that restarts.
						author := cluster.members[max(cluster.catalog.Pending.AuthorID, 1)-1]
						author.process.Kill()
						cluster.sleepFor(ctx, downtime)
						cluster.startMember(ctx, author)
					}
					assert.EqualValues(t, 1, cluster.catalog.Verified[0].ID)
					require.NoError(t, cluster.restoreCheckpoint(ctx, cluster.catalog.Verified[0]))
					cluster.addCheckpoints(ctx, 1)
					cluster.collectGarbage(ctx)
					cluster.requireNoGarbage(ctx)
				})
			})
		}
	}
}

func TestUploadResumesWithinFile(t *testing.T) {
	runCluster(t, 1, 1, func(ctx context.Context, cluster *testCluster) {
		member := cluster.members[0]
		cluster.addFile()
		member.files["000001.sst"] = bytes.Repeat(member.files["000001.sst"][:testFileSize-1], largeFileCount/2)
		for roundCount := 0; len(cluster.catalog.Verified) == 0; roundCount++ {
			require.Less(t, roundCount, 10, "restarts without a checkpoint")
			cluster.sleepFor(ctx, 15*time.Second)
			member.process.Kill()
			cluster.startMember(ctx, member)
		}
		require.NoError(t, cluster.restoreCheckpoint(ctx, cluster.catalog.GetNewest()))
	})
}

func TestRestartingMembersReplaceAuthorThatNeverReturns(t *testing.T) {
	runCluster(t, 1, 2, func(ctx context.Context, cluster *testCluster) {
		survivor := cluster.members[2-cluster.interruptUpload(ctx).id]
		for roundCount := 0; cluster.catalog.LastID == 1; roundCount++ {
			require.Less(t, roundCount, 3, "restarts without a takeover")
			survivor.process.Kill()
			cluster.startMember(ctx, survivor)
			cluster.sleepFor(ctx, 15*time.Second)
		}
		require.NoError(t, cluster.restoreCheckpoint(ctx, cluster.addCheckpoints(ctx, 1)))
		cluster.collectGarbage(ctx)
		cluster.requireNoGarbage(ctx)
	})
}

func TestWipedAuthorCancelsItsUploadAtOnce(t *testing.T) {
	runCluster(t, 1, 1, func(ctx context.Context, cluster *testCluster) {
		author := cluster.interruptUpload(ctx)
		// Only the last uploaded files conflict, so a continued upload would fail late.
		for name, content := range author.files {
			if name > "000100.sst" {
				author.files[name] = slices.Concat(content[1:], content[:1])
			}
		}
		author.isDatabaseNew = true
		cluster.startMember(ctx, author)
		cluster.sleepFor(ctx, time.Second)
		require.NotEqualValues(t, 1, cluster.catalog.Pending.ID)
		require.NoError(t, cluster.restoreCheckpoint(ctx, cluster.waitForCheckpoint(ctx)))
		cluster.collectGarbage(ctx)
		cluster.requireNoGarbage(ctx)
	})
}

func TestMembersDoNotWaitForAuthorThatRestores(t *testing.T) {
	for isRestoring, expectedLastID := range map[bool]uint64{false: 1, true: 2} {
		runCluster(t, 1, 2, func(ctx context.Context, cluster *testCluster) {
			cluster.interruptUpload(ctx).isRestoring = isRestoring
			cluster.sleepFor(ctx, testPolicy.getStallTimeout()*3/2)
			assert.Equal(t, expectedLastID, cluster.catalog.LastID, "isRestoring is %t", isRestoring)
		})
	}
}

func TestUploadStartsOverIfItsObjectsAreUnusable(t *testing.T) {
	for name, change := range map[string]func(cluster *testCluster, author *testMember){
		"other content under the same names": func(_ *testCluster, author *testMember) {
			for name, content := range author.files {
				author.files[name] = slices.Concat(content[1:], content[:1])
			}
		},
		"most files compacted":    func(cluster *testCluster, author *testMember) { clear(author.files); cluster.addFile() },
		"damaged progress record": func(cluster *testCluster, _ *testMember) { cluster.bucket.Set(formatProgressKey(1), []byte("{")) },
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 1, 1, func(ctx context.Context, cluster *testCluster) {
				author := cluster.interruptUpload(ctx)
				change(cluster, author)
				cluster.startMember(ctx, author)
				newest := cluster.waitForCheckpoint(ctx)
				assert.EqualValues(t, 2, newest.ID)
				require.NoError(t, cluster.restoreCheckpoint(ctx, newest))
				cluster.collectGarbage(ctx)
				cluster.requireNoGarbage(ctx)
			})
		})
	}
}

func TestLatePutOfEarlierProcessDoesNotDamageResumedCheckpoint(t *testing.T) {
	runCluster(t, 1, 1, func(ctx context.Context, cluster *testCluster) {
		member, delayedName := cluster.members[0], "000001.sst"
		member.client.Intercept = func(_ simstore.Operation, key string) *simstore.Outcome {
			if strings.Contains(key, delayedName) {
				return &simstore.Outcome{CommitDelay: 2 * time.Minute}
			}
			return nil
		}
		cluster.interruptUpload(ctx)
		member.files[delayedName] = make([]byte, testFileSize)
		cluster.startMember(ctx, member)
		newest := cluster.waitForCheckpoint(ctx)
		require.EqualValues(t, 1, newest.ID)
		cluster.sleepFor(ctx, 3*time.Minute)
		require.NoError(t, cluster.restoreCheckpoint(ctx, newest))
	})
}
