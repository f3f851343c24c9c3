package api

import (
	"context"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/crypto/bcrypt"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/dynamicpb"

	"github.com/nilvane/tailrace/internal/api/schema"
	"github.com/nilvane/tailrace/internal/base/keyrange"
	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcert"
)

const testPassword = "password"

// newAuthCommands enables authentication with root, and alice who owns "alice/".
func newAuthCommands(t *testing.T) (commands []command.Command) {
	hash := testassert.RequireOK(bcrypt.GenerateFromPassword([]byte(testPassword), bcrypt.MinCost))(t)
	permission := auth.Permission{Type: authpb.Permission_READWRITE, Range: keyrange.Range{Key: []byte("alice/"), End: []byte("alice0")}}
	for _, name := range []string{"root", "alice"} {
		for _, operation := range []*auth.Operation{
			{Kind: auth.UserAdd, User: name, Secret: hash}, {Kind: auth.RoleAdd, Role: name}, {Kind: auth.UserGrantRole, User: name, Role: name},
		} {
			commands = append(commands, command.Command{Auth: operation})
		}
	}
	return append(commands,
		command.Command{Auth: &auth.Operation{Kind: auth.RoleGrantPermission, Role: "alice", Permission: permission}},
		command.Command{Auth: &auth.Operation{Kind: auth.Enable, Secret: []byte("token key")}})
}

func (f *fixture) enableAuth(t *testing.T) {
	require.NoError(t, testassert.RequireOK(f.backend.applyCommands(newAuthCommands(t)...))(t).Err)
}

func (f *fixture) issueToken(t *testing.T, user string) string {
	return testassert.RequireOK(f.backend.machine.Auth().Authenticate(user, testPassword, time.Now().Add(time.Hour)))(t)
}

func TestAuthServiceThroughClient(t *testing.T) {
	f, ctx := startFixture(t), t.Context()
	anonymous := f.newClient("", "")
	require.NoError(t, getError(anonymous.UserAdd(ctx, "root", testPassword)))
	require.NoError(t, getError(anonymous.UserGrantRole(ctx, "root", "root")))
	require.NoError(t, getError(anonymous.AuthEnable(ctx)))
	require.True(t, testassert.RequireOK(anonymous.AuthStatus(ctx))(t).Enabled)
	require.ErrorIs(t, getError(anonymous.Authenticate(ctx, "root", "incorrect")), rpctypes.ErrAuthFailed)

	root := f.newClient("root", testPassword)
	require.NoError(t, getError(root.UserAdd(ctx, "reader", testPassword)))
	require.NoError(t, getError(root.RoleAdd(ctx, "readers")))
	require.NoError(t, getError(root.RoleGrantPermission(ctx, "readers", "a", "b", clientv3.PermissionType(clientv3.PermRead))))
	require.NoError(t, getError(root.UserGrantRole(ctx, "reader", "readers")))
	require.Equal(t, []string{"reader", "root"}, testassert.RequireOK(root.UserList(ctx))(t).Users)
	require.Contains(t, testassert.RequireOK(root.RoleList(ctx))(t).Roles, "readers")

	reader := f.newClient("reader", testPassword)
	require.Equal(t, []string{"readers"}, testassert.RequireOK(reader.UserGet(ctx, "reader"))(t).Roles)
	require.Len(t, testassert.RequireOK(reader.RoleGet(ctx, "readers"))(t).Perm, 1)
	require.NoError(t, getError(reader.Get(ctx, "a")))
	require.ErrorIs(t, getError(reader.Get(ctx, "b")), rpctypes.ErrPermissionDenied)
	require.ErrorIs(t, getError(reader.Put(ctx, "a", "")), rpctypes.ErrPermissionDenied)
	require.ErrorIs(t, getError(reader.UserAdd(ctx, "other", "")), rpctypes.ErrPermissionDenied)
	require.ErrorIs(t, getError(reader.HashKV(ctx, f.url, 0)), rpctypes.ErrPermissionDenied)

	require.NoError(t, getError(root.RoleRevokePermission(ctx, "readers", "a", "b")))
	require.ErrorIs(t, getError(reader.Get(ctx, "a")), rpctypes.ErrPermissionDenied)
	require.NoError(t, getError(root.AuthDisable(ctx)))
	require.NoError(t, getError(anonymous.Put(ctx, "a", "")))
}

// A method that is added later fails this test until it checks its caller.
func TestEveryMethodRefusesAnonymousCalls(t *testing.T) {
	f := startFixture(t)
	f.enableAuth(t)
	position, conn := f.backend.machine.Position(), f.dial()
	exempt := map[string]bool{"Authenticate": true, "AuthStatus": true, "Watch": true, "Check": true, "List": true}
	catalog := grpc.NewServer()
	f.server.registerServices(catalog)
	for service, info := range catalog.GetServiceInfo() {
		for _, method := range info.Methods {
			if exempt[method.Name] {
				continue
			}
			descriptor := testassert.RequireOK(schema.Files.FindDescriptorByName(protoreflect.FullName(service + "." + method.Name)))(t).(protoreflect.MethodDescriptor)
			stream := testassert.RequireOK(conn.NewStream(t.Context(), &grpc.StreamDesc{ServerStreams: true}, "/"+service+"/"+method.Name))(t)
			require.NoError(t, stream.SendMsg(newRequestWithKeys(descriptor.Input())))
			if err := stream.RecvMsg(dynamicpb.NewMessage(descriptor.Output())); status.Code(err) != codes.Unimplemented {
				require.ErrorIs(t, err, rpctypes.ErrGRPCUserEmpty, method.Name)
			}
		}
	}
	require.Equal(t, position, f.backend.machine.Position())
}

// newRequestWithKeys returns a request that passes validation.
func newRequestWithKeys(descriptor protoreflect.MessageDescriptor) *dynamicpb.Message {
	request := dynamicpb.NewMessage(descriptor)
	if field := descriptor.Fields().ByName("key"); field != nil {
		request.Set(field, protoreflect.ValueOfBytes(testKey))
	}
	if field := descriptor.Fields().ByName("leader"); field != nil {
		request.Set(field, protoreflect.ValueOfMessage(newRequestWithKeys(field.Message())))
	}
	return request
}

func TestLaggingMemberAcceptsNewToken(t *testing.T) {
	issuer, commands := startFixture(t), newAuthCommands(t)
	testassert.RequireOK(issuer.backend.applyCommands(commands...))(t)
	ctx := withMetadata(t, "token", issuer.issueToken(t, "alice"))

	lagging := startFixture(t)
	lagging.backend.commitElsewhere(commands...)
	kv := pb.NewKVClient(lagging.dial())
	require.EqualValues(t, 2, testassert.RequireOK(kv.Put(ctx, &pb.PutRequest{Key: []byte("alice/key")}))(t).Header.Revision)
	require.ErrorIs(t, getError(kv.Put(withMetadata(t, "token", "unsigned"), &pb.PutRequest{Key: testKey})), rpctypes.ErrGRPCInvalidAuthToken)
}

func TestWatchEndsWhenReadAccessIsReduced(t *testing.T) {
	permission := auth.Permission{Range: keyrange.Range{Key: []byte("alice/"), End: []byte("alice0")}}
	for name, test := range map[string]struct {
		operation auth.Operation
		expected  error
	}{
		"unrelated change":   {auth.Operation{Kind: auth.RoleAdd, Role: "other"}, nil},
		"granted role":       {auth.Operation{Kind: auth.UserGrantRole, User: "alice", Role: "root"}, nil},
		"disabled":           {auth.Operation{Kind: auth.Disable}, nil},
		"revoked permission": {auth.Operation{Kind: auth.RoleRevokePermission, Role: "alice", Permission: permission}, errAccessReduced},
		"changed password":   {auth.Operation{Kind: auth.UserChangePassword, User: "alice"}, errAccessReduced},
		"deleted user":       {auth.Operation{Kind: auth.UserDelete, User: "alice"}, errAccessReduced},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			f.enableAuth(t)
			stream := f.openWatch(withMetadata(t, "token", f.issueToken(t, "alice")))
			f.applyAsRoot(command.Command{Auth: &test.operation})
			f.applyAsRoot(newPutCommand("alice/key", "secret"))
			require.ErrorIs(t, getError(stream.Recv()), test.expected)
		})
	}
	t.Run("enabled", func(t *testing.T) {
		f := startFixture(t)
		stream := f.openWatch(t.Context())
		f.enableAuth(t)
		f.applyAsRoot(newPutCommand("alice/key", "secret"))
		require.ErrorIs(t, getError(stream.Recv()), errAccessReduced)
	})
}

func (f *fixture) openWatch(ctx context.Context) pb.Watch_WatchClient {
	stream := testassert.RequireOK(pb.NewWatchClient(f.dial()).Watch(ctx))(f.t)
	create := &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("alice/key")}}
	require.NoError(f.t, stream.Send(&pb.WatchRequest{RequestUnion: create}))
	require.False(f.t, testassert.RequireOK(stream.Recv())(f.t).Canceled)
	return stream
}

func (f *fixture) applyAsRoot(proposal command.Command) {
	proposal.Identity.User = "root"
	require.NoError(f.t, testassert.RequireOK(f.backend.applyCommands(proposal))(f.t).Err)
}

func TestTokenExpiresOnlyWithoutUse(t *testing.T) {
	f := startFixture(t)
	f.enableAuth(t)
	cache, start := &tokenCache{ttl: time.Hour}, time.Now()
	verifyAfter := func(token string, minutes time.Duration) error {
		return getError(cache.verifyToken(token, f.backend.machine.Auth(), start.Add(minutes*time.Minute)))
	}
	alice, root := f.issueToken(t, "alice"), f.issueToken(t, "root")
	require.ErrorIs(t, verifyAfter(alice, 70), rpctypes.ErrGRPCInvalidAuthToken)
	require.NoError(t, verifyAfter(alice, 50))
	require.NoError(t, verifyAfter(alice, 100))
	f.applyAsRoot(command.Command{Auth: &auth.Operation{Kind: auth.RoleAdd, Role: "unrelated"}})
	require.NoError(t, verifyAfter(alice, 150))
	require.ErrorIs(t, verifyAfter(alice, 220), rpctypes.ErrGRPCInvalidAuthToken)

	require.NoError(t, verifyAfter(root, 1))
	f.applyAsRoot(command.Command{Auth: &auth.Operation{Kind: auth.UserChangePassword, User: "root"}})
	require.ErrorIs(t, verifyAfter(root, 2), rpctypes.ErrGRPCInvalidAuthToken)
}

func TestClientCertificateIdentifiesCallerOverGRPCAndJSON(t *testing.T) {
	authority := testcert.NewAuthority(t)
	server := authority.Issue(t, "root") // The gateway must not act under this name.
	f := startFixture(t, func(c *Config) {
		c.ListenURLs, c.CertFile, c.KeyFile = []string{"https://127.0.0.1:0"}, server.CertificateFile, server.KeyFile
		c.TrustedCAFile, c.ClientCertAuth = authority.CertificateFile, true
	})
	f.enableAuth(t)

	for _, untrusted := range []*testcert.Certificate{nil, testcert.NewAuthority(t).Issue(t, "root")} {
		f.tlsConfig = authority.NewClientConfig(untrusted)
		require.Equal(t, codes.Unavailable, status.Code(<-startPut(t, f.dial())))
	}

	f.tlsConfig = authority.NewClientConfig(authority.Issue(t, "alice"))
	client := f.newClient("", "")
	require.NoError(t, getError(client.Put(t.Context(), "alice/key", "")))
	require.ErrorIs(t, getError(client.Put(t.Context(), "key", "")), rpctypes.ErrPermissionDenied)
	putJSON := func(encodedKey string, headers ...string) int {
		statusCode, _ := f.callHTTP(http.MethodPost, "/v3/kv/put", `{"key":"`+encodedKey+`"}`, headers...)
		return statusCode
	}
	require.Equal(t, http.StatusOK, putJSON("YWxpY2Uv"))
	require.Equal(t, http.StatusForbidden, putJSON("a2V5"))
	require.Equal(t, http.StatusOK, putJSON("a2V5", "Authorization", f.issueToken(t, "root")))
}

func TestExposedListenerNeedsAuthEnabled(t *testing.T) {
	f := startFixture(t)
	f.server.Stop(t.Context())
	f.listener.needsAuthEnabled = true // As for https beyond loopback without a trusted CA.
	require.ErrorContains(t, f.startServer(), "clients are not authenticated")
	f.enableAuth(t)
	require.NoError(t, f.startServer())

	require.NoError(t, getError(f.newClient("root", testPassword).AuthDisable(t.Context())))
	require.NoError(t, <-startPut(t, f.dial()))
	remote := peer.NewContext(context.Background(), &peer.Peer{LocalAddr: &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1)}})
	require.ErrorIs(t, f.server.authorizeRead(remote, testKey, nil), errAuthDisabled)
}
