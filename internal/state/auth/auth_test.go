package auth

import (
	"encoding/base64"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/crypto/bcrypt"
	"google.golang.org/protobuf/proto"

	"github.com/nilvane/tailrace/internal/base/codec"
)

var (
	alice = Identity{User: "alice"}
	root  = Identity{User: "root"}
)

func applyRequest(s *State, request proto.Message) (*State, error) {
	operation, err := NewOperation(request, bcrypt.DefaultCost)
	if err != nil {
		return nil, err
	}
	return s.Apply(operation)
}

func applyAll(t testing.TB, s *State, requests ...proto.Message) *State {
	t.Helper()
	for _, request := range requests {
		var err error
		s, err = applyRequest(s, request)
		require.NoError(t, err)
	}
	return s
}

func newGrant(access authpb.Permission_Type, key, end string) proto.Message {
	return &pb.AuthRoleGrantPermissionRequest{Name: "team", Perm: &authpb.Permission{PermType: access, Key: []byte(key), RangeEnd: []byte(end)}}
}

func newEnabledState(t testing.TB) *State {
	return applyAll(t, NewState(),
		&pb.AuthUserAddRequest{Name: "root", Options: &authpb.UserAddOptions{NoPassword: true}},
		&pb.AuthUserGrantRoleRequest{User: "root", Role: "root"},
		&pb.AuthUserAddRequest{Name: "alice", Password: "first password"},
		&pb.AuthRoleAddRequest{Name: "team"},
		&pb.AuthUserGrantRoleRequest{User: "alice", Role: "team"},
		newGrant(authpb.Permission_READWRITE, "c", "e"),
		newGrant(authpb.Permission_READ, "a", "c"),
		&pb.AuthEnableRequest{})
}

func encodeState(s *State) []byte {
	var w codec.Writer
	s.Encode(&w)
	return w
}

func TestPermissions(t *testing.T) {
	original := newEnabledState(t)
	r := codec.NewReader(encodeState(original))
	decoded := DecodeState(r)
	require.NoError(t, r.Finish())
	assert.NotContains(t, string(encodeState(original)), "first password")

	for _, s := range []*State{original, decoded} {
		assert.NoError(t, s.CheckRead(alice, []byte("b"), []byte("e")), "adjacent permissions merge")
		assert.NoError(t, s.CheckWrite(alice, []byte("d"), nil))
		assert.NoError(t, s.CheckWrite(root, []byte("z"), nil))
		assert.Equal(t, rpctypes.ErrGRPCPermissionDenied, s.CheckWrite(alice, []byte("b"), nil))
		assert.Equal(t, rpctypes.ErrGRPCPermissionDenied, s.CheckRead(alice, []byte("b"), []byte{0}))
		assert.Equal(t, rpctypes.ErrGRPCPermissionDenied, s.CheckRead(Identity{User: "unknown"}, []byte("b"), nil))
		assert.Equal(t, rpctypes.ErrGRPCUserEmpty, s.CheckRead(Identity{}, []byte("b"), nil))
		assert.Equal(t, rpctypes.ErrGRPCPermissionDenied, s.CheckAdmin(alice))
	}

	for _, request := range []proto.Message{
		newGrant(authpb.Permission_READ, "c", "e"),
		&pb.AuthRoleRevokePermissionRequest{Role: "team", Key: []byte("c"), RangeEnd: []byte("e")},
		&pb.AuthUserRevokeRoleRequest{Name: "alice", Role: "team"},
		&pb.AuthRoleDeleteRequest{Role: "team"},
		&pb.AuthUserDeleteRequest{Name: "alice"},
	} {
		next := applyAll(t, original, request)
		assert.Equal(t, rpctypes.ErrGRPCPermissionDenied, next.CheckWrite(alice, []byte("d"), nil), "%T", request)
		assert.Equal(t, original.Revision()+1, next.Revision())
		assert.Equal(t, encodeState(decoded), encodeState(original), "%T changed the older snapshot", request)
	}
}

func TestQueriesAreLimitedToOwners(t *testing.T) {
	s := newEnabledState(t)
	account, err := s.GetUser(alice, "alice")
	require.NoError(t, err)
	assert.Equal(t, []string{"team"}, account.Roles)
	role, err := s.GetRole(alice, "team")
	require.NoError(t, err)
	assert.Equal(t, "a", string(role.Perm[0].Key))
	users, err := s.ListUsers(root)
	require.NoError(t, err)
	assert.Equal(t, []string{"alice", "root"}, users.Users)

	_, err = s.GetUser(alice, "root")
	assert.Equal(t, rpctypes.ErrGRPCPermissionDenied, err)
	_, err = s.GetRole(alice, "root")
	assert.Equal(t, rpctypes.ErrGRPCPermissionDenied, err)
	_, err = s.ListRoles(alice)
	assert.Equal(t, rpctypes.ErrGRPCPermissionDenied, err)
}

func TestRefusals(t *testing.T) {
	s := newEnabledState(t)
	for request, expected := range map[proto.Message]error{
		&pb.AuthUserAddRequest{}:                                  rpctypes.ErrGRPCUserEmpty,
		&pb.AuthUserAddRequest{Name: "alice"}:                     rpctypes.ErrGRPCUserAlreadyExist,
		&pb.AuthUserDeleteRequest{Name: "root"}:                   rpctypes.ErrGRPCInvalidAuthMgmt,
		&pb.AuthUserDeleteRequest{Name: "bob"}:                    rpctypes.ErrGRPCUserNotFound,
		&pb.AuthUserGrantRoleRequest{User: "alice", Role: "x"}:    rpctypes.ErrGRPCRoleNotFound,
		&pb.AuthUserRevokeRoleRequest{Name: "root", Role: "root"}: rpctypes.ErrGRPCInvalidAuthMgmt,
		&pb.AuthUserRevokeRoleRequest{Name: "root", Role: "team"}: rpctypes.ErrGRPCRoleNotGranted,
		&pb.AuthRoleAddRequest{}:                                  rpctypes.ErrGRPCRoleEmpty,
		&pb.AuthRoleAddRequest{Name: "team"}:                      rpctypes.ErrGRPCRoleAlreadyExist,
		&pb.AuthRoleDeleteRequest{Role: "root"}:                   rpctypes.ErrGRPCInvalidAuthMgmt,
		&pb.AuthRoleGrantPermissionRequest{Name: "team"}:          rpctypes.ErrGRPCPermissionNotGiven,
		&pb.AuthRoleRevokePermissionRequest{Role: "team"}:         rpctypes.ErrGRPCPermissionNotGranted,
		newGrant(authpb.Permission_READ, "b", "a"):                rpctypes.ErrGRPCInvalidAuthMgmt,
	} {
		_, err := applyRequest(s, request)
		assert.Equal(t, expected, err, "%T %v", request, request)
	}
	_, err := applyRequest(NewState(), &pb.AuthEnableRequest{})
	assert.Equal(t, rpctypes.ErrGRPCRootUserNotExist, err)
	_, err = applyRequest(applyAll(t, NewState(), &pb.AuthUserAddRequest{Name: "root"}), &pb.AuthEnableRequest{})
	assert.Equal(t, rpctypes.ErrGRPCRootRoleNotExist, err)
}

func TestTokens(t *testing.T) {
	s, now := newEnabledState(t), time.UnixMilli(1_000_000)
	expiresAt := now.Add(time.Minute)
	for _, name := range []string{"alice", "unknown"} {
		_, err := s.Authenticate(name, "", expiresAt)
		assert.Equal(t, rpctypes.ErrGRPCAuthFailed, err)
	}
	token, err := s.Authenticate("alice", "first password", expiresAt)
	require.NoError(t, err)
	identity, err := DecodeState(codec.NewReader(encodeState(s))).VerifyToken(token, now)
	require.NoError(t, err)
	assert.Equal(t, "alice", identity.User)

	_, err = s.VerifyToken(token, expiresAt)
	assert.Equal(t, rpctypes.ErrGRPCInvalidAuthToken, err)
	decoded, err := base64.RawURLEncoding.DecodeString(token)
	require.NoError(t, err)
	for i := range decoded {
		decoded[i] ^= 1
		_, err = s.VerifyToken(base64.RawURLEncoding.EncodeToString(decoded), now)
		assert.Equal(t, rpctypes.ErrGRPCInvalidAuthToken, err, "byte %d changed", i)
		decoded[i] ^= 1
	}
	for _, requests := range [][]proto.Message{
		{&pb.AuthUserChangePasswordRequest{Name: "alice", Password: "second password"}},
		{&pb.AuthUserDeleteRequest{Name: "alice"}, &pb.AuthUserAddRequest{Name: "alice", Password: "first password"}},
		{&pb.AuthDisableRequest{}, &pb.AuthEnableRequest{}},
	} {
		_, err = applyAll(t, s, requests...).VerifyToken(token, now)
		assert.Equal(t, rpctypes.ErrGRPCInvalidAuthToken, err, "after %T", requests[0])
	}
	changed := applyAll(t, s, &pb.AuthUserChangePasswordRequest{Name: "alice"})
	assert.Equal(t, rpctypes.ErrGRPCInvalidAuthToken, changed.CheckWrite(identity, []byte("d"), nil), "a write in flight")
}

func FuzzDecodeState(f *testing.F) {
	f.Add(encodeState(newEnabledState(f)))
	f.Fuzz(func(t *testing.T, data []byte) {
		r := codec.NewReader(data)
		if s := DecodeState(r); r.Finish() == nil {
			encoded := encodeState(s)
			require.Equal(t, encoded, encodeState(DecodeState(codec.NewReader(encoded))))
		}
	})
}
