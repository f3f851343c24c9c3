package flow

import (
	"math"
	"time"
)

const (
	minWindowBytes = 2 << 10
	maxWindowBytes = 64 << 20
	// The members of a cluster share initialClusterBytes before anything is measured.
	initialClusterBytes = 2 << 20
	// Each round adds increaseGain times the root of the size. Small windows gain relatively more, so those of busy members converge.
	increaseGain = 16
	// A window doubles up to fairShare of an equal part of the log, even while larger ones keep the links full.
	fairShare = 0.75
	// MemoryPeriod is how long after a congestion the measured size replaces the initial one.
	MemoryPeriod = 10 * time.Second
	// Nothing more is sent while data is overdue by stallFactor times the usual latency.
	stallFactor = 4
	// headroomFactor times the usual bytes in flight pass without waiting.
	headroomFactor     = 3
	maxHeadroomLatency = 300 * time.Millisecond
	// latencySmoothing is the inverse weight of one sample in Window.latency.
	latencySmoothing = 4
	// pacingGain lets a paced sender still fill its window.
	pacingGain = 1.25
	// maxPacingDelay bounds the wait after a record that is larger than the window.
	maxPacingDelay = 2 * time.Second
)

// Window bounds the bytes that one member has sent toward the log and that are not committed. Every copy on any link
// is of a byte in some member's window, so the windows bound all queues. Only commits let a window
// grow, so a stalled store adds nothing to the links.
//
// Invariant, after the first Adjust: minWindowBytes <= size <= maxWindowBytes.
type Window struct {
	size float64
	// latency is the mean time from sending to commit.
	latency time.Duration
	// committedBytes have been committed since adjustedAt, and rate is their mean per second.
	committedBytes int
	rate           float64
	adjustedAt     time.Duration
	// The window has recently held data back, until limitedUntil.
	limitedUntil  time.Duration
	pacedUntil    time.Duration
	measuredUntil time.Duration
}

// GetSize returns the bound in bytes.
func (w *Window) GetSize() int { return int(max(w.size, minWindowBytes)) }

// GetSendTime returns the earliest time of the next send on congested links.
func (w *Window) GetSendTime() time.Duration { return w.pacedUntil }

// IsStalled reports whether data of this age shows that nothing commits.
func (w *Window) IsStalled(age time.Duration) bool {
	return w.latency > 0 && age > stallFactor*(w.latency+TargetDelay)
}

// ObserveSend takes data that has entered the window.
func (w *Window) ObserveSend(byteCount int, now time.Duration) {
	w.pacedUntil = now + min(time.Duration(float64(w.latency)*float64(byteCount)/float64(w.GetSize())/pacingGain), maxPacingDelay) - SampleInterval
}

// ObserveStall has the window grow again from the bytes in flight. The backlog of a stall would fill a size that no commits have confirmed.
func (w *Window) ObserveStall(inFlightBytes int, now time.Duration) {
	w.size, w.measuredUntil = min(w.size, float64(max(inFlightBytes, minWindowBytes))), now+MemoryPeriod
}

// ObserveBacklog records that data waits for the window.
func (w *Window) ObserveBacklog(now time.Duration) { w.limitedUntil = now + w.latency + SampleInterval }

// ObserveCommit takes data that has left the window after latency.
func (w *Window) ObserveCommit(byteCount int, latency time.Duration) {
	if w.committedBytes += byteCount; w.latency == 0 {
		w.latency = latency
	}
	// The bound keeps one stall from slowing the adjustments after it.
	w.latency += (min(latency, 2*w.latency) - w.latency) / latencySmoothing
}

// Sample is the state of the links and the log at one time.
type Sample struct {
	// Links follows the backlog delay of the links that limit this member.
	Links *Level
	// InFlightBytes are in this window.
	InFlightBytes int
	// MemberCount members together commit LogBytesPerSecond.
	MemberCount       int
	LogBytesPerSecond float64
}

// Adjust moves the size toward the one at which the backlog delay is TargetDelay. Call it once in each SampleInterval.
func (w *Window) Adjust(sample Sample, now time.Duration) {
	queueDelay := sample.Links.GetDelay()
	elapsed, latency := max(now-w.adjustedAt, SampleInterval), max(w.latency, queueDelay, SampleInterval)
	roundCount := min(float64(elapsed)/float64(latency), 1)
	committedBytes := float64(w.committedBytes)
	w.rate += (committedBytes/elapsed.Seconds() - w.rate) * roundCount / 2
	w.committedBytes, w.adjustedAt = 0, now
	if sample.Links.HadQueue() {
		// A record that is larger than the window confirms no more than the window.
		committedBytes = min(committedBytes, float64(w.GetSize()))
	}

	initialSize := float64(initialClusterBytes / sample.MemberCount)
	if sample.Links.IsCongested() {
		w.measuredUntil = now + MemoryPeriod
	}
	if now < w.measuredUntil {
		initialSize = min(initialSize, w.size)
	}
	increaseBytes := increaseGain * math.Sqrt(w.size)
	// The latency includes any queue that is not measured, so only a part of a long one counts.
	usedSize := headroomFactor * w.rate * min(latency, maxHeadroomLatency).Seconds()
	fairSize := fairShare * sample.LogBytesPerSecond / float64(sample.MemberCount) * latency.Seconds()
	// The effect of a change shows one round later, so a round corrects half of the error.
	correction := float64(TargetDelay-queueDelay) / float64(latency) / 2
	switch isLimited := now < w.limitedUntil; {
	case isLimited && w.size < fairSize && sample.Links.peak < 2*TargetDelay:
		w.size = min(w.size+committedBytes, fairSize)
	case correction < 0:
		// The part of the window that is in use has caused the queue.
		w.size = min(w.size, max(float64(sample.InFlightBytes), pacingGain*w.rate*w.latency.Seconds()))
		w.size += (w.size*correction + increaseBytes) * roundCount
	case isLimited && sample.Links.peak > 4*TargetDelay:
		// The commit of a large entry empties the links for a moment.
	case isLimited && queueDelay < TargetDelay/4:
		w.size += committedBytes
	case isLimited:
		w.size += committedBytes * (min(correction, 1) + increaseBytes/float64(w.GetSize()))
	case w.size > max(usedSize, initialSize):
		// A size that is not used says nothing about the links.
		w.size -= (w.size - max(usedSize, initialSize)) * min(elapsed.Seconds(), 1)
	}
	if !sample.Links.IsCongested() {
		w.size = max(w.size, usedSize, initialSize)
	}
	w.size = min(max(w.size, minWindowBytes), maxWindowBytes)
}
