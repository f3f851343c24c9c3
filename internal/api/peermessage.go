package api

import (
	"bytes"

	"github.com/nilvane/tailrace/internal/api/admission"
)

// peerMessagePrefix starts the messages that the Servers of a cluster send each other. The log's
// peer protocol has no such message, so a member that lacks this code ignores it.
const peerMessagePrefix = "\x7fapi/"

// peerTopic follows peerMessagePrefix, and names the format of the payload. A new format needs a new topic.
type peerTopic byte

const topicHeavyWrites peerTopic = 1

const topicUserDemands peerTopic = 2

const (
	topicHedgeRequests peerTopic = 3
	topicHedgeResults  peerTopic = 4
	topicLoginBacklog  peerTopic = 5
	topicStreamDelay   peerTopic = 6
)

const (
	topicQuery  peerTopic = 32
	topicAnswer peerTopic = 33
)

// IsPeerMessage reports whether a message from a peer is for Listener.ReceivePeerMessage.
func IsPeerMessage(message []byte) bool {
	return len(message) > len(peerMessagePrefix) && bytes.HasPrefix(message, []byte(peerMessagePrefix))
}

// ReceivePeerMessage does not block. It drops an unknown topic, and every message while no Server runs.
func (l *Listener) ReceivePeerMessage(memberID uint64, message []byte) {
	server := l.getServer()
	if server == nil {
		return
	}
	switch topic, payload := peerTopic(message[len(peerMessagePrefix)]), message[len(peerMessagePrefix)+1:]; topic {
	case topicUserDemands:
		server.admission.SetPeerDemands(memberID, admission.DecodeUserDemands(payload))
	case topicHeavyWrites:
		server.admission.ReceiveReport(memberID, payload)
	case topicHedgeRequests:
		server.renewals.receiveHedgeRequests(memberID, payload)
	case topicHedgeResults:
		server.renewals.receiveHedgeResults(memberID, payload)
	case topicQuery:
		server.receivePeerQuery(memberID, payload)
	case topicAnswer:
		server.receivePeerAnswer(memberID, payload)
	case topicStreamDelay:
		l.renewalPath.ObserveRemoteDelay()
	case topicLoginBacklog:
		server.backend.Leases().SuspendFor(loginSuspension)
	}
}

func newPeerMessage(topic peerTopic) []byte { return append([]byte(peerMessagePrefix), byte(topic)) }

// broadcast sends payload to the Server of every peer. It does not block, and the message may be lost.
func (s *Server) broadcast(topic peerTopic, payload []byte) {
	if s.sendToPeers != nil {
		s.sendToPeers(append(newPeerMessage(topic), payload...))
	}
}
