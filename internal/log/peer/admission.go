package peer

import (
	"context"
	"errors"
	"slices"
)

// inbound is an admitted connection from a peer.
type inbound struct {
	Member
	socket *idleTimeoutConn
}

// admitPeer returns nil if messages may pass over s, whose other end is member.
func (t *Transport) admitPeer(ctx context.Context, s stream, member Member) error {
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

// IsOnOtherPrefix reports whether the last proof of member showed that it uses another prefix.
func (t *Transport) IsOnOtherPrefix(member Member) bool {
	_, isForeign := t.foreignMembers.Load(member)
	return isForeign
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
}
