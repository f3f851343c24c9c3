package state

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/state/command/commandtest"
)

func TestRefusalsWithoutRecordsAffectOnlyTheirSpan(t *testing.T) {
	h := newStrictHarness(t, 1<<20, nil)
	applied := command.Command{RequestID: commandtest.FormatUUIDv7(h.now+1500, 2), Put: newPut("applied", "", 0)}
	h.requireApplied(applied)
	h.updateSpaceAlarm(pb.AlarmRequest_ACTIVATE)
	h.requireRefusedPuts(1, true)
	refusedTime, fastClockTime := h.now+999, h.now+time.Minute.Milliseconds()
	require.ErrorIs(t, h.putWithIDAt(fastClockTime), rpctypes.ErrGRPCNoSpace)
	require.ErrorIs(t, h.putWithIDAt(fastClockTime+2), rpctypes.ErrGRPCNoSpace)
	h.updateSpaceAlarm(pb.AlarmRequest_DEACTIVATE)
	h.advanceTime(RequestWindow / 2)
	h.restart()

	assert.ErrorIs(t, h.putWithIDAt(refusedTime), rpctypes.ErrGRPCNoSpace)
	assert.NoError(t, h.putWithIDAt(refusedTime+1))
	assert.NoError(t, h.putWithIDAt(fastClockTime+1))
	h.requireApplied(applied, command.Command{RequestID: commandtest.FormatUUIDv7(refusedTime, 2), DeleteRange: newDelete("k", "")})
	h.advanceTime(RequestWindow)
	assert.Empty(t, h.applier.responseUsage.refusedSpans)
}

func TestAlmostFullQuotaAcceptsLargeTransactionsAndRaisesNoAlarm(t *testing.T) {
	h := newStrictHarness(t, 1<<20, nil)
	h.requireApplied(newPutCommand("large", strings.Repeat("x", 1020<<10), 0))
	deletions := &pb.TxnRequest{Success: slices.Repeat(newTxn(newDelete("absent", "")).Success, 100)}
	for index := range int64(50) {
		h.requireApplied(command.Command{RequestID: commandtest.FormatUUIDv7(h.now+index, 1), Txn: newTxn(deletions, deletions)})
	}
	assert.Empty(t, h.Alarms())
	h.requireApplied(newPutCommand("other", "", 0))
}

func TestLateRetryOfARefusedWriteIsNotReportedAsApplied(t *testing.T) {
	for featureVersion, expected := range map[uint64]string{
		command.FeatureBoundedApply: "its response is not stored", command.FeatureStrictApply: "refused with code NotFound and had no effect",
	} {
		h, put := newHarnessAtVersion(t, featureVersion), command.Command{RequestID: "order-1042", Put: newPut("key", "", 7)}
		require.ErrorIs(t, h.applyCommand(put).Err, rpctypes.ErrGRPCLeaseNotFound)
		h.requireApplied(newGrantCommand(7))
		h.advanceTime(2 * RequestWindow)
		assert.ErrorContains(t, h.applyCommand(put).Err, expected)
		assert.Empty(t, h.listKeys())
	}
}
