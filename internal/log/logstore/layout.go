package logstore

import (
	"context"
	"time"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/log/logstore/mirror"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
)

// This file has all that differs for a log in buckets of its own. Without them, Store.mirror is nil.

// Open is New for any layout of the log. bucket is the cluster's own prefix. A separate log sends requests in the background until ctx ends.
func Open(ctx context.Context, bucket retry.Store, identity cluster.Identity, options mirror.Options) *Store {
	s := newStore(bucket, identity)
	if identity.Log.IsSeparate() {
		s.mirror = mirror.Start(ctx, mirror.Config{
			Options: options, Main: s.getGuardedBucket(bucket.Timeout), Identity: identity, OnContradiction: s.identity.setFailure,
		})
		bucket.Store = s.mirror
	}
	s.space = &spaceMonitor{Store: bucket.Store, scheduler: bucket.Scheduler}
	s.bucket.Store = s.space
	return s
}

// WithCopies returns the same log, whose scans also visit the objects that only a mirror's other bucket holds. They are garbage once retired.
func (s *Store) WithCopies() *Store {
	derived := *s
	if s.mirror != nil {
		derived.bucket.Store = s.mirror.IncludeCopies()
	}
	return &derived
}

// Advance takes the end of the member's committed prefix. It does not block.
func (s *Store) Advance(committed uint64) {
	if s.mirror != nil {
		s.mirror.Advance(committed)
	}
}

// GetBoundary returns the position at which the log's buckets last change, or 0. The change takes effect once the
// log has reached it, and a member needs the earlier buckets until two checkpoints are at or above it.
func (s *Store) GetBoundary() uint64 {
	if s.mirror == nil {
		return 0
	}
	return s.mirror.GetBoundary()
}

// IsMirrored reports whether a claim takes two requests in turn. After a failover, the second is a check of the survivor.
func (s *Store) IsMirrored() bool { return s.mirror != nil && s.mirror.IsMirrored() }

// CountDateJumps is objectstore.Clock.CountDateJumps for the log's own buckets.
func (s *Store) CountDateJumps() uint64 {
	if s.mirror == nil {
		return 0
	}
	return s.mirror.CountDateJumps()
}

// GetMirrorStatus returns the zero value unless the log is separate. It sends no request.
func (s *Store) GetMirrorStatus() mirror.Status {
	if s.mirror == nil {
		return mirror.Status{}
	}
	return s.mirror.GetStatus()
}

// ReadMirrorStatus is GetMirrorStatus for a process that does not follow the log.
func (s *Store) ReadMirrorStatus(ctx context.Context) (status mirror.Status, err error) {
	if s.mirror != nil {
		err = s.bucket.Do(ctx, cluster.IdentityKey, func(ctx context.Context) (err error) {
			status, err = s.mirror.ReadStatus(ctx)
			return err
		})
	}
	return status, err
}

// WaitForLogBuckets returns nil once the end of a separate log is readable, and an *objectstore.ContradictionError if it is lost.
// A process calls it first, because other methods repeat their requests to a lost bucket until ctx ends.
func (s *Store) WaitForLogBuckets(ctx context.Context) error {
	return s.waitForMarkers(ctx, s.bucket.Scheduler.Now())
}

// waitForMarkers returns nil once each bucket that takes new entries has shown its marker at or after since.
func (s *Store) waitForMarkers(ctx context.Context, since time.Duration) error {
	if s.mirror == nil {
		return nil
	}
	bucket := s.bucket
	bucket.Timeout = min(bucket.Timeout, identityCheckInterval)
	if err := bucket.Do(ctx, cluster.IdentityKey, func(ctx context.Context) error {
		if s.GetIdentityFailure() == nil {
			return s.mirror.ConfirmBuckets(ctx, since)
		}
		return nil
	}); err != nil {
		return err
	}
	return s.GetIdentityFailure()
}

// fetchMarkers is FetchIdentity for a separate log. The log stores are the ones that must keep a write,
// so the cluster's own prefix, which may be much slower, needs only a recent check.
func (s *Store) fetchMarkers(ctx context.Context) error {
	if err := s.mirror.ConfirmBuckets(ctx, s.bucket.Scheduler.Now()); err != nil {
		return err
	}
	return s.identity.waitForRecentCheck(ctx)
}

// chooseTestedBucket returns one of the buckets on whose create-only PUTs the order of the log depends.
func (s *Store) chooseTestedBucket() objectstore.Store {
	if s.mirror == nil {
		return s.bucket.Store
	}
	stores := append(s.mirror.ListActiveBuckets(), s.bucket.Store)
	return stores[s.bucket.Scheduler.Uint64()%uint64(len(stores))]
}
