package mvcc

import (
	"bytes"
	"math"
	"slices"
)

// Prefetch loads what writes to keys will read. Any goroutine may call it.
func (s *Store) Prefetch(keys ...[]byte) {
	var missed [][]byte
	s.heads.visitFingerprints(len(keys), func(index int) []byte { return keys[index] }, func(index int, key fingerprint) {
		if isCached, isAbsent := s.heads.classifyKey(key); !isCached && !isAbsent {
			missed = append(missed, keys[index])
		}
	})
	if len(missed) == 0 {
		return
	}
	current, err := s.acquireSnapshot()
	if err != nil {
		return
	}
	defer current.release()
	slices.SortFunc(missed, bytes.Compare)
	missed = slices.CompactFunc(missed, bytes.Equal)
	s.countPrefetchedKeys(len(missed))
	_ = s.fail(s.fillHeads(missed)) // The failure is reported through Err.
}

// fillHeads caches the heads of keys. They share an iterator, whose tables take longer to open than to search.
func (s *Store) fillHeads(keys [][]byte) (err error) {
	ticket := s.heads.takeTicket()
	rows := pointReader{source: s.newWaitingSource(s.database), blobs: s.blobs}
	defer rows.close(&err)
	for _, key := range keys {
		loaded, err := rows.findVersion(key, math.MaxInt64, true)
		if err != nil {
			return err
		}
		s.heads.fill(s.heads.computeFingerprint(key), new(s.newHead(loaded)), ticket)
	}
	return nil
}

// PrefetchCacheLines is that of the Store.
func (b *Batch) PrefetchCacheLines(keys [][]byte) { b.store.PrefetchCacheLines(keys) }

// loadHead returns the newest published version of key or a later one, with its
// value unless keysOnly is set or the store is partial. The value may use the capacity of valueBuffer.
func (s *Store) loadHead(key []byte, keysOnly bool, valueBuffer []byte) (head, error) {
	keyFingerprint := s.heads.computeFingerprint(key)
	newest, found := s.heads.lookup(keyFingerprint, !keysOnly, valueBuffer)
	if found && (keysOnly || newest.hasValue()) {
		return newest, nil
	}
	if found && s.blobs.loadValue(&newest.version) {
		s.heads.complete(keyFingerprint, &newest.version)
		return newest, nil
	}
	if keysOnly = keysOnly || s.IsPartial(); found && keysOnly {
		return newest, nil
	}
	if !found && s.heads.isAbsent(keyFingerprint) {
		return s.newHead(version{}), nil
	}
	ticket := s.heads.takeTicket()
	if last := s.lastInsertion.Load(); s.heads.isUpdatedSince(keyFingerprint, last.ticket) {
		if _, err := last.wait(); err != nil {
			return head{}, err
		}
	}
	loaded, err := s.findVersion(s.database, key, math.MaxInt64, keysOnly)
	if err != nil {
		return head{}, err
	}
	newest = s.newHead(loaded)
	s.heads.fill(keyFingerprint, &newest, ticket)
	return newest, nil
}

// newHead must follow the read of newest, which is the zero version if the key has no row.
func (s *Store) newHead(newest version) head {
	if newest.revision == 0 {
		// The collector may have removed a tombstone below the compacted revision.
		return head{validFrom: max(s.CompactedRevision()-1, 0)}
	}
	return head{version: newest, validFrom: newest.revision}
}

// updateHeads records changes whose rows are in Pebble or in the last insertion.
func (s *Store) updateHeads(changes []keyVersion) {
	s.heads.visitFingerprints(len(changes), func(index int) []byte { return changes[index].key }, func(index int, key fingerprint) {
		s.heads.update(key, &changes[index].version)
	})
}

// updatePendingHeads may take them in any order, because each key is pending once.
func (b *Batch) updatePendingHeads() {
	var waits []func()
	changes, taskKeyCount := b.pending, b.store.limits.headTaskKeys
	for ; len(changes) >= 2*taskKeyCount; changes = changes[taskKeyCount:] {
		part := changes[:taskKeyCount]
		waits = append(waits, b.helpers.startTask(func() { b.store.updateHeads(part) }))
	}
	b.store.updateHeads(changes)
	waitForTasks(waits)
}

// loadValueThroughCache sets the value of v, the version of key at cursor.
func (s *Store) loadValueThroughCache(cursor *indexCursor, key []byte, v *version) error {
	if v.hasValue() {
		return nil
	}
	keyFingerprint := s.heads.computeFingerprint(key)
	if cached, _ := s.heads.lookup(keyFingerprint, true, nil); cached.value != nil && cached.getEventID() == v.getEventID() {
		v.value = cached.value
		return nil
	}
	if err := cursor.loadValue(s.blobs, v); err != nil {
		return err
	}
	s.heads.complete(keyFingerprint, v)
	return nil
}
