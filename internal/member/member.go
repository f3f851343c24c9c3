// Package member runs one member as a process: it connects a replica to the
// object store, the peers and the clients, and manages their lifecycle.
package member

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"os"
	"path"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/nilvane/tailrace/internal/api"
	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/log/logstore/logbuckets"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
	"github.com/nilvane/tailrace/internal/objectstore/selftest"
	"github.com/nilvane/tailrace/internal/replica/datadir"
	"github.com/nilvane/tailrace/internal/replica/registry"
)

const (
	// shutdownTimeout bounds each step of a graceful stop.
	shutdownTimeout     = 5 * time.Second
	cutOverPollInterval = 200 * time.Millisecond
	spacePollInterval   = 5 * time.Second
)

// member holds what outlives a generation.
type member struct {
	resources
	config   Config
	logger   *slog.Logger
	store    objectstore.Backend
	identity cluster.Identity
	id       uint64
	listener *api.Listener
	registry *registry.Registry
	peers    peerLinks
	// openStore is nil in a member that stops at a seal.
	openStore  StoreOpener
	logBuckets logbuckets.Pool
	// targetTest must pass before the log runs.
	targetTest targetTest
	// urgency is active from a seal until the member serves again.
	urgency retry.Urgency
	// followLog is runGenerations, except in a log-only member.
	followLog func(context.Context) error
	// current is nil between generations.
	current atomic.Pointer[generation]

	restoreCount       atomic.Uint64
	hasUnsafeLifecycle atomic.Bool
	requestRates       requestRates
	// finalStatistics are those at the end of the previous generation, if any.
	finalStatistics atomic.Pointer[map[string]float64]
}

// Run serves clients until ctx ends, and then stops gracefully and returns nil.
func Run(ctx context.Context, config Config, store objectstore.Backend, openStore StoreOpener, logger *slog.Logger) error {
	if err := config.validate(); err != nil {
		return err
	}
	m := &member{config: config, logger: logger, store: store, openStore: openStore}
	m.followLog, m.logBuckets.Open = m.runGenerations, logbuckets.OpenFunc(openStore)
	defer m.logBuckets.CloseConnections()
	if err := m.divideResources(); err != nil {
		return err
	}
	err := m.run(ctx)
	if ctx.Err() != nil && errors.Is(err, context.Canceled) {
		return nil
	}
	return err
}

func (m *member) run(ctx context.Context) error {
	metrics := prometheus.NewRegistry()
	metrics.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), m.store.Collector())
	var err error
	m.listener, err = api.Listen(m.config.API, api.ListenerOptions{
		Logger: m.logger, Registerer: metrics, MetricsHandler: promhttp.HandlerFor(etcdGatherer{metrics}, promhttp.HandlerOpts{}),
		Clients: m.clients, Monitors: m.monitors, CheckDisk: m.checkDisk,
	})
	if err != nil {
		return err
	}
	defer m.listener.Close()
	m.peers.tagKey.key = m.listener.GetTagKey()
	metrics.MustRegister(collector{m})
	port, err := newPeerPort(m.config)
	if err != nil {
		return err
	}
	if m.config.Name == "" {
		if m.config.Name, err = deriveName(m.listener.AdvertisedURLs()[0]); err != nil {
			return err
		}
	}
	move, err := m.waitForStore(port.traceStoreRoute(ctx))
	if err != nil {
		advice := datadir.ReadStop(vfs.Default, m.config.DataDirectory)
		if advice == nil && errors.Is(err, cluster.ErrNotInitialized) {
			advice = datadir.DescribeLostPrefix(vfs.Default, m.config.DataDirectory)
		}
		return errors.Join(err, advice)
	}

	// A second process on the same directory must fail before it replaces the first one's record.
	if err := datadir.CheckDirectory(vfs.Default, m.config.DataDirectory); err != nil {
		return fmt.Errorf("--data-dir: %w", err)
	}
	return m.runAcrossMoves(ctx, move, port, metrics)
}

// deriveName returns a name that differs between members on one host and survives a wipe.
func deriveName(clientURL string) (string, error) {
	hostname, err := os.Hostname()
	if err != nil {
		return "", fmt.Errorf("derive the default of --name: %w", err)
	}
	if strings.HasPrefix(clientURL, "unix") {
		return hostname + "-" + path.Base(clientURL), nil
	}
	parsed, err := url.Parse(clientURL)
	if err != nil {
		return "", fmt.Errorf("derive the default of --name: %w", err)
	}
	return hostname + "-" + parsed.Port(), nil
}

// waitForStore loads the cluster identity and tests the store. It waits out an
// outage, a live import and a move, and fails on any error that waiting cannot fix.
// If the log is sealed, it returns the move instead of testing the store, which may now be read-only.
func (m *member) waitForStore(ctx context.Context) (move cluster.Move, err error) {
	for isAwaitingCutOver := false; ; {
		if m.identity, err = cluster.Load(ctx, m.store); err == nil {
			err = m.identity.Log.CheckStoreURL(m.store.Location())
		}
		if err == nil {
			if move, err = m.findSealedMove(ctx); move.ID != 0 {
				return move, err
			}
		}
		if err == nil {
			err = objectstore.CheckClock(m.store)
		}
		if err == nil {
			err = selftest.RunAtStart(ctx, m.store)
		}
		if err == nil {
			return move, m.confirmStoreDate(ctx)
		}
		if errors.Is(err, cluster.ErrAwaitingCutOver) || errors.Is(err, cluster.ErrAwaitingMove) {
			if !isAwaitingCutOver {
				isAwaitingCutOver = true
				m.logger.Info("waiting for the cut-over of `tailrace import --follow` or `tailrace move`", "store", m.store.Location().String())
			}
			if err := (scheduler.System{}).Sleep(ctx, cutOverPollInterval); err != nil {
				return move, err
			}
			continue
		}
		if errors.Is(err, objectstore.ErrFull) {
			m.logger.Warn("waiting for space in the bucket", "store", m.store.Location().String(), "error", err)
			if err := (scheduler.System{}).Sleep(ctx, spacePollInterval); err != nil {
				return move, err
			}
			continue
		}
		if !errors.Is(err, objectstore.ErrUnavailable) || ctx.Err() != nil {
			return move, fmt.Errorf("%s: %w", m.store.Location(), err)
		}
		m.logger.Warn("waiting for the object store (check its endpoint and the network)", "store", m.store.Location().String(), "error", err)
	}
}
