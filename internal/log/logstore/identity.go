package logstore

import (
	"cmp"
	"context"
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
	// maxRequestDuration is the duration from which a request may have spanned a move and the reuse of the prefix, in a partition or a pause.
	maxRequestDuration = 3 * time.Second
	// identityCheckTimeout only frees the connection, because a slow check is hedged.
	identityCheckTimeout  = 15 * time.Second
	minIdentityHedgeDelay = 100 * time.Millisecond
)

// identityChecker reads cluster.json to learn whether the prefix is still the incarnation that the process opened. A deleted
// prefix accepts every claim. One that is used again has another cluster's objects, or this cluster's log in other buckets.
//
// A check counts from the time at which it was sent. confirmedAt never decreases, and failure is set at most once.
type identityChecker struct {
	store       objectstore.Store
	clock       objectstore.Clock
	scheduler   scheduler.Scheduler
	incarnation cluster.Incarnation
	// failed opens once failure is set.
	failed scheduler.Latch

	mutex sync.Mutex
	// confirmedAt is when the last successful check was sent, and startedAt the last background one.
	confirmedAt, startedAt time.Duration
	// recentLatencies are those of the last answered checks. The lower one is the usual latency, so one outlier delays no hedge.
	recentLatencies [2]time.Duration
	// The store's date had jumped dateJumpCount times at jumpedAt.
	dateJumpCount uint64
	jumpedAt      time.Duration
	// malformedCount consecutive responses were not valid JSON.
	malformedCount int
	// answered opens at the next answer to a check.
	answered scheduler.Latch
	failure  error
}

func newIdentityChecker(bucket retry.Store, incarnation cluster.Incarnation) *identityChecker {
	tasks := bucket.Scheduler
	expiredTime := tasks.Now() - 2*identityCheckLifetime
	return &identityChecker{
		store: bucket.Store, clock: bucket.Clock, scheduler: tasks, incarnation: incarnation,
		failed: tasks.NewLatch(), answered: tasks.NewLatch(), confirmedAt: expiredTime, startedAt: expiredTime, jumpedAt: expiredTime,
	}
}

// checkIdentity makes one attempt. It returns nil if the store has answered,
// after which getFailure has the result.
func (c *identityChecker) checkIdentity(ctx context.Context) error {
	sentAt := c.scheduler.Now()
	var mismatch error
	switch body, err := c.store.Get(ctx, cluster.IdentityKey); {
	case errors.Is(err, objectstore.ErrNotFound):
		mismatch = fmt.Errorf("is missing, so the prefix of cluster %x was deleted or has expired", c.incarnation.ClusterID)
	case err != nil:
		return err
	default:
		mismatch = c.incarnation.CheckObject(body)
	}
	if c.mayBeDamagedInTransit(mismatch) {
		return fmt.Errorf("%s %w", cluster.IdentityKey, mismatch)
	}
	if mismatch != nil {
		c.setFailure(&objectstore.ContradictionError{Key: cluster.IdentityKey, Evidence: mismatch.Error()})
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.confirmedAt = max(c.confirmedAt, sentAt)
	c.recentLatencies = [2]time.Duration{c.recentLatencies[1], c.scheduler.Now() - sentAt}
	c.answered.Open()
	c.answered = c.scheduler.NewLatch()
	return nil
}

// mayBeDamagedInTransit takes the result of each comparison, and reports whether it is too early to count as evidence.
func (c *identityChecker) mayBeDamagedInTransit(mismatch error) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !errors.Is(mismatch, cluster.ErrMalformedIdentity) {
		c.malformedCount = 0
		return false
	}
	c.malformedCount++
	return c.malformedCount < MaxDecodeFailures
}

// getDateJumpTime returns when the last jump of the store's date was noticed. Earlier checks count
// for nothing, because the machine may have been suspended, which the scheduler's clock omits.
func (c *identityChecker) getDateJumpTime() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if count := c.clock.CountDateJumps(); count != c.dateJumpCount {
		c.dateJumpCount, c.jumpedAt = count, c.scheduler.Now()
	}
	return c.jumpedAt
}

func (c *identityChecker) isConfirmedWithin(age time.Duration) bool {
	jumpedAt := c.getDateJumpTime()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.confirmedAt >= jumpedAt && c.scheduler.Now()-c.confirmedAt < age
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
	if c.isConfirmedWithin(identityCheckLifetime) {
		// Otherwise each of many concurrent mutations would send its own check at the expiry.
		c.startCheck(c.scheduler.Now() - identityCheckInterval)
		return c.getFailure()
	}
	err := c.checkIdentity(ctx)
	if err == nil && !c.isConfirmedWithin(maxRequestDuration) {
		err = c.checkIdentity(ctx) // The response may predate a pause.
	}
	return cmp.Or(err, c.getFailure())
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
	since = max(since, c.getDateJumpTime())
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

// CheckIdentity reads cluster.json, and returns an *objectstore.ContradictionError if the prefix is no longer the incarnation that was opened.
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
	return guardedStore{Store: store, confirmIdentity: s.identity.confirmIdentity}
}

// GuardRareMutations is GuardMutations for a caller that outlives a Store. Each mutation has a check of its own, so no failure is permanent.
func GuardRareMutations(bucket retry.Store, identity cluster.Identity) objectstore.Store {
	return guardedStore{Store: bucket.Store, confirmIdentity: func(ctx context.Context) error {
		checker := newIdentityChecker(bucket, identity.GetIncarnation())
		return checker.confirmIdentity(ctx)
	}}
}

func (s *Store) getGuardedBucket(timeout time.Duration) retry.Store {
	bucket := s.bucket
	bucket.Store, bucket.Timeout = s.GuardMutations(bucket.Store), timeout
	return bucket
}

type guardedStore struct {
	objectstore.Store
	confirmIdentity func(context.Context) error
}

func (g guardedStore) Create(ctx context.Context, key string, body []byte) error {
	if err := g.confirmIdentity(ctx); err != nil {
		return err
	}
	return g.Store.Create(ctx, key, body)
}

func (g guardedStore) Put(ctx context.Context, key string, body []byte) error {
	if err := g.confirmIdentity(ctx); err != nil {
		return err
	}
	return g.Store.Put(ctx, key, body)
}

func (g guardedStore) Copy(ctx context.Context, sourceKey, targetKey string, sourceDigest []byte) ([]byte, error) {
	if err := g.confirmIdentity(ctx); err != nil {
		return nil, err
	}
	return g.Store.Copy(ctx, sourceKey, targetKey, sourceDigest)
}

func (g guardedStore) Delete(ctx context.Context, keys ...string) error {
	if err := g.confirmIdentity(ctx); err != nil {
		return err
	}
	return g.Store.Delete(ctx, keys...)
}
