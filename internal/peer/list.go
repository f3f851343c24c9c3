package peer

import (
	"maps"
	"slices"
)

// ListPeers returns the members that Send reaches, in order of ID.
func (t *Transport) ListPeers() []Member {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	var members []Member
	for _, id := range slices.Sorted(maps.Keys(t.links)) {
		members = append(members, t.links[id].member)
	}
	return members
}
