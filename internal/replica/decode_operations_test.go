package replica

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/base/codec"
	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

func TestBatchOfManyOperationsIsNotKeptDecoded(t *testing.T) {
	txn := new(pb.TxnRequest)
	for range 3 {
		txn = &pb.TxnRequest{Success: slices.Repeat([]*pb.RequestOp{{Request: &pb.RequestOp_RequestTxn{RequestTxn: txn}}}, 42)}
	}
	var list codec.Writer
	codec.WriteList(&list, [][]byte{command.Encode(command.Command{Txn: txn})}, (*codec.Writer).WriteBytes)
	batch := logformat.Batch{Payload: testassert.RequireOK(zstd.NewWriter(nil))(t).EncodeAll(list, nil)}
	entry := testassert.RequireOK(DecodeEntry(logformat.Entry{Batches: []logformat.Batch{batch, batch}}))(t)
	assert.NotNil(t, entry.Batches[1].LoadCommands)

	machine := testassert.RequireOK(state.Open(state.Options{ClusterID: 1, InitialSettings: command.DefaultSettings(), Directory: "state", FS: vfs.NewMem(), Deterministic: true}))(t)
	defer machine.Close()
	decoder := newBatchDecoder(scheduler.System{}, machine, 4<<20)
	admitted, isAdmitted := decoder.admitBatch(batch)
	require.True(t, isAdmitted)
	decoder.warmCaches(admitted)
	assert.Zero(t, decoder.decodedBytes)
	require.Len(t, testassert.RequireOK(decoder.take(batch))(t), 1)
}
