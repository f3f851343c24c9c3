package state

import (
	"slices"

	"github.com/nilvane/tailrace/internal/base/codec"
)

// These are apply rules.
const (
	maxMergedGapMillis = 60_000
	maxTimeSpanCount   = 32
)

// timeSpan is the half-open interval [start, end) of Unix milliseconds. The zero value is empty.
type timeSpan struct{ start, end int64 }

func (s timeSpan) contains(timestamp int64) bool { return s.start <= timestamp && timestamp < s.end }

// join returns the smallest span that covers s and other.
func (s timeSpan) join(other timeSpan) timeSpan {
	switch (timeSpan{}) {
	case s:
		return other
	case other:
		return s
	}
	return timeSpan{start: min(s.start, other.start), end: max(s.end, other.end)}
}

func getBucketSpan(number int64) timeSpan {
	return timeSpan{start: number * bucketMillis, end: (number + 1) * bucketMillis}
}

func containsTimestamp(spans []timeSpan, timestamp int64) bool {
	return slices.ContainsFunc(spans, func(span timeSpan) bool { return span.contains(timestamp) })
}

// insertSpan returns a new list, in ascending order like spans, in which those that are close are merged.
func insertSpan(spans []timeSpan, added timeSpan) (merged []timeSpan) {
	index := slices.IndexFunc(spans, func(span timeSpan) bool { return span.start > added.start })
	if index < 0 {
		index = len(spans)
	}
	for _, span := range slices.Insert(slices.Clone(spans), index, added) {
		if last := len(merged) - 1; last >= 0 && span.start <= merged[last].end+maxMergedGapMillis {
			merged[last].end = max(merged[last].end, span.end)
		} else {
			merged = append(merged, span)
		}
	}
	return merged
}

// addSpan is insertSpan within maxTimeSpanCount. The result covers every timestamp of its arguments.
//
// It closes the gap that is shortest relative to its distance from date. So the gap that holds the present stays
// open: its distance is 0 if date is right, and it is about as long as the error if date is wrong.
func addSpan(spans []timeSpan, added timeSpan, date int64) []timeSpan {
	const ratioScale = 256
	merged := insertSpan(spans, added)
	for len(merged) > maxTimeSpanCount {
		selectedIndex, maxRatio := 1, int64(-1)
		for index := 1; index < len(merged); index++ {
			start, end := merged[index-1].end, merged[index].start
			if ratio := max(start-date, date-end, 0) * ratioScale / (end - start); ratio > maxRatio {
				selectedIndex, maxRatio = index, ratio
			}
		}
		merged[selectedIndex-1].end = merged[selectedIndex].end
		merged = slices.Delete(merged, selectedIndex, selectedIndex+1)
	}
	return merged
}

func writeTimeSpan(w *codec.Writer, span timeSpan) {
	w.WriteInt(span.start)
	w.WriteInt(span.end)
}

func readTimeSpan(r *codec.Reader) timeSpan { return timeSpan{start: r.ReadInt(), end: r.ReadInt()} }

func writeTimeSpans(w *codec.Writer, spans []timeSpan) { codec.WriteList(w, spans, writeTimeSpan) }

func readTimeSpans(r *codec.Reader) []timeSpan {
	return codec.ReadList(r, func() timeSpan { return readTimeSpan(r) })
}
