package migrate

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/replica/checkpoint"
)

var (
	errDeletionPending = errors.New("a DELETE without a response may still take effect, so the prefix stays reserved")
	errManifestSent    = errors.New("a late DELETE of its manifest could damage the next cluster, so the prefix stays reserved")
)

// reservedStore is the store of a loader. Each attempt of a mutation first checks the reservation.
//
// A request can still take effect long after its check, when the prefix may hold another cluster.
// So a loader also never overwrites, and has keyTag in the keys of its chunks.
type reservedStore struct {
	objectstore.Store
	reservation cluster.Reservation
	// keyTag is in the keys that no other cluster uses.
	keyTag string
	// cancel ends the current runGuarded.
	cancel context.CancelCauseFunc

	mutex sync.Mutex
	// createdKeys are those that may hold an object of this loader.
	createdKeys map[string]bool
	// hasPendingDeletion is set once the DELETE of a key without keyTag has had an unknown outcome.
	hasPendingDeletion bool
}

func reserveStore(ctx context.Context, options Options, policy cluster.StartPolicy) (*reservedStore, error) {
	keyTag := fmt.Sprintf("%016x-", options.Identity.ClusterID)
	reservation, err := cluster.ReservePrefix(ctx, options.Store, options.Identity.ClusterID, policy)
	return &reservedStore{Store: options.Store, reservation: reservation, keyTag: keyTag, createdKeys: map[string]bool{}}, err
}

// runGuarded encloses all mutations. They are retried until their context ends, so the loss of the reservation ends it.
func (s *reservedStore) runGuarded(ctx context.Context, mutate func(ctx context.Context) error) error {
	ctx, s.cancel = context.WithCancelCause(ctx)
	defer s.cancel(nil)
	err := mutate(ctx)
	if cause := context.Cause(ctx); errors.Is(cause, cluster.ErrReservationLost) {
		return cause
	}
	return err
}

func (s *reservedStore) checkOwnership(ctx context.Context) error {
	err := s.reservation.CheckOwnership(ctx)
	if errors.Is(err, cluster.ErrReservationLost) {
		s.cancel(err)
	}
	return err
}

// Put keeps an existing object.
func (s *reservedStore) Put(ctx context.Context, key string, body []byte) error {
	if err := s.Create(ctx, key, body); !errors.Is(err, objectstore.ErrExists) {
		return err
	}
	return nil
}

func (s *reservedStore) Create(ctx context.Context, key string, body []byte) error {
	if err := s.checkOwnership(ctx); err != nil {
		return err
	}
	s.mutex.Lock()
	s.createdKeys[key] = true
	s.mutex.Unlock()
	return s.Store.Create(ctx, key, body)
}

func (s *reservedStore) Delete(ctx context.Context, keys ...string) error {
	if err := s.checkOwnership(ctx); err != nil {
		return err
	}
	err := s.Store.Delete(ctx, keys...)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, key := range keys {
		if err == nil {
			delete(s.createdKeys, key)
		} else if s.isSharedKey(key) {
			s.hasPendingDeletion = true
		}
	}
	return err
}

// isSharedKey reports whether the prefix's next cluster may use key too.
func (s *reservedStore) isSharedKey(key string) bool {
	return !strings.Contains(key, s.keyTag)
}

func (s *reservedStore) activatePrefix(ctx context.Context, options Options) error {
	identity := options.Identity
	identity.IsSeeded = true
	// The markers come last, because a failed load could not remove them safely.
	var err error
	if identity.Log, err = cluster.CreateLogLayout(ctx, options.Store, options.LogStores, identity.ClusterID); err != nil {
		return err
	}
	err = s.reservation.Activate(ctx, identity)
	if err != nil && !errors.Is(err, cluster.ErrReservationLost) {
		return fmt.Errorf("activate the prefix, with an unknown outcome (the cluster is complete if `tailrace status` shows cluster %x): %w", identity.ClusterID, err)
	}
	return err
}

// deleteObjects deletes what the loader has created, even if ctx has ended. The reservation goes last.
// No other mutation may be under way.
func (s *reservedStore) deleteObjects(ctx context.Context, options Options) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanUpTimeout)
	defer cancel()
	err := s.runGuarded(ctx, func(ctx context.Context) error {
		store, keys := options.newRetryingStore(s), slices.Sorted(maps.Keys(s.createdKeys))
		if slices.ContainsFunc(keys, checkpoint.IsSeedManifestKey) {
			return errManifestSent
		}
		if err := store.Delete(ctx, keys...); err != nil {
			return err
		}
		if s.hasPendingDeletion {
			return errDeletionPending
		}
		// A repeated attempt finds the reservation gone if the first one has taken effect.
		return store.Do(ctx, cluster.ReservationKey, func(ctx context.Context) error {
			switch err := s.reservation.CheckOwnership(ctx); {
			case errors.Is(err, cluster.ErrReservationLost):
				return nil
			case err != nil:
				return err
			}
			return s.Store.Delete(ctx, cluster.ReservationKey)
		})
	})
	if err != nil {
		return fmt.Errorf("delete the objects of the unfinished import (use another prefix for the next one): %w", err)
	}
	return nil
}
