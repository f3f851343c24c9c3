package api

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"github.com/nilvane/tailrace/internal/api/adminpb"
	"github.com/nilvane/tailrace/internal/testing/knownbug"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

func TestTokenExpiryBetweenLoginAndWatchCreationEndsNoWatch(t *testing.T) {
	f := startFixture(t)
	f.enableAuth(t)
	f.applyAsRoot(newPutCommand("alice/key", "value"))
	issueExpiredToken := func(age time.Duration) string {
		return testassert.RequireOK(f.backend.machine.Auth().Authenticate("alice", testPassword, time.Now().Add(-age)))(t)
	}
	var expireOnce sync.Once
	isConnected, expired := false, issueExpiredToken(time.Minute)
	expireStreamLogin := grpc.WithChainUnaryInterceptor(
		func(ctx context.Context, method string, request, response any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
			err := invoke(ctx, method, request, response, conn, options...)
			if login, isLogin := response.(*pb.AuthenticateResponse); isLogin && isConnected {
				expireOnce.Do(func() { login.Token = expired })
			}
			return err
		})
	client := testcluster.NewClient(t, clientv3.Config{Endpoints: []string{f.url}, Username: "alice", Password: testPassword, DialOptions: []grpc.DialOption{expireStreamLogin}})
	isConnected = true
	otherClientCtx := withMetadata(t, "token", expired, rpctypes.MetadataClientAPIVersionKey, "3.7")
	require.ErrorIs(t, startCall(otherClientCtx, t, f.dial(), pb.Watch_Watch_FullMethodName, createWatchRequest).RecvMsg(new(pb.WatchResponse)), adminpb.ErrTokenKeyReplaced)
	response := <-client.Watch(t.Context(), "alice/key", clientv3.WithRev(1))
	require.NoError(t, response.Err())
	require.Len(t, response.Events, 1)

	fixedTokenClient := testcluster.NewClient(t, clientv3.Config{Endpoints: []string{f.url}, Token: issueExpiredToken(time.Hour)})
	response = <-fixedTokenClient.Watch(t.Context(), "alice/key", clientv3.WithRev(1))
	require.ErrorContains(t, response.Err(), "invalid auth token")
}

func TestRotationAfterCompactionEndsNoIdleWatch(t *testing.T) {
	f := startFixture(t)
	f.enableAuth(t)
	client := testcluster.NewClient(t, clientv3.Config{Endpoints: []string{f.url}, Username: "root", Password: testPassword})
	responses := client.Watch(t.Context(), "key")
	testassert.RequireOK(client.Put(t.Context(), "key", "first"))(t)
	require.Len(t, (<-responses).Events, 1)
	testassert.RequireOK(client.Put(t.Context(), "other", ""))(t)
	revision := testassert.RequireOK(client.Put(t.Context(), "other", ""))(t).Header.Revision
	testassert.RequireOK(client.Compact(t.Context(), revision))(t)

	f.rotateTokenKey()
	testassert.RequireOK(client.Put(t.Context(), "key", "second"))(t)
	response := <-responses
	assert.NoError(knownbug.ExpectFailure(t, "5.16", knownbug.Always), response.Err())
}

func TestAuthEnableBetweenLoginAndWatchCreationEndsNoWatch(t *testing.T) {
	f := startFixture(t)
	enableOnce := sync.OnceFunc(func() {
		f.enableAuth(t)
		f.applyAsRoot(newPutCommand("alice/key", "value"))
	})
	enableAfterLogin := grpc.WithChainStreamInterceptor(
		func(ctx context.Context, description *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
			enableOnce()
			return open(ctx, description, conn, method, options...)
		})
	client := testcluster.NewClient(t, clientv3.Config{Endpoints: []string{f.url}, Username: "alice", Password: testPassword, DialOptions: []grpc.DialOption{enableAfterLogin}})
	response := <-client.Watch(t.Context(), "alice/key", clientv3.WithRev(1))
	assert.NoError(knownbug.ExpectFailure(t, "5.17", knownbug.Always), response.Err())
}

func TestEachConnectionWithExpiredTokenMayLogInForItsWatch(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.enableAuth(t)
	expired := testassert.RequireOK(f.backend.machine.Auth().Authenticate("alice", testPassword, time.Now()))(t)
	createWatch := func() error {
		ctx := withMetadata(t, "token", expired, rpctypes.MetadataClientAPIVersionKey, "3.7")
		return startCall(ctx, t, f.dial(), pb.Watch_Watch_FullMethodName, createWatchRequest).RecvMsg(new(pb.WatchResponse))
	}
	require.ErrorIs(t, createWatch(), adminpb.ErrTokenKeyReplaced)
	time.Sleep(expiredTokenRetryPeriod)
	require.ErrorIs(t, createWatch(), adminpb.ErrTokenKeyReplaced)
	f.rotateTokenKey()
	assert.ErrorIs(knownbug.ExpectFailure(t, "5.15", knownbug.Always), createWatch(), adminpb.ErrTokenKeyReplaced)
}
