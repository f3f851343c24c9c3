package mvcc

import (
	"bytes"
	"fmt"

	"github.com/cespare/xxhash/v2"
)

// fieldHasher hashes length-prefixed fields.
type fieldHasher struct {
	digest *xxhash.Digest
	length []byte
}

func (h *fieldHasher) writeFields(fields ...[]byte) {
	for _, field := range fields {
		h.length = appendInteger(h.length[:0], int64(len(field)))
		_, _ = h.digest.Write(h.length) // Writes to a hash cannot fail.
		_, _ = h.digest.Write(field)
	}
}

// HashKV hashes the versions retained up to revision, or up to the view's
// revision if it is zero or less. Members with the same compacted revision
// agree, whatever they have physically removed.
func (v *View) HashKV(revision int64) (uint32, error) {
	revision, err := v.resolveRevision(revision)
	if err != nil {
		return 0, err
	}
	hasher := fieldHasher{digest: xxhash.New()}
	if err := v.hashVersions(&hasher, revision); err != nil {
		return 0, v.store.fail(err)
	}
	return uint32(hasher.digest.Sum64()), nil
}

// hashVersions hashes the rows from the compacted revision up to revision, and
// each key's newest row below them if it is live. The collector removes none
// of these.
func (v *View) hashVersions(hasher *fieldHasher, revision int64) error {
	return scanRows(v.source, keyRange{}, func(cursor *indexCursor) (bool, error) {
		rowRevision := cursor.header.revision()
		if rowRevision > revision {
			return cursor.seekRevision(revision), nil
		}
		isRetained := rowRevision >= v.stats.CompactedRevision
		if isRetained || cursor.header.isLive() {
			value, err := cursor.iterator.ValueAndErr()
			if err != nil {
				return false, err
			}
			hasher.writeFields(cursor.iterator.Key(), value)
		}
		if isRetained {
			return cursor.iterator.Next(), nil
		}
		return cursor.iterator.NextPrefix(), nil
	})
}

// ComputeDigest reads and hashes everything logical: stats, versions, events
// and metadata. It also checks the count tree against the index. Stores that
// applied the same writes have the same digest.
func (v *View) ComputeDigest() (uint64, error) {
	hasher := fieldHasher{digest: xxhash.New()}
	hasher.writeFields(encodeState(v.stats))
	err := v.hashVersions(&hasher, v.stats.Revision)
	if err == nil {
		err = scanLog(v.source, v.stats.CompactedRevision, v.stats.Revision, func(entry *logEntry) (bool, error) {
			hasher.writeFields(entry.key, entry.current, entry.previous)
			return true, nil
		})
	}
	if err == nil {
		err = v.scanMetadata(keyRange{}, func(key, value []byte) bool {
			hasher.writeFields(key, value)
			return true
		})
	}
	if err == nil {
		err = v.verifyCounts()
	}
	return hasher.digest.Sum64(), v.store.fail(err)
}

func (v *View) verifyCounts() error {
	buckets := v.counts.appendBuckets(nil)
	index := 0
	err := scanHeads(v.source, keyRange{}, v.stats.Revision, func(cursor *indexCursor) (bool, error) {
		if cursor.header.isLive() {
			for key := decodeKey(cursor.prefix); index+1 < len(buckets) && bytes.Compare(buckets[index+1].start, key) <= 0; {
				index++
			}
			buckets[index].count--
		}
		return true, nil
	})
	if err != nil {
		return err
	}
	for _, b := range buckets {
		if b.count != 0 {
			return fmt.Errorf("count of the bucket at key %q is off by %d", b.start, b.count)
		}
	}
	return nil
}
