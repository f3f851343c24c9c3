package logstore

import (
	"cmp"
	"context"
	"errors"

	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/objectstore"
)

// This file has the requests of the ordering protocol, which hedges them itself, so each makes one attempt.
// An entry, whether won or read, is confirmed only after a recent identity check.
// Peers pass on only entries that they have confirmed in this way.

// CreateEntry claims position with the encoded entry body. Its errors are those of objectstore.Store.Create.
//
// No identity check precedes the PUT, so the entry may become a stray in another cluster's log. Before a write
// in it is acknowledged, the caller needs a FetchIdentity or WaitForIdentity from after the start of that write.
func (s *Store) CreateEntry(ctx context.Context, position uint64, body []byte) error {
	if err := s.GetIdentityFailure(); err != nil {
		return err
	}
	sentAt := s.bucket.Scheduler.Now()
	s.identity.startCheck(sentAt - identityCheckInterval)
	if err := s.bucket.Store.Create(ctx, logformat.FormatKey(position), body); err != nil {
		return err
	}
	if now := s.bucket.Scheduler.Now(); now-sentAt >= maxRequestDuration {
		// The position may have held a seal, in a prefix that was emptied before the PUT arrived.
		return s.WaitForIdentity(ctx, now)
	}
	return s.WaitForIdentity(ctx, sentAt-identityCheckLifetime)
}

// FetchIdentity is one attempt of CheckIdentity. WaitForIdentity shares it.
func (s *Store) FetchIdentity(ctx context.Context) error {
	if s.mirror != nil {
		// A check of the log stores follows each of their answers. The cluster's own prefix may be much slower, and holds no entry.
		return s.identity.waitForRecentCheck(ctx)
	}
	s.identity.mutex.Lock()
	s.identity.startedAt = s.bucket.Scheduler.Now()
	s.identity.mutex.Unlock()
	if err := s.identity.checkIdentity(ctx); err != nil {
		return err
	}
	return s.GetIdentityFailure()
}

// FetchEntry is one attempt of ReadEntry. The caller counts up to MaxDecodeFailures.
func (s *Store) FetchEntry(ctx context.Context, position uint64) (Object, error) {
	body, err := s.bucket.Store.Get(ctx, logformat.FormatKey(position))
	return s.classifyObject(ctx, position, body, s.confirmFetch(ctx, err))
}

// FetchPrefix is one attempt of ReadPrefix.
func (s *Store) FetchPrefix(ctx context.Context, position uint64, maxBytes int) ([]byte, error) {
	prefix, err := s.bucket.Store.GetPrefix(ctx, logformat.FormatKey(position), maxBytes)
	return prefix, s.confirmFetch(ctx, err)
}

// confirmFetch returns readErr once the response counts.
func (s *Store) confirmFetch(ctx context.Context, readErr error) error {
	if objectstore.MayBeUnreadable(readErr) {
		s.hasReadFailed.Store(true)
	}
	if s.mirror != nil && errors.Is(readErr, objectstore.ErrNotFound) {
		// Log stores answer without the cluster's own prefix, which holds the pins and decides failovers.
		// The early start keeps the idle polls, a second apart, from ever waiting.
		s.identity.startCheck(s.bucket.Scheduler.Now() - identityCheckInterval*9/10)
		return cmp.Or(s.identity.waitForRecentCheck(ctx), readErr)
	}
	if readErr != nil {
		return readErr
	}
	return s.identity.waitForRecentCheck(ctx)
}

// TakeFetchFailure reports whether a fetch has failed with objectstore.MayBeUnreadable since the last call.
func (s *Store) TakeFetchFailure() bool { return s.hasReadFailed.Swap(false) }
