package log

import (
	"slices"
	"time"

	"github.com/nilvane/tailrace/internal/log/logformat"
)

// pruneEntryCount entries are committed between two scans of the pool.
const pruneEntryCount = 8

// pooledBatch is a batch that this member has cut or received.
type pooledBatch struct {
	logformat.Batch
	// target is the position at which the batch is expected to commit.
	target    uint64
	createdAt time.Duration
	// isDecided means that some known entry holds the batch. It stays in the
	// pool for a while, because a later entry may hold it too.
	isDecided bool
	// claimCount counts the known claims that hold the batch.
	claimCount int
	// originID is the member that proposed the batch, if hasOrigin.
	hasOrigin bool
	originID  uint64
	// isPassive means that the batch came in an update, and is never claimed or proposed.
	isPassive bool
	// isOversized means that the store rejects this member's claims with the batch.
	isOversized bool

	// The remaining fields are set only for the batches that this member has cut (isOwn),
	// or has taken from a follower (isAdopted).
	isOwn, isAdopted bool
	cutAt, sentAt    time.Duration
	submissionCount  int
	barrierEpoch     uint64
	// recordBytes is the size of the records until the batch commits. They occupy this member's flow.Window unless isUrgent.
	recordBytes int
	isUrgent    bool
}

// isPending reports whether the batch should still be brought into the log.
func (b *pooledBatch) isPending(now time.Duration) bool {
	return !b.isDecided && !b.isPassive && !b.isOversized && now-b.createdAt < RetryPeriod
}

// isUncommitted reports whether the batch is pending, or waits in an entry above committed.
func (b *pooledBatch) isUncommitted(committed uint64, now time.Duration) bool {
	return b.isPending(now) || b.isDecided && b.target > committed
}

// batchPool holds recent batches in arrival order.
type batchPool struct {
	batches []*pooledBatch
	byID    map[logformat.BatchID]*pooledBatch
	// ownBatches are those that this member has cut or adopted.
	ownBatches []*pooledBatch
	// undecidedBytes is the size of the batches that were undecided at the last prune, or have been added since.
	undecidedBytes int
}

func (pool *batchPool) add(batch *pooledBatch) {
	if other := pool.byID[batch.ID]; other != nil {
		// A copy of this process has used the ID (see ownership.go).
		pool.removeBatches(func(pooled *pooledBatch) bool { return pooled == other })
	}
	pool.batches = append(pool.batches, batch)
	pool.byID[batch.ID] = batch
	pool.undecidedBytes += len(batch.Payload)
	if batch.isOwn {
		pool.ownBatches = append(pool.ownBatches, batch)
	}
}

func (pool *batchPool) adopt(batch *pooledBatch, now time.Duration) {
	batch.isAdopted, batch.sentAt = true, now
	pool.ownBatches = append(pool.ownBatches, batch)
}

func (pool *batchPool) removeBatches(isRemoved func(*pooledBatch) bool) {
	pool.ownBatches = slices.DeleteFunc(pool.ownBatches, isRemoved)
	pool.batches = slices.DeleteFunc(pool.batches, func(batch *pooledBatch) bool {
		if !isRemoved(batch) {
			return false
		}
		delete(pool.byID, batch.ID)
		return true
	})
}

// prune drops the batches that the committed prefix has left a window behind,
// except those that this member must still propose.
func (pool *batchPool) prune(committed uint64, now time.Duration) {
	pool.removeBatches(func(batch *pooledBatch) bool {
		isRecent := batch.target+logformat.ClaimWindow > committed && now-batch.createdAt < RetryPeriod
		isUnfinished := (batch.isOwn || batch.isAdopted) && batch.isPending(now)
		return !isRecent && !isUnfinished
	})
	pool.undecidedBytes = 0
	for _, batch := range pool.batches {
		if !batch.isDecided {
			pool.undecidedBytes += len(batch.Payload)
		}
	}
}

// lookUp returns the batches with the given IDs, if all are present.
func (pool *batchPool) lookUp(ids []logformat.BatchID) ([]logformat.Batch, bool) {
	batches := make([]logformat.Batch, len(ids))
	for index, id := range ids {
		batch, isKnown := pool.findBatch(id)
		if !isKnown {
			return nil, false
		}
		batches[index] = batch
	}
	return batches, true
}

func (pool *batchPool) findBatch(id logformat.BatchID) (batch logformat.Batch, isKnown bool) {
	if pooled := pool.byID[id]; pooled != nil {
		return pooled.Batch, true
	}
	// The ID of a hint is all of its content.
	return logformat.Batch{ID: id}, isScheduleHintID(id)
}
