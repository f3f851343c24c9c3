// Package replica joins the shared log to the state machine, the lease timers
// and retention. It uses no sockets and no real clock, so the simulation runs
// it unchanged.
package replica

import (
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/command"
	"github.com/nilvane/tailrace/internal/lease"
	"github.com/nilvane/tailrace/internal/mvcc"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/registry"
	"github.com/nilvane/tailrace/internal/retention"
	"github.com/nilvane/tailrace/internal/scheduler"
	"github.com/nilvane/tailrace/internal/sharedlog"
	"github.com/nilvane/tailrace/internal/state"
)

// unreachableTimeout is how long the store may be silent before it counts as
// unreachable. An idle member reads the tail once a second.
const unreachableTimeout = 2500 * time.Millisecond

// Config is the environment of a Replica.
type Config struct {
	Scheduler scheduler.Scheduler
	Store     objectstore.Store
	FS        vfs.FS
	Directory string
	Logger    *slog.Logger

	Identity cluster.Identity
	MemberID uint64
	Zone     string
	Registry *registry.Registry
	// Transport may be nil, for a member that coordinates through the store alone.
	Transport sharedlog.Transport
	Tuning    sharedlog.Tuning

	// CacheSize and Deterministic are those of mvcc.Options.
	CacheSize     int64
	Deterministic bool
	// OnApplied, if set, observes each call of Apply before its writes are
	// acknowledged. It does not block.
	OnApplied func(entries []state.Entry, applied state.Applied)
	// OnEvents, if set, receives the events of each call of Apply. It does not block.
	OnEvents func(events []mvcc.Event)
}

// Replica is one member's copy of the state, from a start or restore until it stops.
type Replica struct {
	config  Config
	machine *state.Machine
	pins    *retention.Pins
	log     *sharedlog.Log
	expirer *lease.Expirer
	decoder *batchDecoder

	// Callers wait by batch sequence, barrier epoch and revision.
	writes, reads, revisions *waitQueue
	isReady                  atomic.Bool
}

// Open loads the local state. The replica makes no progress until Run is called.
func Open(_ context.Context, config Config) (*Replica, error) {
	r := &Replica{
		config:    config,
		writes:    newWaitQueue(config.Scheduler),
		reads:     newWaitQueue(config.Scheduler),
		revisions: newWaitQueue(config.Scheduler),
	}
	var err error
	r.pins, err = retention.OpenPins(retention.PinsConfig{
		Scheduler: config.Scheduler, Store: config.Store, FS: config.FS, Directory: config.FS.PathJoin(config.Directory, "pins"), Logger: config.Logger,
	})
	if err != nil {
		return nil, err
	}
	r.machine, err = state.Open(state.Options{
		ClusterID: config.Identity.ClusterID, Directory: config.FS.PathJoin(config.Directory, "state"), FS: config.FS,
		CacheSize: config.CacheSize, Deterministic: config.Deterministic, Logger: config.Logger,
	})
	if err != nil {
		return nil, err
	}
	r.decoder = newBatchDecoder(config.Scheduler, r.machine)
	r.log = sharedlog.New(sharedlog.Config{
		Scheduler: config.Scheduler, Store: config.Store, Pins: r.pins, Transport: config.Transport, Logger: config.Logger,
		ClusterID: config.Identity.ClusterID, SegmentSize: config.Identity.SegmentSize,
		MemberID: config.MemberID, Zone: config.Zone, Tuning: config.Tuning,
		Position: r.machine.Position(), LogTime: r.machine.LogTime(),
		Apply: r.applyDelivery, Prefetch: r.decoder.prefetch,
	})
	r.expirer = lease.NewExpirer(lease.Config{
		Scheduler: config.Scheduler, Logger: config.Logger,
		Propose: func(ctx context.Context, proposal command.Command) error {
			_, err := r.Propose(ctx, proposal)
			return err
		},
		Barrier: r.Barrier, IsStoreReachable: r.IsStoreReachable, GetRank: r.getRank,
	}, r.machine.SnapshotLeases())
	return r, nil
}

// Run follows the log until ctx ends or the replica fails. Calls that are
// still waiting then fail with an unknown outcome.
func (r *Replica) Run(ctx context.Context) error {
	group, ctx := scheduler.NewGroup(ctx, r.config.Scheduler)
	group.Go(func() error { return r.log.Run(ctx) })
	group.Go(func() error { return r.pins.Run(ctx) })
	group.Go(func() error { return r.runTimeouts(ctx) })
	group.Go(func() error {
		if err := r.WaitReady(ctx); err != nil {
			return err
		}
		return r.expirer.Run(ctx)
	})
	err := group.Wait()
	r.decoder.wait()
	for _, queue := range r.listWaitQueues() {
		queue.stop()
	}
	return err
}

// Close flushes and closes the state. Run and all readers must have returned.
func (r *Replica) Close() error {
	return r.machine.Close()
}

// State returns the state machine, for reading. It must not be shown to
// clients before WaitReady has returned.
func (r *Replica) State() *state.Machine { return r.machine }

// Leases returns the lease timers.
func (r *Replica) Leases() *lease.Expirer { return r.expirer }

// Log returns the shared log, for its peer messages and status.
func (r *Replica) Log() *sharedlog.Log { return r.log }

// IsStoreReachable reports whether the store has recently confirmed anything
// to this member, directly or through a peer.
func (r *Replica) IsStoreReachable() bool {
	return r.config.Scheduler.Now()-r.log.Status().ConfirmedAt < unreachableTimeout
}

func (r *Replica) getRank() int {
	return slices.IndexFunc(r.config.Registry.GetLiveMembers(), func(member registry.Member) bool { return member.ID == r.config.MemberID })
}
