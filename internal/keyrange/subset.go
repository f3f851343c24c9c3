package keyrange

// CoversSet reports whether s holds every key of other.
func (s Set) CoversSet(other Set) bool {
	for _, keys := range other.ranges {
		if !s.Covers(keys) {
			return false
		}
	}
	return true
}
