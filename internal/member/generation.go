package member

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/api"
	"github.com/nilvane/tailrace/internal/api/watch"
	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/log/peer"
	"github.com/nilvane/tailrace/internal/replica"
	"github.com/nilvane/tailrace/internal/replica/registry"
	"github.com/nilvane/tailrace/internal/state/mvcc"
)

// generation is a replica and what is built on it. A restore replaces the
// whole generation, so nothing has its state swapped while it reads.
type generation struct {
	*replica.Replica
	hub       *watch.Hub
	registry  *registry.Registry
	transport *peer.Transport
	disk      *diskState
	lag       lagState
	diskBytes slowValue
	// leaseLimit is that of the smallest live member.
	leaseLimit atomic.Int64
	// isDiskAssessed is set once disk.isShort no longer counts the deletable databases that restores have left.
	isDiskAssessed atomic.Bool
}

// Members implements api.Backend.
func (g *generation) Members() []*pb.Member {
	var members []*pb.Member
	for _, live := range g.registry.GetAdvertisedMembers() {
		// A copy of a prefix has the original's records, and clients must not follow them there.
		if g.isOnOtherPrefix(live) {
			continue
		}
		members = append(members, &pb.Member{ID: live.ID, Name: live.Name, ClientURLs: live.ClientURLs, PeerURLs: live.PeerURLs})
	}
	return members
}

func (g *generation) isOnOtherPrefix(member registry.Member) bool {
	return len(member.PeerURLs) > 0 && g.transport.IsOnOtherPrefix(peer.Member{ID: member.ID, Zone: member.Zone, URL: member.PeerURLs[0]})
}

// runGenerations starts a new generation whenever one needs a restore or has run out of a resource.
func (m *member) runGenerations(ctx context.Context) error {
	var backoff reopenBackoff
	for {
		if err := m.waitToReopen(ctx, &backoff, m.runGeneration(ctx)); err != nil {
			return err
		}
	}
}

// runGeneration opens a replica, and serves it until ctx ends or it fails.
func (m *member) runGeneration(ctx context.Context) (err error) {
	startedAt := time.Now()
	g := &generation{registry: m.registry, transport: m.peers.transport, disk: &m.disk}
	g.lag.changed = make(chan struct{}, 1)
	g.Replica, err = replica.Open(ctx, replica.Config{
		Scheduler: scheduler.System{}, Store: m.store, Clock: m.store, FS: vfs.Default, Directory: m.config.DataDirectory, Logger: m.logger,
		Identity: m.identity, OpenLogBucket: m.logBuckets.OpenBucket, MemberID: m.id, Zone: m.config.Zone, Registry: m.registry, IsOnOtherPrefix: g.isOnOtherPrefix,
		Transport: m.peers.transport, Tuning: m.config.Tuning,
		Checkpoints: m.config.Checkpoints, LogRetention: m.config.LogRetention, LeasePeriods: m.config.LeasePeriods,
		CacheSize: m.memory.CacheBytes, ApplyMemoryBytes: m.memory.ApplyBytes, MaxLeaseCount: m.getMaxLeaseCount(),
		OnEvents: func(events []mvcc.Event) { g.hub.Publish(events) },
	})
	if err != nil {
		return fmt.Errorf("open --data-dir %s: %w", m.config.DataDirectory, err)
	}
	defer func() {
		if closeErr := g.Close(); closeErr != nil {
			m.logger.Warn("closing the local state failed; the next start replays more of the log", "error", closeErr)
		}
	}()
	if err := m.targetTest.waitForResult(); err != nil {
		return err
	}
	g.Leases().SetAcceptsRenewals(false)
	m.createBallast(g.State().Store().DiskBytes())
	g.hub = watch.NewHub(g.State().Store(), watch.Options{WindowBytes: int(m.memory.WatchWindowBytes)})
	defer g.hub.Close()
	m.current.Store(g)
	defer func() {
		m.finalStatistics.Store(new(m.getStatistics()))
		m.current.Store(nil)
	}()
	m.peers.setLog(g.Log())
	defer m.peers.setLog(nil)
	m.peers.listener.Store(m.listener)
	if download := g.GetDownload(); download != nil {
		download.SetPeers(renewalPeers{&m.peers, &g.lag})
		m.peers.download.Store(download)
		defer m.peers.download.Store(nil)
	}

	// The replica outlives ctx, so that it can finish the calls in flight.
	replicaCtx, stopReplica := context.WithCancel(context.WithoutCancel(ctx))
	replicaResult := make(chan error, 1)
	go func() {
		err := g.Run(replicaCtx)
		if errors.As(err, new(*logformat.SealedError)) {
			m.listener.HoldConnections(followHoldTimeout)
		}
		replicaResult <- err
		stopReplica()
	}()
	defer context.AfterFunc(ctx, func() {
		if g.waitForStalledApply(replicaCtx) {
			m.logger.Warn("stopping without the calls in flight, because apply waits for a value from the store")
			stopReplica()
		}
	})()
	serveErr := m.serveClients(ctx, replicaCtx, g, startedAt)
	stopReplica()
	if err := <-replicaResult; !errors.Is(err, context.Canceled) {
		return err
	}
	return serveErr
}

// serveClients serves g once it has caught up, until ctx or replicaCtx ends.
func (m *member) serveClients(ctx, replicaCtx context.Context, g *generation, startedAt time.Time) error {
	m.logger.Info("catching up", "name", m.config.Name, "position", g.State().Position(), "revision", g.State().Revision())
	servingCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(replicaCtx, cancel)()
	if err := g.RaiseToServingVersion(servingCtx, &upgradeGuard{member: m, generation: g}); err != nil {
		return err
	}
	if err := g.WaitReady(ctx); err != nil {
		return err
	}
	m.urgency.Deactivate()
	defer m.startDiskAlarm(replicaCtx, g)()
	m.waitUntilNeeded(servingCtx, g)
	if download := g.GetDownload(); download != nil {
		download.YieldToLog(func() time.Duration { return g.Log().Status().QueueDelay })
	}
	defer m.startLagMonitor(replicaCtx, g)()
	defer m.startShedding(servingCtx)()
	for g.lag.waitForMustLeave(servingCtx, false) {
		server, err := m.listener.Serve(api.Generation{
			Backend: g, Hub: g.hub, ClusterID: m.identity.ClusterID, MemberID: m.id, Zone: m.config.Zone, SendToPeers: m.peers.sendToAll,
			ReplacePeerCA: m.replacePeerCA, EstimateStoreTime: m.store.EstimateTime, Peers: renewalPeers{&m.peers, &g.lag}, Archive: m.newArchive(g),
		})
		if err != nil {
			return err
		}
		g.Leases().SetAcceptsRenewals(true)
		m.logger.Info("serving clients", "urls", m.listener.AdvertisedURLs(), "position", g.State().Position(),
			"revision", g.State().Revision(), "startup_time", time.Since(startedAt).Round(time.Millisecond))
		if m.config.OnServing != nil {
			m.config.OnServing(m.listener.AdvertisedURLs())
		}
		stop := server.Stop
		if g.lag.waitForMustLeave(servingCtx, true) {
			stop, startedAt = server.StopAsLeaderless, time.Now()
		}
		g.Leases().SetAcceptsRenewals(false)
		drainCtx, cancelDrain := context.WithTimeout(replicaCtx, shutdownTimeout)
		stop(drainCtx)
		cancelDrain()
	}
	g.Leases().LogElapsedTime(replicaCtx)
	return ctx.Err()
}
