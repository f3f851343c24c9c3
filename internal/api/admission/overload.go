package admission

import "time"

const (
	// An overload is general once generalWaitingShare of the connections, and at least minWaitingConnections,
	// wait at a gate, and their backlog has grown by what the gate passes in maxBacklogGrowth.
	generalWaitingShare   = 0.5
	minWaitingConnections = 16
	maxBacklogGrowth      = 200 * time.Millisecond
	// maxSheddingBacklog is the number of reads that one connection may then have waiting. Any
	// more are refused on arrival, because a long queue takes the processor time that it waits for.
	maxSheddingBacklog = 8
)

// overloadDetector finds a demand at one gate that comes from most connections and does not yield to delay.
// Then nobody gains from a long queue. A closed loop is no such demand, because its backlog is constant.
type overloadDetector struct {
	sampledAt, waitingSince  time.Time
	servedCost, refusedCount int64
	// The extremes cover the time since the gate last had no waiter.
	hasWaiters                                bool
	minUnservedCost, maxAdmittedCost, maxRate float64
}

// isGeneral is called once in each adjustInterval. admittedCost has passed the gate and is not yet done.
func (d *overloadDetector) isGeneral(now time.Time, g *gate, admittedCost float64, connectionCount int) bool {
	servedCost, refusedCount, unservedCost := g.servedCost.Load(), g.refusedCount.Load(), float64(g.unservedCost.Load())
	rate, hasRefused := float64(servedCost-d.servedCost)/now.Sub(d.sampledAt).Seconds(), refusedCount > d.refusedCount
	if !d.hasWaiters {
		d.waitingSince = now
	}
	// The calls that a heavy client made while it counted as light are in flight at first, and nothing measures them.
	if !d.hasWaiters || g.isForHeavyCallers() && now.Sub(d.waitingSince) <= allowedBurst {
		d.minUnservedCost, d.maxAdmittedCost, d.maxRate = unservedCost, 0, 0
	}
	d.sampledAt, d.servedCost, d.refusedCount, d.hasWaiters = now, servedCost, refusedCount, g.waitingCount.Load() > 0
	d.minUnservedCost, d.maxAdmittedCost, d.maxRate = min(d.minUnservedCost, unservedCost), max(d.maxAdmittedCost, admittedCost), max(d.maxRate, rate)
	if g.isShedding(now) {
		return hasRefused
	}
	// A backlog that only moves from the bottleneck to the gate has not grown.
	return unservedCost-d.minUnservedCost-(d.maxAdmittedCost-admittedCost) > maxBacklogGrowth.Seconds()*d.maxRate &&
		g.countWaitingConnections() >= getGeneralCount(connectionCount)
}

// getGeneralCount returns the number of waiting connections from which an overload is general.
func getGeneralCount(connectionCount int) int {
	return max(int(generalWaitingShare*float64(connectionCount)), minWaitingConnections)
}

// MustRefuseRead reports whether a read is refused before it is decoded, which saves a third of
// the cost. That follows a refusal on arrival for the same connection, while calls still wait.
func (c *Controller) MustRefuseRead(getConnection func() any) bool {
	for _, resource := range [...]Resource{HeavyReads, Serving, StoreSlots} {
		if g := &c.gates[resource]; g.waitingCount.Load() > 0 {
			return c.refusedAt[c.classifier.getConnectionSlot(getConnection())].Load() == c.classifier.now.Load()+1
		}
	}
	return false
}

// rememberRefusal lasts until the regulator's next sample.
func (c *Controller) rememberRefusal(connection any) {
	c.refusedAt[c.classifier.getConnectionSlot(connection)].Store(c.classifier.now.Load() + 1)
}
