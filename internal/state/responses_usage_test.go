package state

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/state/command/commandtest"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

func (h *harness) sumMetadataBytes() (byteCount int64) {
	view := testassert.RequireOK(h.store.NewView())(h.t)
	defer view.Close()
	require.NoError(h.t, view.ScanMetadata(nil, nil, func(_, value []byte) bool {
		byteCount += int64(len(value))
		return true
	}))
	return byteCount
}

func TestStoredResponsesAreBoundedAndStillRepeated(t *testing.T) {
	for name, test := range map[string]struct {
		quotaBytes, maxStoredBytes int64
		hasAlarm                   bool
	}{
		"small quota": {quotaBytes: 8 << 20, maxStoredBytes: 2 << 20},
		"disk alarm":  {quotaBytes: 100 << 30, maxStoredBytes: 9 << 20, hasAlarm: true},
	} {
		t.Run(name, func(t *testing.T) {
			h := newStrictHarness(t, test.quotaBytes, nil)
			h.requireApplied(newPutCommand("table", strings.Repeat("x", 200<<10), 0))
			if test.hasAlarm {
				h.updateSpaceAlarm(pb.AlarmRequest_ACTIVATE)
			}
			c, initialBytes := command.Command{Txn: newTxn(newDelete("job", ""), newRange("table", ""))}, h.UsedBytes()
			var last Result
			for index := range 100 {
				c.RequestID = commandtest.FormatUUIDv7(h.now+int64(index), 1)
				last = h.applyCommand(c)
				require.Greater(t, proto.Size(last.Response), 200<<10)
			}
			h.restart()
			require.Less(t, h.sumMetadataBytes(), test.maxStoredBytes)
			require.InEpsilon(t, h.sumMetadataBytes(), h.UsedBytes()-initialBytes, 0.05)

			h.updateSpaceAlarm(pb.AlarmRequest_DEACTIVATE)
			h.requireApplied(newPutCommand("table", "", 0))
			h.compactAll()
			require.True(t, proto.Equal(last.Response, h.applyCommand(c).Response))
			h.advanceTime(RequestWindow + time.Minute)
			assert.Less(t, h.UsedBytes(), int64(1000))
		})
	}
}

func TestResponsesOfManyOperationsAreRefusedBeforeTheyFillTheQuota(t *testing.T) {
	const quotaBytes = 1 << 20
	h := newStrictHarness(t, quotaBytes, nil)
	deletions := &pb.TxnRequest{Success: slices.Repeat(newTxn(newDelete("job", "")).Success, 50)}
	c := command.Command{Txn: &pb.TxnRequest{Success: slices.Repeat(newTxn(deletions).Success, 50)}}
	for index := range 60 {
		h.advanceTime(3 * time.Second)
		h.requireApplied(newPutCommand("job", "", 0))
		c.RequestID = commandtest.FormatUUIDv7(h.now+int64(index), 1)
		h.applyCommand(c)
	}
	require.Equal(t, codes.ResourceExhausted, status.Code(h.applyCommand(c).Err))
	assert.Equal(t, []string{"job="}, h.listKeys())
	assert.Less(t, h.sumMetadataBytes(), int64(quotaBytes/2))
}

func TestRetryGetsALargeResponseAfterASpaceAlarm(t *testing.T) {
	h := newHarnessAtVersion(t, command.FeatureStrictApply)
	h.putIndexedKeys(2*maxInlineKeys, "old")
	c := command.Command{RequestID: "id", DeleteRange: newPrevKVDeletion()}
	first := h.applyCommand(c)
	h.compactAll()
	h.updateSpaceAlarm(pb.AlarmRequest_ACTIVATE)
	retry := h.applyCommand(c)
	require.NoError(t, retry.Err)
	require.True(t, proto.Equal(first.Response, retry.Response))
	h.advanceTime(RequestWindow + time.Minute)
	require.Empty(t, h.applier.holds.retries)
}
