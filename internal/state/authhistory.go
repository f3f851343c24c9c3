package state

import (
	"slices"

	"github.com/nilvane/tailrace/internal/state/auth"
)

// maxPastAuthCount bounds the memory that replaced auth states hold.
const maxPastAuthCount = 64

// authHistory holds the last replaced auth states under which a key changed. It is not stored, and apply never reads it.
type authHistory struct {
	// states never changes in place, because snapshots share it.
	states []*auth.State
	// replacedAt is the store's revision at the last change of the auth state.
	replacedAt int64
}

func (h *authHistory) record(replaced *auth.State, revision int64) {
	if revision != h.replacedAt {
		h.states = append(slices.Clip(h.states[max(len(h.states)+1-maxPastAuthCount, 0):]), replaced)
	}
	h.replacedAt = revision
}

// RetainsReadAccess reports whether identity may read all that older permits it: in current, and at each write
// between the two. A grant can have undone a revocation. Only the writes under the last maxPastAuthCount states count.
func (m *Machine) RetainsReadAccess(older, current *auth.State, identity auth.Identity) bool {
	for _, past := range m.committed.Load().pastAuth.states {
		if older.Revision() < past.Revision() && past.Revision() < current.Revision() && !past.RetainsReadAccess(older, identity) {
			return false
		}
	}
	return current.RetainsReadAccess(older, identity)
}
