package checkpoint

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/state/catalog"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

func TestCheckpointsAreIncrementalAndDisjoint(t *testing.T) {
	for memberCount := 1; memberCount <= 3; memberCount++ {
		runCluster(t, 1, memberCount, func(ctx context.Context, cluster *testCluster) {
			newest := cluster.addCheckpoints(ctx, 8)
			cluster.collectGarbage(ctx)
			fallback := cluster.catalog.GetFallback()
			assert.Equal(t, memberCount > 1, newest.AuthorID != fallback.AuthorID)

			uploadedCount := 0
			for index, file := range cluster.readManifest(ctx, newest.ID).Files {
				if file.OwnerID == newest.ID {
					uploadedCount++
				}
				assert.Equal(t, newest.ID%2, file.OwnerID%2, "file %d belongs to the other lineage", index)
			}
			assert.Equal(t, 3, uploadedCount, "two new tables and the mutable file")
			require.NoError(t, cluster.restoreCheckpoint(ctx, newest))
			require.NoError(t, cluster.restoreCheckpoint(ctx, fallback))
			assert.Len(t, cluster.catalog.Verified, 2)
			cluster.requireNoGarbage(ctx)
		})
	}
}

func TestDistantMemberAuthorsOnlyWithoutOthers(t *testing.T) {
	runCluster(t, 1, 5, func(ctx context.Context, cluster *testCluster) {
		const homeCount = 2
		require.Greater(t, cluster.addCheckpoints(ctx, 2).AuthorID, uint64(homeCount))
		for _, member := range cluster.members[homeCount:] {
			member.isDistant = true
		}
		for range 4 {
			assert.LessOrEqual(t, cluster.addCheckpoints(ctx, 1).AuthorID, uint64(homeCount))
		}
		for _, member := range cluster.members[:homeCount] {
			member.process.Kill()
		}
		assert.Greater(t, cluster.addCheckpoints(ctx, 1).AuthorID, uint64(homeCount))
	})
}

func TestIdleClusterTakesNoCheckpoint(t *testing.T) {
	runCluster(t, 1, 3, func(ctx context.Context, cluster *testCluster) {
		newest := cluster.addCheckpoints(ctx, 1)
		require.NoError(t, cluster.simulation.Sleep(ctx, 5*time.Minute))
		assert.Equal(t, newest.ID, cluster.catalog.LastID)
	})
}

func TestOtherAuthorDoesNotReuseFilesByName(t *testing.T) {
	runCluster(t, 1, 3, func(ctx context.Context, cluster *testCluster) {
		cluster.addCheckpoints(ctx, 2)
		parent := cluster.catalog.GetFallback()
		cluster.members[parent.AuthorID-1].process.Kill()
		newest := cluster.addCheckpoints(ctx, 1)
		require.Equal(t, parent.ID, newest.ParentID)
		require.NoError(t, cluster.restoreCheckpoint(ctx, newest))
	})
}

func TestRestartedAuthorReusesFiles(t *testing.T) {
	runCluster(t, 1, 1, func(ctx context.Context, cluster *testCluster) {
		cluster.addCheckpoints(ctx, 2)
		cluster.members[0].process.Kill()
		cluster.startMember(ctx, cluster.members[0])
		assert.EqualValues(t, 1, cluster.readManifest(ctx, cluster.addCheckpoints(ctx, 1).ID).Files[0].OwnerID)
	})
}

func TestDamagedObjectAffectsOneLineageUntilReplaced(t *testing.T) {
	for name, damage := range map[string]func(bucket *simstore.Bucket, key string){
		"missing":   (*simstore.Bucket).Remove,
		"truncated": func(bucket *simstore.Bucket, key string) { bucket.Set(key, []byte("short")) },
		"corrupt":   func(bucket *simstore.Bucket, key string) { bucket.Set(key, make([]byte, testPolicy.ChunkSize)) },
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 1, 1, func(ctx context.Context, cluster *testCluster) {
				newest := cluster.addCheckpoints(ctx, 5)
				key := cluster.readManifest(ctx, newest.ID).Files[0].formatChunkKey(1)
				damage(cluster.bucket, key)
				err := cluster.restoreCheckpoint(ctx, newest)
				require.ErrorIs(t, err, ErrDamaged)
				require.ErrorContains(t, err, key)
				require.NoError(t, cluster.restoreCheckpoint(ctx, cluster.catalog.GetFallback()))

				// Nobody reports the damage, so the listing or the scrub has to find it.
				for roundCount := 0; err != nil; roundCount++ {
					require.Less(t, roundCount, 10*scrubPeriod)
					for range 2 {
						cluster.appendEntry(true)
						newest = cluster.waitForCheckpoint(ctx)
					}
					err = cluster.restoreCheckpoint(ctx, newest)
				}
			})
		})
	}
}

func TestLostManifestIsReplacedWithoutNewWrites(t *testing.T) {
	runCluster(t, 1, 2, func(ctx context.Context, cluster *testCluster) {
		damaged := cluster.addCheckpoints(ctx, 2)
		cluster.collectGarbage(ctx)
		cluster.bucket.Remove(formatManifestKey(damaged.ID))
		require.NoError(t, cluster.restoreCheckpoint(ctx, damaged), "the listed copy remains")
		cluster.bucket.Remove(FormatVerifiedKey(damaged.ID))
		require.ErrorIs(t, cluster.repository.Reconcile(ctx, testLog{cluster, cluster.simulation.Process}, cluster.catalog), ErrDamaged)
		replacement := cluster.waitForCheckpoint(ctx)
		assert.Zero(t, replacement.ParentID)
		require.NoError(t, cluster.restoreCheckpoint(ctx, replacement))
	})
}

func TestDivergentStateIsNeverVerified(t *testing.T) {
	runCluster(t, 1, 2, func(ctx context.Context, cluster *testCluster) {
		cluster.members[0].hashOffset = 1
		cluster.addFile()
		require.NoError(t, cluster.simulation.Sleep(ctx, time.Minute))
		assert.NotZero(t, cluster.catalog.LastID)
		assert.Empty(t, cluster.catalog.Verified)
	})
}

func TestDamagedLocalFileIsNotUploaded(t *testing.T) {
	runCluster(t, 1, 2, func(ctx context.Context, cluster *testCluster) {
		cluster.members[1].validationErr = errors.New("block checksum mismatch")
		assert.EqualValues(t, 1, cluster.addCheckpoints(ctx, 1).AuthorID)
		assert.ErrorIs(t, cluster.members[1].runErr, ErrLocalDamage)
	})
}

func TestUploadKeepsToItsRateAndIsNotSuperseded(t *testing.T) {
	runCluster(t, 1, 3, func(ctx context.Context, cluster *testCluster) {
		const fileCount = 200
		var uploadTimes []time.Duration
		cluster.bucket.OnMutation = func(mutation simstore.Mutation) {
			if strings.Contains(mutation.Key, ".sst") {
				uploadTimes = append(uploadTimes, cluster.simulation.Now())
			}
		}
		for range fileCount {
			cluster.addFile()
		}
		assert.EqualValues(t, 1, cluster.waitForCheckpoint(ctx).ID)
		rate := fileCount * testFileSize / (slices.Max(uploadTimes) - slices.Min(uploadTimes)).Seconds()
		assert.InEpsilon(t, testPolicy.UploadRate, rate, 0.05)
	})
}

func TestUploadThatOutlastsTheUsualHistoryIsVerified(t *testing.T) {
	runCluster(t, 1, 2, func(ctx context.Context, cluster *testCluster) {
		earlier := cluster.addCheckpoints(ctx, 2)
		for range largeFileCount {
			cluster.addFile()
		}
		cluster.sleepFor(ctx, 20*time.Second)
		pendingID := cluster.catalog.Pending.ID
		for range 2 * historyLength {
			cluster.appendEntry(false)
		}
		for cluster.catalog.Pending.ID == pendingID {
			cluster.sleepFor(ctx, time.Second)
		}
		newest := cluster.catalog.GetNewest()
		assert.Equal(t, earlier.ID+1, newest.ID)

		cluster.addCheckpoints(ctx, 2)
		_, isKnown := cluster.members[0].history.GetHash(newest.Position)
		assert.False(t, isKnown, "the history must shrink again")
	})
}

func TestCrashesAndStaleCollectorsLoseAndLeakNothing(t *testing.T) {
	for seed := range uint64(30) {
		runCluster(t, seed, 3, func(ctx context.Context, cluster *testCluster) {
			simulation := cluster.simulation
			cluster.bucket.Faults = simstore.Faults{LostRequest: 0.01, ErrorAfterCommit: 0.02, LateCommit: 0.05, MaxDelay: time.Minute}
			var snapshots []catalog.Catalog
			for range 30 {
				cluster.addFile()
				member := cluster.members[simulation.Random.IntN(len(cluster.members))]
				if simulation.DrawChance(0.5) {
					member.process.Kill()
					cluster.startMember(ctx, member)
				} else {
					member.process.Pause()
					simulation.AfterFunc(simulation.DrawDuration(0, 15*time.Second), member.process.Resume)
				}
				require.NoError(t, simulation.Sleep(ctx, simulation.DrawDuration(0, 4*time.Second)))
				cluster.collectGarbage(ctx)
				snapshots = append(snapshots, cluster.catalog)
				stale := snapshots[simulation.Random.IntN(len(snapshots))]
				if err := cluster.repository.Reconcile(ctx, testLog{cluster, simulation.Process}, stale); err != nil {
					require.ErrorIs(t, err, ErrDamaged, "only a dropped manifest may be missing")
				}
				for _, checkpoint := range cluster.catalog.Verified {
					require.False(t, checkpoint.IsDamaged)
					require.NoError(t, cluster.restoreCheckpoint(ctx, checkpoint))
				}
			}
			cluster.bucket.Faults = simstore.Faults{}
			cluster.addCheckpoints(ctx, 2)
			require.NoError(t, simulation.Sleep(ctx, 2*time.Minute))
			cluster.collectGarbage(ctx)
			cluster.requireNoGarbage(ctx)
		})
	}
}
