package mvcc

import (
	"bytes"
	"context"
	"fmt"

	"github.com/cespare/xxhash/v2"
)

// computeDigest reads and hashes everything logical: stats, versions, events
// and metadata. It also checks the count tree against the index. Stores that
// applied the same writes have the same digest.
func (v *View) computeDigest() (uint64, error) {
	hasher := fieldHasher{digest: xxhash.New()}
	sum, err := v.hashVersions(context.Background(), v.stats.Revision)
	hasher.writeFields(encodeState(v.committedState), appendInteger(nil, int64(sum)))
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
		if v.deletions.isRowLive(cursor, v.stats.Revision) {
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
