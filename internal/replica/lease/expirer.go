// Package lease decides, on each member's monotonic clock, when to propose that
// a lease expires. The state machine decides whether the proposal takes effect.
package lease

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/command"
)

const (
	pollInterval = 200 * time.Millisecond
	// probeWindow is how long before the end of a TTL each poll requires evidence that renewals can
	// commit. IsStoreReachable notices an outage too late, and one of writes only if it has any.
	probeWindow = 3 * time.Second
	// writeProbeInterval is how long the log may stand still in the probeWindow before
	// the first member writes. Each further rank waits writeProbeRankDelay longer.
	writeProbeInterval  = 300 * time.Millisecond
	writeProbeRankDelay = 100 * time.Millisecond
	requestTimeout      = 5 * time.Second
	// rankDelay lets a member see the proposal of the member before it commit.
	rankDelay = 400 * time.Millisecond
	maxRank   = 4

	// maxExpiriesPerCommand bounds how long one command delays other writes.
	maxExpiriesPerCommand = 1000
	// A mass expiry keeps maxPendingExpiries commands in flight. They start
	// expirySpacing apart, so that they are in different entries.
	maxPendingExpiries = 5
	expirySpacing      = 15 * time.Millisecond
	// maxRemainderCommands follow an expiry whose leases have too many keys for one command.
	maxRemainderCommands = 64
	lastTickTimeout      = 500 * time.Millisecond

	// A member is bypassed once its writes have stalled for minBypassedStall,
	// of which bypassDelay has passed since it applied another member's entry.
	minBypassedStall = time.Second
	bypassDelay      = 500 * time.Millisecond
)

var errNotApplied = errors.New("the expiry was not applied")

// Config connects an Expirer to its member.
type Config struct {
	Scheduler scheduler.Scheduler
	Logger    *slog.Logger
	// Propose returns once the command is applied, and its changes observed.
	Propose func(context.Context, command.Command) error
	// Barrier returns once everything committed before the call is observed.
	Barrier          func(context.Context) error
	IsStoreReachable func() bool
	// GetRank returns the index of this member among the live ones. Members
	// need not agree: equal ranks cost only duplicate proposals.
	GetRank func() int
	// CountLiveMembers includes this one. It does not block.
	CountLiveMembers func() int
	// RefreshMembers returns once CountLiveMembers includes every member that had started before the call.
	RefreshMembers func(context.Context) error
	// GetLogStatus does not block.
	GetLogStatus func() LogStatus
	// GetLags does not block, so its result may be from the previous call.
	GetLags func() Lags
	Periods Periods
}

// LogStatus is what an Expirer needs to know of its member's log.
type LogStatus struct {
	// Vacancy is the newest one that the log has seen, or zero.
	Vacancy Vacancy
	// StoreTime is an estimate in Unix milliseconds.
	StoreTime int64
	// WriteStall is how long this member's writes have waited without a commit.
	WriteStall time.Duration
	// IsPutFailing means that the store does not answer this member's own claims.
	IsPutFailing bool
	// GroupSize counts this member and the peers that it hears.
	GroupSize int
	// IsIsolated means that neither the store nor any peer is heard, so clients may not reach this member either.
	IsIsolated bool
	// IsGroupCongested means that full links delay the writes of the other members too.
	IsGroupCongested bool
}

// Expirer proposes lease expiries and ticks of the lease clock.
type Expirer struct {
	config Config

	mutex  sync.Mutex
	timers timerSet
	bounds commitBounds
	query  ageQuery
	// hasBacklog is set while more own leases are due than one command took.
	hasBacklog bool
	// The remaining fields are scheduler times at which this member applied any entry, the first
	// entry of a stall of its own writes, and as many removals as another member's mass expiry causes.
	appliedAt, bypassedAt, massRemovalAt time.Duration
}

// NewExpirer returns an Expirer for the leases of state.Machine.SnapshotLeases.
func NewExpirer(config Config, leases state.LeaseChanges) *Expirer {
	periods := Periods{cmp.Or(config.Periods.Failover, DefaultFailoverPeriod), cmp.Or(config.Periods.Reconnect, DefaultReconnectPeriod)}
	now := config.Scheduler.Now()
	e := &Expirer{
		config: config, bounds: commitBounds{reached: Vacancy{At: unknownTime}}, query: ageQuery{isDue: true}, bypassedAt: unknownTime, massRemovalAt: unknownTime,
		timers: timerSet{
			serving: servingClock{servedAt: now}, timers: make(map[int64]*timer, len(leases.Changes)), clock: leases.Clock, activatedAfter: unknownTime,
			failover: failoverRules{periods: periods, presentAt: unknownTime, lagEnds: [classCount]time.Duration{unknownTime, unknownTime}},
		},
	}
	e.timers.update(leases, &e.bounds)
	for _, t := range e.timers.timers {
		t.firstRenewedAt = now
	}
	return e
}

// advance brings the timers up to the scheduler time now. The caller holds the mutex.
func (e *Expirer) advance(now time.Duration) {
	s := &e.timers
	if s.serving.advance(now); !s.serving.refusesRenewals && !e.config.GetLogStatus().IsIsolated && s.failover.observePresence(now, s.serving.now) {
		s.failover.refusedThrough, e.query.isDue = s.position, true
	}
}

// visitTimers releases the mutex between timers, so that apply does not wait for all of them. The caller holds it.
func (e *Expirer) visitTimers(visit func(*timer)) {
	visitedCount := 0
	for _, t := range e.timers.timers {
		visit(t)
		if visitedCount++; visitedCount%timersPerYield == 0 {
			e.mutex.Unlock()
			e.mutex.Lock() // Observe runs in between.
		}
	}
}

// Observe takes the lease changes of each call of Apply, in order.
func (e *Expirer) Observe(changes state.LeaseChanges) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	// In this order, a pause between the two calls makes a lease look older, not younger.
	now, status := e.config.Scheduler.Now(), e.config.GetLogStatus()
	e.advance(now)
	e.bounds.observeVacancy(status.Vacancy, e.timers.position)
	if e.timers.update(changes, &e.bounds) >= maxExpiriesPerCommand/2 {
		e.massRemovalAt = now
	}
	e.appliedAt = now
	e.timers.serving.confirm(now)
	if e.bypassedAt < now-status.WriteStall && status.WriteStall > writeProbeInterval {
		e.bypassedAt = now
	}
}

// GetLogStatus does not block.
func (e *Expirer) GetLogStatus() LogStatus { return e.config.GetLogStatus() }

// IsBypassed reports whether other members commit entries while this one cannot.
// Its clients then get no response to their renewals, unless they move.
func (e *Expirer) IsBypassed() bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	now, stall := e.config.Scheduler.Now(), e.config.GetLogStatus().WriteStall
	return stall >= minBypassedStall && e.bypassedAt >= now-stall && now-e.bypassedAt >= bypassDelay
}

// Run proposes until ctx ends, and returns its error.
func (e *Expirer) Run(ctx context.Context) error {
	for {
		rank := time.Duration(max(min(e.config.GetRank(), maxRank), 0))
		switch probe := e.selectProbe(rank); {
		case e.IsSuspended():
		case !e.config.IsStoreReachable():
			e.observePoll(false)
		case probe == probeActivation:
			e.propose(ctx, command.Command{LeaseTick: &command.LeaseTick{}})
		case probe == probeNone:
			e.observePoll(true)
		case probe == probeBarrier:
			e.callStore(ctx, e.config.Barrier)
		// An expiry directly follows a write. Otherwise it could wait out an outage
		// that began before the deadline, and be the first command to commit after it.
		case e.propose(ctx, command.Command{LeaseExpire: &command.LeaseExpire{}}):
			e.expireLeases(ctx, rank)
		}
		e.exchangeAges(ctx)
		if tick := e.newTickIfDue(rank); tick != nil {
			e.propose(ctx, command.Command{LeaseTick: tick})
		}
		if err := e.config.Scheduler.Sleep(ctx, pollInterval); err != nil {
			return err
		}
	}
}

// probeKind is the store call that a poll needs.
type probeKind uint8

const (
	probeNone probeKind = iota
	probeBarrier
	// probeWrite is an expiry of no lease. A barrier also passes while the store refuses writes.
	probeWrite
	// probeActivation is the tick of state.LeaseActivation. Serving time starts once it is applied.
	probeActivation
)

func (e *Expirer) selectProbe(rank time.Duration) probeKind {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.timers.clockLead > maxClockLead {
		e.timers.clockLead = 0
		e.visitTimers(e.timers.adoptLeaseClock)
	}
	now := e.config.Scheduler.Now()
	e.advance(now)
	e.bounds.observeVacancy(e.config.GetLogStatus().Vacancy, e.timers.position)
	e.timers.serving.confirm(e.bounds.reached.At)
	e.timers.rewindOverdueTimers()
	e.checkLags(e.config.GetLogStatus())
	// The probes for another member's lease also show that member that it is bypassed.
	isNearDeadline := e.timers.findExpired([classCount]time.Duration{classOwn: -probeWindow, classFailover: never}) != nil ||
		e.timers.findEarliestEnd(classFailover) <= e.timers.serving.now+probeWindow-expiryMargin
	// A tick follows a barrier. Otherwise it could log the unnoticed start of an outage as serving time.
	isNearTick := e.getTimeSinceTick()+pollInterval-rank*rankDelay >= e.timers.getTickInterval()
	needsVacancy := e.appliedAt > e.bounds.reached.At && now-e.bounds.reached.At > maxVacancyAge
	// The first grant needs a recent vacancy too.
	isLogBusy := e.bounds.reached.At != unknownTime && e.appliedAt-e.bounds.reached.At > maxVacancyAge
	switch {
	case e.timers.activation.IsPending:
		return probeActivation
	case e.isExpiryDue(rank), isNearDeadline && now-e.appliedAt >= writeProbeInterval+rank*writeProbeRankDelay:
		return probeWrite
	case isNearDeadline, isNearTick, isLogBusy, len(e.timers.timers) > 0 && (needsVacancy || e.timers.serving.isStoreSlow()):
		return probeBarrier
	}
	return probeNone
}

// getRankDelays returns how long after its deadline this member expires a lease of each class. Members take turns
// for a lease that all may expire. They also do so for a mass expiry, of which each proposes only its first command at once.
// The caller holds the mutex.
func (e *Expirer) getRankDelays(rank time.Duration) [classCount]time.Duration {
	delay := rank * rankDelay
	if e.config.Scheduler.Now()-e.massRemovalAt < delay {
		delay = never
	}
	if !e.hasBacklog {
		return [classCount]time.Duration{classFailover: delay}
	}
	return [classCount]time.Duration{delay, delay}
}

// isExpiryDue requires the mutex.
func (e *Expirer) isExpiryDue(rank time.Duration) bool {
	return e.timers.findExpired(e.getRankDelays(rank)) != nil
}

func (e *Expirer) observePoll(isAnswering bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	now := e.config.Scheduler.Now()
	e.timers.serving.observePoll(now, isAnswering)
	e.advance(now)
}

// callStore runs a barrier or a proposal as a poll, and reports whether it succeeded.
func (e *Expirer) callStore(ctx context.Context, call func(context.Context) error) bool {
	ctx, cancel := e.config.Scheduler.WithTimeout(ctx, requestTimeout)
	defer cancel()
	startedAt := e.config.Scheduler.Now()
	err := call(ctx)
	e.observePoll(err == nil)
	if err != nil {
		e.config.Logger.Debug("store call of the lease timers failed", "error", err)
		return false
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.timers.serving.confirm(startedAt)
	e.timers.serving.observeLatency(e.config.Scheduler.Now() - startedAt)
	e.bounds.observeVacancy(Vacancy{Position: e.timers.position + 1, At: startedAt}, e.timers.position)
	return true
}

func (e *Expirer) propose(ctx context.Context, proposal command.Command) bool {
	return e.callStore(ctx, func(ctx context.Context) error { return e.config.Propose(ctx, proposal) })
}

// expireLeases proposes expiries until none is due. It directly follows a successful proposal.
func (e *Expirer) expireLeases(ctx context.Context, rank time.Duration) {
	e.mutex.Lock()
	isDue := e.isExpiryDue(rank)
	e.mutex.Unlock()
	group, ctx := scheduler.NewGroup(ctx, e.config.Scheduler)
	for pendingCount := 0; isDue && pendingCount < maxPendingExpiries; pendingCount++ {
		first := e.takeExpiry(rank)
		group.Go(func() error {
			for expiry := first; len(expiry.IDs) > 0 && e.proposeExpiry(ctx, expiry); {
				expiry = e.takeExpiry(rank)
			}
			return nil
		})
		isDue = len(first.IDs) == maxExpiriesPerCommand && e.config.Scheduler.Sleep(ctx, expirySpacing) == nil
	}
	_ = group.Wait() // No task fails.
}

// takeExpiry returns an expiry of the leases that are due, which may be none.
func (e *Expirer) takeExpiry(rank time.Duration) *command.LeaseExpire {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	expiry := &command.LeaseExpire{Position: e.timers.position, LogTime: e.timers.logTime}
	if e.advance(e.config.Scheduler.Now()); e.timers.serving.isServing {
		// The preceding write must have started after the end of the TTL. An earlier one may have committed before an outage.
		delays := e.getRankDelays(rank)
		for class := range delays {
			delays[class] = max(delays[class], e.timers.serving.latencies[1]-expiryMargin)
		}
		expiry.IDs = e.timers.takeExpired(delays, maxExpiriesPerCommand)
		slices.Sort(expiry.IDs)
		e.hasBacklog = (e.hasBacklog || len(expiry.IDs) == maxExpiriesPerCommand) && e.timers.findExpired([classCount]time.Duration{classFailover: never}) != nil
	}
	return expiry
}

// proposeExpiry reports whether expiry had an effect and may have left due leases, so that the next should follow at once.
func (e *Expirer) proposeExpiry(ctx context.Context, expiry *command.LeaseExpire) bool {
	isApplied := e.propose(ctx, command.Command{LeaseExpire: expiry}) && e.proposeRemainder(ctx, expiry)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	remainingCount := e.timers.requeue(expiry.IDs)
	return isApplied && remainingCount < len(expiry.IDs) && (remainingCount > 0 || len(expiry.IDs) == maxExpiriesPerCommand)
}

// proposeRemainder divides the leases that expiry had no allowance for among concurrent
// commands, each of which gets its own. It reports whether all of those were applied.
func (e *Expirer) proposeRemainder(ctx context.Context, expiry *command.LeaseExpire) bool {
	e.mutex.Lock()
	ids := slices.DeleteFunc(slices.Clone(expiry.IDs), func(id int64) bool {
		t := e.timers.timers[id]
		return t == nil || t.queueIndex != notQueued || !e.timers.serving.isServing || e.timers.getRemainingTime(t) > 0
	})
	e.mutex.Unlock()
	parts := slices.Collect(slices.Chunk(ids, len(ids)/maxRemainderCommands+1))
	return scheduler.ForEach(ctx, e.config.Scheduler, len(parts), maxRemainderCommands, func(ctx context.Context, index int) error {
		// An entry has an allowance too, so the commands are spread over several.
		if err := e.config.Scheduler.Sleep(ctx, time.Duration(index)*expirySpacing/2); err != nil {
			return err
		}
		if !e.propose(ctx, command.Command{LeaseExpire: &command.LeaseExpire{Position: expiry.Position, LogTime: expiry.LogTime, IDs: parts[index]}}) {
			return errNotApplied
		}
		return nil
	}) == nil
}

// getTimeSinceTick returns serving time. The caller holds the mutex.
func (e *Expirer) getTimeSinceTick() time.Duration { return e.timers.serving.now - e.timers.tickedAt }

// newTickIfDue returns nil if no tick is due.
func (e *Expirer) newTickIfDue(rank time.Duration) *command.LeaseTick {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if !e.timers.serving.isServing || e.getTimeSinceTick()-rank*rankDelay < e.timers.getTickInterval() {
		return nil
	}
	return e.newTick()
}

func (e *Expirer) newTick() *command.LeaseTick {
	return &command.LeaseTick{Sequence: e.timers.clock.TickCount, ElapsedMillis: uint32(min(e.getTimeSinceTick().Milliseconds(), math.MaxUint32))}
}

// LogElapsedTime proposes a last tick of a member that stops. The time since the previous one
// would otherwise be lost if all members are replaced before the next.
func (e *Expirer) LogElapsedTime(ctx context.Context) {
	ctx, cancel := e.config.Scheduler.WithTimeout(ctx, lastTickTimeout)
	defer cancel()
	e.proposeEarlyTick(ctx)
}

func (e *Expirer) proposeEarlyTick(ctx context.Context) {
	e.mutex.Lock()
	tick, isNeeded := e.newTick(), e.timers.getTickInterval() != never && e.getTimeSinceTick() >= minTickInterval
	e.mutex.Unlock()
	if isNeeded && e.config.IsStoreReachable() {
		e.propose(ctx, command.Command{LeaseTick: tick})
	}
}
