package member

import (
	"context"
	"sync"
	"time"

	"github.com/nilvane/tailrace/internal/api"
	"github.com/nilvane/tailrace/internal/base/wakeup"
	"github.com/nilvane/tailrace/internal/log/peer"
	"github.com/nilvane/tailrace/internal/replica/registry"
)

// tagKeyInterval is the time between repetitions, because any peer message may be lost.
const tagKeyInterval = time.Second

// tagKeyReceiverCount peers get each repetition, in turn, so that its cost does not grow with the cluster.
const tagKeyReceiverCount = 6

// tagKeySharing exchanges the key of password tags with the members that have a live record.
type tagKeySharing struct {
	key *api.TagKey

	mutex          sync.Mutex
	publicKeysByID map[uint64][]byte
}

// setLiveMembers sends the key at once, because a new member hashes every login until it has it.
func (s *tagKeySharing) setLiveMembers(transport *peer.Transport, live []registry.Member) {
	publicKeysByID := map[uint64][]byte{}
	for _, member := range live {
		publicKeysByID[member.ID] = member.PublicKey
	}
	s.mutex.Lock()
	s.publicKeysByID = publicKeysByID
	s.mutex.Unlock()
	s.sendToPeers(transport)
}

func (s *tagKeySharing) getPublicKey(memberID uint64) []byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.publicKeysByID[memberID]
}

func (s *tagKeySharing) receiveMessage(memberID uint64, message []byte) {
	s.key.ReceiveMessage(s.getPublicKey(memberID), message)
}

func (s *tagKeySharing) sendToPeer(transport *peer.Transport, memberID uint64) {
	if message := s.key.SealMessage(s.getPublicKey(memberID)); message != nil {
		transport.Send(memberID, message)
	}
}

func (s *tagKeySharing) sendToPeers(transport *peer.Transport) {
	for _, member := range transport.ListPeers() {
		s.sendToPeer(transport, member.ID)
	}
}

// runTagKeySharing sends the key of password tags to its peers until ctx ends.
func (p *peerLinks) runTagKeySharing(ctx context.Context) error {
	nextIndex := 0
	wakeup.RunPeriodically(ctx, tagKeyInterval, func(time.Time) {
		members := p.transport.ListPeers()
		for range min(len(members), tagKeyReceiverCount) {
			nextIndex = (nextIndex + 1) % len(members)
			p.tagKey.sendToPeer(p.transport, members[nextIndex].ID)
		}
	})
	return nil
}
