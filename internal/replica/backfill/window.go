package backfill

import (
	"slices"
	"time"
)

const (
	maxWindowChunks = 32
	// The fastest of samplesPerRound chunks has about the store's least latency, so the rest of its time was spent on the link.
	samplesPerRound = 16
	// maxQueueDelay must exceed the variance of that minimum. At 10 ms, the download used half of a link of 125 MB/s.
	maxQueueDelay = 30 * time.Millisecond
	// baselineRounds is how long it takes to accept that the store has become slower.
	baselineRounds = 256
)

// chunkWindow sizes the chunks in flight so that they fill the link, but no queue stands on it.
type chunkWindow struct {
	// size is between 1 and maxWindowChunks. getSpacing realizes its fraction.
	size        float64
	hasMetQueue bool
	// durations holds this round's samples, and minimums the least sample of each recent round.
	durations, minimums []time.Duration
	medianDuration      time.Duration
}

func newChunkWindow() chunkWindow { return chunkWindow{size: 2} }

// getSpacing returns the time between two starts. Chunks that start together would queue behind each other.
func (w *chunkWindow) getSpacing() time.Duration {
	return time.Duration(float64(w.medianDuration) / w.size)
}

// addSample takes the duration of the GET of a chunk of full size.
func (w *chunkWindow) addSample(duration time.Duration) {
	if w.durations = append(w.durations, duration); len(w.durations) < samplesPerRound {
		return
	}
	slices.Sort(w.durations)
	// The median ignores the chunks that have waited out an outage.
	w.medianDuration = w.durations[samplesPerRound/2]
	w.minimums = append(w.minimums[max(len(w.minimums)+1-baselineRounds, 0):], w.durations[0])
	switch {
	case w.durations[0] > slices.Min(w.minimums)+maxQueueDelay:
		w.size, w.hasMetQueue = w.size*0.93, true
	case w.hasMetQueue:
		w.size *= 1.04
	default:
		w.size *= 1.4
	}
	w.size, w.durations = min(max(w.size, 1), maxWindowChunks), w.durations[:0]
}
