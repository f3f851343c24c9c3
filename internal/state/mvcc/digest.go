package mvcc

import (
	"cmp"
	"context"
	"runtime"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"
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

func (h *fieldHasher) hashRow(key, value []byte) uint64 {
	h.digest.Reset()
	h.writeFields(key, value)
	return h.digest.Sum64()
}

// HashKV hashes the versions retained up to revision, or up to the view's
// revision if it is zero or less. Members with the same compacted revision
// agree, whatever they have physically removed.
func (v *View) HashKV(ctx context.Context, revision int64) (uint32, error) {
	revision, err := v.resolveRevision(revision)
	if err != nil {
		return 0, err
	}
	// One call takes half of the processors, so calls take turns.
	select {
	case v.store.hashSlot <- struct{}{}:
		defer func() { <-v.store.hashSlot }()
	case <-ctx.Done():
		return 0, ctx.Err()
	}
	sum, err := v.hashVersions(ctx, revision)
	return uint32(sum), err
}

// getScanWorkerCount leaves half of the processors to requests during a scan of all keys.
func getScanWorkerCount() int { return max(runtime.GOMAXPROCS(0)/2, 1) }

// hashVersions runs hashRange over all keys, in parallel. Row
// hashes are added, because the buckets that cut the tasks differ between members.
func (v *View) hashVersions(ctx context.Context, revision int64) (uint64, error) {
	var total atomic.Uint64
	var tasks errgroup.Group
	tasks.SetLimit(getScanWorkerCount())
	for _, keys := range groupBuckets(v.counts.appendBuckets(nil), v.store.limits.hashTaskBuckets) {
		if ctx.Err() != nil || v.store.Err() != nil {
			break
		}
		tasks.Go(func() error {
			sum, err := v.hashRange(ctx, keys, revision)
			total.Add(sum)
			return v.store.fail(err)
		})
	}
	for _, d := range v.deletions.selectOverlapping(keyRange{}, v.stats.CompactedRevision, revision) {
		tasks.Go(func() error {
			sum, err := v.hashDeletion(ctx, d)
			total.Add(sum)
			return v.store.fail(err)
		})
	}
	err := cmp.Or(tasks.Wait(), v.store.Err(), ctx.Err())
	return total.Load(), err
}

// hashDeletion hashes the rows that d will get, so that the hash does not depend on its progress.
func (v *View) hashDeletion(ctx context.Context, d deletion) (sum uint64, err error) {
	hasher := fieldHasher{digest: xxhash.New()}
	var rowKey []byte
	err = v.scanDeletion(d, func(_ []byte, tombstone version, cursor *indexCursor) (bool, error) {
		rowKey = appendHeader(append(rowKey[:0], cursor.prefix...), &tombstone)
		sum += hasher.hashRow(rowKey, nil)
		return ctx.Err() == nil, nil
	})
	return sum, err
}

// hashRange hashes the rows from the compacted revision up to revision, and
// each key's newest row below them if it is live. The collector removes none
// of these. It stops early, without an error, if ctx ends.
func (v *View) hashRange(ctx context.Context, keys keyRange, revision int64) (sum uint64, err error) {
	hasher := fieldHasher{digest: xxhash.New()}
	var buffer []byte
	err = scanRows(v.source, keys, func(cursor *indexCursor) (bool, error) {
		select {
		case <-ctx.Done():
			return false, nil
		default:
		}
		rowRevision := cursor.header.revision()
		if rowRevision > revision {
			return cursor.seekRevision(revision), nil
		}
		isRetained := rowRevision >= v.stats.CompactedRevision
		if isRetained || v.deletions.isRowLive(cursor, v.stats.CompactedRevision-1) {
			row, err := cursor.readVersion()
			if row.value = buffer[:0]; err == nil {
				err = cursor.loadValue(v.store.blobs, &row)
			}
			if err != nil {
				return false, err
			}
			buffer = row.value
			sum += hasher.hashRow(cursor.iterator.Key(), row.value)
		}
		if isRetained {
			return cursor.iterator.Next(), nil
		}
		return cursor.iterator.NextPrefix(), nil
	})
	return sum, err
}
