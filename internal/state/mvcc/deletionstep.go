package mvcc

import (
	"errors"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
)

// maxStepKeyBytes ends a step of AdvanceDeletions early if keys are long. It
// affects Stats, so it must never change.
const maxStepKeyBytes = 1 << 20

// HasPendingDeletions reports whether AdvanceDeletions has work to do.
func (b *Batch) HasPendingDeletions() bool { return len(b.queue) > 0 }

// CountPendingDeletions returns the number of deferred deletions that AdvanceDeletions has yet to finish.
func (b *Batch) CountPendingDeletions() int { return len(b.queue) }

// HasPendingDeletions reports whether the last committed batch left work for AdvanceDeletions.
func (s *Store) HasPendingDeletions() bool { return len(s.current.Load().deletions) > 0 }

// AdvanceDeletions writes the rows and events that DeleteRange would have written
// for up to keyLimit keys of the oldest deferred deletion, and passes their deleted
// versions, without values, to visit. visit may read keys and write metadata.
//
// The rows are below the committed revision, where Open could not tell them from
// committed ones, and reads would count them beside their range tombstone. So they
// never spill: they stay in memory until Commit.
func (b *Batch) AdvanceDeletions(keyLimit int, visit func(*mvccpb.KeyValue) error) error {
	return b.advanceDeletions(func() int { return keyLimit }, b.scanCandidates, visit)
}

func (b *Batch) advanceDeletions(
	getKeyLimit func() int, scanCandidates func(deletion, func([]byte, *indexCursor) (bool, error)) error, visit func(*mvccpb.KeyValue) error,
) error {
	if len(b.queue) == 0 {
		return nil
	}
	b.queue = slices.Clone(b.queue)
	oldest := &b.queue[0]
	var deleted []*mvccpb.KeyValue
	var rowKey, chunk []byte
	var historyBytes int64
	finishChunk := func() error {
		if len(chunk) == 0 {
			return nil
		}
		data := chunk
		chunk = chunk[:0]
		return b.lateRows.Set(formatChunkKey(oldest.revision, oldest.subrevision-1), data, nil)
	}
	isFinished, keyCount, keyBytes := true, 0, 0
	err := scanCandidates(*oldest, func(key []byte, cursor *indexCursor) (bool, error) {
		if keyCount >= getKeyLimit() || keyBytes >= maxStepKeyBytes {
			oldest.keys.start, isFinished = key, false
			return false, nil
		}
		if keyCount, keyBytes = keyCount+1, keyBytes+len(key); cursor == nil {
			return true, nil
		}
		previous, err := cursor.header.decode()
		if err != nil {
			return false, err
		}
		tombstone := version{revision: oldest.revision, subrevision: oldest.subrevision}
		oldest.subrevision++
		historyBytes += getHistoryBytes(key, &tombstone, &previous)
		b.stats.LiveBytes -= int64(len(key)) + int64(previous.valueSize)
		b.reportSize(key, &tombstone, &previous)
		b.lateTombstones, deleted = append(b.lateTombstones, keyVersion{key, tombstone}), append(deleted, previous.toKeyValue(key, true))

		rowKey = appendHeader(appendRowPrefix(rowKey[:0], key), &tombstone)
		if len(chunk) == 0 {
			chunk = appendInteger(chunk, oldest.baseHistoryBytes)
		}
		chunk = appendLogEntry(chunk, logEntry{key: key, current: rowKey[len(rowKey)-eventIDSize:], previous: cursor.header})
		if len(chunk) >= b.store.limits.chunkBytes {
			err = finishChunk()
		}
		return true, errors.Join(err, b.lateRows.Set(rowKey, nil, nil))
	})
	if err = errors.Join(err, finishChunk(), b.addDeferredHistory(oldest.revision, historyBytes)); err != nil {
		return b.store.fail(err)
	}
	if isFinished {
		b.queue = b.queue[1:]
	}
	for _, keyValue := range deleted {
		if err := visit(keyValue); err != nil {
			return err
		}
	}
	return nil
}
