package undo_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"github.com/nilvane/tailrace/internal/base/keyrange"
	"github.com/nilvane/tailrace/internal/ops/replay"
	"github.com/nilvane/tailrace/internal/ops/revert"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

func TestRevertRepeatsAnInterruptedReplayOfDeletions(t *testing.T) {
	f := startFixture(t, 1, time.Hour)
	ctx := t.Context()
	f.putKey("/routes/deleted-twice", "value")
	revision := f.putKey("/routes/deleted-once", "value")
	testassert.RequireOK(f.client.Delete(ctx, "/routes/", clientv3.WithPrefix()))(t)
	f.putKey("/routes/deleted-twice", "later")
	testassert.RequireOK(f.client.Delete(ctx, "/routes/deleted-twice"))(t)
	testassert.RequireOK(f.client.Compact(ctx, f.putKey("other", "")))(t)
	failures := make(chan error, 2)
	failures <- rpctypes.ErrGRPCStopped
	failures <- rpctypes.ErrGRPCNoLeader
	close(failures)
	client := testcluster.NewClient(t, clientv3.Config{Endpoints: f.Endpoints(), DialOptions: []grpc.DialOption{grpc.WithChainStreamInterceptor(
		func(ctx context.Context, description *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
			if strings.HasSuffix(method, "/ListChanges") {
				if err := <-failures; err != nil {
					return nil, err
				}
			}
			return open(ctx, description, conn, method, options...)
		})}})
	plan := testassert.RequireOK(revert.NewPlan(ctx, revert.Options{
		Client: client, Keys: keyrange.NewPrefixRange([]byte("/routes/")), LastUndoneRevision: revision + 1, Target: replay.Point{Revision: revision}, Directory: t.TempDir(),
		TransactionLimit: revert.TransactionSize{KeyCount: command.MaxTxnOperations, ByteCount: command.MaxRequestBytes},
	}))(t)
	assert.Empty(t, failures)
	testassert.RequireOK(plan.Apply(ctx, func(revert.Step) error { return nil }))(t)
	assert.Equal(t, map[string]string{"/routes/deleted-once": "value"}, f.readValues("/routes/"))
}
