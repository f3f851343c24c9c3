package auth

// regrantTracker finds revocations that a later grant may have undone. It is not stored, and apply does not read it.
type regrantTracker struct {
	// revokedRevision is the auth revision of the last revocation, and undoneRevision that of the last one before a grant.
	revokedRevision, undoneRevision uint64
}

// trackRegrant precedes operation, whose revision c already has.
func (c *change) trackRegrant(operation *Operation) {
	switch operation.Kind {
	case UserGrantRole:
		c.regrants.undoneRevision = c.regrants.revokedRevision
	case RoleGrantPermission:
		c.regrants.undoneRevision = c.regrants.revokedRevision
		if !(grantedPermission{Permission: operation.Permission}).allows(ReadAccess) { // It may replace one that does.
			c.regrants.revokedRevision = c.revision
		}
	case UserDelete, UserRevokeRole, RoleDelete, RoleRevokePermission:
		c.regrants.revokedRevision = c.revision
	default:
	}
}

// MayHaveRegainedAccess reports whether identity may have lacked read access in
// a state between older and s, which RetainsReadAccess does not see.
func (s *State) MayHaveRegainedAccess(older *State, identity Identity) bool {
	if s.regrants.undoneRevision <= older.revision || !older.IsEnabled() {
		return false
	}
	account := older.users.get(identity.User)
	if s.users.get(identity.User) != account {
		return true
	}
	for held := range older.iterateRoles(account) {
		if current := s.rolesByID.get(held.id); current == nil || current.reductionCount != held.reductionCount {
			return !older.isAdmin(account)
		}
	}
	return false
}
