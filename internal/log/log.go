package log

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/log/logstore"
	"github.com/nilvane/tailrace/internal/objectstore"
)

// requestTimeout only frees the connection: a slow request is hedged much earlier.
const requestTimeout = 15 * time.Second

// Log is one member's access to the shared log. Its methods are safe for concurrent use.
type Log struct {
	config Config
	// store is config.Store with checkTimeout.
	store             *logstore.Store
	intake            intake
	deliveries        deliveryQueue
	hasInput          scheduler.Signal
	hasDelivery       scheduler.Signal
	namesPredecessors atomic.Bool
	confirmsAtOrigin  atomic.Bool
	timelines         timelineRecorder
	// pinHolders, transfers and reportedCoverage belong to the protocol's task.
	pinHolders       map[uint64]pinHolder
	transfers        []transfer
	reportedCoverage Coverage

	mutex     sync.Mutex
	inputs    []func(*protocol)
	status    Status
	isStopped bool
}

// New returns a Log that starts after config.Position once Run is called.
func New(config Config) *Log {
	if config.Store == nil || config.Store.ClusterID() != config.ClusterID || config.Store.SegmentSize() != config.SegmentSize {
		panic("log: config.Store is nil, or differs from config.ClusterID or config.SegmentSize")
	}
	return &Log{
		config:      config,
		store:       config.Store.WithTimeout(checkTimeout),
		hasInput:    config.Scheduler.NewSignal(),
		hasDelivery: config.Scheduler.NewSignal(),
		pinHolders:  map[uint64]pinHolder{},
		status: Status{
			Committed: config.Position, Frontier: config.Position, GroupSize: 1,
			ConfirmedAt: distantPast, WriteCommittedAt: distantPast, WriteWaitingSince: distantFuture,
		},
	}
}

// Append takes ownership of record, and proposes it until it commits or
// RetryPeriod has passed. The record's batch appears in a Delivery if it commits.
func (l *Log) Append(record []byte) (Ticket, error) {
	return l.AppendWithPriority(record, PriorityBulk)
}

// AppendWithPriority is Append for a record that may have to bypass congested links, such as a lease renewal.
func (l *Log) AppendWithPriority(record []byte, priority Priority) (Ticket, error) {
	ticket, isFirst, err := l.intake.addRecord(record, priority, l.config.Scheduler.Now())
	if isFirst {
		l.hasInput.Notify()
	}
	return ticket, err
}

// RequestBarrier returns an epoch. Once a Delivery with that or a higher
// BarrierEpoch is applied, so is every write acknowledged before this call.
func (l *Log) RequestBarrier() uint64 {
	epoch, isFirst := l.intake.addReader()
	if isFirst {
		l.hasInput.Notify()
	}
	return epoch
}

// SetPeers replaces the members that this one exchanges messages and shares the request budget with.
func (l *Log) SetPeers(peers []Peer) {
	peers = slices.DeleteFunc(slices.Clone(peers), func(peer Peer) bool { return peer.ID == l.config.MemberID })
	l.enqueueInput(func(p *protocol) {
		p.budget.peerCount = len(peers)
		if l.config.Transport != nil {
			p.setPeers(peers)
		}
	})
}

// EnablePredecessors makes this member's entries name their Predecessor from
// now on. Call it only once every member can decode them.
func (l *Log) EnablePredecessors() { l.namesPredecessors.Store(true) }

// ReportWitness makes the log check the store, unless it soon reaches position by itself.
func (l *Log) ReportWitness(position uint64) {
	l.enqueueInput(func(p *protocol) { p.checker.HandleReportedPosition(position) })
}

// CheckEntry makes the log compare the store with a position that it has
// committed. A missing or undecodable entry is passed to Config.OnDamage.
func (l *Log) CheckEntry(position uint64) {
	l.enqueueInput(func(p *protocol) { p.checker.HandleCheckRequest(position, false) })
}

// Receive handles a message from a peer, and takes ownership of its bytes.
func (l *Log) Receive(memberID uint64, data []byte) {
	decoded, err := decodeMessage(data)
	if err != nil {
		// A peer that is never understood is foreign, and the store still connects the two.
		l.config.Logger.Debug("ignoring peer message", "member_id", memberID, "error", err)
		return
	}
	l.enqueueInput(func(p *protocol) { p.receive(memberID, decoded) })
}

// Status returns a snapshot of the log's progress.
func (l *Log) Status() Status {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.status
}

// enqueueInput queues an input for the protocol.
func (l *Log) enqueueInput(input func(*protocol)) {
	l.appendInput(input)
	l.hasInput.Notify()
}

// appendInput queues an input for the next step, without causing one.
func (l *Log) appendInput(input func(*protocol)) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.isStopped {
		l.inputs = append(l.inputs, input)
	}
}

// Run drives the log until ctx ends, Apply fails, a log object is damaged, the log is
// truncated (ErrTruncated), or the store contradicts itself (*objectstore.ContradictionError).
// It releases its pins before it returns.
func (l *Log) Run(parent context.Context) error {
	group, ctx := scheduler.NewGroup(parent, l.config.Scheduler)
	p := newProtocol(l.config, l.config.Scheduler, &l.intake, l.config.Scheduler.Uint64())
	group.Go(func() error { return l.runProtocol(ctx, group, p) })
	group.Go(func() error { return l.runDeliveries(ctx) })
	group.Go(func() error { return l.store.WaitForIdentityFailure(ctx) })
	err := group.Wait()
	l.mutex.Lock()
	l.isStopped, l.inputs = true, nil
	l.mutex.Unlock()
	if l.isConflictInDispensableChain(parent, err) {
		return ErrTruncated
	}
	return err
}

// isConflictInDispensableChain reports whether err is a second winner in log stores that the operator may be deleting.
// No pin holds that deletion back, so a late PUT can create the position again.
func (l *Log) isConflictInDispensableChain(ctx context.Context, err error) bool {
	contradiction, isContradiction := errors.AsType[*objectstore.ContradictionError](err)
	if !isContradiction || contradiction.IsUnreadable || !l.store.IsSeparate() {
		return false
	}
	position, isEntry := logformat.ParseName(contradiction.Key)
	if !isEntry {
		return false
	}
	ctx, cancel := l.config.Scheduler.WithTimeout(ctx, requestTimeout)
	defer cancel()
	isDispensable, _ := l.store.IsDispensable(ctx, position) // Without an answer, the contradiction stands.
	return isDispensable
}

func (l *Log) runProtocol(ctx context.Context, group *scheduler.Group, p *protocol) error {
	var inputs []func(*protocol)
	for {
		clear(inputs)
		l.mutex.Lock()
		inputs, l.inputs = l.inputs, inputs[:0]
		l.mutex.Unlock()
		// Stopping releases the pins, so only responses from before it may be used.
		if err := ctx.Err(); err != nil {
			return err
		}

		p.environment = environment{
			now:               l.config.Scheduler.Now(),
			storeTime:         max(l.config.Clock.EstimateTime().UnixMilli(), 0),
			isConsumerFull:    l.deliveries.isFull(l.config.Tuning.BufferBytes),
			namesPredecessors: l.namesPredecessors.Load(),
			boundary:          l.store.GetBoundary(),
			isSeparate:        l.store.IsSeparate(),
			isMirrored:        l.store.IsMirrored(),
		}
		if l.config.GetLogTime != nil {
			p.consumerTime = l.config.GetLogTime(p.storeTime)
		}
		p.checker.BeginStep(l.countDateJumps())
		for _, input := range inputs {
			input(p)
		}
		var effects effects
		if p.failure == nil {
			effects = p.step()
		}
		if p.failure != nil {
			for _, m := range p.finalMessages {
				l.sendMulticast(multicast{p.group.peers, m})
			}
			return p.failure
		}
		l.cancelObsoleteTransfers(p)
		l.store.Advance(p.committed)
		l.mutex.Lock()
		l.status = p.getStatus()
		l.mutex.Unlock()
		l.timelines.observeStep(p, effects.delivery)
		l.reportCoverage(p.checker.GetCoverage())
		l.executeEffects(ctx, group, effects, p.group.peersByID)

		if err := l.hasInput.Wait(ctx, max(effects.wakeAt-l.config.Scheduler.Now(), 0)); err != nil {
			return err
		}
	}
}

func (l *Log) countDateJumps() uint64 {
	return l.config.Clock.CountDateJumps() + l.store.CountDateJumps()
}

func (l *Log) runDeliveries(ctx context.Context) error {
	for ctx.Err() == nil {
		wasFull := l.deliveries.isFull(l.config.Tuning.BufferBytes)
		delivery, ok := l.deliveries.pop()
		if !ok {
			_ = l.hasDelivery.Wait(ctx, scheduler.NoTimeout) // The loop condition checks ctx.
			continue
		}
		if wasFull {
			l.hasInput.Notify()
		}
		if err := l.config.Apply(ctx, delivery); err != nil {
			return err
		}
	}
	return ctx.Err()
}
