package state

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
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
