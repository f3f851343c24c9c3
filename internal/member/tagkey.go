package member

import (
	"context"
	"time"
)

// tagKeyInterval is the time between repetitions, because any peer message may be lost.
const tagKeyInterval = time.Second

// runTagKeySharing sends the key of password tags to all peers until ctx ends.
func (p *peerLinks) runTagKeySharing(ctx context.Context) error {
	ticker := time.NewTicker(tagKeyInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
		for _, member := range p.transport.ListPeers() {
			p.transport.Send(member.ID, p.tagKey.GetMessage())
		}
	}
}
