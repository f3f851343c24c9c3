package log

import (
	"cmp"
	"time"
)

const (
	// openingBudgetShare leaves the rest of the PUT budget to retries, pins and checkpoints.
	openingBudgetShare = 0.9
	// contendedBudgetShare leaves room for the lost races and holes that foreign claimants cause.
	contendedBudgetShare = 0.3
	// majorityBudgetFactor raises that share for a group of most members, which loses fewer races.
	majorityBudgetFactor = 2

	minRacerCount = 2
	maxRacerCount = 5
	// maxUploadRate bounds the bytes per second that all racers send together.
	maxUploadRate = 96 << 20
	// defaultFastGrowthRate is the default of Tuning.FastGrowthRate.
	defaultFastGrowthRate = 10 << 20
	// fastRacerCount applies from that rate. Loaded links make batches late, and
	// a late batch costs less if the next position follows sooner.
	fastRacerCount = 4
	growthInterval = 250 * time.Millisecond
)

// computeIdealRacerCount divides the PUT budget between racers and positions.
// More racers cut off more of the store's slow requests, but lengthen the wait
// for the next position, which pays only while that wait is short compared with
// the spread of the store's latency.
func (p *protocol) computeIdealRacerCount() int {
	affordable := int(p.health.putLatency.getSpread().Seconds() / 2 * float64(p.tuning.PutBudget) * openingBudgetShare)
	if p.growth.isFast() {
		affordable = min(affordable, fastRacerCount)
	}
	if p.contention.countForeignClaimants(p.now) > 0 {
		// Each racer repeats every lost claim and fills every hole.
		affordable = minRacerCount
	}
	return cmp.Or(p.tuning.RacerCount, min(max(affordable, minRacerCount), maxRacerCount))
}

// agreeOnRacerCount returns the lowest ideal count in the group, so that all
// members pace by the same figure.
func (p *protocol) agreeOnRacerCount() int {
	racerCount := min(p.group.self.idealRacerCount, len(p.members))
	for _, peer := range p.members[1:] {
		racerCount = min(racerCount, peer.idealRacerCount)
	}
	return racerCount
}

// countRacers has fewer members race when bandwidth is short, since each
// uploads every byte. The interval stays, as large batches save work under load.
func (p *protocol) countRacers() int {
	return min(p.agreeOnRacerCount(), max(int(maxUploadRate/(p.growth.bytesPerSecond+1)), minRacerCount))
}

// canFetchEarly reports whether this member reads a position's fingerprint while
// its claims are in flight, with budget that probes have left unused. The store
// may show an entry well before it answers the winner.
func (p *protocol) canFetchEarly() bool {
	return p.growth.isFast() && p.now >= p.barriers.pacedUntil+maxGatherDelay && p.prefersFingerprints()
}

// computeInterval returns the time between positions that spends the group's
// share of the PUT budget.
func (p *protocol) computeInterval() time.Duration {
	slowdown := p.health.slowdown
	for _, member := range p.members {
		slowdown = max(slowdown, member.slowdown)
	}
	share := 1.0
	if foreignCount := p.contention.countForeignClaimants(p.now); foreignCount > 0 {
		share = contendedBudgetShare * float64(len(p.members)) / float64(len(p.members)+foreignCount)
		if len(p.members) > 1 && 2*len(p.members) > len(p.group.peers)+1 {
			share *= majorityBudgetFactor
		}
	}
	putRate := float64(p.tuning.PutBudget) * openingBudgetShare * share / slowdown
	return time.Duration(float64(p.agreeOnRacerCount()) / putRate * float64(time.Second))
}

// growthMeter measures how quickly the log grows. All members measure the same
// log, so they agree without messages.
type growthMeter struct {
	// byteCount bytes have been committed since measuredAt.
	byteCount      int
	measuredAt     time.Duration
	bytesPerSecond float64
	fastRate       int
}

func (g *growthMeter) update(now time.Duration) {
	if elapsed := now - g.measuredAt; elapsed >= growthInterval {
		g.bytesPerSecond += (float64(g.byteCount)/elapsed.Seconds() - g.bytesPerSecond) / 4
		g.byteCount, g.measuredAt = 0, now
	}
}

func (g *growthMeter) isFast() bool {
	return g.bytesPerSecond > float64(g.fastRate)
}

func (g *growthMeter) hasLargeEntries() bool {
	return g.bytesPerSecond > float64(g.fastRate)/16
}
