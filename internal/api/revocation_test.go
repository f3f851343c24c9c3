package api

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/nilvane/tailrace/internal/api/adminpb"
	"github.com/nilvane/tailrace/internal/api/concurrencypb"
	"github.com/nilvane/tailrace/internal/replica"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/state/command/commandtest"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcert"
)

type credentialKind string

const (
	memberToken       credentialKind = "token"
	outsideToken      credentialKind = "JWT"
	clientCertificate credentialKind = "certificate"
)

// revocations lists the changes that end alice's access, with the credentials that each ends.
var revocations = map[string]struct {
	operations  []*auth.Operation
	credentials []credentialKind
}{
	"rotation":        {[]*auth.Operation{auth.NewTokenKeyReplacement()}, []credentialKind{memberToken}},
	"reenable":        {[]*auth.Operation{{Kind: auth.Disable}, {Kind: auth.Enable, Secret: []byte("another key")}}, []credentialKind{memberToken}},
	"disable":         {[]*auth.Operation{{Kind: auth.Disable}}, []credentialKind{memberToken, outsideToken}},
	"password change": {[]*auth.Operation{{Kind: auth.UserChangePassword, User: "alice"}}, []credentialKind{memberToken, outsideToken}},
	"user deletion":   {[]*auth.Operation{{Kind: auth.UserDelete, User: "alice"}}, []credentialKind{memberToken, outsideToken, clientCertificate}},
}

// accessFixture accepts every credentialKind. alice has the root role, and lease 1 exists.
type accessFixture struct {
	*fixture
	authority *testcert.Certificate
}

func startAccessFixture(t *testing.T) accessFixture {
	authority := testcert.NewAuthority(t)
	server := authority.Issue(t, "server")
	f := startFixture(t, func(c *Config) {
		c.ListenURLs, c.CertFile, c.KeyFile = []string{"https://127.0.0.1:0"}, server.CertificateFile, server.KeyFile
		c.TrustedCAFile, c.ClientCertAuth, c.AuthToken = authority.CertificateFile, true, "jwt,sign-method=ES256,priv-key="+authority.KeyFile
	})
	f.tlsConfig = authority.NewClientConfig(authority.Issue(t, "alice"))
	f.enableAuth(t)
	f.applyAsRoot(command.Command{Auth: &auth.Operation{Kind: auth.UserGrantRole, User: "alice", Role: "root"}})
	f.applyAsRoot(command.Command{LeaseGrant: &pb.LeaseGrantRequest{ID: 1, TTL: 3600}})
	return accessFixture{f, authority}
}

// signJWT adds alice's name and an expiry to claims.
func (f accessFixture) signJWT(claims jwt.MapClaims) string {
	claims["username"], claims["exp"] = "alice", time.Now().Add(time.Hour).Unix()
	return testassert.RequireOK(jwt.NewWithClaims(jwt.SigningMethodES256, claims).SignedString(f.authority.PrivateKey))(f.t)
}

// newCallContext identifies alice. Like a remote client, she has no access while authentication is disabled.
func (f accessFixture) newCallContext(t *testing.T, credential credentialKind) context.Context {
	var token string
	switch credential {
	case memberToken:
		token = f.issueToken(t, "alice")
	case outsideToken:
		token = f.signJWT(jwt.MapClaims{"revision": f.backend.machine.Auth().Revision()})
	case clientCertificate:
		return t.Context()
	}
	return withMetadata(t, "token", token, "tailrace-require-auth", "true")
}

func runForEachRevocation(t *testing.T, run func(t *testing.T, credential credentialKind, changes []command.Command)) {
	for name, revocation := range revocations {
		var changes []command.Command
		for _, operation := range revocation.operations {
			changes = append(changes, command.Command{Identity: commandtest.Root, Auth: operation})
		}
		for _, credential := range revocation.credentials {
			t.Run(fmt.Sprintf("%s/%s", name, credential), func(t *testing.T) { run(t, credential, changes) })
		}
	}
}

// startCall sends one request to a method of any kind.
func startCall(ctx context.Context, t *testing.T, conn *grpc.ClientConn, method string, request proto.Message) grpc.ClientStream {
	stream := testassert.RequireOK(conn.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, method))(t)
	require.NoError(t, stream.SendMsg(request))
	return stream
}

func requireAccessDenied(t *testing.T, err error) {
	t.Helper()
	if code := status.Code(err); code != codes.Unauthenticated && code != codes.PermissionDenied {
		require.ErrorIs(t, err, rpctypes.ErrGRPCUserNotFound)
	}
}

func TestLaggingMemberRefusesRevokedCredentials(t *testing.T) {
	requests := map[string]proto.Message{
		pb.KV_Put_FullMethodName:                    &pb.PutRequest{Key: testKey},
		pb.KV_Range_FullMethodName:                  &pb.RangeRequest{Key: testKey},
		pb.Auth_UserGrantRole_FullMethodName:        &pb.AuthUserGrantRoleRequest{User: "root", Role: "alice"},
		pb.Lease_LeaseGrant_FullMethodName:          &pb.LeaseGrantRequest{TTL: 60},
		pb.Lease_LeaseRevoke_FullMethodName:         &pb.LeaseRevokeRequest{ID: 1},
		pb.Lease_LeaseKeepAlive_FullMethodName:      &pb.LeaseKeepAliveRequest{ID: 1},
		pb.Lease_LeaseTimeToLive_FullMethodName:     &pb.LeaseTimeToLiveRequest{ID: 1},
		pb.Lease_LeaseLeases_FullMethodName:         &pb.LeaseLeasesRequest{},
		pb.Maintenance_Snapshot_FullMethodName:      &pb.SnapshotRequest{},
		pb.Maintenance_Defragment_FullMethodName:    &pb.DefragmentRequest{},
		pb.Maintenance_MoveLeader_FullMethodName:    &pb.MoveLeaderRequest{},
		adminpb.Admin_GetUsage_FullMethodName:       &adminpb.UsageRequest{},
		concurrencypb.Lock_Lock_FullMethodName:      &concurrencypb.LockRequest{Name: testKey, Lease: 1},
		adminpb.Admin_UpdateSettings_FullMethodName: &adminpb.Settings{QuotaBytes: new(int64(1 << 30))},
	}
	runForEachRevocation(t, func(t *testing.T, credential credentialKind, changes []command.Command) {
		for method, request := range requests {
			t.Run(method[1:], func(t *testing.T) {
				f := startAccessFixture(t)
				ctx, conn := f.newCallContext(t, credential), f.dial()
				testassert.RequireOK(pb.NewKVClient(conn).Put(ctx, &pb.PutRequest{Key: testKey}))(t)
				f.backend.commitElsewhere(changes...)
				requireAccessDenied(t, startCall(ctx, t, conn, method, request).RecvMsg(new(emptypb.Empty)))
			})
		}
	})
}

func TestLaggingMemberRefusesLinearizableMemberListAfterRotation(t *testing.T) {
	f := startAccessFixture(t)
	token := f.issueToken(t, "alice")
	f.rotateKeysElsewhere()
	requireAccessDenied(t, f.callWithToken(t, token, pb.Cluster_MemberList_FullMethodName, &pb.MemberListRequest{Linearizable: true}))
}

func TestRevocationEndsOpenStreams(t *testing.T) {
	runForEachRevocation(t, func(t *testing.T, credential credentialKind, changes []command.Command) {
		f := startAccessFixture(t)
		for index := range 8 {
			f.applyAsRoot(newPutCommand(fmt.Sprint("large/", index), string(newRandomValue(1<<20))))
		}
		// A fixed window keeps the member from sending all values before the revocation.
		conn := testassert.RequireOK(grpc.NewClient(strings.TrimPrefix(f.url, "https://"),
			grpc.WithTransportCredentials(credentials.NewTLS(f.tlsConfig)), grpc.WithStaticStreamWindowSize(64<<10)))(t)
		defer conn.Close()
		ctx := f.newCallContext(t, credential)
		watchStream, downloads := f.openWatch(ctx), []grpc.ClientStream{
			startCall(ctx, t, conn, pb.Maintenance_Snapshot_FullMethodName, &pb.SnapshotRequest{}),
			startCall(ctx, t, conn, pb.KV_RangeStream_FullMethodName, &pb.RangeRequest{Key: []byte("large/"), RangeEnd: []byte("large0")}),
		}
		for _, download := range downloads {
			require.NoError(t, download.RecvMsg(new(emptypb.Empty)))
		}

		testassert.RequireOK(f.backend.applyCommands(changes...))(t)
		f.applyAsRoot(newPutCommand("alice/key", "secret"))
		require.ErrorIs(t, getError(watchStream.Recv()), errAccessReduced)
		for _, download := range downloads {
			var err error
			for err == nil {
				err = download.RecvMsg(new(emptypb.Empty))
			}
			requireAccessDenied(t, err)
		}
	})
}

func newRandomValue(size int) []byte {
	value := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value) // It never fails.
	return value
}

// interceptingBackend calls intercept before each proposal.
type interceptingBackend struct {
	*localBackend
	intercept func(command.Command)
}

func (b interceptingBackend) Propose(ctx context.Context, proposal command.Command) (state.Result, error) {
	b.intercept(proposal)
	return b.localBackend.Propose(ctx, proposal)
}

func (b interceptingBackend) StartProposal(proposal command.Command) (replica.Pending, int, error) {
	return startLocalProposal(b, proposal)
}

func (f accessFixture) interceptProposals(intercept func(command.Command)) {
	f.server.Stop(f.t.Context())
	require.NoError(f.t, f.serveBackend(interceptingBackend{f.backend, intercept}))
}

func TestApplyAuthorizesSettings(t *testing.T) {
	f := startAccessFixture(t)
	f.interceptProposals(func(command.Command) {
		f.backend.commitElsewhere(command.Command{Identity: commandtest.Root, Auth: &auth.Operation{Kind: auth.UserRevokeRole, User: "alice", Role: "root"}})
	})
	_, err := adminpb.NewAdminClient(f.dial()).UpdateSettings(t.Context(), &adminpb.Settings{QuotaBytes: new(int64(1 << 30))})
	require.ErrorIs(t, err, rpctypes.ErrGRPCPermissionDenied)
}

func TestLaggingMemberAllowsStaleReadAfterGrant(t *testing.T) {
	read := &pb.RangeRequest{Key: testKey, Serializable: true}
	for method, request := range map[string]proto.Message{
		pb.KV_Range_FullMethodName: read, pb.KV_RangeStream_FullMethodName: read, pb.KV_Txn_FullMethodName: commandtest.NewTxn(read),
	} {
		f := startFixture(t)
		f.enableAuth(t)
		ctx, conn := withMetadata(t, "token", f.issueToken(t, "alice")), f.dial()
		require.ErrorIs(t, startCall(ctx, t, conn, method, request).RecvMsg(new(emptypb.Empty)), rpctypes.ErrGRPCPermissionDenied, method)
		f.backend.commitElsewhere(command.Command{Identity: commandtest.Root, Auth: &auth.Operation{Kind: auth.UserGrantRole, User: "alice", Role: "root"}})
		require.NoError(t, startCall(ctx, t, conn, method, request).RecvMsg(new(emptypb.Empty)), method)
	}
}

func TestExposedListenerServesAgainAfterAuthDisable(t *testing.T) {
	f := openFixture(t)
	f.listener.needsAuthEnabled = true
	f.enableAuth(t)
	require.NoError(t, f.startServer())
	remote := peer.NewContext(metadata.NewIncomingContext(t.Context(), metadata.Pairs("token", f.issueToken(t, "alice"))),
		&peer.Peer{LocalAddr: &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1)}})
	identity := testassert.RequireOK(f.server.authorizeLocally(remote, (*auth.State).CheckAuthenticated))(t)

	f.applyAsRoot(command.Command{Auth: &auth.Operation{Kind: auth.Disable}})
	f.server.Stop(t.Context())
	require.NoError(t, f.startServer())
	require.NoError(t, <-startPut(t, f.dial()))
	require.ErrorIs(t, getError(f.backend.machine.Range(identity, &pb.RangeRequest{Key: testKey}, 0)), errAuthDisabled)
}
