package admission

import (
	"cmp"
	"math"
	"sync/atomic"
	"time"
)

// limit decides whether a cost may pass. Any goroutine calls tryTake, and the gate's mutex guards refill.
type limit interface {
	tryTake(cost int64) bool
	refill(now time.Time)
}

// burstPeriod is the default time for which a tokenBucket saves unused tokens.
const burstPeriod = 100 * time.Millisecond

// tokenBucket limits a cost per second.
type tokenBucket struct {
	// spent is the total cost that has passed. The bucket is empty once it reaches earned.
	spent, earned atomic.Int64
	// capacity is the number of tokens in a full bucket.
	capacity atomic.Int64

	// burstPeriod and minCapacity are set before the first use, or are zero.
	burstPeriod time.Duration
	minCapacity int64

	rate       float64
	refilledAt time.Time
}

// tryTake lets an installment pass when the bucket is full, even if it exceeds the capacity.
func (b *tokenBucket) tryTake(cost int64) bool {
	if earned := b.earned.Load(); earned != math.MaxInt64 {
		if balance := earned - b.spent.Load(); balance < cost && (cost > maxInstallment || balance < b.capacity.Load()) {
			return false
		}
	}
	b.spent.Add(cost)
	return true
}

func (b *tokenBucket) isLimited() bool { return b.earned.Load() != math.MaxInt64 }

func (b *tokenBucket) refill(now time.Time) {
	if !now.After(b.refilledAt) {
		return
	}
	if !math.IsInf(b.rate, 1) {
		b.earned.Store(min(b.earned.Load()+int64(b.rate*now.Sub(b.refilledAt).Seconds()), b.spent.Load()+b.capacity.Load()))
	}
	b.refilledAt = now
}

func (b *tokenBucket) setRate(rate float64) {
	wasUnlimited := math.IsInf(b.rate, 1)
	if b.rate = rate; math.IsInf(rate, 1) {
		b.earned.Store(math.MaxInt64)
		return
	}
	b.capacity.Store(max(int64(rate*cmp.Or(b.burstPeriod, burstPeriod).Seconds()), b.minCapacity, 1))
	if wasUnlimited || rate == 0 {
		b.earned.Store(b.spent.Load())
	}
}

// slotPool limits a number of calls in flight.
type slotPool struct {
	capacity, usedCount atomic.Int64
}

func (*slotPool) refill(time.Time) {}

func (p *slotPool) tryTake(int64) bool {
	if p.usedCount.Add(1) > p.capacity.Load() {
		p.usedCount.Add(-1)
		return false
	}
	return true
}

// batchWindow lets writes pass until a full batch waits for its position. A small
// write may start the batch after that, so that it need not wait behind large ones.
type batchWindow struct {
	getLevel          func() (waitingBytes, batchBytes int64)
	areLinksCongested func() bool
	// congestedSince is zero unless the links are congested.
	congestedSince time.Time
	// freeBytes is the room at the last refill, less what has passed since.
	freeBytes, batchBytes atomic.Int64
}

func (w *batchWindow) tryTake(byteCount int64) bool {
	freeBytes := w.freeBytes.Load()
	if byteCount <= operationBytes {
		freeBytes += w.batchBytes.Load()
	}
	if freeBytes <= 0 {
		return false
	}
	w.freeBytes.Add(-byteCount)
	return true
}

func (w *batchWindow) refill(now time.Time) {
	if !w.areLinksCongested() {
		w.congestedSince = time.Time{}
	} else if w.congestedSince.IsZero() {
		w.congestedSince = now
	}
	waitingBytes, batchBytes := w.getLevel()
	w.freeBytes.Store(batchBytes - waitingBytes)
	w.batchBytes.Store(batchBytes)
}
