// Package simnetwork is a best-effort network between simulated members.
package simnetwork

import (
	"bytes"
	"time"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/testing/simulation/simlink"
	"github.com/nilvane/tailrace/internal/testing/simulation/simscheduler"
)

// Faults holds the probability of each fault per message.
type Faults struct {
	Loss        float64
	Duplication float64
	Delay       float64 // The message arrives up to MaxDelay late, after later ones.
	MaxDelay    time.Duration
}

const (
	// messageOverheadBytes stands for the headers of a frame, a TLS record and a packet.
	messageOverheadBytes = 90
	// maxQueueBytes is the backlog of a connection beyond which package peer drops messages.
	maxQueueBytes = 64 << 20
)

type link struct{ senderID, receiverID uint64 }

type connection struct {
	index      int
	receiverID uint64
}

// Network delivers messages by member ID. Its exported fields may change at any time.
type Network struct {
	// MinLatency and MaxLatency bound the one-way time. Each message draws its
	// own, so messages that are sent close together get reordered.
	MinLatency, MaxLatency time.Duration
	Faults                 Faults

	simulation  *simscheduler.Simulation
	endpoints   map[uint64]*Endpoint
	cutLinks    map[link]bool
	memberLinks map[uint64]*simlink.Link
}

// New returns a network with a latency of 0.2-1 ms and no faults.
func New(simulation *simscheduler.Simulation) *Network {
	return &Network{
		MinLatency:  200 * time.Microsecond,
		MaxLatency:  time.Millisecond,
		simulation:  simulation,
		endpoints:   map[uint64]*Endpoint{},
		cutLinks:    map[link]bool{},
		memberLinks: map[uint64]*simlink.Link{},
	}
}

// GetMemberLink returns the link that carries all of memberID's messages. It outlasts the member's endpoints.
func (n *Network) GetMemberLink(memberID uint64) *simlink.Link {
	if n.memberLinks[memberID] == nil {
		n.memberLinks[memberID] = simlink.New(n.simulation)
	}
	return n.memberLinks[memberID]
}

// CutLink drops what senderID sends to receiverID. The other direction is unaffected.
func (n *Network) CutLink(senderID, receiverID uint64) { n.cutLinks[link{senderID, receiverID}] = true }

// RestoreLinks undoes every CutLink.
func (n *Network) RestoreLinks() { clear(n.cutLinks) }

// Endpoint is one member's transport.
type Endpoint struct {
	// Receive is called for each message, in a new task of the member's
	// process. Messages are dropped while it is nil.
	Receive func(senderID uint64, message []byte)

	network  *Network
	process  scheduler.Scheduler
	memberID uint64
	streams  map[connection]*simlink.Stream
}

// Attach returns an endpoint that replaces memberID's previous one, also as the
// receiver of messages in flight.
func (n *Network) Attach(process scheduler.Scheduler, memberID uint64) *Endpoint {
	n.endpoints[memberID] = &Endpoint{network: n, process: process, memberID: memberID, streams: map[connection]*simlink.Stream{}}
	return n.endpoints[memberID]
}

// Send transmits message to receiverID. It never blocks.
func (e *Endpoint) Send(receiverID uint64, message []byte) {
	e.SendOnConnection(0, receiverID, message)
}

// SendBulk is Send on the connection for bulk data.
func (e *Endpoint) SendBulk(receiverID uint64, message []byte) {
	e.SendOnConnection(1, receiverID, message)
}

// SendOnConnection is Send on one of several connections to receiverID, each with its own queue.
// The caller must not modify message afterwards.
func (e *Endpoint) SendOnConnection(connectionIndex int, receiverID uint64, message []byte) {
	network, simulation := e.network, e.network.simulation
	if network.cutLinks[link{e.memberID, receiverID}] || simulation.DrawChance(network.Faults.Loss) {
		return
	}
	key := connection{connectionIndex, receiverID}
	if e.streams[key] == nil {
		e.streams[key] = simlink.NewStream(network.GetMemberLink(e.memberID), network.GetMemberLink(receiverID))
	}
	if e.streams[key].CountQueuedBytes()+len(message) > maxQueueBytes {
		return
	}
	e.streams[key].Write(messageOverheadBytes+len(message), func() {
		e.scheduleDelivery(receiverID, message)
		if simulation.DrawChance(network.Faults.Duplication) {
			e.scheduleDelivery(receiverID, message)
		}
	})
}

// CountQueuedBytes returns the bytes from Send that have not passed receiverID's link.
func (e *Endpoint) CountQueuedBytes(receiverID uint64) int {
	if stream := e.streams[connection{0, receiverID}]; stream != nil {
		return stream.CountQueuedBytes()
	}
	return 0
}

// DiscardUnsent drops the messages that wait for the member's link, as a crash does.
func (e *Endpoint) DiscardUnsent() {
	for _, stream := range e.streams {
		stream.DiscardUnsent()
	}
}

func (e *Endpoint) scheduleDelivery(receiverID uint64, message []byte) {
	network, simulation := e.network, e.network.simulation
	latency := simulation.DrawDuration(network.MinLatency, network.MaxLatency)
	if simulation.DrawChance(network.Faults.Delay) {
		latency += simulation.DrawDuration(0, network.Faults.MaxDelay>>simulation.Random.IntN(8))
	}
	message = bytes.Clone(message)
	simulation.AfterFunc(latency, func() {
		if receiver := network.endpoints[receiverID]; receiver != nil {
			receiver.process.Go(func() {
				if receiver.Receive != nil {
					receiver.Receive(e.memberID, message)
				}
			})
		}
	})
}
