package flow

import (
	"slices"
	"time"
)

const (
	// From a latency of maxIdleLatency, each further slowdownStep adds 1 to the slowdown.
	maxIdleLatency = 150 * time.Millisecond
	slowdownStep   = 40 * time.Millisecond
	// A queue delays all requests, so a latency counts only if minDelayedCount in a row have it.
	minDelayedCount = 8
	// maxPendingCount bounds the memory for a store that does not answer.
	maxPendingCount = 1024
)

// RequestMeter bounds the requests in flight to a store that answers late instead of refusing what it cannot serve.
// Their rate falls as the latency rises. A store that is merely slow loses little by that, because the added wait is a fraction of its latency.
type RequestMeter struct {
	// latencies are those of the last answers. latency is the least that recent requests have taken, as of the last answer.
	latencies   [minDelayedCount]time.Duration
	sampleCount int
	latency     time.Duration
	// pending holds the send times of the requests that no answer has overtaken, the oldest first.
	pending []time.Duration
}

// ObserveRequest takes a request that is sent now.
func (m *RequestMeter) ObserveRequest(now time.Duration) {
	if len(m.pending) < maxPendingCount {
		m.pending = append(m.pending, now)
	}
}

// ObserveAnswer takes the answer to a request. isTypical is false if it has waited for the end of a stall.
func (m *RequestMeter) ObserveAnswer(sentAt, now time.Duration, isTypical bool) {
	overtakenCount, _ := slices.BinarySearch(m.pending, sentAt+1)
	m.pending = slices.Delete(m.pending, 0, overtakenCount)
	if !isTypical {
		m.pending = m.pending[:0]
		return
	}
	m.latencies[m.sampleCount%len(m.latencies)] = now - sentAt
	m.sampleCount, m.latency = m.sampleCount+1, slices.Min(m.latencies[:])
	// The requests behind this one show a growing queue before their answers arrive.
	if len(m.pending) >= minDelayedCount {
		m.latency = max(m.latency, now-m.pending[minDelayedCount-1])
	}
}

// GetSlowdown returns the factor, at least 1, that divides the request budget.
func (m *RequestMeter) GetSlowdown() float64 {
	return 1 + float64(max(m.latency-maxIdleLatency, 0))/float64(slowdownStep)
}
