package admission

import "time"

// Of the controllers that share a link, the one with the lowest target delay loses it.
// journal/priority.md has the measurements behind these values.
const (
	// maxLinkDelayBesideLog is the target of reads and events while the log has priority. It is below the log's own.
	maxLinkDelayBesideLog = 20 * time.Millisecond
	// guaranteedShareBesideLog replaces guaranteedShare then, because the capacity was measured while the log was displaced.
	guaranteedShareBesideLog = 0.2
	// logPriorityPeriod outlasts the log's congestion, because the priority itself ends that.
	logPriorityPeriod = 10 * time.Second
	// readLinkBytes estimates what a small read takes of the link, and logCompressionFactor what the log saves.
	readLinkBytes        = 1 << 10
	logCompressionFactor = 2
)

// logPriority decides whether reads and events yield the link to the log.
type logPriority struct {
	congestedAt time.Time
	isActive    bool
}

// update takes the rates of reads, by GetCost, and of the bytes of events and of the log. Reads and events yield only
// while they are the larger part. That is their lower bound beside a bulk load, which keeps a queue by itself.
func (p *logPriority) update(now time.Time, isLogCongested bool, readRate, eventRate, logRate float64) {
	if isLogCongested {
		p.congestedAt = now
	}
	p.isActive = now.Sub(p.congestedAt) < logPriorityPeriod && readRate*readLinkBytes/operationBytes+eventRate > logRate/logCompressionFactor
}

// limitLinkTarget returns the target delay and the guaranteed share at the link, given the usual target.
func (p *logPriority) limitLinkTarget(target time.Duration) (_ time.Duration, share float64) {
	if p.isActive {
		return maxLinkDelayBesideLog, guaranteedShareBesideLog
	}
	return target, guaranteedShare
}

// updateLogPriority takes the oldest and the latest sample of the throughputWindow.
func (r *regulator) updateLogPriority(earlier, latest timedSample) {
	seconds := latest.time.Sub(earlier.time).Seconds()
	servingRate, _ := r.serving.getThroughput()
	eventRate, _ := r.events.getThroughput()
	readRate := max(servingRate-float64(latest.writeCost-earlier.writeCost)/seconds, 0)
	r.logPriority.update(latest.time, r.config.AreLinksCongested(), readRate, eventRate, float64(latest.apply.ByteCount-earlier.apply.ByteCount)/seconds)
}
