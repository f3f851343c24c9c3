package peer

import (
	"context"
	"net"
)

// IsAnswering reports whether a process with the ID of member completes a handshake at its URL before ctx ends.
// It uses a connection of its own, because a dormant link does not show that its member runs.
func (t *Transport) IsAnswering(ctx context.Context, member Member) bool {
	return t.credentials.current.Load().isAnswering(ctx, member)
}

func (h *handshaker) isAnswering(ctx context.Context, member Member) bool {
	address, err := ParseURL(member.URL)
	if err != nil {
		return false
	}
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return false
	}
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
	_, err = h.openStream(socket, member.ID)
	return err == nil
}
