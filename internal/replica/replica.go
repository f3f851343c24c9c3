// Package replica joins the shared log to the state machine, the lease timers
// and retention. It uses no sockets and no real clock, so the simulation runs
// it unchanged.
package replica

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/log"
	"github.com/nilvane/tailrace/internal/log/flow"
	"github.com/nilvane/tailrace/internal/log/logstore/mirror"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/replica/backfill"
	"github.com/nilvane/tailrace/internal/replica/checkpoint"
	"github.com/nilvane/tailrace/internal/replica/lease"
	"github.com/nilvane/tailrace/internal/replica/recovery"
	"github.com/nilvane/tailrace/internal/replica/registry"
	"github.com/nilvane/tailrace/internal/replica/restore"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/mvcc"
)

// unreachableTimeout is how long the store may be silent before it counts as
// unreachable. An idle member reads the tail once a second.
const unreachableTimeout = 2500 * time.Millisecond

// ErrRestoreRequired reports a truncated log, or a local state that is damaged or wrong.
var ErrRestoreRequired = restore.ErrRequired

// Config is the environment of a Replica.
type Config struct {
	Scheduler scheduler.Scheduler
	Store     objectstore.Store
	Clock     objectstore.Clock
	FS        vfs.FS
	Directory string
	Logger    *slog.Logger

	Identity cluster.Identity
	// OpenLogBucket is required if Identity.Log is separate.
	OpenLogBucket mirror.Opener
	MemberID      uint64
	Zone          string
	Registry      *registry.Registry
	// IsOnOtherPrefix is that of recovery.Config.
	IsOnOtherPrefix func(member registry.Member) bool
	// Transport may be nil, for a member that coordinates through the store alone.
	Transport log.Transport
	Tuning    log.Tuning
	// Zero values of Checkpoints, LogRetention and LeasePeriods select the defaults.
	Checkpoints  checkpoint.Policy
	LogRetention time.Duration
	LeasePeriods lease.Periods

	// CacheSize and Deterministic are those of mvcc.Options.
	CacheSize     int64
	Deterministic bool
	// ApplyMemoryBytes scales the events and the prefetched batches that apply holds. Zero selects 256 MiB.
	ApplyMemoryBytes int64
	// MaxLeaseCount is that of state.Options.
	MaxLeaseCount int64
	// OnApplied, if set, observes each call of Apply before its writes are
	// acknowledged. It does not block.
	OnApplied func(entries []state.Entry, applied state.Applied)
	// OnEvents, if set, receives the events of each call of Apply. It does not block.
	OnEvents func(events []mvcc.Event)
}

// Replica is one member's copy of the state, from a start or restore until it stops.
type Replica struct {
	config   Config
	machine  *state.Machine
	recovery *recovery.Manager
	log      *log.Log
	expirer  *lease.Expirer
	decoder  *batchDecoder
	clocks   *clockReader
	// maxEventBytes limits the events of one call of Apply.
	maxEventBytes int64

	// Callers wait by batch sequence, barrier epoch, revision and covered position.
	writes, reads, revisions, positions *waitQueue
	acknowledgements                    acknowledgements
	isReady                             atomic.Bool
	appliedWork                         appliedWork
	// leadingDate is used only by apply.
	leadingDate leadingDate
	// deletionPending wakes runDeletionSteps.
	deletionPending scheduler.Signal
}

// Open loads the local state, or restores a checkpoint. The replica makes no
// progress until Run is called.
func Open(ctx context.Context, config Config) (*Replica, error) {
	r := &Replica{
		config:    config,
		writes:    newWaitQueue(config.Scheduler),
		reads:     newWaitQueue(config.Scheduler),
		revisions: newWaitQueue(config.Scheduler),
		positions: newWaitQueue(config.Scheduler),
	}
	var err error
	r.recovery, err = recovery.Open(ctx, recovery.Config{
		Scheduler: config.Scheduler, Store: config.Store, Clock: config.Clock, Logger: config.Logger,
		Identity: config.Identity, OpenLogBucket: config.OpenLogBucket, MemberID: config.MemberID, Registry: config.Registry, IsOnOtherPrefix: config.IsOnOtherPrefix,
		State:       state.Options{Directory: config.Directory, FS: config.FS, CacheSize: config.CacheSize, Deterministic: config.Deterministic, MaxLeaseCount: config.MaxLeaseCount, DefersPreload: true},
		Checkpoints: config.Checkpoints, LogRetention: config.LogRetention, DecodeEntry: DecodeEntry,
	})
	if err != nil {
		return nil, err
	}
	r.machine, r.deletionPending = r.recovery.Machine(), config.Scheduler.NewSignal()
	if err := r.machine.CheckLeaseCount(); err != nil {
		return nil, errors.Join(err, r.Close())
	}
	r.clocks = newClockReader(config, r.machine)
	memoryBytes := cmp.Or(config.ApplyMemoryBytes, defaultMemoryBytes)
	r.maxEventBytes = memoryBytes / eventMemoryDivisor
	r.decoder = newBatchDecoder(config.Scheduler, r.machine, memoryBytes/prefetchMemoryDivisor)
	r.log = log.New(log.Config{
		Scheduler: config.Scheduler, Store: r.recovery.Store(), Clock: config.Clock, Pins: r.recovery.Pins(), Transport: config.Transport, Logger: config.Logger,
		ClusterID: config.Identity.ClusterID, SegmentSize: config.Identity.SegmentSize,
		MemberID: config.MemberID, Zone: config.Zone, Tuning: config.Tuning,
		Position: r.machine.Position(), GetLogTime: r.machine.GetLogTime,
		Apply: r.applyDelivery, OnCoverage: r.observeCoverage, Prefetch: r.prefetchBatch,
		ListWitnesses: r.recovery.ListWitnesses, OnDamage: r.recovery.ReportDamage, OnOversized: r.failOversizedBatch,
	})
	r.writes.measureStages, r.reads.measureStages = r.measureWriteStages, r.measureReadStages
	r.enableLogFeatures()
	r.expirer = r.newExpirer()
	return r, nil
}

// Run follows the log until ctx ends or the replica fails. Calls that are
// still waiting then fail with an unknown outcome. After ErrRestoreRequired,
// Close the replica and Open another.
func (r *Replica) Run(ctx context.Context) error {
	group, ctx := scheduler.NewGroup(ctx, r.config.Scheduler)
	group.Go(func() error { return r.log.Run(ctx) })
	group.Go(func() error { return r.recovery.Run(ctx, r) })
	group.Go(func() error { return r.runTimeouts(ctx) })
	group.Go(func() error { return r.runWitnessReports(ctx) })
	group.Go(func() error { return r.runDeletionSteps(ctx) })
	group.Go(func() error { return r.runDateChecks(ctx) })
	group.Go(func() error {
		if err := r.WaitReady(ctx); err != nil {
			return err
		}
		r.machine.Store().StartPreload()
		return r.expirer.Run(ctx)
	})
	err := group.Wait()
	r.decoder.wait()
	for _, queue := range r.listWaitQueues() {
		queue.stop()
	}
	return r.recovery.ClassifyFailure(err)
}

// Close releases the pins, and flushes and closes the state. Run and all readers
// must have returned.
func (r *Replica) Close() error {
	return r.recovery.Close()
}

// State returns the state machine, for reading. It must not be shown to
// clients before WaitReady has returned.
func (r *Replica) State() *state.Machine { return r.machine }

// GetCommittedPosition returns the end of the log's gapless prefix, which apply may not have reached.
func (r *Replica) GetCommittedPosition() uint64 { return r.log.Status().Committed }

// GetDownload returns nil unless the state was opened partial.
func (r *Replica) GetDownload() *backfill.Download { return r.recovery.GetDownload() }

// GetDownloadProgress describes the download of a state that was opened partial.
func (r *Replica) GetDownloadProgress() backfill.Progress { return r.recovery.GetDownloadProgress() }

// Leases returns the lease timers.
func (r *Replica) Leases() *lease.Expirer { return r.expirer }

// Log returns the shared log, for its peer messages and status.
func (r *Replica) Log() *log.Log { return r.log }

// IsDistant reports whether other members are in a region that is nearer to the store.
func (r *Replica) IsDistant() bool { return r.log.Status().IsDistant }

// HasLogQueue reports whether the entries of the log wait on the links that limit this member.
func (r *Replica) HasLogQueue() bool { return r.log.Status().QueueDelay >= flow.CongestionDelay }

// GetMirrorStatus returns the zero value unless the log is separate.
func (r *Replica) GetMirrorStatus() mirror.Status { return r.recovery.Store().GetMirrorStatus() }

// IsStoreReachable reports whether the store has recently confirmed anything
// to this member, directly or through a peer, and lets its writes commit.
func (r *Replica) IsStoreReachable() bool {
	return r.config.Scheduler.Now()-r.log.Status().ConfirmedAt < unreachableTimeout && r.GetWriteStall() < unreachableTimeout
}

func (r *Replica) getRank() int {
	return slices.IndexFunc(r.config.Registry.GetLiveMembers(), func(member registry.Member) bool { return member.ID == r.config.MemberID })
}
