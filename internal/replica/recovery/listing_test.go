package recovery_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

func TestEmptyListingsDoNotHidePinFromCollector(t *testing.T) {
	runFixture(t, 2, func(f *fixture) {
		collecting, paused := f.members[0], f.members[1]
		f.requireWrites(paused)
		key := logformat.FormatKey(paused.replica.GetCommittedPosition() + 1)
		paused.process.Pause()
		listingCount := 0
		collecting.client.Intercept = func(operation simstore.Operation, prefix string) *simstore.Outcome {
			if operation != simstore.OperationList || prefix != "pins/" {
				return nil
			}
			listingCount++
			return &simstore.Outcome{IsListingEmpty: listingCount%5 != 0}
		}
		isRemoved := false
		f.bucket.OnMutation = func(mutation simstore.Mutation) {
			isRemoved = isRemoved || mutation.Key == key && mutation.Operation != simstore.OperationCreate
		}
		f.writeUntil(collecting, "the pinned entry is removed", func() bool { return isRemoved })
		f.writeUntilTruncated(collecting)
		_, isOccupied := f.bucket.Lookup(key)
		assert.True(f.t, isOccupied, "%s has no tombstone", key)
		paused.process.Resume()
	})
}
