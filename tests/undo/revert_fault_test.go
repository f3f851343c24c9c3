package undo_test

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"github.com/nilvane/tailrace/internal/base/keyrange"
	"github.com/nilvane/tailrace/internal/log/logstore/mirror"
	"github.com/nilvane/tailrace/internal/ops/replay"
	"github.com/nilvane/tailrace/internal/ops/revert"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

func (f *fixture) openSource() *replay.Source {
	return testassert.RequireOK(replay.OpenSource(f.t.Context(), f.bucket, f.bucket, mirror.Options{}, slog.New(slog.DiscardHandler)))(f.t)
}

func TestDelayedAttemptOfRevertHasNoEffect(t *testing.T) {
	f := startFixture(t, 1, time.Hour)
	ctx, revision := t.Context(), f.putKey("key", "value")
	testassert.RequireOK(f.client.Delete(ctx, "key"))(t)
	var sendDelayed func() error
	delaysNextCall := false
	client := testcluster.NewClient(t, clientv3.Config{Endpoints: f.Endpoints(), DialOptions: []grpc.DialOption{grpc.WithChainUnaryInterceptor(
		func(ctx context.Context, method string, request, response any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
			if !delaysNextCall || method != pb.KV_Txn_FullMethodName {
				return invoke(ctx, method, request, response, conn, options...)
			}
			delaysNextCall = false
			sendDelayed = func() error {
				return invoke(context.WithoutCancel(ctx), method, request, new(pb.TxnResponse), conn, options...)
			}
			return rpctypes.ErrGRPCTimeout
		})}})
	plan := testassert.RequireOK(revert.NewPlan(ctx, revert.Options{
		Source: f.openSource(), Client: client, Keys: keyrange.Range{Key: []byte("key")}, Target: replay.Point{Revision: revision}, Directory: t.TempDir(),
		TransactionLimit: revert.TransactionSize{KeyCount: command.MaxTxnOperations, ByteCount: command.MaxRequestBytes},
	}))(t)
	delaysNextCall = true
	require.Equal(t, revert.Outcome{Written: 1}, testassert.RequireOK(plan.Apply(ctx, nil))(t))
	testassert.RequireOK(f.client.Delete(ctx, "key"))(t)
	require.NoError(t, sendDelayed())
	assert.Empty(t, f.readValues("key"))
}

func TestRevertFitsTheClusterLimits(t *testing.T) {
	t.Parallel()
	const maxRequestBytes = 128 << 10
	settings := command.DefaultSettings()
	settings.WorkLimits.TxnOperations, settings.WorkLimits.RequestBytes = 32, maxRequestBytes
	f := newFixture(t, testcluster.Options{MemberCount: 1, Settings: settings})
	expected := map[string]string{"/routes/large": strings.Repeat("x", maxRequestBytes-60)}
	for index := range 80 {
		expected[fmt.Sprintf("/routes/%03d", index)] = strings.Repeat("x", index/40*8000)
	}
	for key, value := range expected {
		f.putKey(key, value)
	}
	revision := f.putKey("/routes/!", strings.Repeat("x", maxRequestBytes-20))
	testassert.RequireOK(f.client.Delete(t.Context(), "/routes/", clientv3.WithPrefix()))(t)

	output, err := f.runRevert("--revision", fmt.Sprint(revision), "--yes", "--allow-split")
	require.ErrorContains(t, err, "raise --max-request-bytes")
	assert.Contains(t, output, `skip-too-large "/routes/!"`)
	assert.Equal(t, expected, f.readValues("/routes/"))
}

func TestRevertWritesValueAboveTheClientDefaultLimit(t *testing.T) {
	t.Parallel()
	settings := command.DefaultSettings()
	settings.WorkLimits.RequestBytes = command.MaxRequestBytesLimit
	f := newFixture(t, testcluster.Options{MemberCount: 1, Settings: settings})
	client := testcluster.NewClient(t, clientv3.Config{Endpoints: f.Endpoints(), MaxCallSendMsgSize: command.MaxRequestBytesLimit})
	revision := testassert.RequireOK(client.Put(t.Context(), "/routes/a", strings.Repeat("x", 3<<20)))(t).Header.Revision
	testassert.RequireOK(f.client.Delete(t.Context(), "/routes/a"))(t)
	assert.Contains(t, testassert.RequireOK(f.runRevert("--revision", fmt.Sprint(revision), "--yes"))(t), "Reverted 1 keys")
}

func TestRevertPreviewProposesNothing(t *testing.T) {
	t.Parallel()
	settings := command.DefaultSettings()
	settings.WorkLimits.RequestBytes = 16 << 10
	f := newFixture(t, testcluster.Options{MemberCount: 1, Settings: settings})
	f.putKey("/routes/a", strings.Repeat("x", 10<<10))
	revision := f.putKey("/routes/b", strings.Repeat("x", 10<<10))
	testassert.RequireOK(f.client.Delete(t.Context(), "/routes/", clientv3.WithPrefix()))(t)
	assert.Contains(t, testassert.RequireOK(f.runRevert("--revision", fmt.Sprint(revision)))(t), "not atomic")
	assert.NotRegexp(t, "Txn|Settings", f.requireOutput("log", "--since", "1h"))
}

func TestRevertSkipsValueAboveTheTransportLimit(t *testing.T) {
	t.Parallel()
	f := newFixture(t, testcluster.Options{MemberCount: 1})
	f.putKey("/routes/large", strings.Repeat("x", 1<<20))
	revision := f.putKey("/routes/small", "value")
	testassert.RequireOK(f.client.Delete(t.Context(), "/routes/", clientv3.WithPrefix()))(t)
	f.requireOutput("settings", f.formatEndpointsFlag(), "--max-request-bytes", "128KiB")

	output, err := f.runRevert("--revision", fmt.Sprint(revision), "--yes")
	require.ErrorContains(t, err, "raise --max-request-bytes")
	assert.Contains(t, output, `skip-too-large "/routes/large"`)
	assert.Equal(t, map[string]string{"/routes/small": "value"}, f.readValues("/routes/"))
}

// delayedWatchStream passes no response while its mutex is held.
type delayedWatchStream struct {
	grpc.ClientStream
	mutex *sync.Mutex
	// lacksStore makes the stream end once, as on a member without the store.
	lacksStore *atomic.Bool
}

func (s delayedWatchStream) RecvMsg(response any) error {
	err := s.ClientStream.RecvMsg(response)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.lacksStore.Swap(false) {
		return rpctypes.ErrGRPCNoLeader
	}
	return err
}

func TestRevertWaitsForItsWatchOfDeletions(t *testing.T) {
	f := startFixture(t, 1, time.Hour)
	ctx, revision := t.Context(), f.putKey("key", "value")
	testassert.RequireOK(f.client.Delete(ctx, "key"))(t)
	var delay sync.Mutex
	var lacksStore atomic.Bool
	client := testcluster.NewClient(t, clientv3.Config{Endpoints: f.Endpoints(), DialOptions: []grpc.DialOption{grpc.WithChainStreamInterceptor(
		func(ctx context.Context, description *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
			stream, err := open(ctx, description, conn, method, options...)
			return delayedWatchStream{stream, &delay, &lacksStore}, err
		})}})
	plan := testassert.RequireOK(revert.NewPlan(ctx, revert.Options{
		Client: client, Keys: keyrange.Range{Key: []byte("key")}, Target: replay.Point{Revision: revision}, Directory: t.TempDir(),
		TransactionLimit: revert.TransactionSize{KeyCount: command.MaxTxnOperations, ByteCount: command.MaxRequestBytes},
	}))(t)
	delay.Lock()
	lacksStore.Store(true)
	f.putKey("key", "later")
	testassert.RequireOK(f.client.Delete(ctx, "key"))(t)
	time.AfterFunc(time.Second, delay.Unlock)
	require.Equal(t, revert.Outcome{Changed: 1}, testassert.RequireOK(plan.Apply(ctx, func(revert.Step) error { return nil }))(t))
	assert.Empty(t, f.readValues("key"))
}
