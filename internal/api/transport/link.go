package transport

import (
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// sampledSocketCount bounds the system calls of one sample.
	sampledSocketCount = 48
	// maxIdleTime is the silence after which a socket says nothing about the link.
	maxIdleTime = time.Second
	// maxSampleAge is the longest delay that is measured.
	maxSampleAge = 5 * time.Second
	// minLateDelay is the delay from which an acknowledgement proves a queue. It is the target of the gate for events.
	minLateDelay = 100 * time.Millisecond
)

// sendStateSource is a connection.
type sendStateSource interface{ getSendState() sendState }

// linkMonitor measures the time from a write until TCP acknowledges it, less the
// path's round trip. That includes the socket, the link and retransmissions.
// The kernel's smoothed round trip lacks two of those, and lags by seconds on a
// connection with few packets. Each client host has one vote, so that a slow
// one does not decide, however many connections it has.
type linkMonitor struct {
	mutex sync.Mutex
	hosts map[netip.Addr]map[sendStateSource]struct{}

	// samples is ordered by time, and belongs to the caller of measureDelay.
	samples []linkSample
	// lateAcknowledgedAt is nil, or when a host last acknowledged a write that was late for most hosts.
	lateAcknowledgedAt atomic.Pointer[time.Time]
}

// linkSample is the output that was unacknowledged at one time.
type linkSample struct {
	takenAt time.Time
	// hosts omits those whose sampled sockets were all idle.
	hosts []hostSample
	// minDelayedCount is the number of delayed hosts that makes the sample delayed.
	minDelayedCount int
	// lateWrites were waiting when the sample last had minLateDelay.
	lateWrites []sampledWrite
}

type hostSample struct {
	activeCount int
	writes      []sampledWrite
}

type sampledWrite struct {
	socket sendStateSource
	// endOffset is the value of acknowledgedBytes that completes the write.
	endOffset int64
}

func (w sampledWrite) isWaitingForLink(state sendState) bool {
	return state.outstandingBytes > 0 && state.acknowledgedBytes < w.endOffset && !state.isReceiverLimited && state.silentTime <= maxIdleTime
}

func (w sampledWrite) isAcknowledged() bool {
	return w.socket.getSendState().acknowledgedBytes >= w.endOffset
}

// addSocket returns the function that removes socket. Loopback uses no link.
func (m *linkMonitor) addSocket(client net.Addr, socket sendStateSource) (remove func()) {
	host := client.(*net.TCPAddr).AddrPort().Addr().Unmap()
	if host.IsLoopback() {
		return func() {}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.hosts == nil {
		m.hosts = map[netip.Addr]map[sendStateSource]struct{}{}
	}
	if m.hosts[host] == nil {
		m.hosts[host] = map[sendStateSource]struct{}{}
	}
	m.hosts[host][socket] = struct{}{}
	return func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		if delete(m.hosts[host], socket); len(m.hosts[host]) == 0 {
			delete(m.hosts, host)
		}
	}
}

// measureDelay returns the delay of the oldest sample that is still delayed, and takes a new one.
func (m *linkMonitor) measureDelay(now time.Time) (delay time.Duration) {
	for len(m.samples) > 0 {
		if slices.ContainsFunc(m.samples[0].lateWrites, sampledWrite.isAcknowledged) {
			m.lateAcknowledgedAt.Store(new(now))
		}
		if delay = m.samples[0].measureDelay(now); delay > 0 {
			break
		}
		m.samples = slices.Delete(m.samples, 0, 1)
	}
	m.samples = append(m.samples, m.takeSample(now))
	return delay
}

// selectSockets groups its result by host. It relies on the random order of maps.
func (m *linkMonitor) selectSockets() (selected [][]sendStateSource, hostCount int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, sockets := range m.hosts {
		var group []sendStateSource
		for socket := range sockets {
			if group = append(group, socket); len(group) >= sampledSocketCount/len(m.hosts) {
				break
			}
		}
		if selected = append(selected, group); len(selected) == sampledSocketCount {
			break
		}
	}
	return selected, len(m.hosts)
}

func (m *linkMonitor) takeSample(now time.Time) linkSample {
	sample := linkSample{takenAt: now}
	selected, hostCount := m.selectSockets()
	for _, sockets := range selected {
		var host hostSample
		for _, socket := range sockets {
			state := socket.getSendState()
			if state.silentTime > maxIdleTime {
				continue // Its host may be gone. One behind a queue goes on sending.
			}
			if state.outstandingBytes > 0 || state.idleTime < maxIdleTime {
				host.activeCount++
			}
			if state.outstandingBytes > 0 {
				host.writes = append(host.writes, sampledWrite{socket, state.acknowledgedBytes + state.outstandingBytes})
			}
		}
		if host.activeCount > 0 {
			sample.hosts = append(sample.hosts, host)
		}
	}
	// One host is a majority only if no other is connected.
	sample.minDelayedCount = max(len(sample.hosts)/2+1, min(hostCount, 2))
	return sample
}

// measureDelay returns 0 unless most hosts have yet to acknowledge their part.
func (s *linkSample) measureDelay(now time.Time) time.Duration {
	age := now.Sub(s.takenAt)
	if age > maxSampleAge {
		return 0
	}
	var delays []time.Duration
	var waiting []sampledWrite
	for _, host := range s.hosts {
		pendingCount, roundTrip := 0, time.Duration(0)
		for _, write := range host.writes {
			if state := write.socket.getSendState(); write.isWaitingForLink(state) {
				pendingCount, roundTrip, waiting = pendingCount+1, state.minRoundTrip, append(waiting, write)
			}
		}
		// A link with a short queue drops packets, which delays only some connections.
		if pendingCount > host.activeCount/4 {
			delays = append(delays, max(age-roundTrip, time.Nanosecond))
		}
	}
	if len(delays) < s.minDelayedCount {
		return 0
	}
	slices.Sort(delays)
	delay := delays[len(delays)-s.minDelayedCount]
	if delay >= minLateDelay {
		s.lateWrites = waiting
	}
	return delay
}
