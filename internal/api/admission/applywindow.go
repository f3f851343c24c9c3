package admission

import (
	"math"
	"sync/atomic"
	"time"
)

const (
	// In each adjustInterval the window loses this part of the writes that make the delay exceed maxApplyDelay.
	// It is below 1, because the change shows only after a commit.
	windowDecreaseGain = 0.5
	// windowGrowthFactor applies in each adjustInterval without any delay, and less as the delay nears maxApplyDelay.
	windowGrowthFactor = 1.1
)

// applyWindow limits the cost of this member's writes between their proposal and their apply. Unlike
// a rate, a window follows the capacity of apply at once, which varies severalfold within seconds.
//
// Writes also pass at a guaranteed rate while the window is full. That is a part of this member's equal
// share of the cluster's throughput, so that heavy writers on other members do not hold up its light ones.
type applyWindow struct {
	// startedCost and finishedCost are totals.
	startedCost, finishedCost atomic.Int64
	// size is math.MaxInt64 while there is no limit. freeCost is the room at the last refill, less what has passed since.
	size, freeCost atomic.Int64
	guaranteed     *tokenBucket
	// isClosed is set while a write that started could time out, which would leave its outcome unknown.
	isClosed atomic.Bool

	// The remaining fields belong to the caller of adjustSize.
	// allowsBulkDelay is set while heavy writers are the only callers, and isPaced while applyPacer limits them too.
	allowsBulkDelay, isPaced          bool
	adjustedAt                        time.Time
	finishedAtAdjustment              int64
	aboveThresholdDuration, unusedFor time.Duration
}

func (w *applyWindow) tryTake(cost int64) bool {
	if w.isClosed.Load() {
		return false
	}
	if !w.isLimited() {
		return true
	}
	if w.freeCost.Load() <= 0 && !w.guaranteed.tryTake(cost) {
		return false
	}
	w.freeCost.Add(-cost)
	return true
}

func (w *applyWindow) isLimited() bool { return w.size.Load() != math.MaxInt64 }

func (w *applyWindow) getInFlightCost() int64 {
	finishedCost := w.finishedCost.Load()
	return w.startedCost.Load() - finishedCost
}

func (w *applyWindow) refill(now time.Time) {
	w.guaranteed.refill(now)
	w.freeCost.Store(w.size.Load() - w.getInFlightCost())
}

// adjustSize takes the shortest delay of apply since the last call, and returns the cost per second that has finished since.
func (w *applyWindow) adjustSize(now time.Time, delay queueDelay, hasWaiters bool) (throughput float64) {
	elapsed, finishedCost := now.Sub(w.adjustedAt), w.finishedCost.Load()
	throughput = float64(finishedCost-w.finishedAtAdjustment) / elapsed.Seconds()
	w.adjustedAt, w.finishedAtAdjustment = now, finishedCost
	if w.allowsBulkDelay {
		delay.threshold = maxBulkApplyDelay
	}
	// One long pause is not overload, so an interval counts for half the period at most.
	switch elapsed = min(elapsed, overloadPeriod/2); {
	case delay.isExcessive():
		w.aboveThresholdDuration, w.unusedFor = w.aboveThresholdDuration+elapsed, 0
	case hasWaiters:
		w.aboveThresholdDuration, w.unusedFor = 0, 0
	default:
		w.aboveThresholdDuration, w.unusedFor = 0, w.unusedFor+elapsed
	}
	w.isClosed.Store(delay.age > maxBottleneckDelay)
	size := float64(w.size.Load())
	switch {
	case w.unusedFor >= recoveryPeriod || w.isPaced && !delay.isExcessive():
		w.size.Store(math.MaxInt64)
	case !w.isLimited() && w.aboveThresholdDuration <= overloadPeriod: // A pause of apply needs no limit.
	case w.isLimited() && w.isClosed.Load(): // What is in flight drains, and says nothing about the capacity.
	case delay.isExcessive():
		inFlightCost := float64(w.getInFlightCost())
		excessCost := (delay.age - delay.threshold).Seconds() * throughput
		// While more than the window is in flight, the last decrease has yet to take effect.
		w.size.Store(int64(min(size, max(inFlightCost-windowDecreaseGain*excessCost, inFlightCost/2))))
	default:
		grown := max(size, maxInstallment) * (1 + (windowGrowthFactor-1)*(1-delay.getRatio()))
		// A window far above what is in flight says nothing about the capacity.
		w.size.Store(int64(min(grown, max(size, 4*float64(w.getInFlightCost()), maxInstallment))))
	}
	return throughput
}
