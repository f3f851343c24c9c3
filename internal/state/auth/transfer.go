package auth

import (
	"crypto/rand"

	"go.etcd.io/etcd/api/v3/authpb"

	"github.com/nilvane/tailrace/internal/base/keyrange"
)

// Import returns the state that etcd's stored users and roles describe, in the
// form of RedactTokenKey.
func Import(isEnabled bool, revision uint64, users []*authpb.User, roles []*authpb.Role) *State {
	s := NewState()
	s.revision = max(revision, s.revision)
	if isEnabled {
		s.tokenKey = []byte(redactedTokenKey)
	}
	for _, role := range roles {
		s.loadRole(string(role.Name), importPermissions(role.KeyPermission))
	}
	for _, account := range users {
		credentials := &user{passwordHash: account.Password, noPassword: account.Options.GetNoPassword(), credentialRevision: s.revision}
		s.loadUser(string(account.Name), credentials, account.Roles)
	}
	s.initializeEstimatedBytes()
	return s
}

// importPermissions returns one permission for each range, because etcd may
// store several and a revocation here removes one. It omits what grants nothing
// in etcd: an unknown type, and an empty key, which etcd sorts after every key.
func importPermissions(stored []*authpb.Permission) (permissions []Permission) {
	indexes := map[[2]string]int{}
	for _, granted := range stored {
		if _, isKnown := authpb.Permission_Type_name[int32(granted.PermType)]; !isKnown || len(granted.Key) == 0 {
			continue
		}
		keys := keyrange.Range{Key: granted.Key, End: granted.RangeEnd}
		bounds := [2]string{string(keys.Key), string(keys.End)}
		if index, found := indexes[bounds]; !found {
			indexes[bounds] = len(permissions)
			permissions = append(permissions, Permission{Type: granted.PermType, Range: keys})
		} else if permissions[index].Type != granted.PermType {
			permissions[index].Type = authpb.Permission_READWRITE
		}
	}
	return permissions
}

// RevokeEmptyKeyPermissions removes what only an import by release 0.1.0 has stored, and returns the records to write.
func (s *State) RevokeEmptyKeyPermissions() (*State, []Record) {
	next := s.beginChange()
	for name, held := range s.rolesByName.iterateRows() {
		held.permissions.visitPermissions(func(granted grantedPermission) bool { // Empty keys sort first.
			return len(granted.Range.Key) == 0 && next.applyOperation(&Operation{Kind: RoleRevokePermission, Role: name, Permission: granted.Permission}) == nil
		})
	}
	if len(next.records) == 0 {
		return s, nil
	}
	return next.finishRecords()
}

const redactedTokenKey = "redacted"

// RedactTokenKey returns a copy with which nobody can forge a token of this
// cluster. It must pass through RenewTokenKey before it authenticates anyone.
func (s *State) RedactTokenKey() *State { return s.replaceTokenKey(redactedTokenKey) }

// RenewTokenKey returns a copy with a random token key.
func (s *State) RenewTokenKey() *State {
	return s.replaceTokenKey(rand.Text()) //nolint:forbidigo // Drawn before the cluster exists, not in apply.
}

func (s *State) replaceTokenKey(key string) *State {
	replaced := *s
	if s.IsEnabled() {
		replaced.tokenKey = []byte(key)
	}
	return &replaced
}

// CountAccounts returns the numbers of users and roles.
func (s *State) CountAccounts() (userCount, roleCount int) {
	return s.users.countRows(), len(s.listDefinedRoles())
}
