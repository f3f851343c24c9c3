package recovery_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/state/catalog"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/knownbug"
)

func TestSuccessorOfDamagedWindowBaseIsRetained(t *testing.T) {
	// The base takes each ID within a stride of retained checkpoints.
	for remainder := range uint64(4) {
		runSimulation(t, 1, 1, func(f *fixture) {
			member := f.members[0]
			f.writeUntilTruncated(member)
			getCatalog := member.replica.State().Catalog
			f.writeUntil(member, "the base has the ID", func() bool { return getCatalog().Verified[0].ID%4 == remainder })
			f.setRecoveryWindow(member, time.Hour)
			baseID, successorID := getCatalog().Verified[0].ID, getCatalog().Verified[1].ID
			_, err := member.replica.Propose(f.ctx, command.Command{Checkpoint: &catalog.Operation{Kind: catalog.MarkDamaged, ID: baseID}})
			require.NoError(t, err)
			f.writeUntil(member, "later checkpoints exist", func() bool { return getCatalog().Verified[0].ID > successorID+4 })
			assert.True(t, getCatalog().IsRetained(successorID), "checkpoint %d", successorID)
		})
	}
}

func TestSweepKeepsWindowBelowStrayMarker(t *testing.T) {
	runSimulation(t, 1, 1, func(f *fixture) {
		member := f.members[0]
		f.setRecoveryWindow(member, time.Hour)
		f.writeUntil(member, "two checkpoints are above segment 5", func() bool {
			return member.replica.State().Catalog().GetFallback().Position > 6*identity.SegmentSize
		})
		f.storeMarkers(5)
		f.sleepFor(5 * time.Minute)
		assert.Equal(t, logformat.FormatKey(1), f.bucket.ListKeys(logformat.KeyPrefix)[0])
		assert.Zero(knownbug.ExpectFailure(t, "1.21"), f.countRetired(), "the marker hides the window from the tools")
	})
}
