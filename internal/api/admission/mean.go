package admission

import (
	"math"
	"sync"
	"time"
)

// meanPeriod is the time in which the weight of a sample falls to 1/e.
const meanPeriod = 5 * time.Second

// DecayingMean is a weighted mean of recent durations. It is safe for concurrent use.
type DecayingMean struct {
	mutex       sync.Mutex
	sum, weight float64
	updatedAt   time.Time
}

// Add adds a sample.
func (m *DecayingMean) Add(now time.Time, value time.Duration, weight float64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.decay(now)
	m.sum, m.weight = m.sum+weight*float64(value), m.weight+weight
}

// Get returns 0 unless the remaining weight of the samples exceeds minWeight.
func (m *DecayingMean) Get(now time.Time, minWeight float64) time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.decay(now); m.weight <= minWeight {
		return 0
	}
	return time.Duration(m.sum / m.weight)
}

func (m *DecayingMean) decay(now time.Time) {
	if now.After(m.updatedAt) {
		factor := math.Exp(-now.Sub(m.updatedAt).Seconds() / meanPeriod.Seconds())
		m.sum, m.weight, m.updatedAt = m.sum*factor, m.weight*factor, now
	}
}
