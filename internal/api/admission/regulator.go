package admission

import (
	"runtime"
	"time"

	"github.com/nilvane/tailrace/internal/base/cputime"
)

const (
	// adjustInterval is the time between changes of the rates. Only the shortest delay of each
	// interval counts, because that shows a standing queue and ignores the burst of one commit.
	adjustInterval = 100 * time.Millisecond
	// The delays that count as a standing queue. maxLinkDelay exceeds a delayed acknowledgement of 40 ms.
	maxInputDelay = 50 * time.Millisecond
	maxLinkDelay  = 100 * time.Millisecond
	maxApplyDelay = 25 * time.Millisecond
	// maxBatchingDelay replaces those of the input and the link, in full from a demand that exceeds
	// the throughput by fullExcessShare, or from fullWaitingShare of the connections waiting.
	maxBatchingDelay = 200 * time.Millisecond
	fullExcessShare  = 0.1
	fullWaitingShare = 0.75
	// The processors get a limit once input has waited over processorOnsetDelay for processorOnsetTime.
	processorOnsetDelay = 100 * time.Millisecond
	processorOnsetTime  = 800 * time.Millisecond
	// The processors count as saturated from saturatedUtilization. Once that has lasted saturationTime,
	// which lets a burst pass, only saturatedSlotCount calls wait for the store.
	saturatedUtilization = 0.9
	saturationTime       = 300 * time.Millisecond
	saturatedSlotCount   = 20_000
	// guaranteedShare is the part of its measured capacity that a gate passes whatever the delay. A delay that
	// remains at that rate has another cause. guaranteedBatchingShare goes with maxBatchingDelay at the
	// processors, because refusing a small read takes them almost as long as answering it.
	guaranteedShare         = 0.5
	guaranteedBatchingShare = 0.9
	// The usual rate of writes, times usualRateMargin, is guaranteed too. If apply falls behind at that rate, writes
	// are not the cause, and holding back one member's would add much latency and remove little. The usual rate
	// is a mean over about 5 s, and halves in about 2 s while the delay exceeds maxBatchingDelay.
	usualRateMargin      = 1.25
	usualRateWeight      = 0.02
	usualRateDecayFactor = 0.97
	// linkSampleInterval bounds the cost of reading the state of sockets.
	linkSampleInterval = 50 * time.Millisecond

	// The processor time of a TLS handshake without its signature, and of a watch that is created and catches up.
	handshakeTime     = time.Millisecond
	watchCreationTime = 100 * time.Microsecond
	// setupShare is the part of the processors that each of those gets at once, and keeps under any load.
	setupShare = 1.0 / 8
	// maxSetupInputDelay is below maxInputDelay, so that they yield before any call is held back.
	maxSetupInputDelay = 10 * time.Millisecond
	// In each adjustInterval, their rates rise by this factor while the member has capacity to spare.
	setupGrowthFactor = 1.25
)

// The costs at the gates Handshakes and WatchCreations, in microseconds.
const (
	HandshakeCost     = int64(handshakeTime / time.Microsecond)
	WatchCreationCost = int64(watchCreationTime / time.Microsecond)
)

// GetHandshakeCost returns the cost of a handshake whose signature takes signatureTime.
func GetHandshakeCost(signatureTime time.Duration) int64 {
	return HandshakeCost + signatureTime.Microseconds()
}

// sample holds what the member measures at one time.
type sample struct {
	inputDelay, linkDelay time.Duration
	apply                 ApplyProgress
	// processorTime is the total of the process.
	processorTime time.Duration
	// writeCost is the total of this member's writes, by GetCost.
	writeCost int64
}

// regulator sets the rates of the gates. One goroutine uses it, and others read only saturation.isSaturated.
type regulator struct {
	gates          *[resourceCount]gate
	classifier     *classifier
	createdAt      time.Time
	config         Config
	processorCount float64
	applyMonitor   ApplyMonitor
	linkDelay      time.Duration
	linkSampledAt  time.Time

	// The shortest delays since the last adjustment. An age is negative before the first sample.
	inputQueue, linkQueue, applyQueue queueDelay
	// inputDelaySum and sampleCount cover the same samples.
	inputDelaySum time.Duration
	sampleCount   int
	// windows holds the sample of each adjustment in the last throughputWindow, oldest first.
	windows []timedSample

	serving, events *rateLimit
	heavyReads      *heavyRate
	heavyWrites     writeRegulator
	overloads       [resourceCount]overloadDetector
	logPriority     logPriority
	saturation      saturationDetector
	// hasLinkLimit is set if the link has been the bottleneck during the present limit of Serving.
	hasLinkLimit bool
	// unsaturatedAt is when the processors were last below saturatedUtilization.
	unsaturatedAt time.Time
	// usualWriteRate is this member's own, or an equal share of the cluster's, while apply keeps up.
	usualWriteRate float64
	// delayedWriteCount is that of the gate Apply at the last adjustment.
	delayedWriteCount int64
	// The measured capacities, in cost per second. That of apply is the whole cluster's.
	processorCapacity, linkCapacity, eventCapacity, applyCapacity peakRate
	setupRates                                                    [WatchCreations + 1]float64
}

type timedSample struct {
	sample
	time time.Time
}

func newRegulator(c *Controller, config Config, now time.Time) *regulator {
	r := &regulator{
		gates: &c.gates, classifier: &c.classifier, createdAt: now, config: config,
		processorCount: float64(runtime.GOMAXPROCS(0)), serving: newRateLimit(now, recoveryPeriod), events: newRateLimit(now, eventRecoveryPeriod), unsaturatedAt: now,
	}
	r.heavyReads = newHeavyRate(&r.gates[HeavyReads], now, startReadRatePerCore*r.processorCount, minReadRatePerCore*r.processorCount)
	r.gates[HeavyWrites].bucket.minCapacity = minWriteBurst
	r.gates[Events].bucket.burstPeriod = eventBurstPeriod
	r.heavyWrites = writeRegulator{heavyRate: newHeavyRate(&r.gates[HeavyWrites], now, startWriteRate, minWriteRate), gates: r.gates, reads: r.heavyReads, latencies: &c.commits, cluster: c.cluster, unlimitedAt: now}
	r.resetDelays()
	for resource := range r.setupRates {
		r.adjustSetupRate(now, Resource(resource), false)
		r.gates[resource].bucket.earned.Store(r.gates[resource].bucket.capacity.Load())
	}
	return r
}

func (r *regulator) takeSample(now time.Time, inputDelay time.Duration) sample {
	if now.Sub(r.linkSampledAt) >= linkSampleInterval {
		r.linkDelay, r.linkSampledAt = r.config.MeasureLinkDelay(), now
	}
	return sample{inputDelay, r.linkDelay, r.config.GetApplyProgress(), cputime.Read(), r.gates[Apply].window.startedCost.Load()}
}

func (r *regulator) resetDelays() {
	r.inputQueue, r.linkQueue, r.applyQueue = queueDelay{-1, maxInputDelay}, queueDelay{-1, maxLinkDelay}, queueDelay{-1, maxApplyDelay}
	r.inputDelaySum, r.sampleCount = 0, 0
}

func (d *queueDelay) keepShortest(age time.Duration) {
	if d.age < 0 || age < d.age {
		d.age = max(age, 0)
	}
}

// observe adjusts the rates once in each adjustInterval.
func (r *regulator) observe(now time.Time, latest sample) {
	r.classifier.now.Store(int64(now.Sub(r.createdAt)))
	r.inputDelaySum, r.sampleCount = r.inputDelaySum+latest.inputDelay, r.sampleCount+1
	r.inputQueue.keepShortest(latest.inputDelay)
	r.linkQueue.keepShortest(latest.linkDelay)
	applyDelay := r.applyMonitor.MeasureDelay(now, latest.apply.CommittedPosition, latest.apply.AppliedPosition)
	r.applyQueue.keepShortest(applyDelay)
	r.saturation.observeDelays(latest.inputDelay, applyDelay)
	if count := len(r.windows); count > 0 && now.Sub(r.windows[count-1].time) < adjustInterval {
		return
	}
	if r.windows = append(r.windows, timedSample{latest, now}); len(r.windows) == 1 {
		return
	}
	latestUtilization := r.measureUtilization(r.windows[len(r.windows)-2])
	r.adjustHeavyRates(now, latestUtilization)
	earlier := r.windows[0]
	if len(r.windows) > int(throughputWindow/adjustInterval) {
		r.windows = r.windows[1:]
	}
	seconds := now.Sub(earlier.time).Seconds()
	utilization := r.measureUtilization(earlier)
	r.updateLogPriority(earlier, timedSample{latest, now})
	r.adjustServingRate(now, utilization)
	r.adjustEventRate(now)
	r.adjustSlotCount(now, latestUtilization)
	r.shedGeneralOverload(now)
	r.adjustApplyWindow(now, float64(latest.apply.Cost-earlier.apply.Cost)/seconds, latest.apply.MemberCount)

	// Input that waits while most processors are idle waits for something else than this process.
	hasSpareCapacity := r.linkQueue.age <= maxLinkDelay/2 && (r.inputQueue.age <= maxSetupInputDelay || utilization < 0.5)
	for resource := range r.setupRates {
		r.adjustSetupRate(now, Resource(resource), hasSpareCapacity)
	}
	for resource := range resourceCount {
		r.gates[resource].maintain(now)
	}
	r.resetDelays()
}

// measureUtilization returns the part of the processors that the member has used since an earlier adjustment.
func (r *regulator) measureUtilization(earlier timedSample) float64 {
	latest := r.windows[len(r.windows)-1]
	return (latest.processorTime - earlier.processorTime).Seconds() / latest.time.Sub(earlier.time).Seconds() / r.processorCount
}

func (r *regulator) adjustHeavyRates(now time.Time, utilization float64) {
	for _, resource := range [...]Resource{HeavyReads, HeavyWrites} {
		r.gates[resource].visitWaitingCallers(func(caller Caller, arrivedAt time.Time) {
			if resource == HeavyWrites {
				r.heavyWrites.cluster.addClient(caller.Client)
			}
			if now.Sub(arrivedAt) >= adjustInterval/2 {
				r.classifier.keepHeavy(resource, caller)
			}
		})
	}
	r.classifier.expireFleet()
	hasLightCallers := r.classifier.hasLightCallers()
	r.heavyReads.measure(now)
	r.heavyWrites.adjustRate(now, r.applyQueue.age, hasLightCallers)
	load := getReadLoad(utilization, r.inputDelaySum/time.Duration(r.sampleCount), r.linkQueue.age, r.heavyWrites.ownPressure, hasLightCallers)
	r.heavyReads.adjust(load)
	r.heavyReads.setSuspended(load.needsLimit && r.heavyReads.isBaselineDue())
	r.heavyReads.setGateRate(1)
}

// shedGeneralOverload spares a member that is taking over the clients of another, whose burst ends by itself.
func (r *regulator) shedGeneralOverload(now time.Time) {
	connectionCount := r.config.CountConnections()
	isTakingClients := r.gates[Handshakes].waitingCount.Load()+r.gates[WatchCreations].waitingCount.Load() >= minWaitingConnections
	for _, resource := range [...]Resource{HeavyReads, HeavyWrites, Serving, StoreSlots, LocalSlots} {
		g := &r.gates[resource]
		admittedCost := float64(g.slots.usedCount.Load())
		if resource == Serving {
			admittedCost = r.serving.getQueuedCost()
		}
		// The slots of saturated processors hold all the backlog that they can use.
		isSaturated := resource == StoreSlots && now.Sub(r.unsaturatedAt) >= saturationTime &&
			g.slots.usedCount.Load() >= saturatedSlotCount && g.countWaitingConnections() >= getGeneralCount(connectionCount)
		switch {
		case !r.overloads[resource].isGeneral(now, g, admittedCost, connectionCount) && !isSaturated:
		case g.isForHeavyCallers() && r.classifier.adoptFleet(g, getGeneralCount(connectionCount)):
		case resource == StoreSlots && r.unsaturatedAt.Equal(now) && !g.isShedding(now): // The calls wait for the store, whose pause may end at any moment.
		case resource != HeavyWrites && !isTakingClients:
			// The queue would otherwise move to the gate before.
			if g.shedUntil(now.Add(sheddingPeriod)); resource == StoreSlots {
				r.gates[Serving].shedUntil(now.Add(sheddingPeriod))
			}
		}
	}
}

func (r *regulator) adjustServingRate(now time.Time, utilization float64) {
	g, delay, linkQueue := &r.gates[Serving], r.inputQueue, r.linkQueue
	linkQueue.threshold, _ = r.logPriority.limitLinkTarget(maxLinkDelay)
	r.hasLinkLimit = r.hasLinkLimit && g.bucket.isLimited()
	isAtLink := linkQueue.getRatio() > delay.getRatio() || r.hasLinkLimit && !delay.isExcessive()
	r.hasLinkLimit = r.hasLinkLimit || isAtLink
	// A short queue at the bottleneck protects light clients from a heavy one. If the demand does not yield, or most
	// connections wait, a long one is better: it forms batches, which make each call and each refusal cheaper.
	throughput, excessRate := r.serving.getThroughput()
	weight := min(max(excessRate/max(throughput, minRate)/fullExcessShare, r.getWaitingShare(g)/fullWaitingShare), 1)
	batchingDelay := time.Duration(weight * float64(maxBatchingDelay))
	linkTarget, linkShare := r.logPriority.limitLinkTarget(max(maxLinkDelay, batchingDelay))
	onsetTime := overloadPeriod
	switch {
	case isAtLink:
		delay = queueDelay{linkQueue.age, linkTarget}
	case g.bucket.isLimited():
		delay.threshold = max(delay.threshold, batchingDelay)
	default:
		// Saturated processors absorb a burst best if it waits unread in the sockets. A long queue at the gate
		// would cost them more than it saves, so their limit starts late, and then refuses a general excess promptly.
		onsetTime, delay.threshold = processorOnsetTime, processorOnsetDelay
	}

	r.serving.record(now, g, delay)
	throughput, _ = r.serving.getThroughput()
	// All the processor time counts as that of the calls, so this estimate errs on the low side.
	r.processorCapacity.observe(throughput/min(max(utilization, 1e-3), 1), r.inputQueue.age > maxBottleneckDelay)
	// Until the link's queue shows, all that is admitted seems to pass it, so this estimate starts too high.
	r.linkCapacity.observe(throughput, r.linkQueue.age > 2*maxBatchingDelay)
	guaranteedRate := (guaranteedShare + weight*(guaranteedBatchingShare-guaranteedShare)) * float64(r.processorCapacity)
	// What the processors could serve must not end a limit that has just emptied the link's queue.
	if r.hasLinkLimit {
		guaranteedRate = min(guaranteedRate, linkShare*float64(r.linkCapacity))
	}
	g.setRate(now, r.serving.adjustRate(delay.threshold, onsetTime, guaranteedRate))
}

// getWaitingShare returns the part of all connections that wait at g.
func (r *regulator) getWaitingShare(g *gate) float64 {
	return float64(g.countWaitingConnections()) / float64(max(r.config.CountConnections(), 1))
}

// adjustSlotCount bounds the backlog of saturated processors. Most of that is admitted
// calls, which the input delay does not show, and each of them delays the lease renewals.
func (r *regulator) adjustSlotCount(now time.Time, utilization float64) {
	g, count := &r.gates[StoreSlots], r.config.SlotCount
	if utilization < saturatedUtilization {
		r.unsaturatedAt = now
	}
	// The limit itself may lower the utilization, so it lasts while calls are refused.
	if now.Sub(r.unsaturatedAt) >= saturationTime || g.isShedding(now) {
		count = min(count, saturatedSlotCount)
	}
	g.slots.capacity.Store(count)
}

func (r *regulator) adjustApplyWindow(now time.Time, clusterThroughput float64, memberCount int) {
	g := &r.gates[Apply]
	// While entries wait, the throughput of apply is its capacity.
	r.applyCapacity.observe(clusterThroughput, r.applyQueue.isExcessive())
	equalShare := 1 / float64(max(memberCount, 1))
	delayedCount := g.delayedCount.Load()
	ownThroughput := g.window.adjustSize(now, r.applyQueue, g.waitingCount.Load() > 0 || delayedCount > r.delayedWriteCount)
	r.delayedWriteCount = delayedCount
	switch {
	case r.applyQueue.age > maxBatchingDelay:
		r.usualWriteRate *= usualRateDecayFactor
	case !r.applyQueue.isExcessive() && !g.window.isLimited():
		r.usualWriteRate += usualRateWeight * (max(ownThroughput, clusterThroughput*equalShare) - r.usualWriteRate)
	}
	g.setRate(now, max(guaranteedShare*float64(r.applyCapacity)*equalShare, usualRateMargin*r.usualWriteRate))
}

// adjustSetupRate starts low and rises, because a burst of new clients would
// delay the calls of the present ones before any measurement showed it.
func (r *regulator) adjustSetupRate(now time.Time, resource Resource, hasSpareCapacity bool) {
	g, rate := &r.gates[resource], &r.setupRates[resource]
	switch {
	case !hasSpareCapacity:
		*rate /= 2
	case g.waitingCount.Load() > 0:
		*rate *= setupGrowthFactor
	default:
		*rate /= setupGrowthFactor
	}
	*rate = max(*rate, setupShare*r.processorCount*float64(time.Second/time.Microsecond))
	g.setRate(now, *rate)
}
