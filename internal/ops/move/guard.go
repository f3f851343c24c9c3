package move

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
)

// An operator may abandon a move while its command still runs, or is paused, and give its prefixes to another cluster or move.
// So each mutation of them follows a recent check that they are still this move's.

const (
	guardInterval = time.Second
	// guardLifetime counts from when a check was sent.
	guardLifetime = 3 * time.Second
)

var errLogStoreLost = errors.New("log store was emptied, or given to another cluster, during the move " +
	"(delete the target, this move's log stores and any " + cluster.MoveKey + " of the source, and begin again)")

// guardGroup is the guards of one call of runGuarded.
type guardGroup struct{ cancel context.CancelCauseFunc }

// runGuarded calls run. Mutations are retried until their context ends, so the loss of a guarded prefix ends it.
func runGuarded(ctx context.Context, run func(context.Context, *guardGroup) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	err := run(ctx, &guardGroup{cancel})
	if cause := context.Cause(ctx); err != nil && isPrefixLost(cause) {
		return cause
	}
	return err
}

func isPrefixLost(err error) bool {
	return errors.Is(err, cluster.ErrReservationLost) || errors.Is(err, errLogStoreLost)
}

// guardStore returns store with guarded mutations. It repeats check, which makes one attempt, until ctx ends.
func (g *guardGroup) guardStore(ctx context.Context, store retry.Store, check func(context.Context) error) retry.Store {
	guarded := &guardedStore{Store: store.Store, renewed: make(chan struct{})}
	go func(store retry.Store) {
		for ctx.Err() == nil {
			_ = store.Do(ctx, cluster.IdentityKey, func(ctx context.Context) error { // It fails only once ctx has ended.
				sentAt := time.Now()
				err := check(ctx)
				if err == nil {
					guarded.renewCheck(sentAt)
				} else if isPrefixLost(err) {
					g.cancel(err)
				}
				return err
			})
			_ = store.Scheduler.Sleep(ctx, guardInterval)
		}
	}(store)
	store.Store = guarded
	return store
}

type guardedStore struct {
	objectstore.Store

	mutex sync.Mutex
	// checkedAt is when the last successful check was sent. renewed is closed at the next one.
	checkedAt time.Time
	renewed   chan struct{}
}

func (s *guardedStore) renewCheck(sentAt time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	close(s.renewed)
	s.checkedAt, s.renewed = sentAt, make(chan struct{})
}

// sendAfterCheck calls send once a check has succeeded that was sent at most guardLifetime before this call.
func (s *guardedStore) sendAfterCheck(ctx context.Context, send func() error) error {
	for minCheckTime := time.Now().Add(-guardLifetime); ; {
		s.mutex.Lock()
		checkedAt, renewed := s.checkedAt, s.renewed
		s.mutex.Unlock()
		if checkedAt.After(minCheckTime) {
			return send()
		}
		select {
		case <-renewed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (s *guardedStore) Create(ctx context.Context, key string, body []byte) error {
	return s.sendAfterCheck(ctx, func() error { return s.Store.Create(ctx, key, body) })
}

func (s *guardedStore) Put(ctx context.Context, key string, body []byte) error {
	return s.sendAfterCheck(ctx, func() error { return s.Store.Put(ctx, key, body) })
}

func (s *guardedStore) Delete(ctx context.Context, keys ...string) error {
	return s.sendAfterCheck(ctx, func() error { return s.Store.Delete(ctx, keys...) })
}
