package member

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/log/logstore"
	"github.com/nilvane/tailrace/internal/log/logstore/mirror"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
	"github.com/nilvane/tailrace/internal/objectstore/selftest"
	"github.com/nilvane/tailrace/internal/replica/audit"
)

const (
	// The polls for an activation slow down to cutOverPollInterval after activationWarningInterval.
	activationPollInterval    = 20 * time.Millisecond
	activationWarningInterval = 10 * time.Second
	// followHoldTimeout is how long clients' new connections wait after a seal. gRPC's own timeout is 20 s.
	followHoldTimeout = 10 * time.Second
	sealCheckInterval = 2 * time.Second
	sealCheckTimeout  = 10 * time.Second
)

// StoreOpener opens a log store or the target of a move, with the member's own endpoints and credentials.
type StoreOpener func(ctx context.Context, storeURL string) (objectstore.Backend, error)

// runAcrossMoves runs the member on m.store, and on the target of each seal that it finds. move is the zero value unless m.store is sealed.
//
// Only the client ports and the data directory outlive a prefix. The log, the peer links and the registry may
// know of entries and vacancies above the seal, which in the target would cause divergence and stale reads.
func (m *member) runAcrossMoves(ctx context.Context, move cluster.Move, port *peerPort, metrics prometheus.Registerer) error {
	defer func() { m.store.CloseConnections() }()
	defer m.targetTest.stop()
	ctx = retry.WithUrgency(ctx, &m.urgency)
	for {
		var err error
		if move.ID == 0 {
			err = m.runMemberships(ctx, port)
		} else if err = m.followMove(ctx, move, port, metrics); err != nil {
			err = newFollowError(m.store.Location(), move, err)
		} else if move, err = m.findSealedMove(ctx); err != nil {
			err = fmt.Errorf("%s: %w", m.store.Location(), err)
		} else {
			continue
		}
		if sealed, isSealed := errors.AsType[*logformat.SealedError](err); isSealed && move.ID == 0 {
			move = cluster.Move{ID: sealed.Seal.MoveID, ClusterID: sealed.Seal.ClusterID, TargetURL: sealed.Seal.TargetURL}
			continue
		}
		if move.ID == 0 && !audit.IsPrefixLost(err) || !m.hasMovedBack(ctx) {
			return err
		}
		m.logger.Warn("the cluster has moved away and back unseen by this member, which opens it again", "store", m.store.Location().String())
		m.targetTest.stop()
		m.targetTest = targetTest{}
		if move, err = m.waitForStore(port.traceStoreRoute(ctx)); err != nil {
			return err
		}
	}
}

// hasMovedBack reports whether m.store holds another incarnation of the member's cluster.
func (m *member) hasMovedBack(ctx context.Context) bool {
	stored, err := cluster.Load(ctx, m.store)
	return err == nil && stored.ClusterID == m.identity.ClusterID && stored.GetIncarnation() != m.identity.GetIncarnation()
}

// runSealChecks returns a *logformat.SealedError if the log is sealed while the member does not see its end.
// The log reads a segment only under a pin, which a source that has become read-only refuses.
func (m *member) runSealChecks(ctx context.Context) error {
	for {
		if err := (scheduler.System{}).Sleep(ctx, sealCheckInterval); err != nil {
			return err
		}
		if g := m.current.Load(); g == nil || g.IsStoreReachable() {
			continue
		}
		if move := m.checkSeal(ctx); move.ID != 0 {
			m.listener.HoldConnections(followHoldTimeout)
			return &logformat.SealedError{Seal: logformat.Seal{ClusterID: move.ClusterID, MoveID: move.ID, TargetURL: move.TargetURL}}
		}
	}
}

// checkSeal is one attempt of findSealedMove. It returns the zero value unless the seal is certain.
func (m *member) checkSeal(ctx context.Context) cluster.Move {
	probeCtx, cancel := context.WithTimeout(ctx, sealCheckTimeout)
	defer cancel()
	if _, err := m.store.Get(probeCtx, cluster.MoveKey); err != nil {
		return cluster.Move{}
	}
	move, err := m.findSealedMove(ctx)
	if err != nil || move.ID == 0 || m.hasMovedBack(ctx) {
		return cluster.Move{}
	}
	return move
}

func (m *member) newRetryStore() retry.Store {
	return retry.Store{Scheduler: scheduler.System{}, Store: m.store, Clock: m.store, Logger: m.logger, Timeout: recordReadTimeout}
}

// readLog passes the log of m.store to read, which must not keep it.
func (m *member) readLog(ctx context.Context, read func(*logstore.Store) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	logStore := logstore.Open(ctx, m.newRetryStore(), m.identity, mirror.Options{OpenBucket: m.logBuckets.OpenBucket})
	if err := logStore.WaitForLogBuckets(ctx); err != nil {
		return err
	}
	return read(logStore)
}

// findSealedMove returns the move that has sealed m.store, or the zero value. It precedes any use
// of the data directory, which may be ahead of a sealed log, and would take that for a loss of entries.
func (m *member) findSealedMove(ctx context.Context) (cluster.Move, error) {
	move, err := cluster.LoadMove(ctx, m.store)
	for errors.Is(err, objectstore.ErrUnavailable) && ctx.Err() == nil {
		m.logger.Warn("waiting for the object store", "store", m.store.Location().String(), "error", err)
		move, err = cluster.LoadMove(ctx, m.store)
	}
	if err != nil || move.ClusterID != m.identity.ClusterID {
		return cluster.Move{}, err
	}
	var position uint64
	// A log that ends below what the move has copied was deleted with its seal, and would start a second history.
	hasCopiedLog := move.MinSealPosition <= 1
	err = m.readLog(ctx, func(logStore *logstore.Store) (err error) {
		if position, err = logStore.FindSeal(ctx, move); err != nil || position != 0 || hasCopiedLog {
			return err
		}
		return logStore.ScanPositions(ctx, move.MinSealPosition-1, logstore.MaxPosition, func(logstore.ObjectInfo) bool {
			hasCopiedLog = true
			return false
		})
	})
	if err != nil || position == 0 && hasCopiedLog {
		return cluster.Move{}, err
	}
	return move, nil
}

// followMove replaces m.store and m.identity with those of the move's target.
func (m *member) followMove(ctx context.Context, move cluster.Move, port *peerPort, metrics prometheus.Registerer) error {
	m.logger.Info("the log is sealed; following the cluster", "target", move.TargetURL)
	m.urgency.ActivateFor(followHoldTimeout)
	if m.openStore == nil {
		return errors.New("it has no StoreOpener")
	}
	target, err := m.openStore(ctx, move.TargetURL)
	if err != nil {
		return err
	}
	identity, err := m.waitForTarget(ctx, move, target, port)
	if err != nil {
		target.CloseConnections()
		return err
	}
	m.urgency.ActivateFor(followHoldTimeout) // The activation may have taken any time.
	metrics.Unregister(m.store.Collector())
	m.store.CloseConnections()
	m.store, m.identity, m.requestRates = target, identity, requestRates{}
	m.logger.Warn("the cluster has moved; change --store before the old prefix is deleted", "store", move.TargetURL, "seal_position", identity.Origin.SealPosition)
	if err := metrics.Register(target.Collector()); err != nil {
		return err
	}
	return m.confirmStoreDate(ctx)
}

// waitForTarget returns the identity of target once that is activated. It waits out an outage
// only after target has proved to be the move's, because the member's settings may never reach it.
func (m *member) waitForTarget(ctx context.Context, move cluster.Move, target objectstore.Backend, port *peerPort) (cluster.Identity, error) {
	identity, err := cluster.LoadMoveTarget(port.traceStoreRoute(ctx), target, move)
	if err != nil && !errors.Is(err, cluster.ErrAwaitingMove) {
		return cluster.Identity{}, err
	}
	m.startTargetTest(ctx, move, target)
	if err != nil {
		if identity, err = m.waitForActivation(ctx, move, target); err != nil {
			return cluster.Identity{}, err
		}
	}
	var object logstore.Object
	err = m.readLog(ctx, func(logStore *logstore.Store) (err error) {
		object, err = logStore.ReadEntry(ctx, identity.Origin.SealPosition)
		return err
	})
	if err == nil && !object.IsSealOf(move) {
		err = fmt.Errorf("the target's %s names %s of the source, which is not the move's seal", cluster.IdentityKey, logformat.FormatName(identity.Origin.SealPosition))
	}
	return identity, cmp.Or(err, objectstore.CheckClock(target), identity.Log.CheckStoreURL(target.Location()))
}

// targetTest is the self-test of the store to which the member has followed a move. It takes
// over a second on GCS, so it runs while the database opens. The zero value has passed.
type targetTest struct {
	group  sync.WaitGroup
	cancel context.CancelFunc
	// ended is closed once the checks have passed or group has ended, with err.
	ended chan struct{}
	err   error
}

// waitForResult does not wait for the deletion of the test's objects.
func (t *targetTest) waitForResult() error {
	if t.ended != nil {
		<-t.ended
	}
	return t.err
}

// stop ends the test, whose result no longer matters.
func (t *targetTest) stop() {
	if t.cancel != nil {
		t.cancel()
		t.group.Wait()
	}
}

func (m *member) startTargetTest(ctx context.Context, move cluster.Move, target objectstore.Backend) {
	m.targetTest.stop()
	ctx, cancel := context.WithCancel(ctx)
	m.targetTest = targetTest{cancel: cancel, ended: make(chan struct{})}
	test, source := &m.targetTest, m.store.Location()
	test.group.Go(func() {
		for hasPassed := false; ; {
			err := selftest.RunAndReport(ctx, target, func(err error) {
				if hasPassed = err == nil; hasPassed {
					close(test.ended)
				}
			})
			if hasPassed {
				return
			} else if ctx.Err() != nil || !errors.Is(err, objectstore.ErrUnavailable) {
				test.err = cmp.Or(ctx.Err(), newFollowError(source, move, err))
				close(test.ended)
				return
			}
			m.logger.Warn("repeating the self-test of the move's target", "error", err)
		}
	})
}

func newFollowError(source objectstore.Location, move cluster.Move, cause error) error {
	return fmt.Errorf("the cluster has moved from %s to %q, and this member cannot follow it "+
		"(restart it with that --store, and with the endpoint and credentials for it): %w", source, move.TargetURL, cause)
}

func (m *member) waitForActivation(ctx context.Context, move cluster.Move, target objectstore.Store) (cluster.Identity, error) {
	for interval, warnedAt := activationPollInterval, time.Now(); ; {
		identity, err := cluster.LoadMoveTarget(ctx, target, move)
		if !errors.Is(err, cluster.ErrAwaitingMove) && !errors.Is(err, objectstore.ErrUnavailable) {
			return identity, err
		}
		if time.Since(warnedAt) >= activationWarningInterval {
			interval, warnedAt = cutOverPollInterval, time.Now()
			m.logger.Error("the cluster serves nothing until its move has finished", "target", move.TargetURL, "error", err)
		}
		if err := (scheduler.System{}).Sleep(ctx, interval); err != nil {
			return cluster.Identity{}, err
		}
	}
}
