package member

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/nilvane/tailrace/internal/api"
	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/log"
	"github.com/nilvane/tailrace/internal/log/peer"
	"github.com/nilvane/tailrace/internal/replica/backfill"
	"github.com/nilvane/tailrace/internal/replica/registry"
)

// peerLinks connects the transport, which outlives generations, to the current log.
type peerLinks struct {
	log    atomic.Pointer[log.Log]
	tagKey tagKeySharing
	space  spaceExchange
	// listener gets the messages between the members' API servers.
	listener atomic.Pointer[api.Listener]
	// download is nil unless the current state was opened partial.
	download atomic.Pointer[backfill.Download]
	// receivedAt is the scheduler time of the last message.
	receivedAt atomic.Int64

	// mutex orders the updates of the log's peers.
	mutex     sync.Mutex
	transport *peer.Transport
}

// start begins to accept connections, with the callbacks of config replaced.
// onConnect is called for each peer that dials in.
func (p *peerLinks) start(config peer.Config, onConnect func(memberID uint64)) (err error) {
	config.OnMessage = func(memberID uint64, message []byte) {
		p.receivedAt.Store(int64(scheduler.System{}.Now()))
		if api.IsTagKeyMessage(message) {
			p.tagKey.receiveMessage(memberID, message)
		} else if api.IsPeerMessage(message) {
			if listener := p.listener.Load(); listener != nil {
				listener.ReceivePeerMessage(memberID, message)
			}
		} else if isSpaceMessage(message) {
			if answer := p.space.receiveMessage(memberID, message); answer != nil {
				p.transport.Send(memberID, answer)
			}
		} else if backfill.IsPeerMessage(message) {
			if download := p.download.Load(); download != nil {
				download.ReceivePeerMessage(memberID, message)
			}
		} else if log := p.log.Load(); log != nil {
			log.Receive(memberID, message)
		}
	}
	config.OnPeer = func(member peer.Member) {
		p.publishPeers()
		p.tagKey.sendToPeer(p.transport, member.ID)
		onConnect(member.ID)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.transport, err = peer.New(config)
	return err
}

// setLiveMembers dials the members that the registry lists.
func (p *peerLinks) setLiveMembers(live []registry.Member) {
	var listed []peer.Member
	for _, member := range live {
		if len(member.PeerURLs) > 0 {
			listed = append(listed, peer.Member{ID: member.ID, Zone: member.Zone, URL: member.PeerURLs[0]})
		}
	}
	p.transport.SetPeers(listed)
	p.tagKey.setLiveMembers(p.transport, live)
	p.publishPeers()
}

// setLog directs peer messages to log, or drops them if it is nil.
func (p *peerLinks) setLog(log *log.Log) {
	p.log.Store(log)
	p.publishPeers()
}

func (p *peerLinks) sendToAll(message []byte) {
	for _, member := range p.transport.ListPeers() {
		p.transport.Send(member.ID, message)
	}
}

func (p *peerLinks) publishPeers() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if current := p.log.Load(); current != nil {
		var peers []log.Peer
		for _, member := range p.transport.ListPeers() {
			peers = append(peers, log.Peer{ID: member.ID, Zone: member.Zone})
		}
		current.SetPeers(peers)
	}
}

func (m *member) replacePeerCA(ctx context.Context, policy cluster.OverwritePolicy) error {
	// A PUT that has failed may still have taken effect.
	return errors.Join(cluster.ReplacePeerCA(ctx, m.store, m.identity.GetIncarnation(), policy), m.peers.transport.ReloadAuthority(ctx))
}
