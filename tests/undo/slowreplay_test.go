package undo_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"github.com/nilvane/tailrace/internal/base/keyrange"
	"github.com/nilvane/tailrace/internal/base/wakeup"
	"github.com/nilvane/tailrace/internal/ops/replay"
	"github.com/nilvane/tailrace/internal/ops/revert"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

func TestRevertFinishesAlthoughEachReplayOutlastsTheHistory(t *testing.T) {
	f := startFixture(t, 1, time.Hour)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	f.putKey("/routes/deleted-twice", "value")
	revision := f.putKey("/routes/deleted-once", "value")
	testassert.RequireOK(f.client.Delete(ctx, "/routes/", clientv3.WithPrefix()))(t)
	f.putKey("/routes/deleted-twice", "later")
	testassert.RequireOK(f.client.Delete(ctx, "/routes/deleted-twice"))(t)
	compactHistory := func() error {
		response, err := f.client.Put(ctx, "other", "")
		if err == nil {
			_, err = f.client.Compact(ctx, response.Header.Revision)
		}
		return err
	}
	require.NoError(t, compactHistory())
	// Each replay waits until the tool's next watch has caught up, if it has one, and then loses the history.
	var replayCount atomic.Int64
	hasProgress := make(chan struct{}, 1)
	client := testcluster.NewClient(t, clientv3.Config{Endpoints: f.Endpoints(), DialOptions: []grpc.DialOption{grpc.WithChainStreamInterceptor(
		func(ctx context.Context, description *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
			if strings.HasSuffix(method, "/ListChanges") {
				replayCount.Add(1)
				select {
				case <-hasProgress:
				case <-time.After(20 * time.Second):
				}
				assert.NoError(t, compactHistory())
			}
			stream, err := open(ctx, description, conn, method, options...)
			return progressReportingStream{stream, hasProgress}, err
		})}})
	plan := testassert.RequireOK(revert.NewPlan(ctx, revert.Options{
		Client: client, Keys: keyrange.NewPrefixRange([]byte("/routes/")), LastUndoneRevision: revision + 1, Target: replay.Point{Revision: revision}, Directory: t.TempDir(),
		TransactionLimit: revert.TransactionSize{KeyCount: command.MaxTxnOperations, ByteCount: command.MaxRequestBytes},
	}))(t)
	require.Positive(t, replayCount.Load())
	testassert.RequireOK(plan.Apply(ctx, func(revert.Step) error { return nil }))(t)
	assert.Equal(t, map[string]string{"/routes/deleted-once": "value"}, f.readValues("/routes/"))
}

type progressReportingStream struct {
	grpc.ClientStream
	hasProgress chan struct{}
}

func (s progressReportingStream) RecvMsg(message any) error {
	err := s.ClientStream.RecvMsg(message)
	if response, isWatch := message.(*pb.WatchResponse); err == nil && isWatch && response.WatchId == clientv3.InvalidWatchID && !response.Created {
		wakeup.Notify(s.hasProgress)
	}
	return err
}
