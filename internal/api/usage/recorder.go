// Package usage estimates which users, hosts and key prefixes cause a member's load.
//
// It keeps a weighted sample of the last seconds' calls, so its time and memory do not depend on
// the number of calls, clients or keys. journal/attribution.md has the alternatives.
package usage

import (
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// WindowInterval is the time between calls of Rotate.
	WindowInterval = time.Second
	// windowCount includes the open window.
	windowCount = 3
	// maxSampleCount bounds a window of one Class, which aims at half as many.
	maxSampleCount = 1024
	// maxNameBytes is the length at which a sample's key and user name are cut.
	maxNameBytes = 128
	// bytesPerWeight is the size that makes an activity as likely to be sampled as one more call does.
	bytesPerWeight = 1 << 10
)

// Class is a kind of activity with a sample of its own, so that a frequent one does not hide a rare one.
type Class int

// The classes.
const (
	Writes Class = iota
	Reads
	Events
	Delays
	Refusals
	OtherCalls
	classCount
)

// Activity is one call, one delay or refusal of a call, or one message of a stream.
type Activity struct {
	Class Class
	// Count is the number of calls or events. It is zero for a further part of a response.
	Count, ByteCount int64
}

func (a Activity) getWeight() float64 { return float64(a.Count) + float64(a.ByteCount)/bytesPerWeight }

// Source is the origin of an Activity. Each field may be empty.
type Source struct {
	User string
	Host netip.Addr
	Key  []byte
}

type sample struct {
	Activity
	source Source
	// priority is the weight divided by a random fraction. A window holds the samples whose priority exceeds its threshold.
	priority float64
}

type window struct {
	startedAt time.Time
	threshold float64
	samples   []sample
}

// getScale returns the number of activities that s stands for.
func (w *window) getScale(s *sample) float64 { return max(1, w.threshold/s.getWeight()) }

// sampler holds the windows of one Class, newest first.
type sampler struct {
	// thresholdBits is the threshold of windows[0].
	thresholdBits atomic.Uint64
	mutex         sync.Mutex
	windows       []window
}

// Recorder is safe for concurrent use.
type Recorder struct {
	samplers [classCount]sampler
}

// NewRecorder returns a Recorder whose first window starts at now.
func NewRecorder(now time.Time) *Recorder {
	r := new(Recorder)
	for class := range classCount {
		r.samplers[class].windows = []window{{startedAt: now}}
	}
	return r
}

// Record calls getSource only if it samples activity. It does not retain the key.
func (r *Recorder) Record(activity Activity, getSource func() Source) {
	s := &r.samplers[activity.Class]
	if weight, fraction := activity.getWeight(), 1-rand.Float64(); weight > fraction*math.Float64frombits(s.thresholdBits.Load()) {
		source := getSource()
		source.User, source.Key = source.User[:min(len(source.User), maxNameBytes)], slices.Clone(source.Key[:min(len(source.Key), maxNameBytes)])
		s.addSample(sample{activity, source, weight / fraction})
	}
}

func (s *sampler) addSample(added sample) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	w := &s.windows[0]
	if added.priority > w.threshold {
		w.samples = append(w.samples, added)
	}
	for len(w.samples) >= maxSampleCount {
		w.threshold = max(2*w.threshold, 1)
		w.samples = slices.DeleteFunc(w.samples, func(kept sample) bool { return kept.priority <= w.threshold })
		s.thresholdBits.Store(math.Float64bits(w.threshold))
	}
}

// Rotate starts a new window, and drops the oldest. It adds the finished one to history, unless that is nil.
func (r *Recorder) Rotate(now time.Time, history *History) {
	for class := range classCount {
		s := &r.samplers[class]
		s.mutex.Lock()
		var totalWeight float64
		for index := range s.windows[0].samples {
			kept := &s.windows[0].samples[index]
			totalWeight += kept.getWeight() * s.windows[0].getScale(kept)
		}
		next := window{startedAt: now, threshold: totalWeight / (maxSampleCount / 2)}
		s.windows = append([]window{next}, s.windows[:min(len(s.windows), windowCount-1)]...)
		s.thresholdBits.Store(math.Float64bits(next.threshold))
		finished := s.windows[1]
		s.mutex.Unlock()
		if history != nil {
			history.addWindow(&finished)
		}
	}
}

// visitSamples passes each sample with the rate per second at which it stands for activities.
func (r *Recorder) visitSamples(now time.Time, visit func(s *sample, rate float64)) {
	for class := range classCount {
		s := &r.samplers[class]
		s.mutex.Lock()
		windows := slices.Clone(s.windows)
		windows[0].samples = slices.Clone(windows[0].samples) // The others no longer change.
		s.mutex.Unlock()
		seconds := max(now.Sub(windows[len(windows)-1].startedAt), WindowInterval).Seconds()
		for _, w := range windows {
			for index := range w.samples {
				visit(&w.samples[index], w.getScale(&w.samples[index])/seconds)
			}
		}
	}
}
