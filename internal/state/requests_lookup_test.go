package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/state/command/commandtest"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

func TestRequestIDIsUsedFromItsFirstAttemptOn(t *testing.T) {
	h := newHarnessAtVersion(t, command.FeatureStrictApply)
	h.options.bucketLimits = defaultBucketLimits
	h.options.bucketLimits.full = bucketWeight + 1 // The second UUIDv7 gets an overflow record.
	h.restart()
	ids := []string{"permanent", commandtest.FormatUUIDv7(h.now, 1), commandtest.FormatUUIDv7(h.now, 2)}
	for _, id := range ids {
		require.False(t, testassert.RequireOK(h.IsRequestIDUsed(id))(t), id)
		h.requireApplied(command.Command{RequestID: id, Put: newPut("key", "", 0)})
		require.True(t, testassert.RequireOK(h.IsRequestIDUsed(id))(t), id)
	}
	h.advanceTime(2 * RequestWindow)
	for _, id := range ids {
		require.True(t, testassert.RequireOK(h.IsRequestIDUsed(id))(t), id)
	}
}
