package latency

import (
	"fmt"
	"hash/fnv"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// Preset names the behaviour of a kind of real store. The empty name selects none.
type Preset string

// The presets. All have the latencies of S3 Standard, and differ in how they treat writes of one key that overlap.
const (
	// S3 lets the first write to finish win, and draws each latency independently.
	S3 Preset = "s3"
	// S3Conflict lets the first create-only write to arrive win, and answers 409 until it has finished.
	S3Conflict Preset = "s3-conflict"
	// S3Correlated is S3, except that the writes of one key have similar latencies.
	S3Correlated Preset = "s3-correlated"
	// R2 accepts one write a second for each key, and answers the others with 429.
	R2 Preset = "r2"
	// SeaweedFS lets the first write to arrive win, and delays those that overlap it by 2 s.
	SeaweedFS Preset = "seaweedfs"
)

// Presets lists every Preset.
var Presets = []Preset{S3, S3Conflict, S3Correlated, R2, SeaweedFS}

// The published measurements of S3 Standard are cited in journal/real-stores.md.
var (
	s3Write = Distribution{shapeLognormal, 65 * time.Millisecond, 112 * time.Millisecond}
	s3Read  = Distribution{shapeLognormal, 27 * time.Millisecond, 113 * time.Millisecond}
)

const (
	// keyCorrelation is that of the logarithms of two latencies under S3Correlated.
	keyCorrelation   = 0.9
	keyWriteInterval = time.Second
	lockRetryDelay   = 2 * time.Second
)

// Validate accepts the empty name.
func (p Preset) Validate() error {
	if p != "" && !slices.Contains(Presets, p) {
		return fmt.Errorf("store preset %q must be one of %v", p, Presets)
	}
	return nil
}

// Rejection is the HTTP status with which a store refuses a write without effect, or 0.
type Rejection int

// The rejections.
const (
	Conflict        Rejection = 409
	TooManyRequests Rejection = 429
)

// RequestKind is what a Model needs to know of a request.
type RequestKind int

// The kinds. Read stands for every request but a PUT.
const (
	Read RequestKind = iota
	Overwrite
	Create
)

// Model samples requests under a Preset. The zero value is ready, and is not safe for concurrent use.
type Model struct {
	// busyUntil holds the keys that a write occupies, and expiries the same entries in the order of arrival.
	busyUntil map[string]time.Duration
	expiries  []keyExpiry
}

type keyExpiry struct {
	key       string
	busyUntil time.Duration
}

// SampleRequest returns the course of a request that arrives at now, which never decreases.
// Unless it is rejected, the request takes effect at the end of its latency.
func (m *Model) SampleRequest(preset Preset, kind RequestKind, key string, now time.Duration, source rand.Source) (time.Duration, Rejection) {
	if kind == Read {
		return s3Read.Sample(source), 0
	}
	latency := s3Write.Sample(source)
	switch preset {
	case S3Correlated:
		hash := fnv.New64a()
		hash.Write([]byte(key))
		shared, own := rand.New(rand.NewPCG(hash.Sum64(), 0)).NormFloat64(), rand.New(source).NormFloat64()
		latency = s3Write.computeLognormal(math.Sqrt(keyCorrelation)*shared + math.Sqrt(1-keyCorrelation)*own)
	case S3Conflict:
		if kind == Create && !m.occupyKey(key, now, latency) {
			return latency, Conflict
		}
	case R2:
		if !m.occupyKey(key, now, keyWriteInterval) {
			return s3Read.Sample(source), TooManyRequests // Nothing is stored, so it is as fast as a read.
		}
	case SeaweedFS:
		if !m.occupyKey(key, now, latency) {
			latency += lockRetryDelay
		}
	}
	return latency, 0
}

// occupyKey reports whether key was free, and if so occupies it for duration.
func (m *Model) occupyKey(key string, now, duration time.Duration) bool {
	for ; len(m.expiries) > 0 && m.expiries[0].busyUntil <= now; m.expiries = m.expiries[1:] {
		if oldest := m.expiries[0]; m.busyUntil[oldest.key] == oldest.busyUntil {
			delete(m.busyUntil, oldest.key)
		}
	}
	if now < m.busyUntil[key] {
		return false
	}
	if m.busyUntil == nil {
		m.busyUntil = map[string]time.Duration{}
	}
	m.busyUntil[key], m.expiries = now+duration, append(m.expiries, keyExpiry{key, now + duration})
	return true
}
