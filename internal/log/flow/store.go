package flow

import (
	"slices"
	"time"
)

const (
	// BulkBytes is the size from which the latency of a request depends on the link.
	BulkBytes = 16 << 10
	// storeSmoothing is the inverse weight of one sample in StoreLink.base.
	storeSmoothing = 8
	// spreadFactor times the base latency is still the store's own variation.
	spreadFactor = 2
)

// StoreLink tells a slow link to the store from a slow store: only the link delays large requests more than small ones.
type StoreLink struct {
	// base is the latency of a PUT on an idle link. Any PUT lowers it, and only a small one raises it.
	base time.Duration
	// latencies are those of the last large PUTs, the newest at sampledAt. One slow PUT is no queue, so their minimum counts.
	latencies   [3]time.Duration
	sampleCount int
	sampledAt   time.Duration
	// fastUploadAt is when a large PUT was last answered without a queue delay.
	fastUploadAt time.Duration
	// probedAt is when the newest answered GET with little or no body was sent.
	probedAt time.Duration
	// Uploads applies to a member's simultaneous claims of one position.
	Uploads CopyMeter
}

// ObserveProbe takes the answer to such a GET.
func (s *StoreLink) ObserveProbe(sentAt time.Duration) { s.probedAt = max(s.probedAt, sentAt) }

// GetProbeTime returns when the newest of those GETs was sent.
func (s *StoreLink) GetProbeTime() time.Duration { return s.probedAt }

// GetOverdueTime returns the queue delay of transfers that have no answer yet, and were expected at dueAt.
// It counts only as far as GETs have overtaken them, so a store that answers nothing shows no queue.
func (s *StoreLink) GetOverdueTime(dueAt time.Duration) time.Duration {
	return max(s.probedAt-dueAt, 0) / 2
}

// ObserveUpload takes an answered PUT.
func (s *StoreLink) ObserveUpload(byteCount int, latency, now time.Duration) {
	s.Uploads.ObserveTransfer(byteCount, latency, s.base, now)
	switch {
	case s.base == 0:
		s.base = latency
	case byteCount < BulkBytes || latency < s.base:
		s.base += (latency - s.base) / storeSmoothing
	}
	if byteCount >= BulkBytes {
		s.latencies[s.sampleCount%len(s.latencies)], s.sampledAt = latency, now
		s.sampleCount++
		if latency <= spreadFactor*s.base {
			s.fastUploadAt = now
		}
	}
}

// GetFastUploadTime returns when a large PUT last showed that the link has no queue.
func (s *StoreLink) GetFastUploadTime() time.Duration { return s.fastUploadAt }

// GetQueueDelay returns how long uploads wait for the link. getLatency is the mean of GETs with little or no body.
func (s *StoreLink) GetQueueDelay(getLatency, now time.Duration) time.Duration {
	if now-s.sampledAt > MaxDelay {
		return 0
	}
	// Unlike a mark, a PUT also waits for its own bytes, so only half of the excess counts.
	return max(slices.Min(s.latencies[:])-spreadFactor*max(s.base, getLatency), 0) / 2
}
