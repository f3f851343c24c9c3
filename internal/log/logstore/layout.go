package logstore

import (
	"context"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/log/logstore/mirror"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
)

// This file has all that differs for a log in buckets of its own. Without them, Store.mirror is nil.

// Open is New for any layout of the log. bucket is the cluster's own prefix. A separate log sends requests in the background until ctx ends.
func Open(ctx context.Context, bucket retry.Store, identity cluster.Identity, options mirror.Options) *Store {
	// A tool has no polls, and its concurrent reads only look like a store that queues.
	if !identity.Log.IsSeparate() && options.Role == mirror.RoleMember {
		bucket.Store = &readLimiter{Store: bucket.Store, scheduler: bucket.Scheduler}
	}
	s := newStore(bucket, identity)
	if identity.Log.IsSeparate() {
		main := s.getGuardedBucket(bucket.Timeout)
		if identity.Log.LastInitialSegment == cluster.AllSegments {
			main = bucket // The target of a move has no cluster.json yet, and may need a survivor.
		}
		s.mirror = mirror.Start(ctx, mirror.Config{Options: options, Main: main, Identity: identity, IsRetired: s.IsRetired, OnContradiction: s.identity.setFailure})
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

// IsDispensable reports whether a member no longer needs the log stores of position. An operator may then be deleting their
// objects, in any order, so a response counts as little as one from a retired segment. It is false for a log in one bucket.
func (s *Store) IsDispensable(ctx context.Context, position uint64) (bool, error) {
	if s.mirror == nil {
		return false, nil
	}
	return s.mirror.IsDispensable(ctx, position)
}

// MayBeRemoved reports whether position IsRetired or IsDispensable. Its object may then be missing, or that of a late PUT.
func (s *Store) MayBeRemoved(ctx context.Context, position uint64) (bool, error) {
	if isRetired, err := s.IsRetired(ctx, position); err != nil || isRetired {
		return isRetired, err
	}
	return s.IsDispensable(ctx, position)
}

// IsSeparate reports whether the log has buckets of its own.
func (s *Store) IsSeparate() bool { return s.mirror != nil }

// IsMirrored reports whether the log's last chain has two buckets, even if one has failed.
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

// ReadCommittedPosition returns the position that the object at key, a register of a mirrored log, shows as committed, or 0.
func (s *Store) ReadCommittedPosition(ctx context.Context) (position uint64, key string, err error) {
	if s.mirror != nil {
		err = s.bucket.Do(ctx, cluster.IdentityKey, func(ctx context.Context) (err error) {
			position, key, err = s.mirror.ReadCommittedPosition(ctx)
			return err
		})
	}
	return position, key, err
}

// WaitForLogBuckets returns nil once the end of a separate log is readable, and an *objectstore.ContradictionError if it is lost.
// A process calls it first, because other methods repeat their requests to a lost bucket until ctx ends.
func (s *Store) WaitForLogBuckets(ctx context.Context) error {
	if s.mirror == nil {
		return nil
	}
	bucket := s.bucket
	bucket.Timeout = min(bucket.Timeout, identityCheckInterval)
	if err := bucket.Do(ctx, cluster.IdentityKey, func(ctx context.Context) error {
		if s.GetIdentityFailure() == nil {
			return s.mirror.ConfirmBuckets(ctx)
		}
		return nil
	}); err != nil {
		return err
	}
	return s.GetIdentityFailure()
}

// listTestedBuckets returns the buckets on whose create-only PUTs the order of the log depends.
func (s *Store) listTestedBuckets() []objectstore.Store {
	if s.mirror == nil {
		return []objectstore.Store{s.bucket.Store}
	}
	return append(s.mirror.ListChainBuckets(), s.bucket.Store)
}
