package admission

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxBurstWait is how long a call waits before it is refused. It is below etcd's request timeout of 7 s.
	maxBurstWait = 4 * time.Second
	// maxCongestedWait is how long a write waits for congested links. The backlog must drain
	// through what the normal load leaves of them, so a longer wait would prolong every overload.
	maxCongestedWait = 2 * time.Second
	// maxHeavyWait replaces maxBurstWait at the gates for heavy callers, which are narrow by choice. A loader is to be slowed there, not refused.
	maxHeavyWait = 30 * time.Second
	// maxSheddingWait replaces both on a connection that had a refusal within the last sheddingPeriod.
	// That connection's demand does not slow down with the delay, so a long queue would only add latency.
	maxSheddingWait = 100 * time.Millisecond
	sheddingPeriod  = 2 * time.Second
	// sweepInterval is the precision of those limits. The refusals of one sweep share their packets.
	sweepInterval = 50 * time.Millisecond
	// maxInstallment is the most that a waiter pays in one turn, so that a large call does not hold up small ones.
	maxInstallment = 16 * operationBytes
	// writeWeight is how much more of a gate the writes of a connection may take than its reads, which so never starve.
	writeWeight = 4
	// maxWaitingCount bounds the memory of one queue to about 50 MiB. The requests have their own budget.
	maxWaitingCount = 1 << 18
)

// waiter is a call in a queue.
type waiter struct {
	ctx    context.Context
	caller Caller
	demand Demand
	resume func(error)
	// arrivedAt is the start of its wait, and maxWait what its deadline allows. They start again after a gate for heavy callers.
	arrivedAt time.Time
	maxWait   time.Duration
	// cost is what it has yet to pay at the present gate, and next the connection's next waiter there.
	cost int64
	next *waiter
	// spread multiplies the cost in the queue's order. It is the number of members on which the client has a share.
	spread int64
	// err is the reason of a refusal.
	err error
	// isDebt marks a waiter that only pays for a call that has already run.
	isDebt bool
	// isWrite marks a call whose refusal a client is unlikely to recover from.
	isWrite bool
	// hasPriority marks a write at a gate that it shares with reads.
	hasPriority bool
}

// getWeightedCost returns what cost counts for in the queue's order.
func (w *waiter) getWeightedCost(cost int64) int64 {
	if w.hasPriority {
		return cost
	}
	return cost * w.spread * writeWeight
}

func (w *waiter) getInstallment() int64 { return min(w.cost, maxInstallment) }

func newWaiter(ctx context.Context, caller Caller, demand Demand, resume func(error), now time.Time) *waiter {
	w := &waiter{ctx: ctx, caller: caller, demand: demand, resume: resume, arrivedAt: now, maxWait: maxHeavyWait, spread: 1, isWrite: caller.IsWrite || demand[LogSpace] > 0}
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		// A call that started just before its deadline would do its work for nothing.
		w.maxWait = min(max(deadline.Sub(now)/5*4, maxSheddingWait), maxHeavyWait)
	}
	return w
}

func newDebt(ctx context.Context, caller Caller, demand Demand, resume func(error)) *waiter {
	return &waiter{ctx: ctx, caller: caller, demand: demand, resume: resume, arrivedAt: time.Now(), maxWait: maxBurstWait, isDebt: true}
}

// gate is a limit with a fair queue in front.
type gate struct {
	resource Resource
	// limit may point to one of the next fields.
	limit   limit
	bucket  tokenBucket
	slots   slotPool
	window  applyWindow
	batches batchWindow

	waitingCount, delayedCount, refusedCount atomic.Int64
	// waitingCost is what the waiters have yet to pay. unservedCost also has the cost of those
	// that have left without passing, and servedCost the total that waiters have paid.
	waitingCost, unservedCost, servedCost atomic.Int64

	mutex   sync.Mutex
	queue   fairQueue
	sweptAt time.Time
	// sheddingUntil applies to the reads of every connection.
	sheddingUntil time.Time
	isStopped     bool
	// isBlocked is set by BlockGate.
	isBlocked bool
}

func (g *gate) initialize(resource Resource, config Config) {
	g.resource = resource
	switch resource {
	case StoreSlots, LocalSlots:
		g.limit = &g.slots
		g.slots.capacity.Store(config.SlotCount)
	case Grants:
		g.limit = &g.slots
		g.slots.capacity.Store(math.MaxInt64)
	case Scans:
		g.limit = &g.slots
		g.slots.capacity.Store(config.ScanCount)
	case Apply:
		g.window.guaranteed, g.limit = &g.bucket, &g.window
		g.window.size.Store(math.MaxInt64)
	case LogSpace:
		g.batches.getLevel, g.batches.areLinksCongested, g.limit = config.GetIntakeLevel, config.AreLinksCongested, &g.batches
	default:
		g.limit = &g.bucket
		g.bucket.setRate(math.Inf(1))
	}
}

func (g *gate) canRefuse() bool {
	return g.resource != Handshakes && g.resource != WatchCreations && g.resource != Events && g.resource != Scans
}

func (g *gate) isForHeavyCallers() bool { return g.resource == HeavyReads || g.resource == HeavyWrites }

func (g *gate) tryPass(cost int64) bool { return g.waitingCount.Load() == 0 && g.limit.tryTake(cost) }

// refillAndPass is tryPass for a gate whose tokens have run out only because nobody has refilled it.
func (g *gate) refillAndPass(now time.Time, cost int64) bool {
	if g.waitingCount.Load() > 0 {
		return false
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.limit.refill(now)
	return g.tryPass(cost)
}

// setRate sets the cost that may pass in a second.
func (g *gate) setRate(now time.Time, rate float64) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.limit.refill(now)
	g.bucket.setRate(rate)
}

func (g *gate) isShedding(now time.Time) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return now.Before(g.sheddingUntil)
}

// shedUntil limits the waits of all reads to maxSheddingWait, and their number to maxSheddingBacklog for each connection.
func (g *gate) shedUntil(end time.Time) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.sheddingUntil = end
}

func (g *gate) enqueue(w *waiter) (isFirst bool, err error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.isStopped {
		return false, ErrStopped
	}
	w.cost, w.hasPriority = w.demand[g.resource], w.isWrite && (g.resource == Serving || g.resource == StoreSlots)
	g.unservedCost.Add(w.cost)
	connection := g.queue.getFlow(w)
	// Each client leaves more room than it takes, and so does each of its connections.
	isFull := connection.waitingCount+connection.parent.waitingCount >= maxWaitingCount-g.queue.root.waitingCount
	if g.canRefuse() && (isFull || connection.waitingCount >= maxSheddingBacklog && g.isShed(w, w.arrivedAt)) {
		g.countRefusal(connection, w, w.arrivedAt)
		return false, ErrOverloaded
	}
	connection.push(w)
	g.waitingCost.Add(w.cost)
	g.delayedCount.Add(1)
	return g.waitingCount.Add(1) == 1, nil
}

// release removes the waiters that can pass, and those that are refused, which have err set.
func (g *gate) release(now time.Time) (released []*waiter) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.limit.refill(now)
	var paidCost, abandonedCost int64
	for connection := g.queue.selectFlow(); connection != nil; connection = g.queue.selectFlow() {
		w := connection.head
		if w.err = w.ctx.Err(); w.err != nil {
			released = append(released, connection.pop())
			continue
		}
		installment := w.getInstallment()
		if g.isBlocked || !g.limit.tryTake(installment) {
			break
		}
		if w.cost -= installment; w.cost == 0 {
			released = append(released, connection.pop())
		}
		connection.serve(w.getWeightedCost(installment))
		paidCost += installment
	}
	if now.Sub(g.sweptAt) >= sweepInterval {
		g.sweptAt = now
		g.queue.sweep(now, func(connection *flow) {
			for connection.head != nil && g.checkExpiry(connection, now) {
				released = append(released, connection.pop())
			}
		})
	}
	for _, w := range released {
		abandonedCost += w.cost
	}
	g.servedCost.Add(paidCost)
	g.unservedCost.Add(-paidCost)
	g.waitingCost.Add(-paidCost - abandonedCost)
	g.waitingCount.Add(-int64(len(released)))
	return released
}

// checkExpiry reports whether the oldest waiter of connection must leave, and sets its err if so.
func (g *gate) checkExpiry(connection *flow, now time.Time) bool {
	w := connection.head
	maxWait := w.maxWait
	// A large call that has begun to pay would never finish in maxSheddingWait, and nor would a heavy write.
	canShorten := w.cost == w.demand[g.resource] && g.resource != HeavyWrites
	if canShorten && (g.isShed(w, now) || connection.isShedding(now)) {
		maxWait = maxSheddingWait
	} else if !g.isForHeavyCallers() {
		maxWait = min(maxWait, maxBurstWait)
	}
	if since := g.batches.congestedSince; !since.IsZero() {
		// The wait for a stalled store does not count.
		maxWait = min(maxWait, max(since.Sub(w.arrivedAt), 0)+maxCongestedWait)
	}
	if w.err = w.ctx.Err(); w.err == nil && g.canRefuse() && now.Sub(w.arrivedAt) > maxWait {
		w.err = ErrOverloaded
		g.countRefusal(connection, w, now)
	}
	return w.err != nil
}

// isShed reports whether a general overload applies to w.
func (g *gate) isShed(w *waiter, now time.Time) bool {
	return !w.isWrite && !w.isDebt && now.Before(g.sheddingUntil)
}

func (g *gate) countRefusal(connection *flow, w *waiter, now time.Time) {
	if w.isDebt {
		return
	}
	// A call with a short deadline says nothing about the connection's other calls, nor does a read in a general overload.
	if w.maxWait >= maxBurstWait/8 && !g.isShed(w, now) || connection.isShedding(now) {
		connection.sheddingUntil = now.Add(sheddingPeriod)
	}
	g.refusedCount.Add(1)
}

// maintain does the work of release for a gate without waiters.
func (g *gate) maintain(now time.Time) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.queue.root.waitingCount == 0 {
		g.limit.refill(now)
		g.queue.sweep(now, func(*flow) {})
	}
}

// countWaitingConnections returns the number of connections that have a waiter.
func (g *gate) countWaitingConnections() (count int) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, client := range g.queue.root.active {
		count += len(client.active)
	}
	return count
}

// visitWaitingCallers passes each connection that has a waiter, with the arrival of its oldest.
func (g *gate) visitWaitingCallers(visit func(caller Caller, arrivedAt time.Time)) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, client := range g.queue.root.active {
		for _, connection := range client.active {
			visit(connection.head.caller, connection.head.arrivedAt)
		}
	}
}

// stop returns all waiters.
func (g *gate) stop() (released []*waiter) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.isStopped = true
	for connection := g.queue.selectFlow(); connection != nil; connection = g.queue.selectFlow() {
		released = append(released, connection.pop())
	}
	g.waitingCount.Store(0)
	return released
}
