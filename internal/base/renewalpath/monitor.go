// Package renewalpath tells whether a lease renewal could have reached this member.
//
// Each connection, login and keep-alive call has a Span from its arrival. All of its time counts as
// a delay unless it waits for its client, and its end as a refusal unless it has another Outcome.
// A queue or a limit on the way of a renewal therefore needs no code of its own to protect the
// leases. journal/renewal-path.md has the alternatives.
package renewalpath

import (
	"math"
	"sync"
	"time"
)

const (
	// maxHoldTime is the margin that an expiry adds to a TTL. A request that arrives within the
	// TTL is thus either known to the timers by then, or counts as delayed.
	maxHoldTime = 500 * time.Millisecond
	// maxInputDelay applies to two consecutive samples together. One shorter stall delays only one step of a client.
	maxInputDelay = 800 * time.Millisecond
	// recoveryTime is how long a delay counts after its end. It covers the client's remaining steps, and clientv3's retry after 500 ms.
	recoveryTime = 2 * time.Second
	// arrivalTolerance covers a request on an old connection that is read after its client has opened the next.
	arrivalTolerance = time.Second
	// scanInterval bounds the cost of visiting the held spans during a mass expiry.
	scanInterval = 10 * time.Millisecond

	beforeStart = time.Duration(math.MinInt64 / 2)
)

// obstruction records delays and refusals.
type obstruction struct {
	// delayedAt is the last time of a delay.
	delayedAt time.Duration
	// A delay or a refusal may concern a lease whose last request arrived up to these times.
	delayedThrough, refusedThrough time.Duration
}

var noObstruction = obstruction{beforeStart, beforeStart, beforeStart}

func (o *obstruction) addDelay(now, through time.Duration) {
	o.delayedAt, o.delayedThrough = now, max(o.delayedThrough, through)
}

func (o *obstruction) addRefusal(through time.Duration) {
	o.refusedThrough = max(o.refusedThrough, through)
}

// affectsLease counts a refusal until the lease's next request, because its client may back off for long.
func (o *obstruction) affectsLease(now, requestedAt time.Duration) bool {
	return requestedAt <= o.refusedThrough || requestedAt <= o.delayedThrough && now-o.delayedAt < recoveryTime
}

// Monitor holds the spans of one member. It is safe for concurrent use.
type Monitor struct {
	getTime func() time.Duration

	mutex sync.Mutex
	// member applies to all leases, and ofStreams to those without an open stream, as KindKeepAlive describes.
	member, ofStreams obstruction
	// streamDelayedAt is ofStreams.delayedAt without the delays of other members.
	streamDelayedAt time.Duration
	// loginsHeldSince is the start of the oldest login that is yet to end. Those logins may concern the requests up to loginsThrough.
	loginsHeldSince, loginsThrough time.Duration
	held                           map[*Span]struct{}
	scannedAt                      time.Duration
	// sampledAt and inputDelay are from the last ObserveInputDelay.
	sampledAt, inputDelay time.Duration
}

// NewMonitor returns a Monitor that vouches for no lease until ObserveInputDelay. getTime reads the clock of the lease timers.
func NewMonitor(getTime func() time.Duration) *Monitor {
	return &Monitor{
		getTime: getTime, member: noObstruction, ofStreams: noObstruction, streamDelayedAt: beforeStart,
		held: map[*Span]struct{}{}, scannedAt: beforeStart, sampledAt: beforeStart,
	}
}

// ObserveInputDelay takes the time for which input has just waited for a processor. The time since the last call counts as such a wait.
func (m *Monitor) ObserveInputDelay(delay time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := m.getTime()
	if m.inputDelay+delay >= maxInputDelay {
		m.member.addDelay(now, now)
	}
	m.sampledAt, m.inputDelay = now, delay
}

// IsClear reports whether a further renewal of a lease would have reached the timers. Its last grant
// or renewal arrived at requestedAt, on the connection or the call origin, which is nil if unknown.
func (m *Monitor) IsClear(origin *Span, requestedAt time.Duration) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := m.scanHeldSpans()
	if m.inputDelay+now-m.sampledAt >= maxInputDelay || m.member.affectsLease(now, requestedAt) {
		return false
	}
	if origin == nil {
		return !m.ofStreams.affectsLease(now, requestedAt)
	}
	return !origin.affectsLease(now, requestedAt)
}

// HasDelayedStream reports whether a keep-alive stream was delayed within period. The other members
// need to know, because a client's grants go to any of them, and its renewals to one stream.
func (m *Monitor) HasDelayedStream(period time.Duration) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.scanHeldSpans()-m.streamDelayedAt < period
}

// ObserveRemoteDelay records that HasDelayedStream holds on another member.
func (m *Monitor) ObserveRemoteDelay() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := m.getTime()
	m.ofStreams.addDelay(now, now)
}

// GetLoginWait returns for how long a login has been open that may be of a lease's client. The
// expiry waits for those that precede the end of the TTL, because only their results decide IsClear.
func (m *Monitor) GetLoginWait(requestedAt time.Duration) time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if now := m.scanHeldSpans(); requestedAt <= m.loginsThrough {
		return now - m.loginsHeldSince
	}
	return 0
}

func (m *Monitor) scanHeldSpans() (now time.Duration) {
	if now = m.getTime(); now-m.scannedAt < scanInterval {
		return now
	}
	m.scannedAt, m.loginsHeldSince, m.loginsThrough = now, now, beforeStart
	for span := range m.held {
		if span.checkHoldTime(now); span.kind == KindLogin {
			m.loginsHeldSince = min(m.loginsHeldSince, span.heldSince)
			m.loginsThrough = max(m.loginsThrough, span.connection.arrivedAt+arrivalTolerance)
		}
	}
	return now
}
