package log

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/nilvane/tailrace/internal/log/flow"
	"github.com/nilvane/tailrace/internal/log/pacing"
	"github.com/nilvane/tailrace/internal/objectstore"
)

const (
	latencySampleCount = 128
	// The p95 is at most recentFactor times the slowest of the last recentSampleCount, so that it follows the end of a queue at once.
	recentSampleCount, recentFactor = 16, 3
	initialLatency                  = 100 * time.Millisecond
	// schedulingMargin keeps ordinary jitter on a fast store from looking like a lost request.
	schedulingMargin = 5 * time.Millisecond
	// slowTransferRate, in bytes per second, extends the timeouts of large objects.
	slowTransferRate = 20 << 20
	maxSlowdown      = 32
	minPunctualCount = 32
	// From throttlingTimeout after the last 503, the slowdown halves in each slowdownHalfLife.
	throttlingTimeout = time.Second
	slowdownHalfLife  = 400 * time.Millisecond
	throttlingMemory  = 30 * time.Second
	// idleSlowdownDecay applies at each heartbeat of a member that has left the races. It halves the slowdown in a second.
	idleSlowdownDecay = 0.93
)

// latencyEstimator tracks the 5th and 95th percentiles of recent request latencies.
type latencyEstimator struct {
	samples     [latencySampleCount]time.Duration
	sampleCount int
	p5, p95     time.Duration
}

func (e *latencyEstimator) observe(latency time.Duration) {
	e.samples[e.sampleCount%latencySampleCount] = latency
	e.sampleCount++
	if e.sampleCount%8 == 0 {
		samples, recentMax := e.samples, time.Duration(0)
		for index := max(e.sampleCount-recentSampleCount, 0); index < e.sampleCount; index++ {
			recentMax = max(recentMax, samples[index%latencySampleCount])
		}
		sorted := samples[:min(e.sampleCount, latencySampleCount)]
		slices.Sort(sorted)
		e.p5, e.p95 = sorted[len(sorted)*5/100], min(sorted[len(sorted)*95/100], recentFactor*recentMax)
	}
}

// getHedgeDelay returns how long to wait for a request before sending another.
func (e *latencyEstimator) getHedgeDelay() time.Duration {
	if e.sampleCount < 8 {
		return initialLatency
	}
	return min(e.p95+e.p95/16+schedulingMargin, 2*time.Second)
}

// getSpread returns how much latencies differ, which is what a hedge can gain.
func (e *latencyEstimator) getSpread() time.Duration {
	if e.sampleCount < 32 {
		return initialLatency
	}
	return e.p95 - e.p5
}

func estimateTransferTime(byteCount int) time.Duration {
	return time.Duration(byteCount) * time.Second / slowTransferRate
}

// storeHealth summarises how the store has been answering this member.
type storeHealth struct {
	putLatency, getLatency latencyEstimator
	roundTrip              roundTripMeter
	// raceTime samples the time from the opening of a position until its entry is known.
	raceTime latencyEstimator
	losses   pacing.LossMeter
	// slowRaceEndedAt is the end of the last race that took as long as a wait for a lock.
	slowRaceEndedAt time.Duration
	// slowdown stretches all pacing intervals after a 503. It is at least 1.
	slowdown    float64
	throttledAt time.Duration
	requests    flow.RequestMeter
	// isQueued means that a long latency is due to this member's links, and would lengthen the timeouts long after the queue has gone.
	isQueued bool
	// resumedAt is the first answer after the store was last failing. That was a stall, and no lasting rise
	// of its latency, if minPunctualCount answers had come in time before (wasStall). punctualCount have since.
	resumedAt     time.Duration
	wasStall      bool
	punctualCount int
	unansweredRequests
}

// unansweredRequests counts the requests sent since the last answer, the first at unansweredSince.
type unansweredRequests struct {
	unansweredCount int
	unansweredSince time.Duration
}

func (r *unansweredRequests) observeRequest(now time.Duration) {
	if r.unansweredCount == 0 {
		r.unansweredSince = now
	}
	r.unansweredCount++
}

// observeResponse reports whether err is a definite answer.
func (h *storeHealth) observeResponse(estimator *latencyEstimator, latency time.Duration, err error, now time.Duration) bool {
	switch {
	case err == nil, errors.Is(err, objectstore.ErrExists), errors.Is(err, objectstore.ErrNotFound):
		if h.isFailing(now) {
			h.resumedAt, h.wasStall, h.punctualCount = now, h.punctualCount >= minPunctualCount, 0
		}
		isPunctual := latency <= estimator.getHedgeDelay()
		if isPunctual || !h.isQueued && !h.spansStall(now-latency) {
			estimator.observe(latency)
		}
		h.requests.ObserveAnswer(now-latency, now, !h.spansStall(now-latency))
		if isPunctual {
			h.punctualCount++
		}
		h.unansweredCount = 0
		h.slowdown = max(1, h.slowdown*0.97)
		return true
	case errors.Is(err, objectstore.ErrThrottled):
		h.slowdown, h.throttledAt = min(h.slowdown*1.25, maxSlowdown), now
	}
	return false
}

func (h *storeHealth) observeRequest(now time.Duration) {
	h.unansweredRequests.observeRequest(now)
	h.requests.ObserveRequest(now)
}

// getQueueSlowdown is 1 for a store that answers nothing. That gets few requests anyway, and they must notice its return.
func (h *storeHealth) getQueueSlowdown(now time.Duration) float64 {
	if h.isFailing(now) {
		return 1
	}
	return min(h.requests.GetSlowdown(), maxSlowdown)
}

// getSlowdown covers both a store that refuses requests and one that queues them.
func (h *storeHealth) getSlowdown(now time.Duration) float64 {
	return max(h.slowdown, h.getQueueSlowdown(now))
}

// decaySlowdown follows the end of throttling. A slowed member sends so few requests that their answers alone would take ten seconds.
func (h *storeHealth) decaySlowdown(elapsed, now time.Duration) {
	if h.slowdown > 1 && now-h.throttledAt > throttlingTimeout {
		h.slowdown = max(1, h.slowdown*math.Exp2(-elapsed.Seconds()/slowdownHalfLife.Seconds()))
	}
}

// wasThrottled outlasts the slowdown, because an idle member sends few requests that could show whether the throttling goes on.
func (h *storeHealth) wasThrottled(now time.Duration) bool {
	return now-h.throttledAt < throttlingMemory
}

// spansStall reports whether the latency of a request says nothing of later ones, because it has waited for the end of a stall.
func (h *storeHealth) spansStall(sentAt time.Duration) bool {
	return h.wasStall && sentAt < h.resumedAt
}

func (h *storeHealth) isFailing(now time.Duration) bool {
	return h.isOverdue(h.unansweredRequests, now)
}

// isOverdue reports whether requests are too many and too old to be isolated losses.
func (h *storeHealth) isOverdue(requests unansweredRequests, now time.Duration) bool {
	return requests.unansweredCount >= 3 && now-requests.unansweredSince > h.getStallDelay()
}

// getStallDelay returns the time without an answer that no hedge explains.
func (h *storeHealth) getStallDelay() time.Duration {
	return 3 * max(h.putLatency.getHedgeDelay(), initialLatency)
}

// isSilent also covers an idle member, which sends too few requests for isFailing.
func (h *storeHealth) isSilent(now time.Duration) bool {
	return h.isFailing(now) || h.unansweredCount > 0 && now-h.unansweredSince > idlePollInterval
}
