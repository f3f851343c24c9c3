package retry

import (
	"context"
	"errors"

	"github.com/nilvane/tailrace/internal/objectstore"
)

// CreateIfVacant returns once key is occupied. If isCreated is false, the object may still be that of an earlier attempt of this call.
func (s Store) CreateIfVacant(ctx context.Context, key string, body []byte) (isCreated bool, err error) {
	err = s.Do(ctx, key, s.newCreateAttempt(key, body, &isCreated))
	return isCreated, err
}

// CreateUnlessFull is CreateIfVacant, except that it returns objectstore.ErrFull instead of waiting for space.
func (s Store) CreateUnlessFull(ctx context.Context, key string, body []byte) (isCreated bool, err error) {
	err = doUntilError(ctx, key, objectstore.ErrFull, s.Do, s.newCreateAttempt(key, body, &isCreated))
	return isCreated, err
}

func (s Store) newCreateAttempt(key string, body []byte, isCreated *bool) func(context.Context) error {
	return func(ctx context.Context) error {
		err := s.Store.Create(ctx, key, body)
		if *isCreated = err == nil; errors.Is(err, objectstore.ErrExists) {
			return nil
		}
		// GCS and R2 report a conflict for a second after the key was created.
		if errors.Is(err, objectstore.ErrConflict) {
			if _, readErr := s.Store.GetPrefix(ctx, key, 1); readErr == nil {
				return nil
			}
		}
		return err
	}
}
