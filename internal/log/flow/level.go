package flow

import (
	"slices"
	"time"
)

const (
	// JitterDelay is the queue delay that idle links show too.
	JitterDelay = 5 * time.Millisecond
	// CongestionDelay is the queue delay from which links count as congested, until congestionPeriod later.
	CongestionDelay  = TargetDelay / 2
	congestionPeriod = time.Second
	// maxCongestionPeriod replaces it, in steps, for links that saturate again and again.
	maxCongestionPeriod = 3 * time.Second
	// A timeout allows for marginFactor times the recent peak of the queue delay, and at most for maxMargin.
	marginFactor = 3
	maxMargin    = 2 * MaxDelay
	// peakLifetime is the time constant of the peak's decay.
	peakLifetime = 400 * time.Millisecond
)

// Level follows a queue delay over time. The zero value is an idle link.
type Level struct {
	delay, peak                               time.Duration
	updatedAt, congestedUntil, saturatedUntil time.Duration
	// period is how long a saturation outlasts its queue.
	period time.Duration
}

// Update takes the present delay.
func (l *Level) Update(delay, now time.Duration) {
	decay := min(float64(now-l.updatedAt)/float64(peakLifetime), 1)
	l.delay, l.peak, l.updatedAt = delay, min(max(delay, l.peak-time.Duration(float64(l.peak)*decay)), maxMargin/marginFactor+JitterDelay), now
	if delay >= TargetDelay {
		switch {
		case l.period == 0 || now > l.saturatedUntil+maxCongestionPeriod:
			l.period = congestionPeriod
		case now > l.saturatedUntil:
			// The return of the redundant data has filled the links again.
			l.period = min(2*l.period, maxCongestionPeriod)
		}
		l.saturatedUntil = now + l.period
	}
	if l.HasQueue() {
		l.congestedUntil = max(now+congestionPeriod, l.saturatedUntil)
	}
}

// GetDelay returns the delay of the last Update.
func (l *Level) GetDelay() time.Duration { return l.delay }

// HasQueue is IsCongested for the present delay alone.
func (l *Level) HasQueue() bool { return l.delay >= CongestionDelay }

// HadQueue is HasQueue for the recent peak, which bridges the gaps between the samples of a slow link.
func (l *Level) HadQueue() bool { return l.peak >= CongestionDelay }

// IsCongested reports whether redundant data would displace useful data.
func (l *Level) IsCongested() bool { return l.updatedAt < l.congestedUntil }

// IsSaturated reports whether the windows have recently had to shrink. Busy processors seldom cause such a delay.
func (l *Level) IsSaturated() bool { return l.updatedAt < l.saturatedUntil }

// GetMargin returns how much longer than on idle links data may take before it is presumed lost.
func (l *Level) GetMargin() time.Duration {
	return min(marginFactor*max(l.peak-JitterDelay, 0), maxMargin)
}

// ComputeSharedDelay returns the delay that more than half of delays reach, or 0 if there are none. It sorts them.
// One slow peer delays only its own link, and must not slow the others.
func ComputeSharedDelay(delays []time.Duration) time.Duration {
	if len(delays) == 0 {
		return 0
	}
	slices.Sort(delays)
	return delays[(len(delays)-1)/2]
}
