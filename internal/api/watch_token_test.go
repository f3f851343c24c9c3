package api

import (
	"context"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"github.com/nilvane/tailrace/internal/api/adminpb"
	"github.com/nilvane/tailrace/internal/base/keyrange"
	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/command"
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
	require.NoError(t, response.Err())
	require.True(t, response.IsProgressNotify())
	response = <-responses
	require.Len(t, response.Events, 1)
	require.Equal(t, "second", string(response.Events[0].Kv.Value))
}

// watchAcrossAuthEnable enables authentication after a client's login, and delays its watch stream by openDelay.
func (f *fixture) watchAcrossAuthEnable(t *testing.T, openDelay time.Duration) error {
	enableOnce := sync.OnceFunc(func() {
		f.enableAuth(t)
		f.applyAsRoot(newPutCommand("alice/key", "value"))
		if openDelay > 0 {
			f.server.observeTokenKey()
			time.Sleep(openDelay)
		}
	})
	enableAfterLogin := grpc.WithChainStreamInterceptor(
		func(ctx context.Context, description *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
			enableOnce()
			return open(ctx, description, conn, method, options...)
		})
	client := testcluster.NewClient(t, clientv3.Config{Endpoints: []string{f.url}, Username: "alice", Password: testPassword, DialOptions: []grpc.DialOption{enableAfterLogin}})
	response := <-client.Watch(t.Context(), "alice/key", clientv3.WithRev(1))
	return response.Err()
}

func TestAuthEnableBetweenLoginAndWatchCreationEndsNoWatch(t *testing.T) {
	f := startFixture(t)
	require.NoError(t, f.watchAcrossAuthEnable(t, 0))

	response := <-testcluster.NewClient(t, clientv3.Config{Endpoints: []string{f.url}}).Watch(t.Context(), "alice/key")
	require.ErrorContains(t, response.Err(), "user name is empty")
}

func TestAuthEnableLongBeforeWatchCreationEndsNoWatch(t *testing.T) {
	t.Parallel()
	err := startFixture(t).watchAcrossAuthEnable(t, maxStreamOpenDelay)
	if !assert.NoError(knownbug.ExpectFailure(t, "5.17"), err) {
		require.ErrorContains(t, err, "user name is empty")
	}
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
	conn, response := f.dial(), new(pb.WatchResponse)
	ctx := withMetadata(t, "token", expired, rpctypes.MetadataClientAPIVersionKey, "3.7")
	require.ErrorIs(t, startCall(ctx, t, conn, pb.Watch_Watch_FullMethodName, createWatchRequest).RecvMsg(response), adminpb.ErrTokenKeyReplaced)
	time.Sleep(expiredTokenRetryPeriod)
	require.NoError(t, startCall(ctx, t, conn, pb.Watch_Watch_FullMethodName, createWatchRequest).RecvMsg(response))
	require.Contains(t, response.CancelReason, "invalid auth token")
}

func TestRecordsOfUnverifiedTokensAreBounded(t *testing.T) {
	f := startFixture(t)
	f.enableAuth(t)
	replaced := f.issueToken(t, "alice")
	f.rotateTokenKey()
	current, authState := f.issueToken(t, "alice"), f.backend.machine.Auth()
	synctest.Test(t, func(t *testing.T) {
		cache := &tokenCache{ttl: time.Minute}
		go cache.runEviction(t.Context())
		for index := range maxUnverifiedTokenCount {
			require.True(t, cache.recordExpiry(expiredToken{token: replaced, remoteAddress: strconv.Itoa(index)}, authState, time.Now()))
		}
		require.False(t, cache.recordExpiry(expiredToken{token: replaced}, authState, time.Now()))
		require.True(t, cache.recordExpiry(expiredToken{token: current}, authState, time.Now()))
		time.Sleep(3 * cache.ttl)
		require.Zero(t, cache.unverifiedCount.Load())
	})
}

func TestFinalProgressOfWatchStream(t *testing.T) {
	otherRange := auth.Permission{Range: keyrange.Range{Key: []byte("other")}}
	watchedRange := auth.Permission{Range: keyrange.Range{Key: []byte("alice/"), End: []byte("alice0")}}
	// The watch is created at revision 1. An expectedRevision of 0 means no notification.
	for name, test := range map[string]struct {
		steps, clientVersion string
		expectedRevision     int64
	}{
		"rotation before an event":       {"put put compact rotate event", "3.7", 3},
		"rotation before other writes":   {"put put compact rotate put put", "3.7", 3},
		"loss of another range":          {"put revoke-other put put compact event put", "3.7", 4},
		"loss of the watched range":      {"put put compact revoke-watched event", "3.7", 0},
		"password change":                {"put put compact change-password event", "3.7", 0},
		"no compaction":                  {"put put rotate event", "3.7", 0},
		"client without a version field": {"put put compact rotate event", "", 0},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			f.enableAuth(t)
			f.applyAsRoot(command.Command{Auth: &auth.Operation{Kind: auth.RoleGrantPermission, Role: "alice", Permission: otherRange}})
			stream := f.openWatch(withMetadata(t, "token", f.issueToken(t, "alice"), rpctypes.MetadataClientAPIVersionKey, test.clientVersion))
			commands := map[string]command.Command{
				"put":             newPutCommand("other", ""),
				"event":           newPutCommand("alice/key", ""),
				"rotate":          {Auth: auth.NewTokenKeyReplacement()},
				"revoke-other":    {Auth: &auth.Operation{Kind: auth.RoleRevokePermission, Role: "alice", Permission: otherRange}},
				"revoke-watched":  {Auth: &auth.Operation{Kind: auth.RoleRevokePermission, Role: "alice", Permission: watchedRange}},
				"change-password": {Auth: &auth.Operation{Kind: auth.UserChangePassword, User: "alice"}},
			}
			for step := range strings.FieldsSeq(test.steps) {
				if step != "compact" {
					f.applyAsRoot(commands[step])
					continue
				}
				request := &pb.CompactionRequest{Revision: f.backend.machine.Store().Revision()}
				testassert.RequireOK(pb.NewKVClient(f.dial()).Compact(withMetadata(t, "token", f.issueToken(t, "root")), request))(t)
			}
			if test.expectedRevision != 0 {
				response := testassert.RequireOK(stream.Recv())(t)
				require.Empty(t, response.Events)
				require.Equal(t, test.expectedRevision, response.Header.Revision)
			}
			require.ErrorIs(t, getError(stream.Recv()), errAccessReduced)
		})
	}
}

func TestProgressReportsCompactionOnlyOnRequest(t *testing.T) {
	f := startFixture(t)
	kv := pb.NewKVClient(f.dial())
	revision := testassert.RequireOK(kv.Put(t.Context(), &pb.PutRequest{Key: []byte("other")}))(t).Header.Revision
	testassert.RequireOK(kv.Compact(t.Context(), &pb.CompactionRequest{Revision: revision}))(t)
	for value, expected := range map[string]int64{"": 0, "true": revision} {
		stream := f.openWatch(withMetadata(t, watchCompactionKey, value))
		require.NoError(t, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}}))
		require.Equal(t, expected, testassert.RequireOK(stream.Recv())(t).CompactRevision)
	}
}

func TestCompactionIsReportedWithoutProgressRequest(t *testing.T) {
	f := startFixture(t)
	kv, stream := pb.NewKVClient(f.dial()), f.openWatch(withMetadata(t, watchCompactionKey, "true"))
	require.NoError(t, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}}))
	testassert.RequireOK(stream.Recv())(t)
	revision := testassert.RequireOK(kv.Put(t.Context(), &pb.PutRequest{Key: []byte("other")}))(t).Header.Revision
	testassert.RequireOK(kv.Compact(t.Context(), &pb.CompactionRequest{Revision: revision}))(t)
	response := testassert.RequireOK(stream.Recv())(t)
	require.Equal(t, []int64{revision, revision}, []int64{response.Header.Revision, response.CompactRevision})
}

func TestFinalProgressOfLaggingMemberEndsAtRotation(t *testing.T) {
	put, rotate := newPutCommand("other", ""), command.Command{Auth: auth.NewTokenKeyReplacement()}
	compact := command.Command{Compact: &pb.CompactionRequest{Revision: 3}}
	receiveAfter := func(t *testing.T, tracksPositions string, batch ...command.Command) (*pb.WatchResponse, error) {
		f := startFixture(t)
		f.enableAuth(t)
		stream := f.openWatch(withMetadata(t, "token", f.issueToken(t, "alice"), rpctypes.MetadataClientAPIVersionKey, "3.7", watchPositionsKey, tracksPositions))
		batch = append(batch, put, newPutCommand("alice/key", ""))
		for index := range batch {
			batch[index].Identity.User = "root"
		}
		testassert.RequireOK(f.backend.applyCommands(batch...))(t)
		return stream.Recv()
	}
	for name, tracksPositions := range map[string]string{"clientv3": "", "Go client": "true"} {
		t.Run(name, func(t *testing.T) {
			response := testassert.RequireOK(receiveAfter(t, tracksPositions, put, put, compact, rotate))(t)
			require.Empty(t, response.Events)
			require.EqualValues(t, 3, response.Header.Revision)
			require.ErrorIs(t, getError(receiveAfter(t, tracksPositions, newPutCommand("alice/key", ""), put, compact, rotate)), errAccessReduced)
			require.ErrorIs(t, getError(receiveAfter(t, tracksPositions, rotate, put, put, compact)), errAccessReduced)
		})
	}
}

// Only a watch that has missed no event may pass the compaction.
func TestWatchAfterRotationGetsCompactionInPlaceOfItsEvent(t *testing.T) {
	f := startFixture(t)
	f.enableAuth(t)
	client := testcluster.NewClient(t, clientv3.Config{Endpoints: []string{f.url}, Username: "root", Password: testPassword})
	first := testassert.RequireOK(client.Put(t.Context(), "key", ""))(t).Header.Revision
	testassert.RequireOK(client.Compact(t.Context(), testassert.RequireOK(client.Put(t.Context(), "other", ""))(t).Header.Revision))(t)
	f.rotateTokenKey()
	response := <-client.Watch(t.Context(), "key", clientv3.WithRev(first))
	require.ErrorIs(t, response.Err(), rpctypes.ErrCompacted)
}

func TestIdleWatchSurvivesCompactionWithoutPermittedProgress(t *testing.T) {
	put, compact := newPutCommand("other", ""), command.Command{Compact: &pb.CompactionRequest{Revision: 3}}
	for name, batch := range map[string][]command.Command{
		"rotation first": {{Auth: auth.NewTokenKeyReplacement()}, put, put, compact},
		"auth enable":    {put, put, compact},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			if name != "auth enable" {
				f.enableAuth(t)
			}
			client := testcluster.NewClient(t, clientv3.Config{Endpoints: []string{f.url}, Username: "alice", Password: testPassword})
			responses := client.Watch(t.Context(), "alice/key")
			for index := range batch {
				batch[index].Identity.User = "root"
			}
			require.NoError(t, testassert.RequireOK(f.backend.applyCommands(batch...))(t).Err)
			if name == "auth enable" {
				f.enableAuth(t)
			}
			f.applyAsRoot(newPutCommand("alice/key", ""))
			response := <-responses
			require.False(t, response.IsProgressNotify(), "the stream has no access to the compacted revisions")
			require.NoError(t, response.Err())
			require.Len(t, response.Events, 1)
		})
	}
}

func TestWatchOlderThanWindowSurvivesAuthEnable(t *testing.T) {
	f := startFixture(t)
	client := testcluster.NewClient(t, clientv3.Config{Endpoints: []string{f.url}, Username: "alice", Password: testPassword})
	responses := client.Watch(t.Context(), "alice/key")
	for range 80 { // The window has 64 MiB.
		f.applyAsRoot(newPutCommand("other", strings.Repeat("x", 1<<20)))
		// The event shows that the batch was dispatched.
		ctx, cancel := context.WithCancel(t.Context())
		<-client.Watch(ctx, "other", clientv3.WithRev(f.backend.machine.Revision()))
		cancel()
	}
	testassert.RequireOK(client.Compact(t.Context(), f.backend.machine.Revision()))(t)
	f.enableAuth(t)
	f.applyAsRoot(newPutCommand("alice/key", ""))
	response := <-responses
	assert.NoError(knownbug.ExpectFailure(t, "5.16"), response.Err())
}
