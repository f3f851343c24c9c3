package client

import (
	"context"
	"math/bits"
	"sync"
	"time"
)

const (
	// exclusionPeriod is how long a member is skipped after a failed attempt.
	exclusionPeriod = 10 * time.Second
	// A member is slow while slowLateCount of its last eight attempts were late.
	slowLateCount = 2
	// recoveryCount consecutive prompt attempts make a slow member normal again.
	recoveryCount = 4
	// A slow member gets one trial call in minTrialInterval. Each late trial multiplies that by
	// trialBackoffFactor, up to maxTrialInterval, which keeps trials out of the 99th percentile.
	// It gets at least one in each exclusionPeriod.
	minTrialInterval   = 4
	maxTrialInterval   = 400
	trialBackoffFactor = 5
)

// memberHealth is what this client knows of one member. It outlives pickers, which
// are replaced at each connectivity change.
type memberHealth struct {
	mutex    sync.Mutex
	failedAt time.Time
	// lateAttempts has one bit for each of the last attempts, the newest lowest.
	lateAttempts uint8
	answeredAt   time.Time
	// skippedCount calls have gone to other members since the last trial, at triedAt.
	skippedCount, trialInterval int
	triedAt                     time.Time
	// streamCtx ends when the member's streams should move. It is nil without streams.
	streamCtx   context.Context
	moveStreams context.CancelFunc
}

// healthStatus orders members: a lower rank is better.
type healthStatus struct {
	rank int
	// failedAt orders members of failedRank.
	failedAt time.Time
}

const (
	normalRank = iota
	slowRank
	failedRank
)

func (h *memberHealth) isSlow() bool { return bits.OnesCount8(h.lateAttempts) >= slowLateCount }

func (h *memberHealth) getStatus(now time.Time) healthStatus {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	switch {
	case now.Sub(h.failedAt) <= exclusionPeriod:
		return healthStatus{rank: failedRank, failedAt: h.failedAt}
	case h.isSlow():
		return healthStatus{rank: slowRank}
	}
	return healthStatus{rank: normalRank}
}

// takeTrial counts a call that skips this slow member, and reports whether it should try the member instead.
func (h *memberHealth) takeTrial(now time.Time) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.skippedCount++; h.skippedCount < h.trialInterval && now.Sub(h.triedAt) < exclusionPeriod {
		return false
	}
	h.skippedCount, h.triedAt = 0, now
	return true
}

// observeAnswer records a response, which isLate if it took longer than the hedge delay.
func (h *memberHealth) observeAnswer(now time.Time, isLate bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.answeredAt = now
	h.recordAttempt(now, isLate)
}

func (h *memberHealth) recordAttempt(now time.Time, isLate bool) {
	h.lateAttempts <<= 1
	switch {
	case isLate:
		h.lateAttempts |= 1
		if h.skippedCount, h.triedAt = 0, now; h.isSlow() {
			h.trialInterval = min(max(h.trialInterval*trialBackoffFactor, minTrialInterval), maxTrialInterval)
		}
	case h.lateAttempts&(1<<recoveryCount-1) == 0:
		h.lateAttempts, h.trialInterval = 0, 0
	case h.isSlow():
		h.skippedCount = h.trialInterval // The next trial follows at once, so that the member returns quickly.
	}
}

// observeOvertaken records that another member answered first what this one was sent at startTime.
func (h *memberHealth) observeOvertaken(now, startTime time.Time) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.recordAttempt(now, true)
	if h.isSlow() && h.answeredAt.Before(startTime) {
		h.endStreams()
	}
}

// observeFailure records a timeout or Unavailable.
func (h *memberHealth) observeFailure(now time.Time) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.failedAt = now
}

// endStreams is called only when another member has just answered, so the streams have one to move to.
func (h *memberHealth) endStreams() {
	if h.streamCtx != nil {
		h.moveStreams()
		h.streamCtx = nil
	}
}

// getStreamContext returns a context that ends once the member has been silent.
func (h *memberHealth) getStreamContext() context.Context {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.streamCtx == nil {
		h.streamCtx, h.moveStreams = context.WithCancel(context.Background())
	}
	return h.streamCtx
}
