package auth

// RetainsReadAccess reports whether identity may read, in s, every key that it
// may read in older.
func (s *State) RetainsReadAccess(older *State, identity Identity) bool {
	if s.CheckAdmin(identity) == nil {
		return true
	}
	return s.CheckAuthenticated(identity) == nil && older.CheckAdmin(identity) != nil &&
		s.users[identity.User].readable.CoversSet(older.users[identity.User].readable)
}
