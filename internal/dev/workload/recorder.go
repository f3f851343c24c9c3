package workload

import (
	"sync"
	"sync/atomic"
	"time"
)

// class is a kind of operation with its own figures.
type class int

const (
	classPut class = iota
	classCAS
	classDelete
	classLock
	classGet
	classRange
	classStaleRead
	classWatch
	classLease
	classReconnect
	classExpiry
	classLarge
	classCompact
	classLogin
	classRegister
	// classRefusal times the operations that other classes count as "too many requests".
	classRefusal
	classCount
)

var classNames = [classCount]string{
	"put", "cas", "delete", "lock", "get", "range", "stale-read", "watch", "lease", "reconnect", "expiry", "large", "compact", "login", "register", "refusal",
}

// clock measures monotonic time since the process began its run.
type clock struct {
	origin time.Time
	// measurementStart is 0 until setup is complete.
	measurementStart atomic.Int64
}

func (c *clock) getTime() time.Duration { return time.Since(c.origin) }

// cohort records the operations of clients that share a primary endpoint and
// therefore its failures.
type cohort struct {
	name            string
	disconnectCount atomic.Uint64
	recorders       [classCount]recorder
}

// recorder collects one class of one cohort. Only errors take a lock.
type recorder struct {
	clock         *clock
	latency       atomicHistogram
	untimedCount  atomic.Uint64
	conflictCount atomic.Uint64
	activity      []atomic.Uint32 // one bit for each millisecond with an acknowledgement

	errorMutex  sync.Mutex
	errorCounts map[string]uint64

	intervals []Interval // owned by the collector
}

func newCohort(name string, clock *clock, duration time.Duration) *cohort {
	c := &cohort{name: name}
	for index := range c.recorders {
		c.recorders[index].clock = clock
		c.recorders[index].activity = make([]atomic.Uint32, duration.Milliseconds()/32+1)
	}
	return c
}

// recordResult counts an operation that was due at intendedTime and has just ended.
func (r *recorder) recordResult(intendedTime time.Duration, err error) {
	if err != nil {
		r.recordError(classifyError(err))
		return
	}
	r.recordSuccess(intendedTime, r.clock.getTime())
}

func (r *recorder) recordSuccess(intendedTime, now time.Duration) {
	r.latency.recordLatency(now - intendedTime)
	start := time.Duration(r.clock.measurementStart.Load())
	if start == 0 || now < start {
		return
	}
	if millisecond := (now - start).Milliseconds(); millisecond/32 < int64(len(r.activity)) {
		word, bit := &r.activity[millisecond/32], uint32(1)<<(millisecond%32)
		if word.Load()&bit == 0 {
			word.Or(bit)
		}
	}
}

func (r *recorder) recordError(kind string) {
	r.errorMutex.Lock()
	defer r.errorMutex.Unlock()
	if r.errorCounts == nil {
		r.errorCounts = map[string]uint64{}
	}
	r.errorCounts[kind]++
}

// drainInterval removes and returns everything recorded since the last call.
func (r *recorder) drainInterval() Interval {
	r.errorMutex.Lock()
	errorCounts := r.errorCounts
	r.errorCounts = nil
	r.errorMutex.Unlock()
	return Interval{r.latency.drainSamples(), r.untimedCount.Swap(0), r.conflictCount.Swap(0), errorCounts}
}

// exportSeries returns the measured series, or false if nothing was recorded.
func (r *recorder) exportSeries() (Series, bool) {
	series := Series{Intervals: r.intervals}
	if total := series.sumIntervals(); total.getSuccessCount()+total.getErrorCount() == 0 {
		return Series{}, false
	}
	for index := range r.activity {
		series.Activity = append(series.Activity, r.activity[index].Load())
	}
	return series, true
}
