// Package auth implements etcd's users, roles and range permissions as
// replicated state, and tokens that every member can verify.
package auth

import (
	"iter"
	"slices"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/nilvane/tailrace/internal/base/keyrange"
)

// RootName names both the administrator and the role that grants everything.
const RootName = "root"

// Identity is the authenticated sender of a request. The zero value is anonymous.
type Identity struct {
	User string
	// CredentialRevision is the auth revision at which the password behind a
	// token was set. It is 0 for a client certificate.
	CredentialRevision uint64
	// Conditions needs feature version 4 in a command, unless it is zero.
	Conditions Conditions
}

// Conditions holds what a member relied on when it accepted a caller. Every check
// of the Identity repeats them, because that member's state may have been outdated.
type Conditions struct {
	// TokenKeyID, unless 0, is the State.GetTokenKeyID that verified the caller's token.
	TokenKeyID uint32
	// RequiresAuth denies all access while authentication is disabled.
	RequiresAuth bool
}

// user is immutable once it is in a State.
type user struct {
	passwordHash       []byte
	noPassword         bool
	credentialRevision uint64
	// credentialDate is the Unix time of credentialRevision in milliseconds, and isPasswordChanged is false only
	// after the first UserAdd of a name. Both are zero if that change preceded feature version 4.
	// The date of a name never decreases, even if the log's does, because revoked outside tokens would become valid.
	credentialDate    int64
	isPasswordChanged bool
	// disputedDate, unless 0, raises credentialDate until SettleDisputedDates.
	disputedDate int64
	// roleIDs is sorted. It may hold deleted roles, whose IDs are never used
	// again, so that the deletion of a role changes no user.
	roleIDs []uint64
}

// hasRole is false for a nil user or role.
func (u *user) hasRole(held *role) bool {
	if u == nil || held == nil {
		return false
	}
	_, found := slices.BinarySearch(u.roleIDs, held.id)
	return found
}

// role is immutable once it is in a State.
type role struct {
	id   uint64
	name string
	// isDefined is false for a role that users hold but RoleAdd has not created, which etcd allows for root.
	isDefined   bool
	permissions *permissionTree
	// reductionCount rises whenever the role may have lost access to a key. It is not stored.
	reductionCount uint64
}

// State is an immutable snapshot of users, roles and the token key. Successive
// states share everything that did not change.
type State struct {
	revision uint64
	tokenKey []byte // empty while authentication is disabled
	// lastID is the newest ID of a role or a permission.
	lastID uint64
	// hasRecords is set once the state is stored as separate records.
	hasRecords bool
	// estimatedBytes is not stored.
	estimatedBytes int64

	users       table[string, *user]
	rolesByName table[string, *role]
	rolesByID   table[uint64, *role]
	// orphans holds, by role ID, the permissions of deleted roles whose records still exist.
	orphans table[uint64, *permissionTree]
	// deletedUsers holds, by findDeletionKey, the least credentialDate of a later user with a name deleted from feature version 4.
	deletedUsers table[string, int64]
	// failureCost caches getFailureCost for these users, and is 0 until then.
	failureCost *atomic.Int32
}

// NewState returns the state of a new cluster.
func NewState() *State {
	return &State{
		revision: 1, users: newTable[string, *user](), rolesByName: newTable[string, *role](), deletedUsers: newTable[string, int64](),
		rolesByID: newTable[uint64, *role](), orphans: newTable[uint64, *permissionTree](), failureCost: new(atomic.Int32),
	}
}

// IsEnabled reports whether permissions are enforced.
func (s *State) IsEnabled() bool { return len(s.tokenKey) != 0 }

// Revision returns the auth revision. As in etcd, enabling authentication does
// not raise it; to detect any change, compare State pointers.
func (s *State) Revision() uint64 { return s.revision }

// findDefinedRole returns nil unless RoleAdd has created the role.
func (s *State) findDefinedRole(name string) *role {
	if found := s.rolesByName.get(name); found != nil && found.isDefined {
		return found
	}
	return nil
}

func (s *State) isAdmin(account *user) bool { return account.hasRole(s.rolesByName.get(RootName)) }

// iterateRoles yields the existing roles of account, which may be nil.
func (s *State) iterateRoles(account *user) iter.Seq[*role] {
	return func(yield func(*role) bool) {
		if account == nil {
			return
		}
		for _, id := range account.roleIDs {
			if held := s.rolesByID.get(id); held != nil && !yield(held) {
				return
			}
		}
	}
}

func (s *State) listRoleNames(account *user) (names []string) {
	for held := range s.iterateRoles(account) {
		names = append(names, held.name)
	}
	slices.Sort(names)
	return names
}

func (s *State) listDefinedRoles() (names []string) {
	for name, listed := range s.rolesByName.iterateRows() {
		if listed.isDefined {
			names = append(names, name)
		}
	}
	return names
}

// GetUser answers UserGet, for administrators and the named user.
func (s *State) GetUser(identity Identity, name string) (*pb.AuthUserGetResponse, error) {
	if err := s.checkAdminUnless(identity, identity.User == name); err != nil {
		return nil, err
	}
	account := s.users.get(name)
	if account == nil {
		return nil, rpctypes.ErrGRPCUserNotFound
	}
	return &pb.AuthUserGetResponse{Roles: s.listRoleNames(account)}, nil
}

// GetRole answers RoleGet, for administrators and holders of the role.
func (s *State) GetRole(identity Identity, name string) (*pb.AuthRoleGetResponse, error) {
	if err := s.checkAdminUnless(identity, s.users.get(identity.User).hasRole(s.rolesByName.get(name))); err != nil {
		return nil, err
	}
	found := s.findDefinedRole(name)
	if found == nil {
		return nil, rpctypes.ErrGRPCRoleNotFound
	}
	permissions := found.permissions.listPermissions()
	if name == RootName {
		permissions = []grantedPermission{{Permission: Permission{Type: authpb.Permission_READWRITE, Range: keyrange.Range{End: []byte{0}}}}}
	}
	response := &pb.AuthRoleGetResponse{}
	for _, permission := range permissions {
		response.Perm = append(response.Perm,
			&authpb.Permission{PermType: permission.Type, Key: permission.Range.Key, RangeEnd: permission.Range.End})
	}
	return response, nil
}

func (s *State) checkAdminUnless(identity Identity, isOwner bool) error {
	if isOwner {
		return s.CheckAuthenticated(identity)
	}
	return s.CheckAdmin(identity)
}

// ListUsers answers UserList.
func (s *State) ListUsers(identity Identity) (*pb.AuthUserListResponse, error) {
	if err := s.CheckAdmin(identity); err != nil {
		return nil, err
	}
	response := &pb.AuthUserListResponse{}
	for name := range s.users.iterateRows() {
		response.Users = append(response.Users, name)
	}
	return response, nil
}

// ListRoles answers RoleList.
func (s *State) ListRoles(identity Identity) (*pb.AuthRoleListResponse, error) {
	if err := s.CheckAdmin(identity); err != nil {
		return nil, err
	}
	return &pb.AuthRoleListResponse{Roles: s.listDefinedRoles()}, nil
}
