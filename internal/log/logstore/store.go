// Package logstore is the only code that sends requests for the objects of the log.
// Callers address them by position. Each of these rules has one implementation:
//
//   - What an object means: classifyObject.
//   - How the log is listed: listPage. When a listing counts as complete: ScanPositions.
//   - Whether the prefix is still the incarnation that was opened: identityChecker.
//   - Which responses wait for that check: CreateEntry, FetchEntry and FetchPrefix.
//   - Whether a position may have been truncated: IsRetired.
//   - Which buckets hold a position, if the log has its own: package mirror.
//
// The package holds no pin. A deleted position can be written again, so a result is
// evidence only if the caller had pinned its segment, or if IsRetired is false afterwards.
package logstore

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/log/logstore/mirror"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
)

// Store is the stored log of one cluster. It is safe for concurrent use.
// Unless a method says otherwise, it retries until ctx ends.
//
// Once a check has found that the prefix is another incarnation, the failure is permanent:
// no further mutation is sent, and CreateEntry, FetchEntry and FetchPrefix confirm no entry.
type Store struct {
	bucket                                retry.Store
	clusterID, segmentSize, firstPosition uint64

	// The results of the With methods share these with the original.
	identity      *identityChecker
	hasReadFailed *atomic.Bool
	space         *spaceMonitor
	mirror        *mirror.Store
}

// New returns the log in bucket, with the retry policy of bucket. It sends no request. A separate log needs Open.
func New(bucket retry.Store, identity cluster.Identity) *Store {
	if identity.Log.IsSeparate() {
		panic("logstore: identity.Log is separate, which needs Open")
	}
	return Open(context.Background(), bucket, identity, mirror.Options{})
}

func newStore(bucket retry.Store, identity cluster.Identity) *Store {
	if identity.SegmentSize == 0 {
		panic("logstore: identity.SegmentSize is 0")
	}
	return &Store{
		bucket: bucket, clusterID: identity.ClusterID, segmentSize: identity.SegmentSize, firstPosition: identity.GetFirstPosition(),
		identity: newIdentityChecker(bucket, identity.GetIncarnation()), hasReadFailed: new(atomic.Bool),
	}
}

// ClusterID returns the ID that the entries of this log have.
func (s *Store) ClusterID() uint64 { return s.clusterID }

// SegmentSize returns the number of positions that are pinned and retired together.
func (s *Store) SegmentSize() uint64 { return s.segmentSize }

// WithTimeout returns the same log with another retry.Store.Timeout.
func (s *Store) WithTimeout(timeout time.Duration) *Store {
	derived := *s
	derived.bucket.Timeout = timeout
	return &derived
}

// WithUnreadableFailureCount returns the same log with another retry.Store.UnreadableFailureCount.
func (s *Store) WithUnreadableFailureCount(count int) *Store {
	derived := *s
	derived.bucket.UnreadableFailureCount = count
	return &derived
}

// WithAnyFailureCounted returns the same log with retry.Store.CountsAnyFailure set.
func (s *Store) WithAnyFailureCounted() *Store {
	derived := *s
	derived.bucket.CountsAnyFailure = true
	return &derived
}
