package api

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/nilvane/tailrace/internal/api/adminpb"
	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

var createWatchRequest = &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("alice/key")}}}

func (f *fixture) rotateTokenKey() {
	f.applyAsRoot(command.Command{Auth: auth.NewTokenKeyReplacement()})
}

func TestRotationBetweenLoginAndWatchCreationEndsNoWatch(t *testing.T) {
	f := startFixture(t)
	f.enableAuth(t)
	rotateOnce := sync.OnceFunc(f.rotateTokenKey)
	// This runs after clientv3's own interceptor, which logs in.
	rotateAfterLogin := grpc.WithChainStreamInterceptor(
		func(ctx context.Context, description *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
			rotateOnce()
			return open(ctx, description, conn, method, options...)
		})
	client := testcluster.NewClient(t, clientv3.Config{Endpoints: []string{f.url}, Username: "alice", Password: testPassword, DialOptions: []grpc.DialOption{rotateAfterLogin}})
	f.applyAsRoot(newPutCommand("alice/key", "value"))
	response := <-client.Watch(t.Context(), "alice/key", clientv3.WithRev(1))
	require.NoError(t, response.Err())
	require.Len(t, response.Events, 1)
}

func TestWatchWithInvalidFixedTokenIsRefused(t *testing.T) {
	f := startFixture(t)
	f.enableAuth(t)
	replaced, expired := f.issueToken(t, "alice"), testassert.RequireOK(f.backend.machine.Auth().Authenticate("alice", testPassword, time.Now()))(t)
	f.rotateTokenKey()
	revoked := f.issueToken(t, "root")
	f.applyAsRoot(command.Command{Auth: &auth.Operation{Kind: auth.UserChangePassword, User: "root"}})
	// TestEachConnectionWithExpiredTokenMayLogInForItsWatch covers the refusal of an expired token for clientv3.
	for token, clientVersion := range map[string]string{replaced: "", expired: "", revoked: "3.7", "malformed": "3.7"} {
		ctx, response := withMetadata(t, "token", token, rpctypes.MetadataClientAPIVersionKey, clientVersion), new(pb.WatchResponse)
		require.NoError(t, startCall(ctx, t, f.dial(), pb.Watch_Watch_FullMethodName, createWatchRequest).RecvMsg(response))
		require.Contains(t, response.CancelReason, "invalid auth token")
	}
}

func TestStreamOnLaggingMemberOutlastsItsToken(t *testing.T) {
	issuer, lagging, commands := startFixture(t), startFixture(t), newAuthCommands(t)
	testassert.RequireOK(issuer.backend.applyCommands(commands...))(t)
	lagging.backend.commitElsewhere(commands...)
	ctx := lagging.server.pinIdentity(metadata.NewIncomingContext(t.Context(), metadata.Pairs("token", issuer.issueToken(t, "alice"))))
	testassert.RequireOK(lagging.server.authorize(ctx, (*auth.State).CheckUser))(t) // This member still allows everything.
	require.NoError(t, lagging.backend.Barrier(ctx))
	testassert.RequireOK(lagging.server.authorize(ctx, (*auth.State).CheckUser))(t)

	expired := testassert.RequireOK(issuer.backend.machine.Auth().Authenticate("alice", testPassword, time.Now()))(t)
	testassert.RequireOK(lagging.server.authorize(metadata.NewIncomingContext(ctx, metadata.Pairs("token", expired)), (*auth.State).CheckUser))(t)
}

func TestAuthStatusRefusesInvalidToken(t *testing.T) {
	f := startFixture(t)
	f.enableAuth(t)
	for token, expected := range map[string]error{"": nil, "anonymous": nil, f.issueToken(t, "alice"): nil, "invalid.1": rpctypes.ErrGRPCInvalidAuthToken} {
		require.ErrorIs(t, getError(pb.NewAuthClient(f.dial()).AuthStatus(withMetadata(t, "token", token), &pb.AuthStatusRequest{})), expected)
	}
}

func TestClockSkewBetweenMembersExpiresNoToken(t *testing.T) {
	f := startFixture(t)
	f.enableAuth(t)
	authState, storeTime := f.backend.machine.Auth(), time.Now()
	identity := testassert.RequireOK(authState.CheckPassword("alice", testPassword))(t)
	newCache := func() *tokenCache {
		return &tokenCache{ttl: time.Minute, estimateStoreTime: func() time.Time { return storeTime }}
	}
	token := authState.IssueToken(auth.NewClaims(identity, newCache().computeExpiry(storeTime.Add(-time.Hour))))
	testassert.RequireOK(newCache().verifyToken(token, authState, storeTime.Add(time.Hour)))(t)
	storeTime = storeTime.Add(2 * time.Minute)
	require.ErrorIs(t, getError(newCache().verifyToken(token, authState, storeTime)), rpctypes.ErrGRPCInvalidAuthToken)
}

func TestExtensionPostponesOnlyTheExpiryOfItsToken(t *testing.T) {
	f := startFixture(t)
	f.enableAuth(t)
	authState, admin := f.backend.machine.Auth(), adminpb.NewAdminClient(f.dial())
	extendToken := func(token, extension string) (*adminpb.ExtendTokenResponse, error) {
		return admin.ExtendToken(t.Context(), &adminpb.ExtendTokenRequest{Token: token, Extension: extension})
	}
	token := testassert.RequireOK(authState.Authenticate("alice", testPassword, time.Now()))(t)
	for _, invalid := range []string{"", "malformed", token, authState.IssueExtension(token, time.Now()), authState.IssueExtension("other", time.Now().Add(time.Hour))} {
		require.ErrorIs(t, getError(extendToken(token, invalid)), rpctypes.ErrGRPCInvalidAuthToken)
	}
	extension := testassert.RequireOK(extendToken(token, authState.IssueExtension(token, time.Now().Add(time.Hour))))(t).Extension
	require.ErrorIs(t, getError(extendToken(token, "")), rpctypes.ErrGRPCInvalidAuthToken, "an extension is no use of the token")
	require.ErrorIs(t, getError(extendToken(extension, "")), rpctypes.ErrGRPCInvalidAuthToken, "an extension is no token")

	ctx, kv, put := withMetadata(t, "token", token, adminpb.TokenExtensionKey, extension), pb.NewKVClient(f.dial()), &pb.PutRequest{Key: []byte("alice/key")}
	testassert.RequireOK(kv.Put(ctx, put))(t)
	f.applyAsRoot(command.Command{Auth: &auth.Operation{Kind: auth.UserChangePassword, User: "alice"}})
	require.ErrorIs(t, getError(kv.Put(ctx, put)), rpctypes.ErrGRPCInvalidAuthToken)
	require.ErrorIs(t, getError(extendToken(token, extension)), rpctypes.ErrGRPCInvalidAuthToken)
}
