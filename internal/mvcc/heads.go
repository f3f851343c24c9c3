package mvcc

import (
	"bytes"
	"math"
)

// Prefetch loads what a write to key will read. Any goroutine may call it.
func (s *Store) Prefetch(key []byte) {
	if _, _, found := s.heads.lookup(s.heads.computeFingerprint(key), false); !found {
		s.prefetchHead(key, true)
	}
}

// PrefetchValue loads what a read of key's latest value will read. Any goroutine may call it.
func (s *Store) PrefetchValue(key []byte) { s.prefetchHead(key, false) }

func (s *Store) prefetchHead(key []byte, keysOnly bool) {
	current, err := s.acquireSnapshot()
	if err != nil {
		return
	}
	defer current.release()
	_, err = s.loadHead(key, keysOnly)
	_ = s.fail(err) // The failure is reported through Err.
}

// loadHead returns the newest version of key that has been applied to Pebble.
// Its value is set if keysOnly is false, or if it is cached.
func (s *Store) loadHead(key []byte, keysOnly bool) (head, error) {
	keyFingerprint := s.heads.computeFingerprint(key)
	newest, ticket, found := s.heads.lookup(keyFingerprint, !keysOnly)
	if newest.isRead && !newest.hasValue() {
		newest.value = s.values.getValue(newest.getEventID())
	}
	if found && (keysOnly || newest.hasValue()) {
		return newest, nil
	}
	loaded, err := findVersion(s.database, key, math.MaxInt64, keysOnly)
	if err != nil {
		return head{}, err
	}
	newest = head{version: loaded, validFrom: loaded.revision, isRead: !keysOnly}
	if loaded.revision == 0 {
		// The collector may have removed a tombstone below the compacted revision.
		newest.validFrom = max(s.CompactedRevision()-1, 0)
	}
	if !found {
		s.heads.fill(keyFingerprint, &newest, ticket)
	}
	if len(loaded.value) > 0 {
		s.values.addValue(loaded.getEventID(), loaded.value)
	}
	return newest, nil
}

// updateHead records a version that has been applied to Pebble.
func (s *Store) updateHead(key []byte, written *version) {
	replaced := s.heads.update(s.heads.computeFingerprint(key), written)
	if !replaced.isRead {
		return
	}
	s.values.removeValue(replaced.getEventID())
	if len(written.value) > 0 {
		// The writer's slice may be part of a much larger buffer.
		s.values.addValue(written.getEventID(), bytes.Clone(written.value))
	}
}
