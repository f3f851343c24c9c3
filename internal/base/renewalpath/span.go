package renewalpath

import (
	"context"
	"math"
	"sync/atomic"
	"time"
)

// Kind says which leases the delay or the refusal of a Span concerns.
//
// It concerns those that the span has carried, and those whose last request precedes it, because their
// client may have come back on it. A client with a stream of its own is not affected by a flood on another.
type Kind uint8

const (
	_ Kind = iota // A connection.
	// KindLogin counts as its connection, because it precedes any stream there. Its delay
	// concerns the leases of other connections only at its end, and not if it was Rejected.
	KindLogin
	// KindKeepAlive also concerns the leases without an open stream, which its unread requests may name: those
	// of its own connection and, for a delay, all but those whose stream and connection have both closed.
	KindKeepAlive
)

// Outcome is how a Span has ended.
type Outcome uint8

const (
	// Refused is the default.
	Refused Outcome = iota
	// Answered includes a denial of permission.
	Answered
	// Rejected is an error that the client has caused, such as an outdated token. It is a refusal only for the leases of the span itself.
	Rejected
	// Abandoned means that the client has left or failed. After a delay, that counts as Refused.
	Abandoned
)

// Span is a connection or a call on the way of renewals. It is safe for concurrent use, and nil ignores all calls.
type Span struct {
	monitor *Monitor
	// connection is the span itself for a connection.
	connection *Span
	arrivedAt  time.Duration
	// holdCount is positive while the span waits for the member.
	holdCount atomic.Int64

	// monitor.mutex guards the remaining fields.
	heldSince time.Duration
	// own is for the leases that the span has carried, and ofCalls for those of a connection that have no open stream.
	own              obstruction
	ofCalls          *obstruction
	kind             Kind
	outcome          Outcome
	isHeld, hasEnded bool
}

// StartConnection returns the Span of a connection that was just accepted, with one hold.
func (m *Monitor) StartConnection() *Span {
	span := &Span{monitor: m, arrivedAt: m.getTime(), own: noObstruction, ofCalls: new(noObstruction)}
	span.connection = span
	span.Hold()
	return span
}

// StartCall returns the Span of a call that has just arrived on the connection s, with one hold.
func (s *Span) StartCall(kind Kind) *Span {
	if s == nil {
		return nil
	}
	span := &Span{monitor: s.monitor, connection: s, arrivedAt: s.monitor.getTime(), own: noObstruction, kind: kind}
	span.Hold()
	return span
}

// Hold records that s waits for the member, until Release.
func (s *Span) Hold() {
	if s != nil && s.holdCount.Add(1) == 1 {
		s.updateHeldSet()
	}
}

// Release ends holdCount holds.
func (s *Span) Release(holdCount int) {
	if s != nil && s.holdCount.Add(-int64(holdCount)) == 0 {
		s.updateHeldSet()
	}
}

// updateHeldSet reads holdCount again, because concurrent changes reach the mutex in any order.
func (s *Span) updateHeldSet() {
	s.runLocked(func(now time.Duration) { s.setHeld(now, s.holdCount.Load() > 0 && !s.hasEnded) })
}

// ReportDelay records a delay that the caller has measured.
func (s *Span) ReportDelay() { s.runLocked(s.addDelay) }

// Refuse records a refusal, whatever the Outcome.
func (s *Span) Refuse() { s.runLocked(s.addRefusal) }

// SetOutcome precedes End.
func (s *Span) SetOutcome(outcome Outcome) {
	s.runLocked(func(time.Duration) { s.outcome = outcome })
}

// MarkClosed records that a connection has closed.
func (s *Span) MarkClosed() { s.runLocked(func(time.Duration) { s.hasEnded = true }) }

// End ends all holds, and records the Outcome. A connection that is served needs no End.
func (s *Span) End() {
	s.runLocked(func(now time.Duration) {
		s.hasEnded = true
		switch s.setHeld(now, false); {
		case s.outcome == Refused, s.outcome == Abandoned && now-s.own.delayedAt < recoveryTime:
			s.addRefusal(now)
		case s.outcome == Rejected:
			s.own.addRefusal(math.MaxInt64)
		}
	})
}

func (s *Span) runLocked(run func(now time.Duration)) {
	if s != nil {
		s.monitor.mutex.Lock()
		defer s.monitor.mutex.Unlock()
		run(s.monitor.getTime())
	}
}

func (s *Span) setHeld(now time.Duration, isHeld bool) {
	switch {
	case isHeld == s.isHeld:
	case isHeld:
		s.heldSince, s.monitor.held[s] = now, struct{}{}
	default:
		s.checkHoldTime(now)
		delete(s.monitor.held, s)
	}
	s.isHeld = isHeld
}

func (s *Span) checkHoldTime(now time.Duration) {
	switch {
	case now-s.heldSince < maxHoldTime:
	case s.kind == KindLogin && (!s.hasEnded || s.outcome == Rejected):
		s.connection.own.addDelay(now, now)
	default:
		s.addDelay(now)
	}
}

func (s *Span) addDelay(now time.Duration) {
	s.visitObstructions(now, func(o *obstruction, through time.Duration) { o.addDelay(now, through) })
	if s.kind == KindKeepAlive {
		s.monitor.ofStreams.addDelay(now, now)
		s.monitor.streamDelayedAt = now
	}
}

func (s *Span) addRefusal(now time.Duration) {
	// The timers know all requests of a stream without a hold, so its end concerns no other connection.
	if s.kind == KindKeepAlive && s.holdCount.Load() == 0 && now-s.own.delayedAt >= recoveryTime {
		s.own.addRefusal(math.MaxInt64)
		s.connection.ofCalls.addRefusal(now)
		return
	}
	s.visitObstructions(now, (*obstruction).addRefusal)
}

// visitObstructions implements Kind.
func (s *Span) visitObstructions(now time.Duration, visit func(o *obstruction, through time.Duration)) {
	visit(&s.own, math.MaxInt64)
	arrivedAt := s.arrivedAt
	switch s.kind {
	case KindLogin:
		visit(&s.connection.own, now)
		arrivedAt = s.connection.arrivedAt
	case KindKeepAlive:
		visit(s.connection.ofCalls, now)
	}
	visit(&s.monitor.member, min(arrivedAt+arrivalTolerance, now))
}

func (s *Span) affectsLease(now, requestedAt time.Duration) bool {
	connection := s.connection
	if s.own.affectsLease(now, requestedAt) || connection.own.affectsLease(now, requestedAt) {
		return true
	}
	if isOpenStream := s.kind == KindKeepAlive && !s.hasEnded; isOpenStream {
		return false
	}
	// A lease that was only granted may have been passed on to another client.
	hasClientExited := s.kind == KindKeepAlive && connection.hasEnded
	return connection.ofCalls.affectsLease(now, requestedAt) || !hasClientExited && s.monitor.ofStreams.affectsLease(now, requestedAt)
}

// ContextKey is the key of a call's Span in its context.
type ContextKey struct{}

// GetSpan returns nil unless ctx belongs to a login or a keep-alive call.
func GetSpan(ctx context.Context) *Span {
	span, _ := ctx.Value(ContextKey{}).(*Span)
	return span
}
