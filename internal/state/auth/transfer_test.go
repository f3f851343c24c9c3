package auth

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

// importTeam imports an enabled state in which alice has one role with permissions.
func importTeam(permissions ...*authpb.Permission) *State {
	return Import(true, 1,
		[]*authpb.User{{Name: []byte("alice"), Roles: []string{"team"}}},
		[]*authpb.Role{{Name: []byte("team"), KeyPermission: permissions}})
}

func newPermission(access authpb.Permission_Type, key, end string) *authpb.Permission {
	return &authpb.Permission{PermType: access, Key: []byte(key), RangeEnd: []byte(end)}
}

func TestRevocationRemovesEveryImportedGrantOfItsRange(t *testing.T) {
	// etcd stores this after a grant on "a" and two grants on its prefix.
	imported := importTeam(
		newPermission(authpb.Permission_READ, "a", ""),
		newPermission(authpb.Permission_READ, "a", "b"),
		newPermission(authpb.Permission_WRITE, "a", "b"))
	require.NoError(t, imported.CheckRead(alice, []byte("a1"), nil))
	require.NoError(t, imported.CheckWrite(alice, []byte("a1"), nil))

	revoked := applyAll(t, imported, &pb.AuthRoleRevokePermissionRequest{Role: "team", Key: []byte("a"), RangeEnd: []byte("b")})
	require.Equal(t, rpctypes.ErrGRPCPermissionDenied, revoked.CheckRead(alice, []byte("a1"), nil))
	require.Equal(t, rpctypes.ErrGRPCPermissionDenied, revoked.CheckWrite(alice, []byte("a1"), nil))
	require.NoError(t, revoked.CheckRead(alice, []byte("a"), nil))
}

func TestImportOfRepeatedGrantAddsNoAccess(t *testing.T) {
	const unknownType = 7
	imported := importTeam(
		newPermission(unknownType, "a", "b"),
		newPermission(authpb.Permission_READ, "a", "b"),
		newPermission(authpb.Permission_READ, "a", "b"))
	require.NoError(t, imported.CheckRead(alice, []byte("a1"), nil))
	require.Equal(t, rpctypes.ErrGRPCPermissionDenied, imported.CheckWrite(alice, []byte("a1"), nil))
}

func TestImportedPermissionWithEmptyKeyGrantsNothing(t *testing.T) {
	for _, end := range []string{"", "\x00", "z"} {
		imported := importTeam(newPermission(authpb.Permission_READWRITE, "", end))
		require.Equal(t, rpctypes.ErrGRPCPermissionDenied, imported.CheckRead(alice, []byte("a"), nil), "range end %q", end)
	}
}
