// Package objectstore is Tailrace's view of a bucket prefix: the Store
// interface, its S3 implementation and the create-only self-test.
package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"
)

var (
	// ErrNotFound reports that the key was vacant at some moment during the request.
	ErrNotFound = errors.New("object does not exist")
	// ErrExists reports that Create found the key occupied, possibly by an
	// earlier attempt of the same caller.
	ErrExists = errors.New("object already exists")
	// ErrConflict reports that a Create overlapped another write of its key, which may or may not succeed.
	ErrConflict = errors.New("a concurrent request is writing the object")
	// ErrThrottled reports that the store asked for a lower request rate.
	ErrThrottled = errors.New("object store is throttling requests")
	// ErrInternal reports that the store received the request and failed to execute it.
	ErrInternal = errors.New("object store reports an internal error")
	// ErrTooManyRequests matches both ErrThrottled and ErrConflict: only the caller knows whether another write of the key was under way.
	ErrTooManyRequests = fmt.Errorf("%w, or %w", ErrThrottled, ErrConflict)
)

// TruncatedResponseError reports a body that ended before its Content-Length. The link may have failed,
// but MinIO and SeaweedFS also end a response at data that fails their own checksum.
type TruncatedResponseError struct{ ReceivedBytes int }

func (e TruncatedResponseError) Error() string {
	return fmt.Sprintf("%v after %d bytes", io.ErrUnexpectedEOF, e.ReceivedBytes)
}

func (TruncatedResponseError) Unwrap() error { return io.ErrUnexpectedEOF }

// MayBeUnreadable reports whether a store fails the read of an unreadable object with an error like err.
func MayBeUnreadable(err error) bool {
	return errors.Is(err, ErrInternal) || err != nil && errors.As(err, new(TruncatedResponseError))
}

// ObjectInfo describes one listed object.
type ObjectInfo struct {
	Key          string
	Size         int64
	LastModified time.Time
}

// Store is a strongly consistent object store. Keys are relative to the
// cluster's prefix.
//
// A method makes one attempt, with no timeout other than that of ctx. After a
// mutation fails with any error except ErrExists, its outcome is unknown: it
// may have taken effect, or may take effect at any later time. No method reads
// a body after it has returned.
type Store interface {
	// Get returns the whole object, or ErrNotFound.
	Get(ctx context.Context, key string) ([]byte, error)
	// GetRange fills buffer with the bytes at offset, or returns an error.
	GetRange(ctx context.Context, key string, offset int64, buffer []byte) error
	// GetPrefix returns the first maxBytes bytes, all of a shorter object, or ErrNotFound.
	GetPrefix(ctx context.Context, key string, maxBytes int) ([]byte, error)
	// Put creates or overwrites the object.
	Put(ctx context.Context, key string, body []byte) error
	// Create stores the object only if key is vacant, else returns ErrExists.
	Create(ctx context.Context, key string, body []byte) error
	// List returns the objects under prefix in key order: the first limit of
	// them, or all pages if limit is 0.
	List(ctx context.Context, prefix string, limit int) ([]ObjectInfo, error)
	// ListAfter is List without the keys up to and including afterKey.
	ListAfter(ctx context.Context, prefix, afterKey string, limit int) ([]ObjectInfo, error)
	// Delete removes the keys. A vacant key is not an error.
	Delete(ctx context.Context, keys ...string) error
}
