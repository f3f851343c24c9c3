package logstore

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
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

// identityChecker reads cluster.json to learn whether the prefix still belongs to the cluster. A deleted prefix
// accepts every claim, and in a prefix that was initialised again, the collector would delete another cluster's objects.
//
// A check counts from the time at which it was sent. confirmedAt never decreases, and failure is set at most once.
type identityChecker struct {
	store     objectstore.Store
	scheduler scheduler.Scheduler
	clusterID uint64
	// failed opens once failure is set.
	failed scheduler.Latch

	mutex sync.Mutex
	// confirmedAt is when the last successful check was sent, and startedAt the last background one.
	confirmedAt, startedAt time.Duration
	// recentLatencies are those of the last answered checks. The lower one is the usual latency, so one outlier delays no hedge.
	recentLatencies [2]time.Duration
	// answered opens at the next answer to a check.
	answered scheduler.Latch
	failure  error
}

func newIdentityChecker(tasks scheduler.Scheduler, store objectstore.Store, clusterID uint64) *identityChecker {
	expiredTime := tasks.Now() - 2*identityCheckLifetime
	return &identityChecker{
		store: store, scheduler: tasks, clusterID: clusterID,
		failed: tasks.NewLatch(), answered: tasks.NewLatch(), confirmedAt: expiredTime, startedAt: expiredTime,
	}
}

// checkIdentity makes one attempt. It returns nil if the store has answered,
// after which getFailure has the result.
func (c *identityChecker) checkIdentity(ctx context.Context) error {
	sentAt, evidence := c.scheduler.Now(), ""
	var stored struct {
		ClusterID uint64 `json:"cluster_id,string"`
	}
	switch object, err := c.store.Get(ctx, cluster.IdentityKey); {
	case errors.Is(err, objectstore.ErrNotFound):
		evidence = fmt.Sprintf("is missing, so the prefix of cluster %x was deleted or has expired", c.clusterID)
	case err != nil:
		return err
	case json.Unmarshal(object, &stored) == nil && stored.ClusterID != c.clusterID:
		evidence = fmt.Sprintf("names cluster %x instead of %x, so the prefix was initialised again", stored.ClusterID, c.clusterID)
	}
	if evidence != "" {
		c.setFailure(&objectstore.ContradictionError{Key: cluster.IdentityKey, Evidence: evidence})
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.confirmedAt = max(c.confirmedAt, sentAt)
	c.recentLatencies = [2]time.Duration{c.recentLatencies[1], c.scheduler.Now() - sentAt}
	c.answered.Open()
	c.answered = c.scheduler.NewLatch()
	return nil
}

func (c *identityChecker) setFailure(failure *objectstore.ContradictionError) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.failure == nil {
		c.failure = failure
		c.failed.Open()
	}
}

func (c *identityChecker) getFailure() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.failure
}

// confirmIdentity precedes a mutation of background work.
func (c *identityChecker) confirmIdentity(ctx context.Context) error {
	c.mutex.Lock()
	isDue := c.scheduler.Now()-c.confirmedAt >= identityCheckLifetime
	c.mutex.Unlock()
	if !isDue {
		// Otherwise each of many concurrent mutations would send its own check at the expiry.
		c.startCheck(c.scheduler.Now() - identityCheckInterval)
	} else if err := c.checkIdentity(ctx); err != nil {
		return err
	}
	return c.getFailure()
}

// startCheck starts a check, unless one was sent at or after since.
func (c *identityChecker) startCheck(since time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if max(c.confirmedAt, c.startedAt) >= since {
		return
	}
	c.startedAt = c.scheduler.Now()
	c.scheduler.Go(func() {
		ctx, cancel := c.scheduler.WithTimeout(context.Background(), identityCheckTimeout)
		defer cancel()
		_ = c.checkIdentity(ctx) // An error is no evidence, and waitForCheck repeats the check.
	})
}

// waitForCheck returns nil once a check that was sent at or after since has succeeded.
func (c *identityChecker) waitForCheck(ctx context.Context, since time.Duration) error {
	c.startCheck(since)
	for startTime := c.scheduler.Now(); ; {
		c.mutex.Lock()
		isConfirmed, failure, answered := c.confirmedAt >= since, c.failure, c.answered
		usualLatency := min(c.recentLatencies[0], c.recentLatencies[1])
		c.mutex.Unlock()
		if isConfirmed || failure != nil {
			return failure
		}
		if err := ctx.Err(); err != nil {
			return fmt.Errorf("read %s: %w", cluster.IdentityKey, err)
		}
		now := c.scheduler.Now()
		hedgeDelay := min(max((now-startTime)/2, minIdentityHedgeDelay, usualLatency*5/4), identityCheckInterval)
		c.startCheck(now - hedgeDelay)
		waitContext, cancel := c.scheduler.WithTimeout(ctx, hedgeDelay/2)
		_ = answered.Wait(waitContext) // The next iteration checks ctx.
		cancel()
	}
}

// waitForRecentCheck repeats the check early, so that a busy member does not wait.
func (c *identityChecker) waitForRecentCheck(ctx context.Context) error {
	now := c.scheduler.Now()
	c.startCheck(now - identityCheckInterval)
	return c.waitForCheck(ctx, now-identityCheckLifetime)
}

// CheckIdentity reads cluster.json, and returns an *objectstore.ContradictionError if the prefix no longer belongs to the cluster.
func (s *Store) CheckIdentity(ctx context.Context) error {
	if err := s.bucket.Do(ctx, cluster.IdentityKey, s.identity.checkIdentity); err != nil {
		return err
	}
	return s.GetIdentityFailure()
}

// WaitForIdentity is CheckIdentity with hedged requests. It shares any check that was sent at or after since.
func (s *Store) WaitForIdentity(ctx context.Context, since time.Duration) error {
	return s.identity.waitForCheck(ctx, since)
}

// GetIdentityFailure returns the contradiction that any check has found, or nil. It sends no request.
func (s *Store) GetIdentityFailure() error { return s.identity.getFailure() }

// WaitForIdentityFailure returns the result of GetIdentityFailure once there is one. It sends no request.
func (s *Store) WaitForIdentityFailure(ctx context.Context) error {
	if err := s.identity.failed.Wait(ctx); err != nil {
		return err
	}
	return s.GetIdentityFailure()
}

// GuardMutations wraps a store of the cluster's other objects, so that each mutation follows a recent identity check.
func (s *Store) GuardMutations(store objectstore.Store) objectstore.Store {
	return guardedStore{Store: store, identity: s.identity}
}

func (s *Store) getGuardedBucket(timeout time.Duration) retry.Store {
	bucket := s.bucket
	bucket.Store, bucket.Timeout = s.GuardMutations(bucket.Store), timeout
	return bucket
}

type guardedStore struct {
	objectstore.Store
	identity *identityChecker
}

func (g guardedStore) Create(ctx context.Context, key string, body []byte) error {
	if err := g.identity.confirmIdentity(ctx); err != nil {
		return err
	}
	return g.Store.Create(ctx, key, body)
}

func (g guardedStore) Put(ctx context.Context, key string, body []byte) error {
	if err := g.identity.confirmIdentity(ctx); err != nil {
		return err
	}
	return g.Store.Put(ctx, key, body)
}

func (g guardedStore) Copy(ctx context.Context, sourceKey, targetKey string) ([]byte, error) {
	if err := g.identity.confirmIdentity(ctx); err != nil {
		return nil, err
	}
	return g.Store.Copy(ctx, sourceKey, targetKey)
}

func (g guardedStore) Delete(ctx context.Context, keys ...string) error {
	if err := g.identity.confirmIdentity(ctx); err != nil {
		return err
	}
	return g.Store.Delete(ctx, keys...)
}
