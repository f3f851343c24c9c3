package peer

import (
	"context"
	"errors"
	"slices"
)

// LegacyPolicy decides about peers of releases up to 0.1.2, which cannot prove their prefix.
//
// Two weaker facts stand in for the proof. The peer's writes reach this member's prefix
// (IsRunning). And the peer has read this member's record, because it dialled: this
// member says hello to such a peer, which would make it dial back, only after that.
type LegacyPolicy interface {
	// IsProofRequired reports whether all such peers are refused. It is called for each of their messages.
	IsProofRequired() bool
	// IsRunning reports whether member was seen to write its record to this member's prefix.
	IsRunning(member Member) bool
}

var errUnproven = errors.New("peer cannot prove its bucket prefix")

// inbound is an admitted connection from a peer.
type inbound struct {
	Member
	isLegacy bool
	socket   *idleTimeoutConn
}

// admitPeer returns nil if messages may pass over s, whose other end is member.
func (t *Transport) admitPeer(ctx context.Context, s stream, member Member) error {
	if !s.isLegacy {
		err := t.prover.provePrefix(ctx, s)
		if err == nil {
			t.foreignMembers.Delete(member)
		} else if errors.Is(err, errOtherPrefix) {
			t.foreignMembers.Store(member, true)
			t.config.Logger.Warn("refusing a peer that uses a copy or replica of this prefix, or its original (check --store and --s3-endpoint of both)",
				"peer", member, "error", err)
		}
		return err
	}
	if t.config.Legacy.IsProofRequired() {
		t.warnOfLegacyPeer(member)
		return errUnproven
	}
	if !t.config.Legacy.IsRunning(member) {
		return errUnproven
	}
	return nil
}

// IsOnOtherPrefix reports whether the last proof of member showed that it uses another prefix.
func (t *Transport) IsOnOtherPrefix(member Member) bool {
	_, isForeign := t.foreignMembers.Load(member)
	return isForeign
}

// warnOfLegacyPeer warns once for each member, which dials twice a second.
func (t *Transport) warnOfLegacyPeer(member Member) {
	if _, isWarned := t.warnedLegacyIDs.LoadOrStore(member.ID, true); !isWarned {
		t.config.Logger.Warn("refusing a peer of an older release, which cannot prove that it uses this prefix", "peer", member)
	}
}

// ListLegacyPeers returns the connected members that cannot prove their prefix, in no particular order.
func (t *Transport) ListLegacyPeers() (members []Member) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for _, connections := range t.inbounds {
		if index := slices.IndexFunc(connections, func(connection *inbound) bool { return connection.isLegacy }); index >= 0 {
			members = append(members, connections[index].Member)
		}
	}
	return members
}

func (t *Transport) addInbound(connection *inbound) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.inbounds[connection.ID] = append(t.inbounds[connection.ID], connection)
	t.ensureLink(connection.Member)
}

func (t *Transport) removeInbound(connection *inbound) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	id := connection.ID
	remaining := slices.DeleteFunc(t.inbounds[id], func(other *inbound) bool { return other == connection })
	if len(remaining) > 0 {
		// Two processes may have used one ID, and the link must return to the one that stays.
		t.inbounds[id] = remaining
		t.ensureLink(remaining[len(remaining)-1].Member)
		return
	}
	delete(t.inbounds, id)
	if existing := t.links[id]; existing != nil && connection.isLegacy {
		// The outbound connection was admitted because of this one.
		existing.cancel()
		delete(t.links, id)
		t.ensureLink(existing.member)
	}
}
