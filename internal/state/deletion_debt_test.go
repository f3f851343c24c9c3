package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/state/command"
)

func TestDeletionOfOneRangeDoesNotWaitForTheDebtOfOthers(t *testing.T) {
	for _, keyCount := range []int{10, 1000} {
		h := newHarnessAtVersion(t, command.FeatureStrictApply)
		h.putIndexedKeys(keyCount, "value")
		h.applier.meter.debt = h.applier.meter.entryLimit.times(10)
		require.ErrorIs(t, h.applyCommand(command.Command{Txn: newTxn(newDelete("key/", "key0"), newDelete("key/", "key0"))}).Err, ErrDeferred)
		h.requireApplied(command.Command{DeleteRange: newDelete("key/", "key0")})
		require.Empty(t, h.listKeys())
	}
}
