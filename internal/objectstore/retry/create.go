package retry

import (
	"context"
	"errors"

	"github.com/nilvane/tailrace/internal/objectstore"
)

// CreateIfVacant returns once key is occupied. If isCreated is false, the object may still be that of an earlier attempt of this call.
func (s Store) CreateIfVacant(ctx context.Context, key string, body []byte) (isCreated bool, err error) {
	err = s.Do(ctx, key, func(ctx context.Context) error {
		err := s.Store.Create(ctx, key, body)
		if isCreated = err == nil; errors.Is(err, objectstore.ErrExists) {
			return nil
		}
		// GCS and R2 report a conflict for a second after the key was created.
		if errors.Is(err, objectstore.ErrConflict) {
			if _, readErr := s.Store.GetPrefix(ctx, key, 1); readErr == nil {
				return nil
			}
		}
		return err
	})
	return isCreated, err
}
