package state

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/nilvane/tailrace/internal/state/command"
)

func TestRetryOfUnconditionalTxnGetsItsResponseBelowFeatureVersion3(t *testing.T) {
	h := newHarnessAtVersion(t, command.FeatureDeferredDeletion)
	h.putIndexedKeys(3, strings.Repeat("x", 1<<20))
	read := newRange("key/", "key0")
	c := command.Command{RequestID: "id", Txn: newTxn(read, newPut("other", "", 0), read, newPrevKVDeletion(), read, newRange("other", ""))}
	first := h.applyCommand(c)
	require.NoError(t, first.Err)
	h.putIndexedKeys(5, "new")
	retry := h.applyCommand(c)
	require.NoError(t, retry.Err)
	require.True(t, proto.Equal(first.Response, retry.Response))
}

func TestRetryOfTxnThatReadsACompactedRevisionGetsNoResponseBelowFeatureVersion3(t *testing.T) {
	h := newHarnessAtVersion(t, command.FeatureDeferredDeletion)
	h.putIndexedKeys(3, strings.Repeat("x", 1<<20))
	read := newRange("key/", "key0")
	read.Revision = h.Revision()
	h.putIndexedKeys(3, "new")
	compaction := command.Command{Compact: &pb.CompactionRequest{Revision: h.Revision()}}
	c := command.Command{RequestID: "id", Txn: newTxn(newPut("other", "", 0), read)}
	first := h.applyCommand(c)
	require.NoError(t, first.Err)
	require.True(t, proto.Equal(first.Response, h.applyCommand(c).Response))
	h.requireApplied(compaction)
	require.Equal(t, codes.AlreadyExists, status.Code(h.applyCommand(c).Err))
}
