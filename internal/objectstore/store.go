// Package objectstore is the contract between Tailrace and a bucket prefix. It sends no request itself.
//
// Each provider has a package that implements Backend with the code in storehttp, and a row in package backends,
// whose tests run the checks of storetest on it. All other code uses only the interfaces here.
package objectstore

import (
	"context"
	"time"
)

// MaxObjectBytes bounds a log entry, the largest kind of object: 8 MiB of batches, and a last batch of 2 MiB and a record of 8 MiB.
const MaxObjectBytes = 19 << 20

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
	// Copy creates or overwrites targetKey with the content of sourceKey, which must be another key, without transferring
	// it. The two objects are then independent. It returns ErrNotFound if sourceKey is vacant, and ErrCopyUnsupported if
	// the caller must use Get and Put instead. Copy verifies no content: a damaged source gives a damaged target.
	// digest is the target's MD5 as the store reports it. An encrypting store may report other bytes, or none.
	// A store that reports none may instead check sourceDigest, the source's MD5 or nil, and digest is then sourceDigest.
	Copy(ctx context.Context, sourceKey, targetKey string, sourceDigest []byte) (digest []byte, err error)
	// List returns the objects whose keys start with prefix, in byte order: the first limit of
	// them, or all if limit is 0. Fewer than limit means that there are no more.
	List(ctx context.Context, prefix string, limit int) ([]ObjectInfo, error)
	// ListAfter is List without the keys up to and including afterKey.
	ListAfter(ctx context.Context, prefix, afterKey string, limit int) ([]ObjectInfo, error)
	// Delete removes any number of keys. A vacant key is not an error. A failure may be a *PartialDeleteError.
	Delete(ctx context.Context, keys ...string) error
}
