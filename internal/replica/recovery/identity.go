package recovery

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/state"
)

const (
	// identityCheckInterval is the age at which an entry that was read repeats the check.
	identityCheckInterval = time.Second
	// identityCheckLifetime is the age at which an entry also waits for the result.
	// A busy member never reaches it. journal/contradictions.md has the alternatives.
	identityCheckLifetime = 1500 * time.Millisecond
	// identityCheckTimeout only frees the connection, because a slow check is hedged.
	identityCheckTimeout  = 15 * time.Second
	minIdentityHedgeDelay = 100 * time.Millisecond
)

// identityGuard is a store that stops mutations once the prefix no longer belongs
// to the member's cluster. A deleted prefix accepts every claim, and in a prefix
// that was initialised again, the collector would delete another cluster's objects.
type identityGuard struct {
	objectstore.Store
	scheduler scheduler.Scheduler
	clusterID uint64
	// failed is notified once failure is set.
	failed scheduler.Signal

	mutex sync.Mutex
	// confirmedAt is when the last successful check was sent, and startedAt the last background one.
	confirmedAt, startedAt time.Duration
	// recentLatencies are those of the last answered checks. The lower one is the usual latency, so one outlier delays no hedge.
	recentLatencies [2]time.Duration
	// answered opens at the next answer to a check.
	answered scheduler.Latch
	failure  error
}

func newIdentityGuard(config Config) *identityGuard {
	expiredTime := config.Scheduler.Now() - 2*identityCheckLifetime
	return &identityGuard{
		Store: config.Store, scheduler: config.Scheduler, clusterID: config.Identity.ClusterID,
		failed: config.Scheduler.NewSignal(), answered: config.Scheduler.NewLatch(), confirmedAt: expiredTime, startedAt: expiredTime,
	}
}

// checkIdentity makes one attempt. It returns nil if the store has answered,
// after which getFailure has the result.
func (g *identityGuard) checkIdentity(ctx context.Context) error {
	sentAt, evidence := g.scheduler.Now(), ""
	var stored struct {
		ClusterID uint64 `json:"cluster_id,string"`
	}
	switch object, err := g.Get(ctx, cluster.IdentityKey); {
	case errors.Is(err, objectstore.ErrNotFound):
		evidence = fmt.Sprintf("is missing, so the prefix of cluster %x was deleted or has expired", g.clusterID)
	case err != nil:
		return err
	case json.Unmarshal(object, &stored) == nil && stored.ClusterID != g.clusterID:
		evidence = fmt.Sprintf("names cluster %x instead of %x, so the prefix was initialised again", stored.ClusterID, g.clusterID)
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.confirmedAt = max(g.confirmedAt, sentAt); evidence != "" && g.failure == nil {
		g.failure = &objectstore.ContradictionError{Key: cluster.IdentityKey, Evidence: evidence}
		g.failed.Notify()
	}
	g.recentLatencies = [2]time.Duration{g.recentLatencies[1], g.scheduler.Now() - sentAt}
	g.answered.Open()
	g.answered = g.scheduler.NewLatch()
	return nil
}

func (g *identityGuard) getFailure() error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.failure
}

// run returns the failure that a mutation finds.
func (g *identityGuard) run(ctx context.Context) error {
	if err := g.failed.Wait(ctx, scheduler.NoTimeout); err != nil {
		return err
	}
	return g.getFailure()
}

// confirmIdentity precedes a mutation of background work.
func (g *identityGuard) confirmIdentity(ctx context.Context) error {
	g.mutex.Lock()
	isDue := g.scheduler.Now()-g.confirmedAt >= identityCheckLifetime
	g.mutex.Unlock()
	if isDue {
		if err := g.checkIdentity(ctx); err != nil {
			return err
		}
	}
	return g.getFailure()
}

// startCheck starts a check, unless one was sent at or after since.
func (g *identityGuard) startCheck(since time.Duration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if max(g.confirmedAt, g.startedAt) >= since {
		return
	}
	g.startedAt = g.scheduler.Now()
	g.scheduler.Go(func() {
		ctx, cancel := g.scheduler.WithTimeout(context.Background(), identityCheckTimeout)
		defer cancel()
		_ = g.checkIdentity(ctx) // An error is no evidence, and waitForCheck repeats the check.
	})
}

// waitForCheck returns nil once a check that was sent at or after since has succeeded.
func (g *identityGuard) waitForCheck(ctx context.Context, since time.Duration) error {
	g.startCheck(since)
	for startTime := g.scheduler.Now(); ; {
		g.mutex.Lock()
		isConfirmed, failure, answered := g.confirmedAt >= since, g.failure, g.answered
		usualLatency := min(g.recentLatencies[0], g.recentLatencies[1])
		g.mutex.Unlock()
		if isConfirmed || failure != nil {
			return failure
		}
		if err := ctx.Err(); err != nil {
			return fmt.Errorf("read %s: %w", cluster.IdentityKey, err)
		}
		now := g.scheduler.Now()
		hedgeDelay := min(max((now-startTime)/2, minIdentityHedgeDelay, usualLatency*5/4), identityCheckInterval)
		g.startCheck(now - hedgeDelay)
		waitContext, cancel := g.scheduler.WithTimeout(ctx, hedgeDelay/2)
		_ = answered.Wait(waitContext) // The next iteration checks ctx.
		cancel()
	}
}

func (g *identityGuard) Create(ctx context.Context, key string, body []byte) error {
	if err := g.confirmIdentity(ctx); err != nil {
		return err
	}
	return g.Store.Create(ctx, key, body)
}

func (g *identityGuard) Put(ctx context.Context, key string, body []byte) error {
	if err := g.confirmIdentity(ctx); err != nil {
		return err
	}
	return g.Store.Put(ctx, key, body)
}

func (g *identityGuard) Delete(ctx context.Context, keys ...string) error {
	if err := g.confirmIdentity(ctx); err != nil {
		return err
	}
	return g.Store.Delete(ctx, keys...)
}

// logStore is the store of the log. It confirms an entry, whether won or read, only
// after a recent check. Peers pass on only entries that they have confirmed in this way.
type logStore struct {
	*identityGuard
	// hasReadFailed is set by each GET whose error satisfies objectstore.MayBeUnreadable.
	hasReadFailed *atomic.Bool
}

// Create sends a check beside each claim, and so after the start of every write in it,
// without another round trip. The entry may thus become a stray in another cluster's log.
func (s logStore) Create(ctx context.Context, key string, body []byte) error {
	if !strings.HasPrefix(key, logformat.KeyPrefix) {
		return s.identityGuard.Create(ctx, key, body)
	}
	if err := s.getFailure(); err != nil {
		return err
	}
	sentAt := s.scheduler.Now()
	s.startCheck(sentAt)
	if err := s.Store.Create(ctx, key, body); err != nil {
		return err
	}
	return s.waitForCheck(ctx, sentAt)
}

func (s logStore) Get(ctx context.Context, key string) ([]byte, error) {
	object, err := s.Store.Get(ctx, key)
	s.noteReadResult(err)
	if err != nil {
		return nil, err
	}
	return object, s.waitForRecentCheck(ctx)
}

func (s logStore) GetPrefix(ctx context.Context, key string, maxBytes int) ([]byte, error) {
	prefix, err := s.Store.GetPrefix(ctx, key, maxBytes)
	s.noteReadResult(err)
	if err != nil {
		return nil, err
	}
	return prefix, s.waitForRecentCheck(ctx)
}

func (s logStore) noteReadResult(err error) {
	if objectstore.MayBeUnreadable(err) {
		s.hasReadFailed.Store(true)
	}
}

// waitForRecentCheck repeats the check early, so that a busy member does not wait.
func (s logStore) waitForRecentCheck(ctx context.Context) error {
	now := s.scheduler.Now()
	s.startCheck(now - identityCheckInterval)
	return s.waitForCheck(ctx, now-identityCheckLifetime)
}

// WaitForIdentity implements log.Config.WaitForIdentity.
func (m *Manager) WaitForIdentity(ctx context.Context, since time.Duration) error {
	return m.guard.waitForCheck(ctx, since)
}

// CheckIdentity returns a contradiction if the prefix no longer belongs to this cluster.
func (m *Manager) CheckIdentity(ctx context.Context) error {
	if err := m.store.Do(ctx, cluster.IdentityKey, m.guard.checkIdentity); err != nil {
		return err
	}
	return m.guard.getFailure()
}

// IsPrefixLost reports whether err says that the prefix no longer belongs to the member's cluster.
func IsPrefixLost(err error) bool {
	contradiction, isContradiction := errors.AsType[*objectstore.ContradictionError](err)
	return isContradiction && contradiction.Key == cluster.IdentityKey || errors.Is(err, state.ErrWrongCluster)
}
