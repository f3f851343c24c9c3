package client

import (
	"context"
	"math/bits"
	"sync"
	"time"
)

const (
	// exclusionPeriod is how long a member is skipped after a failed attempt, unless a probe finds it healthy.
	exclusionPeriod    = 10 * time.Second
	minExclusionPeriod = time.Second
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

// memberHealth is what this client knows of one member. It lasts as long as the connection.
type memberHealth struct {
	// wakeup tells the monitor that the member has failed, or has a new stream.
	wakeup chan struct{}

	mutex       sync.Mutex
	description description
	failedAt    time.Time
	// lateAttempts has one bit for each of the last attempts, the newest lowest.
	lateAttempts uint8
	// heardAt is the time of the last response or stream message.
	heardAt time.Time
	// isSilent lasts from a call or probe that only another member answered until this one sends anything.
	// isUnready lasts from a probe that showed it as lagging or not ready until one shows it as healthy.
	isSilent, isUnready bool
	// skippedCount calls have gone to other members since the last trial, at triedAt.
	skippedCount, trialInterval int
	triedAt                     time.Time
	// streams has the function that ends each stream or long call, so that it moves.
	streams map[*context.CancelCauseFunc]struct{}
}

func newMemberHealth() *memberHealth {
	return &memberHealth{wakeup: make(chan struct{}, 1), streams: map[*context.CancelCauseFunc]struct{}{}}
}

// healthStatus orders members: a lower rank is better.
type healthStatus struct {
	rank int
	description
}

const (
	normalRank = iota
	slowRank
	// A member of failedRank had a fault recently, and one of unhealthyRank is known to have it still.
	failedRank
	unhealthyRank
	avoidedRank
)

func (h *memberHealth) isSlow() bool { return bits.OnesCount8(h.lateAttempts) >= slowLateCount }

func (h *memberHealth) getStatus(now time.Time) healthStatus {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	switch {
	case h.isSilent || h.isUnready:
		return healthStatus{unhealthyRank, h.description}
	case now.Sub(h.failedAt) <= exclusionPeriod:
		return healthStatus{failedRank, h.description}
	case h.isSlow():
		return healthStatus{slowRank, h.description}
	}
	return healthStatus{normalRank, h.description}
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
	h.heardAt, h.isSilent = now, false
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
	if h.isSlow() && h.heardAt.Before(startTime) {
		h.isSilent = true
		h.endStreams()
		notify(h.wakeup)
	}
}

func (h *memberHealth) isKnownSilent() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.isSilent
}

// observeFailure records a timeout or Unavailable.
func (h *memberHealth) observeFailure(now time.Time) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.failedAt = now
	notify(h.wakeup)
}

// observeMessage records a message of a stream, or the response to the probe of another monitor.
func (h *memberHealth) observeMessage(now time.Time) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.heardAt, h.isSilent = now, false
}

// observeProbe records the response to a probe. A healthy member is no longer skipped once minExclusionPeriod has passed.
func (h *memberHealth) observeProbe(now time.Time, described description, isHealthy bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.heardAt, h.isSilent, h.description = now, false, described
	h.isUnready = h.isUnready && !isHealthy
	if isHealthy && described.memberID != 0 && now.Sub(h.failedAt) >= minExclusionPeriod {
		h.failedAt = time.Time{}
	}
}

// observeUnhealthy records that the member has failed a probe that another one has passed.
func (h *memberHealth) observeUnhealthy(now time.Time, isSilent bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.failedAt, h.isSilent, h.isUnready = now, isSilent, h.isUnready || !isSilent
	h.endStreams()
}

func (h *memberHealth) isDescribed() bool { return h.getStatus(time.Time{}).memberID != 0 }

func (h *memberHealth) getActivity() (heardAt time.Time, hasStreams bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.heardAt, len(h.streams) > 0
}

// endStreams is called only when another member has just answered, so the streams have one to move to.
func (h *memberHealth) endStreams() {
	for cancel := range h.streams {
		(*cancel)(errMemberUnhealthy)
	}
	clear(h.streams)
}

// addStream makes endStreams call cancel, until ctx ends.
func (h *memberHealth) addStream(ctx context.Context, cancel context.CancelCauseFunc) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.streams[&cancel] = struct{}{}; len(h.streams) == 1 {
		notify(h.wakeup)
	}
	context.AfterFunc(ctx, func() {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		delete(h.streams, &cancel)
	})
}

func notify(signal chan struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}
