package simulation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/log"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
	"github.com/nilvane/tailrace/internal/replica"
	"github.com/nilvane/tailrace/internal/replica/backfill"
	"github.com/nilvane/tailrace/internal/replica/registry"
	"github.com/nilvane/tailrace/internal/replica/restore"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/testing/simulation/simnetwork"
	"github.com/nilvane/tailrace/internal/testing/simulation/simscheduler"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

const (
	restoreDelay = 200 * time.Millisecond
	// minRestoreLag is the number of positions below which a serving member always replays.
	minRestoreLag = 1024
)

// process does what package member does in a real process: it runs the registry
// and one replica after another.
type process struct {
	*simscheduler.Process
	simulatedCluster *simulatedCluster
	member           *member
	name             string
	disk             *vfs.MemFS
	store            *simstore.Client
	logClients       map[string]*simstore.Client
	endpoint         *simnetwork.Endpoint
	logger           *slog.Logger
	registry         *registry.Registry
	// senderIDs are the members that have connected, which are peers even before the registry lists them.
	senderIDs map[uint64]bool
	// hasDuplicate is set if another process of the member has run beside this one.
	hasDuplicate bool
	// generation is nil unless a replica is open.
	generation *generation

	stop                  context.CancelFunc
	exited                scheduler.Latch
	isCrashed             atomic.Bool
	crashPoint            crashPoint
	lastContact           storeContact
	hasFoundContradiction bool
	// pinKeys are those of all pins that the process has requested.
	pinKeys []string
	// earlierMessages are the recentMessages of the member's previous process.
	recentMessages, earlierMessages []receivedMessage
	// peerCount other members are known to the log.
	peerCount int
	// maxLag is the most positions by which the latest replica was behind the log.
	maxLag uint64
}

// generation is one open replica.
type generation struct {
	*replica.Replica
	process  *process
	isReady  bool
	readyAt  time.Duration
	handlers *scheduler.Group
	// minimumRevision is the lowest revision that the replica may still show.
	minimumRevision int64
}

func startProcess(m *member) *process {
	w := m.simulatedCluster
	p := &process{simulatedCluster: w, member: m, name: fmt.Sprintf("%s.%d", m.record.Name, m.startCount), disk: m.disk, exited: w.NewLatch()}
	p.Process, w.startedProcesses = w.NewProcess(p.name), append(w.startedProcesses, p)
	p.senderIDs, p.logClients = map[uint64]bool{}, map[string]*simstore.Client{}
	p.logger = slog.New(logHandler{p})
	p.store = w.bucket.NewClient(p)
	p.store.Intercept = p.interceptRequest
	p.store.OnResponse = func() { w.checker.observeResponse(p) }
	p.endpoint = w.network.Attach(p, m.record.ID)
	p.endpoint.Receive = func(senderID uint64, message []byte) {
		if p.isCrashed.Load() {
			return
		}
		p.recordMessage(senderID, message)
		if !p.senderIDs[senderID] {
			p.senderIDs[senderID] = true
			p.updatePeers()
		}
		if p.generation != nil {
			p.generation.Log().Receive(senderID, message)
		}
	}
	if m.process != nil {
		p.replayMessages(m.process)
	}
	p.registry = registry.New(registry.Config{
		Scheduler: p, Store: p.store, Clock: p.store, Logger: p.logger, Member: m.record, LogRetention: w.scenario.LogRetention,
		OnChange:    func([]registry.Member) { p.updatePeers() },
		OnDuplicate: p.checkDuplicate,
	})

	var ctx context.Context
	ctx, p.stop = p.WithCancel(context.Background())
	w.recorder.tracef("%s: start", p.name)
	group, ctx := scheduler.NewGroup(ctx, p)
	group.Go(func() error { return p.registry.Run(ctx) })
	group.Go(func() error { return p.runGenerations(ctx) })
	w.processes.Go(func() error {
		if err := group.Wait(); !errors.Is(err, context.Canceled) && !p.isCrashed.Load() && !p.hasFoundContradiction {
			w.failf(propertyProgress, "%s exited: %v", p.name, err)
		}
		p.exited.Open()
		return nil
	})
	return p
}

// crash cuts the process off from the store, the network, its clients and the
// checkers, and the caller replaces its disk. It then shuts down without any
// effect, which frees its database. Requests that it has sent still land.
func (p *process) crash() {
	p.isCrashed.Store(true)
	p.stop()
	p.Resume()
}

func (p *process) interceptRequest(operation simstore.Operation, key string) *simstore.Outcome {
	w := p.simulatedCluster
	if p.member.missesFailovers && (strings.HasPrefix(key, "survivors/") || strings.HasPrefix(key, "reports/")) {
		return &simstore.Outcome{DropRequest: true, Err: simstore.ErrConnectionReset}
	}
	p.store.Outage = p.member.outage
	return p.chooseOutcome(operation, key, w.budget, cmp.Or(p.store.Outage, w.bucket.Outage), p.member.writeOutcome)
}

// chooseOutcome records a request to any bucket. It returns nil to leave the outcome to that bucket.
func (p *process) chooseOutcome(operation simstore.Operation, key string, budget *budgetChecker, outage simstore.Outage, writeOutcome *simstore.Outcome) *simstore.Outcome {
	w := p.simulatedCluster
	if p.isCrashed.Load() {
		return &simstore.Outcome{DropRequest: true, Err: simstore.ErrConnectionReset}
	}
	if operation == simstore.OperationPut && strings.HasPrefix(key, "pins/") {
		p.pinKeys = append(p.pinKeys, key)
	}
	budget.observeRequest(p, operation, key)
	if w.recorder.trace != nil {
		w.recorder.tracef("%s: send %v %s", p.name, operation, key)
	}
	if outage == simstore.OutageNone || outage == simstore.OutageDropResponses {
		p.lastContact.requestTime, w.checker.lastContact.requestTime = w.Now(), w.Now()
	}
	if outage != simstore.OutageNone {
		return nil
	}
	if writeOutcome != nil && operation != simstore.OperationGet && operation != simstore.OperationList {
		return writeOutcome
	}
	if operation == simstore.OperationGet && w.Now() < p.member.slowReadsUntil {
		return &simstore.Outcome{ResponseDelay: p.member.slowReadsUntil - w.Now()}
	}
	return cmp.Or(w.drawSlowNotFound(operation, key), w.drawTruncationFault(operation, key))
}

// Send implements log.Transport.
func (p *process) Send(memberID uint64, message []byte) {
	if !p.isCrashed.Load() {
		p.endpoint.Send(memberID, message)
		p.replayAnswer(memberID)
	}
}

// SendBulk implements log.Transport.
func (p *process) SendBulk(memberID uint64, message []byte) {
	if !p.isCrashed.Load() {
		p.endpoint.SendBulk(memberID, message)
	}
}

func (p *process) updatePeers() {
	if p.generation == nil {
		return
	}
	var peers []log.Peer
	for _, other := range p.simulatedCluster.members {
		id := other.record.ID
		isLive := slices.ContainsFunc(p.registry.GetLiveMembers(), func(live registry.Member) bool { return live.ID == id })
		if other != p.member && (isLive || p.senderIDs[id]) {
			peers = append(peers, log.Peer{ID: id, Zone: other.record.Zone})
		}
	}
	p.peerCount = len(peers)
	p.generation.Log().SetPeers(peers)
}

func (p *process) runGenerations(ctx context.Context) error {
	for {
		err := p.runGeneration(ctx)
		isContradiction := p.simulatedCluster.observeContradiction(p, err)
		if !errors.Is(err, replica.ErrRestoreRequired) || p.isCrashed.Load() {
			return err
		}
		switch {
		case isContradiction:
			p.logger.Info("restoring after a gap in the log", "error", err)
		case errors.Is(err, log.ErrTruncated):
			p.logger.Info("restoring after a truncation", "error", err)
		case errors.As(err, new(*backfill.ChunkError)):
			p.logger.Info("restoring after the loss of a checkpoint", "error", err)
		case errors.Is(err, retry.ErrUnreadable) && p.simulatedCluster.chains != nil:
			p.logger.Info("restoring after the failure of an earlier chain", "error", err)
		case errors.Is(err, restore.ErrFarBehind):
			if p.maxLag < minRestoreLag {
				p.simulatedCluster.failf(propertyProgress, "%s restores instead of a replay, but was at most %d positions behind", p.name, p.maxLag)
			}
			p.logger.Info("restoring instead of a long replay", "error", err)
		case p.member.wasDiskDamaged:
			p.logger.Info("restoring after disk damage", "error", err)
		default:
			p.simulatedCluster.failf(propertyAgreement, "%s discarded the state on an intact disk: %v", p.name, err)
		}
		if err := p.Sleep(ctx, restoreDelay); err != nil {
			return err
		}
	}
}

func (p *process) runGeneration(ctx context.Context) (err error) {
	w := p.simulatedCluster
	g := &generation{process: p, minimumRevision: w.checker.exposedRevision}
	config := replica.Config{
		Scheduler: p, Store: p.store, Clock: p.store, FS: p.wrapDisk(), Directory: "/", Logger: p.logger, Deterministic: true,
		Identity: w.identity, OpenLogBucket: p.openLogBucket, MemberID: p.member.record.ID, Zone: p.member.record.Zone, Registry: p.registry,
		Tuning: w.scenario.Tuning, Checkpoints: w.scenario.Checkpoints, LogRetention: w.scenario.LogRetention, LeasePeriods: w.scenario.LeasePeriods,
		OnApplied: func(entries []state.Entry, applied state.Applied) {
			if !p.isCrashed.Load() {
				p.observeLag(entries[0].Position - 1)
				w.checker.checkApplied(g, entries, applied)
				w.checker.leases.checkOwnExpiries(g, entries, applied.Leases)
			}
		},
	}
	if w.scenario.HasPeers {
		config.Transport = p
	}
	if g.Replica, err = replica.Open(ctx, config); err != nil {
		return err
	}
	if !p.isCrashed.Load() {
		w.checker.checkOpenedState(g)
	}
	g.Leases().SetAcceptsRenewals(false)
	p.generation, p.maxLag = g, 0
	p.updatePeers()
	g.handlers, _ = scheduler.NewGroup(context.Background(), p)
	raiseCtx, stopRaise := p.WithCancel(ctx)
	g.handlers.Go(func() error {
		g.isReady, g.readyAt = g.RaiseToServingVersion(raiseCtx, upgradeGuard{}) == nil && g.WaitReady(ctx) == nil, w.Now()
		g.Leases().SetAcceptsRenewals(g.isReady)
		return nil
	})
	err = g.Run(ctx)
	stopRaise()
	p.observeLag(g.State().Position())
	p.generation = nil
	_ = g.handlers.Wait() // Handlers return no error.

	counters := g.Log().Status().Counters
	w.recorder.addCount("read: shared proof", int(counters.SharedProofCount))
	w.recorder.addCount("role: left the core", int(counters.CoreExitCount))
	w.recorder.addCount("role: returned to the core", int(counters.CoreEntryCount))
	w.recorder.addCount("role: attached to a parent", int(counters.ParentChangeCount))
	w.recorder.addCount("claim: scheduled", int(counters.ScheduledCount))
	w.recorder.addCount("claim: hole", int(counters.HoleCount))
	w.recorder.addCount("claim: unknown outcome", int(counters.UnknownOutcomeCount))
	return errors.Join(err, g.Close())
}

func (p *process) observeLag(position uint64) {
	p.maxLag = max(p.maxLag, max(p.simulatedCluster.oracle.reference.getPosition(), position)-position)
}

// handler serves one request of a client, and reports whether it answered.
type handler func(ctx context.Context, g *generation) bool

// call runs handle in the process. It reports false if
// the process does not serve, or if ctx ends first; the handler then keeps running.
func (p *process) call(ctx context.Context, handle handler) bool {
	g := p.generation
	if g == nil || !g.isReady || p.isCrashed.Load() {
		return false
	}
	finished, isSuccess := p.simulatedCluster.NewLatch(), false
	g.handlers.Go(func() error {
		isSuccess = handle(context.Background(), g)
		finished.Open()
		return nil
	})
	return finished.Wait(ctx) == nil && isSuccess
}
