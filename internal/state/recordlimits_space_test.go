package state

import (
	"fmt"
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

// requireRefusedPuts applies entryCount entries of 1,000 puts with new request IDs.
func (h *harness) requireRefusedPuts(entryCount int, isUUIDv7 bool) {
	puts := make([]command.Command, 1000)
	for range entryCount {
		h.advanceTime(time.Second)
		for index := range puts {
			puts[index] = command.Command{RequestID: fmt.Sprint(h.now + int64(index)), Put: newPut("a/key", "", 0)}
			if isUUIDv7 {
				puts[index].RequestID = commandtest.FormatUUIDv7(h.now+int64(index), 1)
			}
		}
		for _, result := range h.applyCommands(puts...) {
			require.ErrorIs(h.t, result.Err, rpctypes.ErrGRPCNoSpace)
		}
	}
}

func TestRefusalsTakeBoundedSpaceDuringADiskAlarm(t *testing.T) {
	for _, isUUIDv7 := range []bool{true, false} {
		h := newStrictHarness(t, 100<<30, nil)
		h.updateSpaceAlarm(pb.AlarmRequest_ACTIVATE)
		h.requireRefusedPuts(40, isUUIDv7)
		byteCount := h.sumMetadataBytes()
		h.restart()
		h.requireRefusedPuts(10, isUUIDv7)
		assert.Less(t, h.sumMetadataBytes()-byteCount, int64(10_000), "isUUIDv7=%v", isUUIDv7)
	}
}

func TestRefusalsOfAPrefixQuotaLeaveRoomInTheQuota(t *testing.T) {
	h := newStrictHarness(t, 1<<20, map[string]int64{"a/": 1000})
	h.requireApplied(newPutCommand("a/large", strings.Repeat("x", 900<<10), 0))
	h.requireRefusedPuts(3, false)
	h.requireApplied(newPutCommand("other", "", 0))
}

func TestRefusalBeyondTheLimitOfRecordsHoldsForEveryAttempt(t *testing.T) {
	h := newStrictHarness(t, 1<<20, nil)
	h.updateSpaceAlarm(pb.AlarmRequest_ACTIVATE)
	h.requireRefusedPuts(1, true)
	put := command.Command{RequestID: commandtest.FormatUUIDv7(h.now, 2), Put: newPut("key", "", 0)}
	require.ErrorIs(t, h.applyCommand(put).Err, rpctypes.ErrGRPCNoSpace)
	h.updateSpaceAlarm(pb.AlarmRequest_DEACTIVATE)
	assert.Error(t, h.applyCommand(put).Err)
}

func TestStoredResponsesDoNotExhaustAnAlmostFullQuota(t *testing.T) {
	deletions := &pb.TxnRequest{Success: slices.Repeat(newTxn(newDelete("absent", "")).Success, 20)}
	for name, request := range map[string]*pb.TxnRequest{
		"values":     newTxn(newDelete("absent", ""), newRange("config", "")),
		"operations": {Success: slices.Repeat(newTxn(deletions).Success, 20)},
	} {
		t.Run(name, func(t *testing.T) {
			h := newStrictHarness(t, 1<<20, nil)
			h.requireApplied(newPutCommand("config", strings.Repeat("x", 2000), 0), newPutCommand("large", strings.Repeat("x", 950<<10), 0))
			for index := range 80 {
				h.advanceTime(time.Second)
				err := h.applyCommand(command.Command{RequestID: commandtest.FormatUUIDv7(h.now, 1), Txn: request}).Err
				if index == 0 || !hasLargeOutline(request) {
					require.NoError(t, err)
				}
			}
			h.requireApplied(newPutCommand("other", "", 0))
		})
	}
}

func TestExhaustedQuotaAcceptsLargeTransactionOfDeletions(t *testing.T) {
	h, value := newStrictHarness(t, 1<<20, nil), strings.Repeat("x", 2000)
	applyTxn := func(request *pb.TxnRequest) error {
		h.advanceTime(time.Second)
		return h.applyCommand(command.Command{RequestID: commandtest.FormatUUIDv7(h.now, 1), Txn: request}).Err
	}
	h.requireApplied(newPutCommand("config", value, 0))
	for range 20 {
		require.NoError(t, applyTxn(newTxn(newDelete("absent", ""), newRange("config", ""))))
	}
	var err error
	for index := 0; err == nil; index++ {
		err = h.applyCommand(newPutCommand(fmt.Sprint("data/", index), value, 0)).Err
	}
	require.ErrorIs(t, err, rpctypes.ErrGRPCNoSpace)
	deletions := &pb.TxnRequest{Success: slices.Repeat(newTxn(newDelete("data/0", "")).Success, 100)}
	require.NoError(t, applyTxn(newTxn(deletions, deletions)))
	h.requireApplied(command.Command{DeleteRange: newDelete("data/10", "data/11")}, command.Command{DeleteRange: newDelete("data/2", "")})
	h.requireApplied(command.Command{Compact: &pb.CompactionRequest{Revision: h.Revision()}})
	assert.NoError(t, applyTxn(newTxn(deletions, deletions)), "a little of the quota is free")
}

func TestRefusedGrantCompactsOldHistory(t *testing.T) {
	h := newStrictHarness(t, 100_000, nil)
	h.requireApplied(newPutCommand("large", strings.Repeat("x", 80_000), 0), command.Command{DeleteRange: newDelete("large", "")})
	h.applyIdleEntries()
	h.advanceTime(h.Settings().HistoryRetention + time.Minute)
	refusedCount := 0
	for range 400 {
		if h.applyCommand(newGrantCommand(0)).Err != nil {
			refusedCount++
		}
	}
	assert.Equal(t, 1, refusedCount, "the first refusal requests the compaction")
}
