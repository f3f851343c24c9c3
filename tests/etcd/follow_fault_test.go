package etcd_test

import (
	"context"
	"io"
	"sync/atomic"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/embed"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/testing/protocmp"

	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

// startEtcdWithInterceptor passes each stream of method to intercept, with a function that runs etcd's handler.
func startEtcdWithInterceptor(t *testing.T, method string, intercept func(stream grpc.ServerStream, serve func() error) error) string {
	return startConfiguredEtcd(t, func(config *embed.Config) {
		config.GRPCAdditionalServerOptions = []grpc.ServerOption{grpc.ChainStreamInterceptor(
			func(server any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
				if info.FullMethod != method {
					return handler(server, stream)
				}
				return intercept(stream, func() error { return handler(server, stream) })
			})}
	})
}

// checkCutOver finishes the import, and compares its whole history with that of source.
func checkCutOver(t *testing.T, follower *testcluster.Follower, source string) {
	follower.FinishCutOver()
	member := follower.AddMember()
	member.WaitReady()
	original, imported := connectAs(t, "", source), connectAs(t, "", member.Endpoint())
	revision := testassert.RequireOK(original.Get(t.Context(), "key"))(t).Header.Revision
	require.Empty(t, cmp.Diff(readEvents(t, original, 2, revision), readEvents(t, imported, 2, revision), protocmp.Transform()))
}

func TestFollowResumesWatchThatEtcdEnds(t *testing.T) {
	t.Parallel()
	var hasLeader atomic.Bool
	source := startEtcdWithInterceptor(t, "/etcdserverpb.Watch/Watch", func(_ grpc.ServerStream, serve func() error) error {
		if !hasLeader.Load() {
			return rpctypes.ErrGRPCNoLeader
		}
		return serve()
	})
	follower := testcluster.StartFollower(t, nil, "--endpoints", source)
	testassert.RequireOK(connectAs(t, "", source).Put(t.Context(), "key", "value"))(t)
	follower.WaitForOutput("the import will resume it")
	hasLeader.Store(true)
	checkCutOver(t, follower, source)
}

func TestFollowAcceptsSnapshotOfLaggingMember(t *testing.T) {
	t.Parallel()
	var oldSnapshot atomic.Pointer[[]byte]
	source := startEtcdWithInterceptor(t, "/etcdserverpb.Maintenance/Snapshot", func(stream grpc.ServerStream, serve func() error) error {
		if blob := oldSnapshot.Load(); blob != nil {
			return stream.SendMsg(&pb.SnapshotResponse{Blob: *blob})
		}
		return serve()
	})
	ctx, client := t.Context(), connectAs(t, "", source)
	testassert.RequireOK(client.Put(ctx, "key", "in the snapshot"))(t)
	download := testassert.RequireOK(client.SnapshotWithVersion(ctx))(t).Snapshot
	defer download.Close()
	oldSnapshot.Store(new(testassert.RequireOK(io.ReadAll(download))(t)))
	testassert.RequireOK(client.Put(ctx, "key", "between the snapshot and the start of the import"))(t)
	checkCutOver(t, testcluster.StartFollower(t, nil, "--endpoints", source), source)
}

// A timeout for a member that does not answer would be part of the writers' pause.
func TestCutOverDoesNotWaitForSilentMember(t *testing.T) {
	t.Parallel()
	var callCount atomic.Int64
	ignoreFirstLeaseList := func(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
		if info.FullMethod != "/etcdserverpb.Lease/LeaseLeases" || callCount.Add(1) > 1 {
			return handler(ctx, request)
		}
		select {
		case <-ctx.Done():
		case <-t.Context().Done():
		}
		assert.Greater(t, callCount.Load(), int64(1), "the first call ended before another member was asked")
		return nil, rpctypes.ErrGRPCTimeout
	}
	source := startConfiguredEtcd(t, func(config *embed.Config) {
		config.GRPCAdditionalServerOptions = []grpc.ServerOption{grpc.ChainUnaryInterceptor(ignoreFirstLeaseList)}
	})
	testassert.RequireOK(connectAs(t, "", source).Put(t.Context(), "key", "value"))(t)
	secondEndpoint := "http://" + startInterceptingProxy(t, source, func([]byte) {})
	checkCutOver(t, testcluster.StartFollower(t, nil, "--endpoints", source+","+secondEndpoint), source)
}

func TestFollowReplacesSilentConnection(t *testing.T) {
	t.Parallel()
	source := startEtcd(t)
	testassert.RequireOK(connectAs(t, "", source).Put(t.Context(), "key", "value"))(t)
	// The connection that clears shouldBlock forwards nothing more to etcd, and stays open.
	var shouldBlock atomic.Bool
	follower := testcluster.StartFollower(t, nil, "--endpoints", startInterceptingProxy(t, source, func([]byte) {
		if shouldBlock.Swap(false) {
			<-t.Context().Done()
		}
	}))
	shouldBlock.Store(true)
	testassert.WaitUntil(t, "the import's connection is blocked", func() bool { return !shouldBlock.Load() })
	checkCutOver(t, follower, source)
}
