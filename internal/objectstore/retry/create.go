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
		return err
	})
	return isCreated, err
}
