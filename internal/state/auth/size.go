package auth

// These approximate the memory of a user, a role or a permission without its byte strings, and of a granted role.
const (
	entryOverheadBytes = 256
	roleIDBytes        = 8
)

// EstimateBytes returns the approximate memory of the users, roles and permissions. It can differ between members.
func (s *State) EstimateBytes() int64 { return s.estimatedBytes }

// ReplacesPermission reports whether operation only sets the type of an existing permission, and so takes no memory.
func (s *State) ReplacesPermission(operation *Operation) (found bool) {
	if held := s.findDefinedRole(operation.Role); held != nil && operation.Kind == RoleGrantPermission {
		_, found = held.permissions.findPermission(operation.Permission.Range)
	}
	return found
}

func (s *State) estimateUserBytes(name string) int64 {
	if account := s.users.get(name); account != nil {
		return int64(entryOverheadBytes + len(name) + len(account.passwordHash) + roleIDBytes*len(account.roleIDs))
	}
	return 0
}

func (s *State) estimateRoleBytes(name string) int64 {
	if found := s.findDefinedRole(name); found != nil {
		return int64(entryOverheadBytes+len(name)) + found.permissions.getEstimatedBytes()
	}
	return 0
}

// estimateChangedBytes covers all that operation can change.
func (s *State) estimateChangedBytes(operation *Operation) int64 {
	return s.estimateUserBytes(operation.User) + s.estimateRoleBytes(operation.Role)
}

// initializeEstimatedBytes completes a state that is under construction.
func (s *State) initializeEstimatedBytes() {
	for name := range s.users.iterateRows() {
		s.estimatedBytes += s.estimateUserBytes(name)
	}
	for name := range s.rolesByName.iterateRows() {
		s.estimatedBytes += s.estimateRoleBytes(name)
	}
}

func (t *permissionTree) getEstimatedBytes() int64 {
	if t == nil {
		return 0
	}
	return t.estimatedBytes
}
