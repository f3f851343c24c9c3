package workload

import (
	"math"
	"math/bits"
	"sync/atomic"
	"time"
)

// Buckets are log-linear in microseconds, with a relative width below 1/64.
const (
	subBucketBits   = 6
	maxMicroseconds = 1<<30 - 1
	bucketCount     = (30 - subBucketBits + 1) << subBucketBits
)

// Histogram is a mergeable latency distribution. Counts[i] belongs to bucket First+i.
type Histogram struct {
	First  int      `json:"first,omitempty"`
	Counts []uint64 `json:"counts,omitempty"`
}

func getBucketIndex(latency time.Duration) int {
	microseconds := uint64(min(max(latency.Microseconds(), 0), maxMicroseconds))
	shift := max(bits.Len64(microseconds)-subBucketBits-1, 0)
	return shift<<subBucketBits + int(microseconds>>shift)
}

// getBucketLimit returns the largest latency of a bucket, in milliseconds.
func getBucketLimit(index int) float64 {
	shift := max(index>>subBucketBits-1, 0)
	return float64((index-shift<<subBucketBits+1)<<shift-1) / 1000
}

func (h *Histogram) merge(other Histogram) {
	if len(other.Counts) == 0 {
		return
	}
	if len(h.Counts) == 0 {
		h.First = other.First
	}
	first, end := min(h.First, other.First), max(h.First+len(h.Counts), other.First+len(other.Counts))
	if end-first > len(h.Counts) {
		counts := make([]uint64, end-first)
		copy(counts[h.First-first:], h.Counts)
		h.First, h.Counts = first, counts
	}
	for index, count := range other.Counts {
		h.Counts[other.First-first+index] += count
	}
}

func (h *Histogram) getCount() (total uint64) {
	for _, count := range h.Counts {
		total += count
	}
	return total
}

// getMean returns milliseconds, with each sample in the middle of its bucket; 0 if h is empty.
func (h *Histogram) getMean() float64 {
	var sum float64
	for index, count := range h.Counts {
		sum += float64(count) * (getBucketLimit(max(h.First+index-1, 0)) + getBucketLimit(h.First+index)) / 2
	}
	return sum / float64(max(h.getCount(), 1))
}

// getQuantile returns milliseconds, rounded up to a bucket limit; 0 if h is empty.
func (h *Histogram) getQuantile(quantile float64) float64 {
	remaining := int64(math.Ceil(quantile * float64(h.getCount())))
	for index, count := range h.Counts {
		if remaining -= int64(count); remaining <= 0 {
			return getBucketLimit(h.First + index)
		}
	}
	return 0
}

// atomicHistogram accepts samples without a lock.
type atomicHistogram [bucketCount]atomic.Uint32

func (a *atomicHistogram) recordLatency(latency time.Duration) { a[getBucketIndex(latency)].Add(1) }

// drainSamples removes and returns the samples recorded so far.
func (a *atomicHistogram) drainSamples() (histogram Histogram) {
	for index := range a {
		if a[index].Load() == 0 {
			continue
		}
		if histogram.Counts == nil {
			histogram.First = index
		}
		histogram.Counts = append(histogram.Counts, make([]uint64, index-histogram.First-len(histogram.Counts))...)
		histogram.Counts = append(histogram.Counts, uint64(a[index].Swap(0)))
	}
	return histogram
}
