package transport

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
)

// A link that is limited by packets carries more if the reads and events of one connection share them.
// They wait for that in proportion to the link's queue. journal/packet-joining.md has the measurements.
const (
	// The join delay approaches joinDelayFactor times the part of the queue's delay that is not tolerated.
	joinDelayFactor = 16
	// Below busyMessageRate joinable messages a second, which is above a member's share of the reference load,
	// a short queue is only the burst of one commit. Joining would delay the reads and gain the writes nothing.
	busyMessageRate                              = 36_000
	toleratedQueueDelay, toleratedBusyQueueDelay = 20 * time.Millisecond, 3 * time.Millisecond
	// Each sweep divides the distance to that value by one of these. The queue is gone as soon as the delay
	// suffices, so a fast decrease would oscillate.
	joinIncreaseDivisor, joinDecreaseDivisor = 4, 16
	// A shorter join delay than minJoinDelay saves too few packets to be worth its latency.
	minJoinDelay = 5 * time.Millisecond
	// Beyond maxJoinDelay, most packets are the acknowledgements of requests.
	maxJoinDelay = 100 * time.Millisecond
	// maxJoinedBytes is the output at which its bytes cost more than its packet.
	maxJoinedBytes = 16 << 10
	// Below minProbedMessageRate, the packets of this server fill no link.
	minProbedMessageRate = 2000
	// minProbeCount is the number of connections that a measurement needs.
	minProbeCount = 8
)

var probePing = [8]byte{'q', 'u', 'e', 'u', 'e'}

// JoinableMessage is a message of a stream that may wait for other output of its connection.
type JoinableMessage interface {
	// CanJoin reports false if the client waits for this message.
	CanJoin() bool
}

// GetJoinDelay returns how long reads and events now wait to share a packet.
func (s *Server) GetJoinDelay() time.Duration { return time.Duration(s.flushes.joinDelay.Load()) }

// markJoinable lets the output after its first startLength bytes wait.
func (c *connection) markJoinable(startLength int) {
	c.joinableBytes += c.getOutputLength() - startLength
	c.server.joining.messageCount.Add(1)
}

// canJoinOutput reports whether all that the connection has to send may wait for the join delay.
func (c *connection) canJoinOutput() bool {
	length := c.getOutputLength()
	return length == c.joinableBytes && length < maxJoinedBytes && len(c.sendQueue) == 0 && c.phase < phaseClosing && c.server.GetJoinDelay() > 0
}

// queueProbe times a ping. The kernel's round trip cannot replace it, because that includes delayed acknowledgements.
type queueProbe struct {
	isRequested bool
	// sentAt is zero unless the ping is unanswered.
	sentAt time.Time
	// roundTrip is that of an answer that takeQueueDelay has yet to use, or 0.
	roundTrip time.Duration
	// pathRoundTrip is the shortest of the first SETTINGS frame and the pings, or 0. The kernel's minimum would end at a TCP proxy.
	pathRoundTrip time.Duration
}

func (p *queueProbe) observeRoundTrip(roundTrip time.Duration) {
	p.pathRoundTrip = min(cmp.Or(p.pathRoundTrip, roundTrip), roundTrip)
}

// writeRequestedProbe adds the ping to other output, so that it needs no packet.
func (c *connection) writeRequestedProbe() {
	if p := &c.probe; p.isRequested && p.sentAt.IsZero() && c.phase == phaseOpen {
		p.isRequested, p.sentAt = false, time.Now()
		c.writeFrame(http2.FramePing, 0, 0, probePing[:])
	}
}

func (p *queueProbe) recordAnswer() {
	if !p.sentAt.IsZero() {
		p.roundTrip, p.sentAt = time.Since(p.sentAt), time.Time{}
		p.observeRoundTrip(p.roundTrip)
	}
}

// queueProber is a connection.
type queueProber interface {
	requestProbe()
	// takeQueueDelay ends the request, and returns the round trip of its ping less that of the path.
	takeQueueDelay(now time.Time) (delay time.Duration, isMeasured bool)
}

// requestProbe locks mutex.
func (c *connection) requestProbe() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.probe.isRequested, c.probe.roundTrip = true, 0
}

// takeQueueDelay locks mutex. An unanswered ping counts with its age, unless it is from an earlier request.
func (c *connection) takeQueueDelay(now time.Time) (delay time.Duration, isMeasured bool) {
	c.mutex.Lock()
	p := c.probe
	c.probe.isRequested = false
	c.mutex.Unlock()
	if p.isRequested {
		return 0, false
	}
	if !p.sentAt.IsZero() {
		p.roundTrip = now.Sub(p.sentAt)
	}
	return max(p.roundTrip-p.pathRoundTrip, 0), true
}

// joinController sets the join delay. Except for messageCount, it belongs to the goroutine of the sweeps.
type joinController struct {
	// messageCount counts the joinable messages since adjustedAt.
	messageCount atomic.Int64
	adjustedAt   time.Time
	// probed holds the connections of the last sweep's probes, grouped by host.
	probed [][]queueProber
	// hostCount includes the hosts that were not probed.
	hostCount             int
	lastQueueDelay, delay time.Duration
}

// adjustJoinDelay runs once in each sweep.
func (s *Server) adjustJoinDelay(now time.Time) {
	j := &s.joining
	messageRate := float64(j.messageCount.Swap(0)) / now.Sub(j.adjustedAt).Seconds()
	s.flushes.joinDelay.Store(int64(j.adjustDelay(j.measureQueueDelay(now), messageRate)))
	if j.adjustedAt, j.probed = now, nil; messageRate < minProbedMessageRate {
		return
	}
	var selected [][]sendStateSource
	selected, j.hostCount = s.link.selectSockets()
	for _, sockets := range selected {
		var host []queueProber
		for _, socket := range sockets {
			prober := socket.(queueProber)
			prober.requestProbe()
			host = append(host, prober)
		}
		j.probed = append(j.probed, host)
	}
}

// measureQueueDelay returns the delay that most hosts have. As in linkMonitor, one host is a majority only if no other is connected.
func (j *joinController) measureQueueDelay(now time.Time) time.Duration {
	var hostDelays []time.Duration
	probeCount := 0
	for _, host := range j.probed {
		var delays []time.Duration
		for _, prober := range host {
			if delay, isMeasured := prober.takeQueueDelay(now); isMeasured {
				delays = append(delays, delay)
			}
		}
		if probeCount += len(delays); len(delays) > 0 {
			hostDelays = append(hostDelays, getLowerMedian(delays))
		}
	}
	if probeCount < minProbeCount || len(hostDelays) < min(j.hostCount, 2) {
		return 0
	}
	return getLowerMedian(hostDelays)
}

func getLowerMedian(delays []time.Duration) time.Duration {
	slices.Sort(delays)
	return delays[(len(delays)-1)/2]
}

// adjustDelay returns the join delay. It needs a queue in two consecutive sweeps, so that one pause or burst delays nothing.
func (j *joinController) adjustDelay(queueDelay time.Duration, messageRate float64) time.Duration {
	toleratedDelay := toleratedQueueDelay
	if messageRate >= busyMessageRate {
		toleratedDelay = toleratedBusyQueueDelay
	}
	target := min(joinDelayFactor*max(min(queueDelay, j.lastQueueDelay)-toleratedDelay, 0), maxJoinDelay)
	if j.lastQueueDelay = queueDelay; target > j.delay {
		j.delay += (target - j.delay) / joinIncreaseDivisor
	} else {
		j.delay += (target - j.delay) / joinDecreaseDivisor
	}
	if j.delay < minJoinDelay {
		return 0
	}
	return j.delay
}
