package api

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/nilvane/tailrace/internal/testing/testassert"
)

func TestFutureRevisionIsReportedOnlyAfterBarrier(t *testing.T) {
	f := startFixture(t)
	conn := f.dial()
	kv := pb.NewKVClient(conn)
	newQuery := func(revision int64, end string) *pb.RangeRequest {
		return &pb.RangeRequest{Key: []byte("key"), RangeEnd: []byte(end), Revision: revision, Serializable: true}
	}
	for name, read := range map[string]func(revision int64) error{
		"key":   func(revision int64) error { return getError(kv.Range(t.Context(), newQuery(revision, ""))) },
		"range": func(revision int64) error { return getError(kv.Range(t.Context(), newQuery(revision, "z"))) },
		"stream": func(revision int64) error {
			return getError(testassert.RequireOK(kv.RangeStream(t.Context(), newQuery(revision, "z")))(t).Recv())
		},
		"transaction": func(revision int64) error {
			operation := &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: newQuery(revision, "")}}
			return getError(kv.Txn(t.Context(), &pb.TxnRequest{Success: []*pb.RequestOp{operation}}))
		},
		"hash": func(revision int64) error {
			return getError(pb.NewMaintenanceClient(conn).HashKV(t.Context(), &pb.HashKVRequest{Revision: revision}))
		},
	} {
		revision := f.backend.machine.Revision() + 1
		f.backend.commitElsewhere(newPutCommand("key", name))
		require.NoError(t, read(revision), name)
		barrierCount := f.backend.barrierCount.Load()
		require.ErrorIs(t, read(revision+1), rpctypes.ErrGRPCFutureRev, name)
		require.Equal(t, barrierCount+1, f.backend.barrierCount.Load(), name)
	}
}
