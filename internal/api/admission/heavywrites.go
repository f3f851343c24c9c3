package admission

import (
	"cmp"
	"math"
	"sync"
	"time"
)

const (
	// The first rate of the gate HeavyWrites on each member, and the lowest of the whole cluster.
	startWriteRate = clientWriteRate
	minWriteRate   = 4 << 20
	// minWriteBurst lets a value of 1 MiB pass at once on an idle member.
	minWriteBurst = 1280 << 10
	// maxWriteCost lets any call pass within its timeout at the lowest rate. If it does more harm than that, the rate falls.
	maxWriteCost = 2 << 20
	// Heavy writes may raise the mean latency of a commit by allowedLatencyShare, or by minAllowedLatency if that is more.
	allowedLatencyShare = 0.2
	minAllowedLatency   = 5 * time.Millisecond
	// The baseline is a mean over up to maxBaselineCount adjustments. It is unknown below minBaselineCount.
	minBaselineCount = 3
	maxBaselineCount = 50
	// While heavy writers wait, samples are rare or the baseline is too low, so fewer count.
	maxLimitedBaselineCount = 8
	// baselineTimeout ends the wait at the lowest rate for the first baseline. Without one, only the delay of apply counts.
	baselineTimeout = 3 * time.Second
	// Writes are sustainable at up to twice the baseline or, without one, at maxSustainedLatency.
	maxSustainedLatency = 80 * time.Millisecond
	// A member reports a mean of its pressure over about 1 s, whose chance variation is below peerPressureMargin.
	reportedPressureWeight = 0.1
	maxReportedPressure    = 8
	peerPressureMargin     = 0.5
	// recentLatencyWeight gives a mean over about 0.5 s.
	recentLatencyWeight = 0.2
)

// commitLatencies collects the times from the proposal of this member's batches until their calls are answered.
type commitLatencies struct {
	mutex sync.Mutex
	sum   time.Duration
	count int
}

func (l *commitLatencies) add(latency time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.sum, l.count = l.sum+latency, l.count+1
}

// takeMean returns 0 if there was no batch since the last call.
func (l *commitLatencies) takeMean() time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	mean := l.sum / time.Duration(max(l.count, 1))
	l.sum, l.count = 0, 0
	return mean
}

// writeRegulator sets the rate of the gate HeavyWrites. Its signal is the latency of commits, against a baseline without
// heavy writes. That covers every cost of a write at once: the links, the size of a PUT, apply and the disk.
type writeRegulator struct {
	*heavyRate
	// gates has the later gates, where writes that have passed this one may still wait.
	gates     *[resourceCount]gate
	reads     *heavyRate
	latencies *commitLatencies
	cluster   *clusterWriters
	pacer     applyPacer
	// baseline and recentLatency are in seconds.
	baseline, recentLatency float64
	baselineCount           int
	// loadedAt is when heavy callers last had more than the lowest rates.
	loadedAt time.Time
	// ownPressure is that on this member's latest commits, and reportedPressure its mean.
	ownPressure, reportedPressure float64
	// unlimitedAt is when the gate last had nobody to limit, or nobody to protect.
	unlimitedAt time.Time
}

func (r *writeRegulator) adjustRate(now time.Time, applyDelay time.Duration, hasLightCallers bool) {
	r.measure(now)
	view := r.cluster.getView(now, measureWriterWaits(r.gates, now, applyDelay))
	hasBacklog := applyDelay > maxApplyDelay || r.gates[Apply].waitingCount.Load()+r.gates[LogSpace].waitingCount.Load() > 0
	// A negative excess counts too, or the variance of the store's latency would look like a pressure.
	excess := r.measureExcess(view, hasBacklog)
	if applyDelay > 0 {
		excess = max(excess, applyDelay.Seconds())
	}
	r.ownPressure = excess / max(allowedLatencyShare*r.baseline, minAllowedLatency.Seconds())
	r.reportedPressure += reportedPressureWeight * (min(max(r.ownPressure, -maxReportedPressure), maxReportedPressure) - r.reportedPressure)
	// The highest of several noisy values is high by chance, so a peer counts only where it is clearly worse off.
	load := heavyLoad{pressure: r.ownPressure + max(view.pressure-max(r.reportedPressure, 0)-peerPressureMargin, 0), needsLimit: true}
	load.isSustainable = !hasBacklog && r.recentLatency < cmp.Or(2*r.baseline, maxSustainedLatency.Seconds())
	applyPressure, isApplyUneven := r.pacer.measureLoad(now, &view, r.isLimiting || view.isPeerLimiting)
	switch {
	case hasLightCallers || view.hasLightCallers:
	case view.hasUnequalSpreads:
		// The other gates divide only this member's part. This one must stay the narrowest to make up for a client that has several.
		load.pressure = excess / max(2*allowedLatencyShare*r.baseline, maxApplyDelay.Seconds())
	default:
		load.pressure, load.needsLimit, load.isPacing = applyPressure, isApplyUneven, true
	}
	window := &r.gates[Apply].window
	window.allowsBulkDelay, window.isPaced = load.isPacing && r.isActive(), load.isPacing && load.needsLimit
	followsLatency := load.needsLimit && !load.isPacing
	if !followsLatency || !r.isActive() {
		r.unlimitedAt = now
	}
	needsBaseline := r.baselineCount < minBaselineCount && r.isActive() && now.Sub(r.unlimitedAt) < baselineTimeout
	if r.adjust(load); r.suspendedRate == 0 {
		r.rate = view.equalizeRate(r.rate, r.isLimiting)
	}
	if minRate := r.pacer.measureMinRate(r.throughput + view.peerThroughput); load.isPacing {
		r.rate = max(r.rate, minRate/float64(max(view.writerCount, 1)))
	}
	if load.needsLimit && now.Sub(r.activeSince) <= 2*reportDelay { // A client that starts on all members at once must not get startRate on each.
		r.rate = min(r.rate, 2*r.startRate/float64(max(view.writerCount, 1)))
	}
	r.setSuspended(followsLatency && (r.isBaselineDue() || needsBaseline))
	r.setGateRate(max(view.writerCount, 1))
	r.cluster.publish(view, writerReport{hasLightCallers: hasLightCallers, pressure: r.reportedPressure, isLimiting: r.isLimiting, rate: max(r.rate, r.suspendedRate), throughput: r.throughput})
}

// measureExcess returns the seconds by which the latest commits took longer than the baseline.
func (r *writeRegulator) measureExcess(view clusterView, hasBacklog bool) float64 {
	if hasBacklog || !r.isAtLowestRate(view.peerThroughput) || !r.reads.isAtLowestRate(0) {
		r.loadedAt = r.measuredAt
	}
	latency := r.latencies.takeMean().Seconds()
	if latency == 0 {
		return 0
	}
	if r.recentLatency == 0 {
		r.recentLatency = latency
	}
	r.recentLatency += recentLatencyWeight * (latency - r.recentLatency)
	isHarmless := !r.isLimiting && !r.reads.isLimiting && !view.isPeerLimiting && !math.IsInf(r.rate, 1) && r.meanPressure < 1
	// The latency of commits that were proposed at the lowest rates has another cause, and becomes the baseline.
	if r.measuredAt.Sub(r.loadedAt).Seconds() > latency+adjustInterval.Seconds()/2 || isHarmless && !hasBacklog {
		if r.baselineCount = min(r.baselineCount+1, maxBaselineCount); r.isLimiting || r.reads.isLimiting {
			r.baselineCount = min(r.baselineCount, maxLimitedBaselineCount)
		}
		r.baseline += (latency - r.baseline) / float64(r.baselineCount)
	}
	if r.baselineCount < minBaselineCount {
		return 0
	}
	// It falls at once when that cause ends, or heavy writes would take its place.
	r.baseline = min(r.baseline, r.recentLatency*(1+allowedLatencyShare))
	return latency - r.baseline
}
