package recovery_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/replica/checkpoint"
	"github.com/nilvane/tailrace/internal/state/catalog"
	"github.com/nilvane/tailrace/internal/state/command"
)

func TestDamageMarkKeepsOnlyBaseOfWindow(t *testing.T) {
	for _, isTruncated := range []bool{true, false} {
		runSimulation(t, 1, 1, func(f *fixture) {
			member := f.members[0]
			if isTruncated {
				f.writeUntilTruncated(member)
			}
			f.setRecoveryWindow(member, time.Hour)
			getCatalog := member.replica.State().Catalog
			f.writeUntil(member, "there is a checkpoint", func() bool { return len(getCatalog().Verified) > 0 })
			require.Empty(t, getCatalog().Retained)
			oldestID := getCatalog().Verified[0].ID
			_, err := member.replica.Propose(f.ctx, command.Command{Checkpoint: &catalog.Operation{Kind: catalog.MarkDamaged, ID: oldestID}})
			require.NoError(t, err)
			require.True(t, getCatalog().Find(oldestID).IsDamaged)

			f.writeUntil(member, "it is replaced", func() bool { return !getCatalog().Contains(oldestID) })
			f.writeFor(member, 10*time.Second)
			assert.Equal(t, isTruncated, slices.Contains(f.bucket.ListKeys("checkpoints/retained/"), checkpoint.FormatRetainedKey(oldestID)),
				"a whole log needs no checkpoint as its base")
		})
	}
}

// MinIO omits an object with damaged metadata from listings, and fails its GETs.
func TestCheckpointWithUnlistedUnreadableChunkIsReplaced(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		member := f.members[0]
		f.writeUntilTruncated(member)
		newestID := member.replica.State().Catalog().GetNewest().ID
		chunkKey := f.bucket.ListKeys(strings.Replace(checkpoint.FormatVerifiedKey(newestID), "verified", "data", 1))[0]
		f.removeObjects(chunkKey)
		failReads(chunkKey, member)
		f.sleepFor(2 * time.Minute)
		current := member.replica.State().Catalog()
		assert.Greater(t, current.GetFallback().ID, newestID)
	})
}
