// Package simlink gives simulated machines a bandwidth, which their connections share.
//
// It models the steady state of TCP through a drop-tail queue: busy connections get equal
// shares and keep the queue full, so a message on an idle connection waits for one queue
// at each end. Slow start, packet loss and retransmission timeouts are not modelled.
package simlink

import (
	"math"
	"time"

	"github.com/nilvane/tailrace/internal/testing/simulation/simscheduler"
)

// Rate is a bandwidth in bytes per second.
type Rate int64

const (
	// Unlimited is the Rate of a new Link. A transfer between two such links takes no time.
	Unlimited Rate = 0
	// Mbps is one megabit per second.
	Mbps Rate = 1e6 / 8

	// QueueDuration is the delay of a saturated link, unless so many streams share it that one packet of each takes longer.
	QueueDuration = 20 * time.Millisecond
)

func (r Rate) countBytes(duration time.Duration) int {
	if r == Unlimited {
		return math.MaxInt
	}
	return int(float64(r) * duration.Seconds())
}

// Link is one machine's full-duplex access to the network.
type Link struct{ inbound, outbound port }

// New returns an Unlimited link.
func New(simulation *simscheduler.Simulation) *Link {
	return &Link{inbound: port{simulation: simulation, queueDuration: QueueDuration}, outbound: port{simulation: simulation, queueDuration: QueueDuration}}
}

// SetRate limits each direction. It also applies to the bytes that are already queued.
func (l *Link) SetRate(rate Rate) { l.SetRates(rate, rate) }

// SetRates is SetRate for an asymmetric link.
func (l *Link) SetRates(inbound, outbound Rate) { l.inbound.rate, l.outbound.rate = inbound, outbound }

// SetQueueDuration replaces QueueDuration in each direction.
func (l *Link) SetQueueDuration(duration time.Duration) {
	l.inbound.queueDuration, l.outbound.queueDuration = duration, duration
}

// CountSentBytes returns the total that has left the machine.
func (l *Link) CountSentBytes() int64 { return l.outbound.byteCount }

// CountReceivedBytes returns the total that has reached the machine.
func (l *Link) CountReceivedBytes() int64 { return l.inbound.byteCount }

// port is one direction of a link. While queue is not empty, a timer runs for its first segment.
type port struct {
	simulation    *simscheduler.Simulation
	rate          Rate
	queueDuration time.Duration
	queue         []segment
	// streamCount streams have undelivered bytes.
	streamCount int
	byteCount   int64
}

type segment struct {
	byteCount     int
	onTransmitted func()
}

// computeWindow returns one stream's share of the queue, in bytes.
func (p *port) computeWindow() int { return p.rate.countBytes(p.queueDuration) / p.streamCount }

func (p *port) enqueue(byteCount int, onTransmitted func()) {
	if p.queue = append(p.queue, segment{byteCount, onTransmitted}); len(p.queue) == 1 {
		p.startTransmission()
	}
}

func (p *port) startTransmission() {
	var duration time.Duration
	if p.rate != Unlimited {
		duration = time.Duration(p.queue[0].byteCount) * time.Second / time.Duration(p.rate)
	}
	p.simulation.AfterFunc(duration, p.finishTransmission)
}

func (p *port) finishTransmission() {
	transmitted := p.queue[0]
	p.queue[0] = segment{}
	if p.queue = p.queue[1:]; len(p.queue) > 0 {
		p.startTransmission()
	}
	p.byteCount += int64(transmitted.byteCount)
	transmitted.onTransmitted()
}
