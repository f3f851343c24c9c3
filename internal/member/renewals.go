package member

import (
	"time"

	"github.com/nilvane/tailrace/internal/base/scheduler"
)

// renewalPeers implements api.Peers.
type renewalPeers struct {
	links *peerLinks
	lag   *lagState
}

func (p renewalPeers) ListPeerIDs() (ids []uint64) {
	for _, member := range p.links.transport.ListPeers() {
		ids = append(ids, member.ID)
	}
	return ids
}

func (p renewalPeers) SendToPeer(memberID uint64, message []byte) {
	p.links.transport.Send(memberID, message)
}

func (p renewalPeers) GetPeerSilence() time.Duration {
	if receivedAt := p.links.receivedAt.Load(); receivedAt != 0 {
		return scheduler.System{}.Now() - time.Duration(receivedAt)
	}
	return 0
}

func (p renewalPeers) GetLag() time.Duration { return p.lag.getLag() }

func (p renewalPeers) GetApplyLag() time.Duration { return time.Duration(p.lag.applyLag.Load()) }
