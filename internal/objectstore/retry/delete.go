package retry

import (
	"context"
	"errors"
	"slices"

	"github.com/nilvane/tailrace/internal/objectstore"
)

const (
	// maxDeleteRefusals consecutive refusals take about a second.
	maxDeleteRefusals = 5
	// keysPerBoundedDelete lets a request fit in BoundedAttemptTimeout.
	keysPerBoundedDelete = 100
)

// deletion holds the keys that may still exist.
type deletion struct {
	store objectstore.Store
	keys  []string
}

// attemptDelete makes one attempt, and drops the keys that a failure does not concern.
func (d *deletion) attemptDelete(ctx context.Context) error {
	err := d.store.Delete(ctx, d.keys...)
	if partial, isPartial := errors.AsType[*objectstore.PartialDeleteError](err); isPartial {
		d.keys = partial.FailedKeys
	} else if err == nil {
		d.keys = nil
	}
	return err
}

// Delete removes the keys, in requests that each have their own timeout. It repeats only the keys that failed.
func (s Store) Delete(ctx context.Context, keys ...string) error {
	for page := range slices.Chunk(keys, keysPerRequest) {
		if err := s.Do(ctx, page[0], (&deletion{s.Store, page}).attemptDelete); err != nil {
			return err
		}
	}
	return nil
}

// DeleteBounded is Store.Delete under DoBounded.
func DeleteBounded(ctx context.Context, store objectstore.Store, keys ...string) error {
	for page := range slices.Chunk(keys, keysPerBoundedDelete) {
		if err := DoBounded(ctx, (&deletion{store, page}).attemptDelete); err != nil {
			return err
		}
	}
	return nil
}

// DeleteGarbage is Delete for objects that a later listing finds again. It skips, with a warning, the keys that the store
// keeps refusing while it accepts another deletion, so that a locked or damaged object does not keep all others.
// Unless it is nil, repair is called once for each page's keys that keep failing with objectstore.ErrInternal.
func (s Store) DeleteGarbage(ctx context.Context, keys []string, repair func(ctx context.Context, keys []string)) error {
	for page := range slices.Chunk(keys, keysPerRequest) {
		d := &deletion{s.Store, page}
		refusal, err := s.deleteUntilRefused(ctx, d)
		if repair != nil && errors.Is(refusal, objectstore.ErrInternal) {
			repair(ctx, d.keys)
			refusal, err = s.deleteUntilRefused(ctx, d)
		}
		for refusal != nil && !s.probeDeletion(ctx) {
			refusal, err = s.deleteUntilRefused(ctx, d)
		}
		if err != nil {
			return err
		} else if refusal != nil {
			s.Logger.Warn("skipping objects that the store refuses to delete, until the next sweep", "key", d.keys[0], "key_count", len(d.keys), "error", refusal)
		}
	}
	return nil
}

// deleteUntilRefused returns the last of maxDeleteRefusals errors that are answers of the store, if no key was deleted between them.
func (s Store) deleteUntilRefused(ctx context.Context, d *deletion) (refusal, err error) {
	refusalCount := 0
	err = s.Do(ctx, d.keys[0], func(ctx context.Context) error {
		keyCount := len(d.keys)
		err := d.attemptDelete(ctx)
		if len(d.keys) < keyCount {
			refusalCount = 0
		}
		if errors.Is(err, objectstore.ErrInternal) || errors.Is(err, objectstore.ErrAccessDenied) || errors.Is(err, objectstore.ErrRejected) {
			if refusalCount++; refusalCount == maxDeleteRefusals {
				refusal, err = err, nil
			}
		}
		return err
	})
	return refusal, err
}

// probeDeletion tells the refusal of some objects from an outage or a missing permission.
func (s Store) probeDeletion(ctx context.Context) bool {
	ctx, cancel := s.Scheduler.WithTimeout(ctx, probeTimeout)
	defer cancel()
	return s.Store.Delete(ctx, objectstore.FormatSelfTestKey(probeKey)) == nil
}
