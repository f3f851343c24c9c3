package member

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/log"
	"github.com/nilvane/tailrace/internal/log/logstore"
	"github.com/nilvane/tailrace/internal/log/retention"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
	"github.com/nilvane/tailrace/internal/replica"
	"github.com/nilvane/tailrace/internal/replica/checkpoint"
)

const logOnlyRequestTimeout = 2 * time.Second

// RunLogOnly runs a member that registers, links to its peers and follows the log
// from its newest checkpoint, but has no state and serves no client. It passes the
// log to use, and returns when either fails. Only the test bed calls it.
func RunLogOnly(ctx context.Context, config Config, store objectstore.Backend, logger *slog.Logger, use func(context.Context, *log.Log) error) error {
	m := &member{config: config, logger: logger, store: store}
	if err := m.divideResources(); err != nil {
		return err
	}
	m.followLog = func(ctx context.Context) error {
		if m.identity.Log.IsSeparate() {
			return errors.New("a log-only member does not support log stores")
		}
		logStore := logstore.New(retry.Store{Scheduler: scheduler.System{}, Store: store, Clock: store, Logger: logger, Timeout: logOnlyRequestTimeout}, m.identity)
		pins := retention.NewPins(retention.PinsConfig{Scheduler: scheduler.System{}, Store: logStore.GuardMutations(store), Clock: store, Logger: logger, LogStore: logStore})
		// A new cluster has no manifest, and so position 0.
		newest, err := checkpoint.NewRepository(scheduler.System{}, store, store, m.identity.ClusterID, logger).FindNewestManifest(ctx)
		if err != nil {
			return err
		}
		log := log.New(log.Config{
			Position:  newest.Position,
			Scheduler: scheduler.System{}, Store: logStore, Clock: store, Pins: pins, Transport: m.peers.transport, Logger: logger,
			ClusterID: m.identity.ClusterID, SegmentSize: m.identity.SegmentSize, MemberID: m.id, Zone: config.Zone, Tuning: m.config.Tuning,
			// The member reports neither readiness nor progress. Otherwise its peers would leave
			// checkpoints to it, and truncate nothing until it reported a matching hash.
			Apply: func(context.Context, log.Delivery) error { return nil },
		})
		// Without a state, it cannot follow a later change of the feature version.
		replica.EnableLogFeatures(log, m.identity.InitialSettings.FeatureVersion)
		m.peers.setLog(log)
		group, ctx := errgroup.WithContext(ctx)
		group.Go(func() error { return pins.Run(ctx) })
		group.Go(func() error { return log.Run(ctx) })
		group.Go(func() error { return use(ctx, log) })
		return group.Wait()
	}
	return m.run(ctx)
}
