package state

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/state/command"
)

func TestRetryHasTheLeasesOfItsFirstResponse(t *testing.T) {
	h := newHarnessAtVersion(t, command.FeatureBoundedApply)
	commands := []command.Command{newGrantCommand(1)}
	for index := range 2 * maxInlineKeys {
		commands = append(commands, newPutCommand(fmt.Sprint("a/", index), "", 1))
	}
	h.requireApplied(commands...)
	request := newTxn(newPut("key", "", 0), &pb.RangeRequest{Key: []byte("a"), RangeEnd: []byte("b"), KeysOnly: true})
	getLease := func(requestID string) int64 {
		response, isTxn := h.applyCommand(command.Command{RequestID: requestID, Txn: request}).Response.(*pb.TxnResponse)
		require.True(t, isTxn)
		return response.Responses[1].GetResponseRange().Kvs[0].Lease
	}
	require.Zero(t, getLease("before"))
	h.updateSettings(func(s *command.Settings) { s.FeatureVersion = command.FeatureStrictApply })
	require.EqualValues(t, 1, getLease("after"))
	h.restart()
	require.Zero(t, getLease("before"))
	require.EqualValues(t, 1, getLease("after"))
}
