package selftest

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"

	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
)

// ErrNoConditionalReplace reports a store on which a late PUT can overwrite an object that its sender never read.
var ErrNoConditionalReplace = errors.New("object store does not enforce conditional overwrites (If-Match)")

// CheckReplace returns ErrNoConditionalReplace if store ignores or refuses the condition of Replace. It deletes its objects.
func CheckReplace(ctx context.Context, store objectstore.Backend) error {
	key, otherKey := objectstore.FormatSelfTestKey(rand.Text()), objectstore.FormatSelfTestKey(rand.Text())
	defer deleteKeys(ctx, store, key, otherKey) //nolint:errcheck // A leftover object does not change the result.
	// The wrong version comes from a second key, because some stores take one write a second for each key.
	for _, key := range []string{key, otherKey} {
		if err := retry.DoBounded(ctx, func(ctx context.Context) error { return store.Put(ctx, key, []byte(key)) }); err != nil {
			return err
		}
	}
	var otherVersion objectstore.Version
	if err := retry.DoBounded(ctx, func(ctx context.Context) (err error) {
		_, otherVersion, err = store.GetWithVersion(ctx, otherKey)
		return err
	}); err != nil {
		return err
	}
	switch err := retry.DoBounded(ctx, func(ctx context.Context) error { return store.Replace(ctx, key, []byte("late"), otherVersion) }); {
	case errors.Is(err, objectstore.ErrModified):
		return nil
	case err == nil:
		return fmt.Errorf("%w: a PUT with the version of another object overwrote %s", ErrNoConditionalReplace, key)
	case errors.Is(err, objectstore.ErrRejected), errors.Is(err, objectstore.ErrAccessDenied):
		return fmt.Errorf("%w: %w", ErrNoConditionalReplace, err)
	default:
		return err
	}
}
