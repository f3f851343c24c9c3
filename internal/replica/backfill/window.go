package backfill

import (
	"math"
	"slices"
	"time"
)

const (
	maxWindowChunks = 32
	// The fastest of samplesPerRound chunks has about the store's least latency, so the rest of its time was spent on the link.
	samplesPerRound = 16
	// maxQueueDelay must exceed the variance of that minimum. At 10 ms, the download used half of a link of 125 MB/s.
	maxQueueDelay = 30 * time.Millisecond
	// maxQueueDelayBesideLog replaces it in a round in which the log's mean queue delay exceeds maxLogDelay. The log's measurement
	// has none of the store's variance, and the chunks' own shows that they share the queue. maxLogDelay is half of flow.CongestionDelay.
	maxQueueDelayBesideLog = 10 * time.Millisecond
	maxLogDelay            = 20 * time.Millisecond
	// A window of minYieldingChunks no longer yields, because busy processors can delay the log for the whole download.
	minYieldingChunks = 2
	// baselineRounds is how long the least latency is remembered.
	baselineRounds = 256
	// Durations are compared within a class of sizes, each half of the one before. The last class has all smaller ones.
	sizeClassCount = 5
	// minChunkWeight bounds the number of small chunks in flight.
	minChunkWeight = 1.0 / 8
)

// chunkWindow sizes the chunks in flight so that they fill the link, but no queue stands on it.
// A chunk's fraction is its size relative to a full chunk. A file's last chunk has less than 1.
type chunkWindow struct {
	// size is between 1 and maxWindowChunks. getSpacing realizes its fractional part.
	size           float64
	hasMetQueue    bool
	classes        [sizeClassCount]sizeClass
	medianDuration time.Duration
}

type sizeClass struct {
	// durations holds this round's samples, and minimums the least sample of each recent round.
	durations, minimums []time.Duration
	// logDelaySum adds up the log's queue delay at this round's samples.
	logDelaySum time.Duration
}

func newChunkWindow() chunkWindow { return chunkWindow{size: 2} }

// getSpacing returns the time between two starts of full chunks. Chunks that start together would queue behind each other.
func (w *chunkWindow) getSpacing() time.Duration {
	return time.Duration(float64(w.medianDuration) / w.size)
}

// addSample takes the duration of the GET of a chunk, and the queue delay that the log has measured at its end.
func (w *chunkWindow) addSample(duration, logDelay time.Duration, fraction float64) {
	classIndex := int(min(math.Ceil(-math.Log2(fraction)), sizeClassCount-1))
	class := &w.classes[classIndex]
	class.logDelaySum += logDelay
	if class.durations = append(class.durations, duration); len(class.durations) < samplesPerRound {
		return
	}
	slices.Sort(class.durations)
	// The median ignores the chunks that have waited out an outage.
	w.medianDuration = class.durations[samplesPerRound/2]
	minimum := class.durations[0]
	class.minimums, class.durations = append(class.minimums[max(len(class.minimums)+1-baselineRounds, 0):], minimum), class.durations[:0]
	factor, maxDelay := 1.4, maxQueueDelay
	if class.logDelaySum > samplesPerRound*maxLogDelay && w.size > minYieldingChunks {
		maxDelay = maxQueueDelayBesideLog
	}
	class.logDelaySum = 0
	switch hasQueue := minimum > slices.Min(class.minimums)+maxDelay; {
	case hasQueue && w.size == 1:
		// One chunk builds no queue, so the store has become slower.
		class.minimums, w.hasMetQueue = []time.Duration{minimum}, false
	case hasQueue:
		factor, w.hasMetQueue = 0.93, true
	case w.hasMetQueue:
		factor = 1.04
	}
	// Rounds of small chunks are more frequent, so each counts less.
	w.size = min(max(w.size*math.Pow(factor, max(fraction, minChunkWeight)), 1), maxWindowChunks)
}
