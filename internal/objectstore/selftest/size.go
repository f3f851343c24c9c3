package selftest

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
)

const (
	// commonObjectBytes exceeds a checkpoint's chunk, and an entry with a put of the default maximum size.
	commonObjectBytes = 4 << 20
	// These timeouts allow for a link of 3 Mbit/s.
	largeAttemptTimeout = time.Minute
	largeObjectTimeout  = 3 * time.Minute
)

// ErrLargeObjectFailed reports a store on which one large write would delay all others, and no checkpoint may complete.
var ErrLargeObjectFailed = fmt.Errorf("object store cannot write and read an object of %d MiB, the size of the largest log entry", objectstore.MaxObjectBytes>>20)

func generateBody(byteCount int) []byte {
	body := make([]byte, byteCount)
	rand.Read(body)
	return body
}

// CheckLargestObject follows a successful Run, so it returns ErrLargeObjectFailed for any lasting
// failure: a gateway may enforce its limit with any status, or close the connection. It deletes its object.
func CheckLargestObject(parent context.Context, store objectstore.Store) error {
	key, body := objectstore.FormatSelfTestKey(rand.Text()), generateBody(objectstore.MaxObjectBytes)
	defer deleteKeys(parent, store, key) //nolint:errcheck // A leftover object does not change the result.
	ctx, cancel := context.WithTimeout(parent, largeObjectTimeout)
	defer cancel()
	err := retry.DoBoundedWithTimeout(ctx, largeAttemptTimeout, func(ctx context.Context) error { return store.Put(ctx, key, body) })
	if err == nil {
		err = retry.DoBoundedWithTimeout(ctx, largeAttemptTimeout, func(ctx context.Context) error {
			stored, err := store.Get(ctx, key)
			if err == nil && !bytes.Equal(stored, body) {
				return fmt.Errorf("a GET returned %d bytes that differ from the %d of the PUT", len(stored), len(body))
			}
			return err
		})
	}
	if err == nil || parent.Err() != nil || errors.Is(err, objectstore.ErrFull) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrLargeObjectFailed, err)
}

// checkCommonObject is the quick form of CheckLargestObject for a starting member, whose route to the
// store may differ from that of the cluster's creator. It returns objectstore.ErrTooLarge or nil.
func checkCommonObject(ctx context.Context, store objectstore.Store) error {
	key := objectstore.FormatSelfTestKey(rand.Text())
	putContext, cancel := context.WithTimeout(ctx, retry.BoundedAttemptTimeout)
	defer cancel()
	if err := store.Put(putContext, key, generateBody(commonObjectBytes)); errors.Is(err, objectstore.ErrTooLarge) {
		return fmt.Errorf("test a PUT of %d MiB: %w", commonObjectBytes>>20, err)
	}
	_ = deleteKeys(ctx, store, key) // A leftover object does not change the result.
	return nil
}
