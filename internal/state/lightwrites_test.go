package state

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/state/command"
)

func TestRevocationPrecedesOtherCostlyWrites(t *testing.T) {
	h := newHarnessAtVersion(t, command.FeatureStrictApply)
	h.requireApplied(newGrantCommand(1))
	for index := range 200 {
		h.requireApplied(newPutCommand(fmt.Sprint("key/", index), "", 1))
	}
	revocation, meter := command.Command{LeaseRevoke: &pb.LeaseRevokeRequest{ID: 1}}, &h.applier.meter
	maxOtherDebt := meter.entryLimit.plus(meter.commandLimit)
	meter.debt = maxOtherDebt.times(3)
	require.ErrorIs(t, h.applyCommand(revocation).Err, ErrDeferred, "revocations are paced too")
	meter.debt = maxOtherDebt
	h.requireApplied(revocation)
	require.Empty(t, h.listKeys())
}

func TestDeletionOfSeveralTinyRangesDoesNotWaitForTheDebtOfOthers(t *testing.T) {
	h := newHarnessAtVersion(t, command.FeatureStrictApply)
	h.putIndexedKeys(1, "value")
	h.applier.meter.debt = h.applier.meter.entryLimit.times(10)
	h.requireApplied(command.Command{Txn: newTxn(newDelete("a/", "a0"), newDelete("b/", "b0"), newDelete("key/", "key0"))})
	require.Empty(t, h.listKeys())
}
