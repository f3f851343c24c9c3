// Package admission decides when a member starts the work of its clients.
//
// A call passes one gate for each resource that it needs. A gate without contention costs one
// atomic addition. Otherwise calls wait in a queue that is fair between clients, and between the
// connections of one client. A call is refused only when its connection's demand has stayed above
// its share for seconds. The capacity of each gate follows delays that the member measures.
//
// Heavy callers pass a gate of their own first. It keeps the resources far enough from saturation that light callers
// wait for none of them, and opens fully while there are no light callers.
//
// Lease renewals pass no gate, so they go ahead of every waiting call.
// journal/admission.md has the alternatives and the measurements.
package admission

import (
	"context"
	"errors"
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nilvane/tailrace/internal/base/wakeup"
)

// dispatchInterval is how often the gates are tried while any call waits.
const dispatchInterval = time.Millisecond

// ErrOverloaded refuses a call, which has had no effect.
var ErrOverloaded = errors.New("the demand exceeds the client's share of this member")

// ErrStopped refuses the calls that wait when Run ends, and all that would wait later.
var ErrStopped = errors.New("the admission controller has stopped")

// Resource names a gate. A call passes its gates in this order.
type Resource int

const (
	// Handshakes paces new TLS connections. It never refuses.
	Handshakes Resource = iota
	// WatchCreations does the same for new watches.
	WatchCreations
	// Grants counts the new leases whose first renewal is yet to be answered. A demand for it has no other part.
	Grants
	// HeavyReads is what heavy callers may use of the processors and the link. Its unit is that of GetCost.
	HeavyReads
	// HeavyWrites is what they may use of the cluster's log and apply. Its unit is that of GetWriteCost.
	HeavyWrites
	// Serving is the processors and the network link. Its unit is that of GetCost.
	Serving
	// Events is the part of a saturated link for watch events, in bytes. It never refuses.
	Events
	// Apply is the cluster's capacity to apply writes. Its unit is that of GetCost.
	Apply
	// LogSpace is the room in this member's next batch, in bytes. The log takes commands in order of
	// arrival, so any more that waited there would delay the writes and renewals of all clients.
	LogSpace
	// Scans counts the long reads that run. It never refuses.
	Scans
	// StoreSlots counts the calls in flight that wait for the object store. Slots come last, so a refused call holds none.
	StoreSlots
	// LocalSlots counts the other calls in flight, so that an outage of the store takes nothing from them.
	LocalSlots
	resourceCount
)

func (r Resource) String() string {
	return [resourceCount]string{
		"handshakes", "watch_creations", "grants", "heavy_reads", "heavy_writes", "serving", "events", "apply", "log_space", "scans", "store_slots", "local_slots",
	}[r]
}

// Demand holds the cost of a call at each gate. Zero skips the gate.
type Demand [resourceCount]int64

// operationBytes is the number of bytes that take as long to serve or apply as one small operation.
const operationBytes = 8 << 10

// GetCost returns the cost of operationCount reads or writes of one key, which move byteCount bytes in all.
func GetCost(operationCount, byteCount int) int64 {
	return int64(operationCount)*operationBytes + int64(byteCount)
}

// writeBytes is the number of bytes that take as long to log and apply as one small write. Every member and several PUTs get each byte.
const writeBytes = 1 << 10

// GetWriteCost is GetCost for the gate HeavyWrites.
func GetWriteCost(operationCount, byteCount int) int64 {
	return int64(operationCount)*writeBytes + int64(byteCount)
}

// Client is the unit of fairness: a user, or the host of calls without one.
type Client struct {
	User string
	Host netip.Addr
}

// Caller is the origin of a call.
type Caller struct {
	Client Client
	// Connection is any comparable value that identifies the connection.
	Connection any
	// IsWrite marks a write, also if its Demand no longer has LogSpace.
	IsWrite bool
}

// Config is the environment of a Controller.
type Config struct {
	// SlotCount is the capacity of StoreSlots, and of LocalSlots.
	SlotCount int64
	// ScanCount is the capacity of Scans.
	ScanCount int64
	// Broadcast, unless nil, passes payload to ReceiveReport on every peer. It does not block.
	Broadcast func(payload []byte)
	// MeasureLinkDelay returns how long output waits in a queue that most clients share.
	MeasureLinkDelay func() time.Duration
	// ObserveInputDelay, unless nil, gets each sample of the time for which input waits to be read.
	ObserveInputDelay func(time.Duration)
	GetApplyProgress  func() ApplyProgress
	// GetIntakeLevel returns the bytes that wait for a log position, and how many of them one position takes.
	GetIntakeLevel func() (waitingBytes, batchBytes int64)
	// AreLinksCongested reports whether the links to the peers or the store limit the log.
	AreLinksCongested func() bool
	// CountConnections returns the number of open client connections.
	CountConnections func() int
}

// Controller holds the gates of one member. It is safe for concurrent use.
type Controller struct {
	gates [resourceCount]gate
	users userGates
	// hasWaiters wakes runDispatcher.
	hasWaiters chan struct{}
	// dispatchedAt is the time.Duration from createdAt to the last dispatch by Enqueue.
	dispatchedAt atomic.Int64
	createdAt    time.Time
	probe        delayProbe
	regulator    *regulator
	inputDelay   DecayingMean
	classifier   classifier
	cluster      *clusterWriters
	commits      commitLatencies
	// refusedAt holds, for the slot of each connection, one more than classifier.now at its last refusal on arrival.
	refusedAt [meterSlotCount]atomic.Int64
}

// New returns a Controller. The caller must call Run.
func New(config Config) (*Controller, error) {
	probe, err := newDelayProbe()
	if err != nil {
		return nil, err
	}
	c := newController(config, time.Now())
	c.probe = probe
	return c, nil
}

func newController(config Config, now time.Time) *Controller {
	c := &Controller{hasWaiters: make(chan struct{}, 1), createdAt: now, cluster: newClusterWriters(config.Broadcast, now)}
	c.classifier.initialize(runtime.GOMAXPROCS(0))
	for resource := range resourceCount {
		c.gates[resource].initialize(resource, config)
	}
	c.gates[LogSpace].maintain(now)
	c.regulator = newRegulator(c, config, now)
	return c
}

// Run adjusts the gates and resumes waiting calls until ctx ends.
func (c *Controller) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	tasks.Go(func() {
		c.probe.run(ctx, func(inputDelay time.Duration) {
			if observe := c.regulator.config.ObserveInputDelay; observe != nil {
				observe(inputDelay)
			}
			now := time.Now()
			// A pause yields one sample, so each counts for the time that it covers.
			c.inputDelay.Add(now, inputDelay, (probeInterval + inputDelay).Seconds())
			c.regulator.observe(now, c.regulator.takeSample(now, inputDelay))
		})
	})
	c.runDispatcher(ctx)
	tasks.Wait()
	c.users.stop()
	for resource := range resourceCount {
		for _, w := range c.gates[resource].stop() {
			w.resume(ErrStopped)
		}
	}
}

// Classify counts the costs at HeavyReads and HeavyWrites, and removes each from demand unless the caller is heavy there.
func (c *Controller) Classify(caller Caller, demand *Demand) {
	for _, resource := range [...]Resource{HeavyReads, HeavyWrites} {
		if demand[resource] > 0 && !c.classifier.addCost(resource, caller, demand[resource]) {
			demand[resource] = 0
		}
	}
	if demand[HeavyWrites] > 0 {
		demand[HeavyWrites] = min(demand[HeavyWrites], maxWriteCost)
		c.cluster.addClient(caller.Client)
	}
}

// SetGrantWindow sets the number of slots of Grants.
func (c *Controller) SetGrantWindow(slotCount int64) { c.gates[Grants].slots.capacity.Store(slotCount) }

// RecordCommit takes the time from the proposal of one of this member's batches until its calls were answered.
func (c *Controller) RecordCommit(latency time.Duration) { c.commits.add(latency) }

// ReceiveReport takes what a peer has passed to Config.Broadcast. It ignores an invalid payload.
func (c *Controller) ReceiveReport(memberID uint64, payload []byte) {
	c.cluster.receiveReport(time.Now(), memberID, payload)
}

// TryAdmit passes the gates that are open, and removes their costs from demand.
// Unless it reports true, Enqueue or Wait must follow with what is left.
func (c *Controller) TryAdmit(demand *Demand) bool {
	for resource, cost := range demand {
		if cost > 0 {
			if !c.gates[resource].tryPass(cost) {
				return false
			}
			demand[resource] = 0
		}
	}
	return true
}

// Enqueue calls resume once: with nil when the call has passed its gates, and otherwise with
// ErrOverloaded, ErrStopped or the error of ctx. It may do so before it returns, and may resume other calls, so no resume may block.
func (c *Controller) Enqueue(ctx context.Context, caller Caller, demand Demand, resume func(error)) {
	now := time.Now()
	c.advance(newWaiter(ctx, caller, demand, resume, now))
	// On saturated processors runDispatcher runs late, and the gates would stay closed with capacity unused.
	if last, elapsed := c.dispatchedAt.Load(), int64(now.Sub(c.createdAt)); elapsed-last >= int64(dispatchInterval) && c.dispatchedAt.CompareAndSwap(last, elapsed) {
		c.dispatch(now)
	}
}

// Wait is Enqueue for a caller that has its own goroutine.
func (c *Controller) Wait(ctx context.Context, caller Caller, demand Demand) error {
	result := make(chan error, 1)
	c.Enqueue(ctx, caller, demand, func(err error) { result <- err })
	return <-result
}

// ReleaseSlot ends the use of Grants, StoreSlots or LocalSlots by an admitted call.
func (c *Controller) ReleaseSlot(resource Resource) { c.gates[resource].slots.usedCount.Add(-1) }

// StartWrite records that a write with cost at the gate Apply is proposed. FinishWrite follows its outcome.
func (c *Controller) StartWrite(cost int64) { c.gates[Apply].window.startedCost.Add(cost) }

// FinishWrite undoes StartWrite.
func (c *Controller) FinishWrite(cost int64) { c.gates[Apply].window.finishedCost.Add(cost) }

// Charge adds a cost of a read that was unknown when the call was admitted.
// Under contention, the connection's next calls wait until the cost is paid.
func (c *Controller) Charge(caller Caller, cost int64) {
	demand := Demand{HeavyReads: cost, Serving: cost}
	if c.Classify(caller, &demand); !c.TryAdmit(&demand) {
		c.advance(newDebt(context.Background(), caller, demand, func(error) {}))
	}
}

// GetInputDelay returns the recent mean time for which input has waited to be read.
func (c *Controller) GetInputDelay() time.Duration { return c.inputDelay.Get(time.Now(), 0) }

// AreProcessorsSaturated reports whether input or apply has waited for a processor during much of the last seconds.
func (c *Controller) AreProcessorsSaturated() bool { return c.regulator.saturation.isSaturated.Load() }

// IsLinkSaturated reports whether the link to the clients limits the output. Their requests may then be lost or late too.
func (c *Controller) IsLinkSaturated() bool { return c.gates[Events].bucket.isLimited() }

// BlockGate lets nothing pass resource from now on. It is for the tests of what depends on each gate.
func (c *Controller) BlockGate(resource Resource) {
	g := &c.gates[resource]
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.isBlocked = true
	g.waitingCount.Add(1) // Each call then joins the queue.
}

// Statistics describes one gate. DelayedCount, RefusedCount and PassedCost are totals.
type Statistics struct {
	Resource                                                Resource
	InFlightCount, WaitingCount, DelayedCount, RefusedCount int64
	// PassedCost is 0 unless the gate limits a rate.
	PassedCost int64
}

// GetStatistics returns the figures of each gate, indexed by Resource.
func (c *Controller) GetStatistics() []Statistics {
	statistics := make([]Statistics, resourceCount)
	for resource := range resourceCount {
		g := &c.gates[resource]
		statistics[resource] = Statistics{resource, g.slots.usedCount.Load(), g.waitingCount.Load(), g.delayedCount.Load(), g.refusedCount.Load(), g.bucket.spent.Load()}
	}
	return statistics
}

// advance moves w to the first gate that is closed to it, or resumes it.
func (c *Controller) advance(w *waiter) {
	if c.TryAdmit(&w.demand) {
		w.resume(nil)
		return
	}
	resource := Resource(0)
	for w.demand[resource] == 0 {
		resource++
	}
	if g := &c.gates[resource]; g.isForHeavyCallers() && g.refillAndPass(w.arrivedAt, w.demand[resource]) {
		w.demand[resource] = 0
		c.advance(w)
		return
	}
	if w.spread = 1; resource == HeavyWrites {
		w.spread = c.cluster.getSpread(w.caller.Client)
	}
	isFirst, err := c.gates[resource].enqueue(w)
	if err != nil {
		if !w.isWrite && !w.isDebt {
			c.rememberRefusal(w.caller.Connection)
		}
		w.resume(err)
	} else if isFirst {
		wakeup.Notify(c.hasWaiters)
	}
}

func (c *Controller) runDispatcher(ctx context.Context) {
	for ctx.Err() == nil {
		if c.dispatch(time.Now()) {
			time.Sleep(dispatchInterval)
			continue
		}
		select {
		case <-c.hasWaiters:
		case <-ctx.Done():
		}
	}
}

// dispatch resumes the calls that can pass or must be refused, and reports whether any still wait.
func (c *Controller) dispatch(now time.Time) (hasWaiters bool) {
	hasWaiters = c.users.dispatch(now)
	for resource := range resourceCount {
		c.dispatchGate(now, resource)
		hasWaiters = hasWaiters || c.gates[resource].waitingCount.Load() > 0
	}
	return hasWaiters
}

func (c *Controller) dispatchGate(now time.Time, resource Resource) {
	g := &c.gates[resource]
	if g.waitingCount.Load() == 0 {
		return
	}
	for _, w := range g.release(now) {
		if w.err != nil {
			w.resume(w.err)
			continue
		}
		if w.demand[resource] = 0; g.isForHeavyCallers() {
			w.arrivedAt, w.maxWait = now, w.maxWait-now.Sub(w.arrivedAt)
		}
		c.advance(w)
	}
}
