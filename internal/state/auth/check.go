package auth

import (
	"bytes"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/internal/base/keyrange"
)

// ErrAuthDisabled refuses an identity with Conditions.RequiresAuth.
var ErrAuthDisabled = status.Error(codes.PermissionDenied,
	"tailrace: authentication is disabled, so this member serves only loopback clients and clients with a trusted certificate; a proxy with --cert also needs --share-certificate")

// CheckAuthRequirement fails if identity requires authentication, and that is disabled.
func (s *State) CheckAuthRequirement(identity Identity) error {
	if identity.Conditions.RequiresAuth && !s.IsEnabled() {
		return ErrAuthDisabled
	}
	return nil
}

// CheckUser is CheckAuthenticated, and also refuses a client certificate that names no user.
func (s *State) CheckUser(identity Identity) error {
	if !s.IsEnabled() {
		return s.CheckAuthRequirement(identity)
	}
	account, err := s.findCaller(identity)
	if err == nil && account == nil {
		return rpctypes.ErrGRPCPermissionDenied
	}
	return err
}

// CheckAuthenticated requires a valid identity while authentication is enabled.
func (s *State) CheckAuthenticated(identity Identity) error {
	if !s.IsEnabled() {
		return s.CheckAuthRequirement(identity)
	}
	_, err := s.findCaller(identity)
	return err
}

// findCaller returns nil for a client certificate that names no user.
func (s *State) findCaller(identity Identity) (*user, error) {
	if identity.User == "" {
		return nil, rpctypes.ErrGRPCUserEmpty
	}
	if keyID := identity.Conditions.TokenKeyID; keyID != 0 && keyID != s.GetTokenKeyID() {
		return nil, rpctypes.ErrGRPCInvalidAuthToken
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
		return s.CheckAuthRequirement(identity)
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

// ErrNotOperator has the code of etcd's denial, and names the remedy.
var ErrNotOperator = status.Error(codes.PermissionDenied,
	"tailrace: permission denied: this needs the root role, or the role that `tailrace settings --operator-role` names")

// CheckOperator is CheckAdmin, but also admits the users of operatorRole, unless that is empty. It grants access to no value.
func (s *State) CheckOperator(identity Identity, operatorRole string) error {
	if !s.IsEnabled() {
		return s.CheckAuthRequirement(identity)
	}
	account, err := s.findCaller(identity)
	if err != nil || s.isAdmin(account) || operatorRole != "" && account.hasRole(s.findDefinedRole(operatorRole)) {
		return err
	}
	return ErrNotOperator
}

// HasRole reports whether RoleAdd has created the role called name.
func (s *State) HasRole(name string) bool { return s.findDefinedRole(name) != nil }

// Meter is told the number of roles before each search of their permissions, and
// may end a check with an error. The numbers depend only on the log.
type Meter func(roleCount int) error

// CheckRead requires read permission on [key, end), in etcd's range notation.
func (s *State) CheckRead(identity Identity, key, end []byte) error {
	return s.CheckRange(identity, keyrange.Range{Key: key, End: end}, ReadAccess, nil)
}

// CheckWrite requires write permission on [key, end), in etcd's range notation.
func (s *State) CheckWrite(identity Identity, key, end []byte) error {
	return s.CheckRange(identity, keyrange.Range{Key: key, End: end}, WriteAccess, nil)
}

// CheckRange requires permission on keys. meter may be nil.
func (s *State) CheckRange(identity Identity, keys keyrange.Range, needed Access, meter Meter) error {
	if !s.IsEnabled() {
		return s.CheckAuthRequirement(identity)
	}
	account, err := s.findCaller(identity)
	if err != nil || s.isAdmin(account) {
		return err
	}
	return s.checkCoverage(account, keys, needed, meter)
}

// checkCoverage follows adjoining permissions, of any of the roles, from keys.Key to keys.End.
func (s *State) checkCoverage(account *user, keys keyrange.Range, needed Access, meter Meter) error {
	for next := keys.Key; ; {
		if meter != nil {
			if err := meter(s.countSearchedRoles(account)); err != nil {
				return err
			}
		}
		end := s.findHighestEnd(account, next, needed)
		if !end.exceeds(next) {
			return rpctypes.ErrGRPCPermissionDenied
		}
		if end.isUnbounded() || !keys.IsUnbounded() && bytes.Compare(keys.End, end) <= 0 {
			return nil
		}
		next = end
	}
}

func (s *State) findHighestEnd(account *user, key []byte, needed Access) (end upperBound) {
	for held := range s.iterateRoles(account) {
		end = selectHigherBound(end, held.permissions.findHighestEnd(key, needed))
	}
	return end
}

// countSearchedRoles includes deleted roles only if records store them, because a restart otherwise drops them.
func (s *State) countSearchedRoles(account *user) int {
	if s.hasRecords && account != nil {
		return len(account.roleIDs)
	}
	return s.countRoles(account)
}

// CountVisitedRoles returns the number of roles that a change to the named user visits.
func (s *State) CountVisitedRoles(name string) int { return s.countSearchedRoles(s.users.get(name)) }

// FindWritableEnd requires write permission on key, and returns the exclusive
// end of a writable range that begins there, or nil if that has no end.
func (s *State) FindWritableEnd(identity Identity, key []byte) ([]byte, error) {
	if !s.IsEnabled() {
		return nil, s.CheckAuthRequirement(identity)
	}
	account, err := s.findCaller(identity)
	if err != nil || s.isAdmin(account) {
		return nil, err
	}
	switch end := s.findHighestEnd(account, key, WriteAccess); {
	case end.isUnbounded():
		return nil, nil
	case end.exceeds(key):
		return end, nil
	}
	return nil, rpctypes.ErrGRPCPermissionDenied
}

// RetainsReadAccess reports whether identity may read, in s, every key that it
// may read in older.
func (s *State) RetainsReadAccess(older *State, identity Identity) bool {
	if s.CheckAuthRequirement(identity) != nil {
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
			return !permission.allows(ReadAccess) || permission.Range.IsEmpty() || s.checkCoverage(account, permission.Range, ReadAccess, nil) == nil
		}) {
			return false
		}
	}
	return true
}
