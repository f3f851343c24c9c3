package log

import (
	"math"
	"time"

	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/log/pacing"
	"github.com/nilvane/tailrace/internal/log/probing"
)

const (
	growthInterval = 250 * time.Millisecond
	// defaultLargeEntryBytes is the default of Tuning.LargeEntryBytes. A larger
	// response exceeds the initial congestion window of TCP, which is ten segments.
	defaultLargeEntryBytes = 10 * 1460
)

// budget holds the output of package pacing, and the limits that keep a fault from exceeding it.
type budget struct {
	*stepContext
	// peerCount counts the other members, even without a Transport.
	peerCount int
	snapshot  pacing.Snapshot
	plan      pacing.Plan
	// openings limits the positions whose first claims count as planned. Members
	// whose views of the group differ may hear of more openings than their plan allows.
	openings pacing.Limiter
	// retries limits the claims that the plan's interval has not paid for.
	retries pacing.Limiter
	// refetches limits the repeated GETs of a position. The rate of positions limits the first ones.
	refetches pacing.Limiter
	// polledUntil paces the polls of a schedule.
	polledUntil time.Duration
	writes      writeMeter
	earlyReads  pacing.EarlyReadCredit
}

// updatePlan takes a snapshot of the group, and divides the budget by it.
func (p *protocol) updatePlan() {
	p.group.self.slowdown = p.health.getSlowdown(p.now)
	snapshot := pacing.Snapshot{
		Members: p.budget.snapshot.Members[:0], KnownCount: p.budget.peerCount + 1, ForeignCount: p.contention.countForeignClaimants(p.now),
		GroupCount: p.schedule.CountGroups(), ForeignGroupCount: p.contention.countForeignGroups(p.now),
		PutBudget: p.tuning.PutBudget, PutSpread: p.health.putLatency.getSpread(), GrowthRate: p.growth.bytesPerSecond,
		IsMirrored: p.isMirrored, PositionRate: p.growth.entriesPerSecond * max(p.budget.plan.Slowdown, 1),
		HasForeignSchedule: p.schedule.HasFollowers(), IsRacingObstructed: p.health.losses.IsObstructed(),
		PutLatency: p.health.putLatency.p95, PeerDelay: p.group.usualDelay, IsSaturated: p.flow.sharedBacklog.IsSaturated(), QueueDelay: p.flow.sharedBacklog.GetDelay(),
	}
	if _, snapshot.HasClone = p.contention.seenAt[p.group.self.ID]; snapshot.HasClone {
		snapshot.CloneCount = max(len(p.contention.cloneIncarnations), 1)
	}
	if !p.tree.isFollower() {
		snapshot.FollowerCount = max(p.tree.countGroupMembers()-len(p.group.members), 0)
	}
	p.budget.writes.update(p.now)
	snapshot.WriteRate = p.budget.writes.recordsPerSecond + float64(p.tree.getFollowerTotals().writeRate)
	for _, member := range p.group.members {
		snapshot.WriteRate += float64(member.link.report.writeRate) // Zero for this member.
		snapshot.Members = append(snapshot.Members, pacing.Member{
			ID: member.ID, Zone: member.Zone, CanClaim: member.canRace(), Slowdown: member.slowdown, IdealRacerCount: member.idealRacerCount,
			LacksLinkReport: member != &p.group.self && member.lacksLinkReport(p.now),
		})
	}
	p.group.self.idealRacerCount = snapshot.ComputeIdealRacerCount()
	if len(snapshot.Members) > 0 {
		snapshot.Members[0].IdealRacerCount = p.group.self.idealRacerCount
	}
	p.budget.snapshot, p.budget.plan = snapshot, snapshot.ComputePlan()
	// A late claim is repeated, so a store that queues would get the whole budget for faults.
	p.budget.plan.RetrySpacing *= time.Duration(p.health.getQueueSlowdown(p.now))
}

// describeProbeBudget returns the inputs of package probing, without the shares that peers donate to a prober.
func (p *protocol) describeProbeBudget() probing.Snapshot {
	put, get, coreCount := &p.health.putLatency, &p.health.getLatency, len(p.group.members)
	return probing.Snapshot{
		MemberID: p.group.self.ID, MemberCount: max(p.budget.snapshot.KnownCount, coreCount+p.budget.snapshot.ForeignCount),
		CoreCount: coreCount, IsFollower: p.tree.isFollower(), FollowerShareCount: p.tree.getFollowerTotals().donatedShareCount,
		PutBudget: p.tuning.PutBudget, Slowdown: p.health.getSlowdown(p.now) * max(p.budget.plan.ProbeSlowdown, p.tree.getCoreProbeSlowdown()),
		Put: probing.Latency{P5: put.p5, P95: put.p95}, Get: probing.Latency{P5: get.p5, P95: get.p95},
	}
}

// acquireOpening reports whether the plan pays for another position, and charges it if so.
func (b *budget) acquireOpening() bool {
	return b.acquireToken(&b.openings, b.plan.OpeningSpacing)
}

// acquireRetry reports whether the budget allows an unplanned claim now, and charges it if so.
func (b *budget) acquireRetry() bool {
	return b.acquireToken(&b.retries, b.plan.RetrySpacing)
}

// acquireFetch reports whether the budget allows a GET of s now, and charges it if so.
// The first GET, and the first since s was found occupied, never wait: a member
// that had to wait for them would fall behind the log. During replay the first
// GET is often still in flight by then, and a second is only a hedge. The probes pay for a repeat.
func (p *protocol) acquireFetch(s *slot) bool {
	if s.fetches.count == 0 {
		return true
	}
	if !s.isOccupied || s.isConfirming || s.fetches.lastSentAt >= s.fetchAt || !s.isOpen && s.fetches.inFlightCount > 0 {
		return p.budget.acquireToken(&p.budget.refetches, p.budget.plan.RefetchSpacing)
	}
	p.barriers.chargeRepeatedFetch()
	return true
}

func (b *budget) acquireToken(limiter *pacing.Limiter, spacing time.Duration) bool {
	if !b.isDue(limiter.ComputeReadyTime(spacing)) {
		return false
	}
	limiter.Charge(b.now, spacing)
	return true
}

// sumWriteRates returns the records per second that this member and all below it append.
func (p *protocol) sumWriteRates() uint64 {
	return uint64(math.Round(p.budget.writes.recordsPerSecond)) + p.tree.getFollowerTotals().writeRate
}

// writeMeter measures the rate of this member's own records, over about a second.
type writeMeter struct {
	// recordCount records have been cut since measuredAt.
	recordCount      int
	measuredAt       time.Duration
	recordsPerSecond float64
}

func (m *writeMeter) update(now time.Duration) {
	if elapsed := now - m.measuredAt; elapsed >= heartbeatInterval {
		m.recordsPerSecond += (float64(m.recordCount)/elapsed.Seconds() - m.recordsPerSecond) * min(elapsed.Seconds(), 1)
		m.recordCount, m.measuredAt = 0, now
	}
}

// growthMeter measures how quickly the log grows. All members measure the same
// log, so they agree without messages.
type growthMeter struct {
	// entryCount entries of byteCount bytes have been committed since measuredAt.
	entryCount, byteCount            int
	measuredAt                       time.Duration
	entriesPerSecond, bytesPerSecond float64
	meanEntryBytes                   float64
	largeEntryBytes                  int
}

func (g *growthMeter) observeEntry(entry *logformat.Entry) {
	const smoothing = 32
	byteCount := logformat.EstimateEncodedBytes(entry.Batches)
	g.entryCount, g.byteCount = g.entryCount+1, g.byteCount+byteCount
	g.meanEntryBytes += (float64(byteCount) - g.meanEntryBytes) / smoothing
}

func (g *growthMeter) update(now time.Duration) {
	if elapsed := now - g.measuredAt; elapsed >= growthInterval {
		g.bytesPerSecond += (float64(g.byteCount)/elapsed.Seconds() - g.bytesPerSecond) / 4
		g.entriesPerSecond += (float64(g.entryCount)/elapsed.Seconds() - g.entriesPerSecond) / 4
		g.entryCount, g.byteCount, g.measuredAt = 0, 0, now
	}
}

func (g *growthMeter) hasLargeEntries() bool {
	return g.meanEntryBytes > float64(g.largeEntryBytes)
}
