package client

import (
	"context"
	"math/bits"
	"slices"
	"sync"
	"time"
)

const (
	// exclusionPeriod is how long a member is skipped after a failed attempt, unless a probe finds it healthy.
	exclusionPeriod    = 10 * time.Second
	minExclusionPeriod = time.Second
	// A member is slow from slowLateCount late attempts in eight, until recoveryCount consecutive ones are prompt.
	slowLateCount = 2
	recoveryCount = 4
	// It is also slow while chronicLateCount of its last 64 were late, as when it is short of CPU.
	chronicLateCount = 5
	// streamSilenceTimeout is how long streams stay with a member that calls have found to be silent. Calls
	// notice 10 ms of silence, and moving streams that often would collect them on the least disturbed member.
	streamSilenceTimeout = 200 * time.Millisecond
	// A slow member gets one trial call in minTrialInterval. Each late trial multiplies that by
	// trialBackoffFactor, up to maxTrialInterval, which keeps trials out of the 99th percentile.
	// It gets at least one in each exclusionPeriod.
	minTrialInterval   = 4
	maxTrialInterval   = 400
	trialBackoffFactor = 5
	// maxPackedStreamCount streams share a member before they spread, because each member with streams needs probes.
	maxPackedStreamCount = 16
)

// memberHealth is what this client knows of one member. It lasts as long as the connection.
type memberHealth struct {
	// wakeup tells the monitor that the member has failed, is slow or silent, or has a new stream.
	wakeup chan struct{}
	meter  *responseMeter

	mutex       sync.Mutex
	description description
	failedAt    time.Time
	// lateAttempts has one bit for each of the last attempts, the newest lowest.
	lateAttempts uint64
	// heardAt is the time of the last response or stream message.
	heardAt time.Time
	// isSilent lasts from a call or probe that only another member answered until this one sends anything.
	// isUnready lasts from a probe that showed it as lagging or not ready until one shows it as healthy.
	isSilent, isUnready bool
	// isSuspected lasts from the silence of another member until this one sends anything.
	isSuspected bool
	// faultTime is when the member last became silent or unready, having been neither, or when it became the only one.
	faultTime time.Time
	// isFaultShared is set if no other member was ready at the last check.
	isFaultShared bool
	// hasSlowProbe is set while a probe with slowProbeTimeout runs. missedSlowProbeTime is the start of the last failed one.
	hasSlowProbe        bool
	missedSlowProbeTime time.Time
	// required is a copy of monitor.required, for such a probe.
	required probeResult
	// silenced is closed while isSilent is set. needsProbe asks the monitor to check at once.
	silenced   chan struct{}
	needsProbe bool
	// skippedCount calls have gone to other members since the last trial, at triedAt.
	skippedCount, trialInterval int
	triedAt                     time.Time
	// streamFailedAt is when the member last ended a stream with an error.
	streamFailedAt time.Time
	// offeredAddresses is for shareOffers.
	offeredAddresses []string
	// streams has the function that ends each stream or long call, so that it moves.
	streams map[*context.CancelCauseFunc]moveCondition
}

func newMemberHealth() *memberHealth {
	return &memberHealth{wakeup: make(chan struct{}, 1), silenced: make(chan struct{}), streams: map[*context.CancelCauseFunc]moveCondition{}}
}

// healthStatus orders members: a lower rank is better.
type healthStatus struct {
	rank int
	// lateCount is the number of late attempts among the last 64.
	lateCount int
	// packedCount is the number of streams, 0 from maxPackedStreamCount, and -1 if the member has just ended one.
	packedCount int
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

func (h *memberHealth) isSlow() bool {
	return bits.OnesCount8(uint8(h.lateAttempts)) >= slowLateCount && h.lateAttempts&(1<<recoveryCount-1) != 0 ||
		bits.OnesCount64(h.lateAttempts) >= chronicLateCount
}

func (h *memberHealth) recordFault(now time.Time) {
	if !h.isSilent && !h.isUnready || h.isFaultShared {
		h.faultTime, h.isFaultShared = now, false
	}
}

func (h *memberHealth) setSilent(isSilent bool) {
	switch {
	case isSilent == h.isSilent:
	case isSilent:
		close(h.silenced)
	default:
		h.silenced = make(chan struct{})
	}
	h.isSilent, h.isSuspected = isSilent, false
}

func (h *memberHealth) getStatus(now time.Time) healthStatus {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	status := healthStatus{rank: normalRank, lateCount: bits.OnesCount64(h.lateAttempts), description: h.description}
	if now.Sub(h.streamFailedAt) <= exclusionPeriod {
		status.packedCount = -1
	} else if len(h.streams) < maxPackedStreamCount {
		status.packedCount = len(h.streams)
	}
	switch {
	case h.isSilent || h.isUnready:
		status.rank = unhealthyRank
	case h.isSuspected, now.Sub(h.failedAt) <= exclusionPeriod:
		status.rank = failedRank
	case h.isSlow():
		status.rank = slowRank
	}
	return status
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
	h.heardAt = now
	h.setSilent(false)
	h.recordAttempt(now, isLate)
}

func (h *memberHealth) recordAttempt(now time.Time, isLate bool) {
	h.lateAttempts <<= 1
	switch {
	case isLate:
		h.lateAttempts |= 1
		if h.skippedCount, h.triedAt = 0, now; h.isSlow() {
			h.trialInterval = min(max(h.trialInterval*trialBackoffFactor, minTrialInterval), maxTrialInterval)
			notify(h.wakeup)
		}
	case h.isSlow():
		h.skippedCount = h.trialInterval // The next trial follows at once, so that the member returns quickly.
	default:
		h.trialInterval = 0
	}
}

// observeOvertaken records that another member answered first a call that was hedged after hedgeDelay.
func (h *memberHealth) observeOvertaken(now time.Time, hedgeDelay time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.recordAttempt(now, true)
	if h.isSilent || !h.isSlow() || now.Sub(h.heardAt) < hedgeDelay {
		return
	}
	h.recordFault(now)
	h.setSilent(true)
	h.needsProbe = true
	notify(h.wakeup)
	silenced := h.silenced
	time.AfterFunc(streamSilenceTimeout, func() {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		if h.silenced == silenced {
			h.endStreams()
		}
	})
}

// getSilence also returns a channel that is closed once the member is silent.
func (h *memberHealth) getSilence() (isSilent bool, silenced <-chan struct{}) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.isSilent, h.silenced
}

func (h *memberHealth) takeProbeRequest() (needsProbe bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	needsProbe, h.needsProbe = h.needsProbe, false
	return needsProbe
}

// markSuspected makes calls skip the member, and its monitor probe it, unless it has sent anything after silenceTime.
func (h *memberHealth) markSuspected(silenceTime time.Time) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if !h.heardAt.After(silenceTime) {
		h.isSuspected, h.needsProbe = true, true
		notify(h.wakeup)
	}
}

// observeFailure records a timeout or Unavailable.
func (h *memberHealth) observeFailure(now time.Time) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.failedAt = now
	notify(h.wakeup)
}

// observeStreamFailure keeps a stream from returning to this member only because others are there.
func (h *memberHealth) observeStreamFailure(now time.Time) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.streamFailedAt = now
}

// hasPackedStreams reports whether the member's streams are few enough to move together.
func (h *memberHealth) hasPackedStreams() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return len(h.streams) <= maxPackedStreamCount
}

// shareOffers returns the offeredAddresses of a new watch stream. One that joins packed
// streams takes theirs, so that it decides about each move as they do.
func (h *memberHealth) shareOffers(addresses []string) []string {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if len(h.streams) == 0 || len(h.streams) >= maxPackedStreamCount || h.offeredAddresses == nil {
		h.offeredAddresses = addresses
	}
	return slices.Clone(h.offeredAddresses)
}

// observeMessage records a message of a stream, or the response to the probe of another monitor.
func (h *memberHealth) observeMessage(now time.Time) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.heardAt = now
	h.setSilent(false)
}

// observeProbe records the response to a probe. A healthy member is no longer skipped once minExclusionPeriod has passed.
func (h *memberHealth) observeProbe(now time.Time, described description, isHealthy bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.heardAt, h.description, h.isUnready = now, described, h.isUnready && !isHealthy
	h.setSilent(false)
	if isHealthy && described.memberID != 0 && now.Sub(h.failedAt) >= minExclusionPeriod {
		h.failedAt = time.Time{}
	}
}

func (h *memberHealth) setRequiredResult(required probeResult) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.required = required
}

// observeUnhealthy records that the member has failed a probe that another one has passed.
func (h *memberHealth) observeUnhealthy(now time.Time, isSilent bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.recordFault(now)
	h.failedAt, h.isUnready = now, h.isUnready || !isSilent
	h.setSilent(isSilent)
	h.endStreams()
}

// observeSharedFault records that the member has answered as unready, and that no other one is ready.
func (h *memberHealth) observeSharedFault() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.isFaultShared = true
}

// observeUnready records a failed health check. It ends no stream, because no other member may be ready either.
func (h *memberHealth) observeUnready(now time.Time) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.recordFault(now)
	h.isUnready = true
	notify(h.wakeup)
}

// observeOtherCluster records that the member does not belong to the cluster that gets the calls.
func (h *memberHealth) observeOtherCluster() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for cancel := range h.streams {
		(*cancel)(errMemberUnhealthy)
	}
	notify(h.wakeup)
}

func (h *memberHealth) isDescribed() bool { return h.getStatus(time.Time{}).memberID != 0 }

func (h *memberHealth) getActivity() (heardAt time.Time, hasStreams bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.heardAt, len(h.streams) > 0
}

// endStreams is called only when another member has just answered, so the streams have one to move to.
func (h *memberHealth) endStreams() {
	for cancel, mayMove := range h.streams {
		if mayMove == nil || mayMove(h.faultTime, h) {
			(*cancel)(errMemberUnhealthy)
			delete(h.streams, cancel)
		}
	}
}

// addStream makes endStreams call cancel, until ctx ends or remove is called.
func (h *memberHealth) addStream(ctx context.Context, cancel context.CancelCauseFunc, mayMove moveCondition) (remove func()) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.streams[&cancel] = mayMove; len(h.streams) == 1 {
		notify(h.wakeup)
	}
	remove = func() {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		delete(h.streams, &cancel)
	}
	context.AfterFunc(ctx, remove)
	return remove
}

func notify(signal chan struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}
