package workload

import (
	"context"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// dispatcherRate arrivals a second take a small part of a processor, so a dispatcher catches up quickly.
	dispatcherRate = 12_000
	// From minBatchedRate arrivals a second, a shard reads its sockets every batchInterval, which adds to the latencies.
	minBatchedRate = 100_000
	batchInterval  = 500 * time.Microsecond
)

func (c *Config) getShardRate() float64 {
	_, totalRate := c.getArrivalRates()
	return totalRate / float64(c.ShardCount)
}

func (c *Config) getBatchInterval() time.Duration {
	if c.getShardRate() < minBatchedRate {
		return 0
	}
	return batchInterval
}

// getArrivalRates returns the arrivals per second of each class, over all shards.
func (c *Config) getArrivalRates() (rates [classCount]float64, total float64) {
	rates[classGet] = c.ReadRate * (1 - c.RangeShare)
	rates[classRange] = c.ReadRate * c.RangeShare
	rates[classStaleRead] = c.StaleReadRate
	rates[classPut] = c.WriteRate * max(1-c.CASShare-c.DeleteShare-c.LockShare, 0)
	rates[classCAS] = c.WriteRate * c.CASShare
	rates[classDelete] = c.WriteRate * c.DeleteShare
	rates[classLock] = c.WriteRate * c.LockShare / 2 // An arrival acquires and releases.
	for class := range rates {
		rates[class] *= c.Scale
		total += rates[class]
	}
	return rates, total
}

// getBurstFactor returns the rate multiplier at an offset into the measurement.
func (c *Config) getBurstFactor(offset time.Duration) float64 {
	if c.BurstAt > 0 && offset >= c.BurstAt && offset < c.BurstAt+c.BurstDuration {
		return c.BurstFactor
	}
	return 1
}

// generateLoad runs independent Poisson processes, whose sum is one, and
// returns when every operation has ended.
func (r *run) generateLoad(ctx context.Context) {
	dispatcherCount := min(1+int(r.config.getShardRate()*max(r.config.getBurstFactor(r.config.BurstAt), 1)/dispatcherRate), 2*runtime.GOMAXPROCS(0), r.config.MaxInFlight)
	sleep := time.Sleep
	if r.probeTimer != nil {
		dispatcherCount, sleep = 1, r.probeTimer.sleep
	}
	var dispatchers sync.WaitGroup
	for range dispatcherCount {
		random := splitRandom(r.random)
		dispatchers.Go(func() { r.dispatchArrivals(ctx, random, dispatcherCount, sleep) })
	}
	dispatchers.Wait()
}

// dispatchArrivals never waits for a response. It sends reads itself, and reuses the workers
// of other operations to keep their grown stacks. An arrival beyond its share of MaxInFlight counts as an error.
func (r *run) dispatchArrivals(ctx context.Context, random *rand.Rand, dispatcherCount int, sleep func(time.Duration)) {
	rates, totalRate := r.config.getArrivalRates()
	if totalRate == 0 {
		return
	}
	var operations inFlightOperations
	defer operations.Wait()
	// A shared cancelable parent would put every request behind its mutex.
	requestContext := context.WithoutCancel(ctx)
	idleWorkers := make(chan operation)
	defer close(idleWorkers)
	maxInFlightCount := int64(r.config.MaxInFlight / dispatcherCount)
	meanInterval := float64(time.Second) * float64(dispatcherCount*r.config.ShardCount) / totalRate
	locks := newZipf(r.config.LockCount, r.config.Skew/2)
	start := r.getMeasurementStart()

	for due := start - r.config.WarmUp; ctx.Err() == nil; {
		interval := random.ExpFloat64() * meanInterval / r.config.getBurstFactor(due-start)
		if interval >= float64(start+r.config.Duration-due) {
			return
		}
		due += time.Duration(interval)
		if delay := due - r.clock.getTime(); delay > time.Second {
			sleepFor(ctx, delay)
		} else {
			sleep(delay)
		}
		next := operation{class: drawClass(random, &rates, totalRate), client: r.clients[random.IntN(len(r.clients))], intendedTime: due}
		if next.rank = r.ranks.drawRank(random); next.class == classLock {
			next.rank = locks.drawRank(random)
		}
		if !operations.tryAdd(maxInFlightCount) {
			next.client.getRecorder(next.class).recordError(errorDropped)
			continue
		}
		if next.isRead() && next.startRead(requestContext, &operations) {
			continue
		}
		select {
		case idleWorkers <- next:
		default:
			go r.executeOperations(requestContext, splitRandom(random), next, idleWorkers, &operations)
		}
	}
}

// inFlightOperations counts the operations of one dispatcher, which alone adds any.
type inFlightOperations struct {
	sync.WaitGroup
	count atomic.Int64
}

func (o *inFlightOperations) tryAdd(maxCount int64) bool {
	if o.count.Load() >= maxCount {
		return false
	}
	o.count.Add(1)
	o.Add(1)
	return true
}

func (o *inFlightOperations) removeOne() {
	o.count.Add(-1)
	o.Done()
}

func (r *run) executeOperations(ctx context.Context, random *rand.Rand, first operation, queue <-chan operation, operations *inFlightOperations) {
	for next, ok := first, true; ok; next, ok = <-queue {
		r.schedulingLag.recordLatency(r.clock.getTime() - next.intendedTime)
		next.execute(ctx, random)
		operations.removeOne()
	}
}

func drawClass(random *rand.Rand, rates *[classCount]float64, totalRate float64) (drawn class) {
	remaining := random.Float64() * totalRate
	for index, rate := range rates {
		if rate > 0 && remaining >= 0 {
			drawn, remaining = class(index), remaining-rate
		}
	}
	return drawn
}

func splitRandom(parent *rand.Rand) *rand.Rand {
	return rand.New(rand.NewPCG(parent.Uint64(), parent.Uint64()))
}
