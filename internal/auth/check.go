package auth

import (
	"bytes"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/nilvane/tailrace/internal/keyrange"
)

// CheckAuthenticated requires a valid identity while authentication is enabled.
func (s *State) CheckAuthenticated(identity Identity) error {
	if !s.IsEnabled() {
		return nil
	}
	_, err := s.findCaller(identity)
	return err
}

// findCaller returns nil for a client certificate that names no user.
func (s *State) findCaller(identity Identity) (*user, error) {
	if identity.User == "" {
		return nil, rpctypes.ErrGRPCUserEmpty
	}
	account := s.users.get(identity.User)
	if identity.CredentialRevision != 0 && (account == nil || identity.CredentialRevision != account.credentialRevision) {
		return nil, rpctypes.ErrGRPCInvalidAuthToken
	}
	return account, nil
}

// CheckAdmin requires the root role while authentication is enabled.
func (s *State) CheckAdmin(identity Identity) error {
	if !s.IsEnabled() {
		return nil
	}
	switch account, err := s.findCaller(identity); {
	case err != nil:
		return err
	case account == nil:
		return rpctypes.ErrGRPCUserNotFound
	case !s.isAdmin(account):
		return rpctypes.ErrGRPCPermissionDenied
	}
	return nil
}

// CheckRead requires read permission on [key, end), in etcd's range notation.
func (s *State) CheckRead(identity Identity, key, end []byte) error {
	return s.checkRange(identity, keyrange.Range{Key: key, End: end}, readAccess)
}

// CheckWrite requires write permission on [key, end), in etcd's range notation.
func (s *State) CheckWrite(identity Identity, key, end []byte) error {
	return s.checkRange(identity, keyrange.Range{Key: key, End: end}, writeAccess)
}

func (s *State) checkRange(identity Identity, keys keyrange.Range, needed access) error {
	if !s.IsEnabled() {
		return nil
	}
	account, err := s.findCaller(identity)
	if err != nil || s.isAdmin(account) || s.coversRange(account, keys, needed) {
		return err
	}
	return rpctypes.ErrGRPCPermissionDenied
}

// coversRange follows adjoining permissions, of any of the roles, from keys.Key to keys.End.
func (s *State) coversRange(account *user, keys keyrange.Range, needed access) bool {
	for next := keys.Key; ; {
		var highest upperBound
		for held := range s.iterateRoles(account) {
			end := held.permissions.findHighestEnd(next, needed)
			if end.isUnbounded() || end.exceeds(next) && !keys.IsUnbounded() && bytes.Compare(keys.End, end) <= 0 {
				return true
			}
			highest = selectHigherBound(highest, end)
		}
		if !highest.exceeds(next) {
			return false
		}
		next = highest
	}
}

// RetainsReadAccess reports whether identity may read, in s, every key that it
// may read in older.
func (s *State) RetainsReadAccess(older *State, identity Identity) bool {
	if s.IsEnabled() && identity.CredentialRevision != 0 && !s.HasTokenKeyOf(older) {
		return false
	}
	if s.CheckAdmin(identity) == nil {
		return true
	}
	account, err := s.findCaller(identity)
	if err != nil || older.CheckAdmin(identity) == nil {
		return false
	}
	for held := range older.iterateRoles(older.users.get(identity.User)) {
		// The change to separate records renumbers the roles and resets their counts.
		current := s.rolesByID.get(held.id)
		if s.hasRecords == older.hasRecords && account.hasRole(current) && current.reductionCount == held.reductionCount {
			continue
		}
		if !held.permissions.visitPermissions(func(permission grantedPermission) bool {
			return !permission.allows(readAccess) || permission.Range.IsEmpty() || s.coversRange(account, permission.Range, readAccess)
		}) {
			return false
		}
	}
	return true
}
