package state

import (
	"slices"

	"github.com/nilvane/tailrace/internal/base/codec"
	"github.com/nilvane/tailrace/internal/state/command"
)

// Spans are merged if they are close, and the oldest two if there are too many. That only refuses more.
const (
	maxMergedGapMillis  = 60_000
	maxEvictedSpanCount = 32
)

// maxUntrackedLeadMillis is how much longer a correction keeps UUIDv7s refused, from FeatureStrictApply on,
// because its own date may be the wrong one. Without a limit, a jump of years would refuse them for years.
const maxUntrackedLeadMillis = 3_600_000

// timeSpan is the half-open interval [start, end) of Unix milliseconds.
type timeSpan struct{ start, end int64 }

// calendar relates log time to the date, from FeatureBoundedApply.
//
// Log time never moves back, so that an expired batch stays expired. If a wrong date
// of the store has moved it ahead, a TimeCorrection records by how much. Request IDs
// carry their clients' date, so their floor then moves back. The spans keep the IDs
// that were evicted meanwhile refused.
type calendar struct {
	// timeOffset is log time minus the date.
	timeOffset int64
	// untrackedEnd bounds the timestamps of the IDs that were evicted before the first span.
	untrackedEnd int64
	isTracking   bool
	// evictedSpans cover the timestamps of all other evicted IDs, in ascending order of start.
	evictedSpans []timeSpan
}

// getDate returns the date of the last entry, in Unix milliseconds.
func (s *snapshot) getDate() int64 { return s.logTime - s.calendar.timeOffset }

func (s *snapshot) getLogTime(timestamp int64) int64 {
	return max(s.logTime, timestamp+s.calendar.timeOffset)
}

// GetLogTime returns the log time that the next entry would have with timestamp.
func (m *Machine) GetLogTime(timestamp int64) int64 { return m.committed.Load().getLogTime(timestamp) }

// Date returns the date of the last applied entry, in Unix milliseconds.
func (m *Machine) Date() int64 { return m.committed.Load().getDate() }

// GetManifestBounds returns Revision and Date, or zeros while manifests have the format of release 0.1.2.
func (m *Machine) GetManifestBounds() (revision, date int64) {
	if m.Settings().FeatureVersion < command.FeatureBoundedApply {
		return 0, 0
	}
	return m.Revision(), m.Date()
}

// mayHaveEvicted reports whether an ID with timestamp may have been applied and forgotten.
func (c *calendar) mayHaveEvicted(timestamp int64) bool {
	return timestamp < c.untrackedEnd || containsTimestamp(c.evictedSpans, timestamp)
}

func containsTimestamp(spans []timeSpan, timestamp int64) bool {
	return slices.ContainsFunc(spans, func(span timeSpan) bool { return span.start <= timestamp && timestamp < span.end })
}

// startTracking is called with the floor as it was before the first tracked eviction.
func (c *calendar) startTracking(requestFloor int64) {
	if !c.isTracking {
		c.isTracking, c.untrackedEnd = true, requestFloor
	}
}

// addEvictedSpan never modifies shared memory, so a copy of the calendar is a snapshot.
func (c *calendar) addEvictedSpan(added timeSpan) {
	index := slices.IndexFunc(c.evictedSpans, func(span timeSpan) bool { return span.start > added.start })
	if index < 0 {
		index = len(c.evictedSpans)
	}
	var merged []timeSpan
	for _, span := range slices.Insert(slices.Clone(c.evictedSpans), index, added) {
		if last := len(merged) - 1; last >= 0 && span.start <= merged[last].end+maxMergedGapMillis {
			merged[last].end = max(merged[last].end, span.end)
		} else {
			merged = append(merged, span)
		}
	}
	if len(merged) > maxEvictedSpanCount {
		merged[1].start, merged = merged[0].start, merged[1:]
	}
	c.evictedSpans = merged
}

func (a *applier) correctTime(correction *command.TimeCorrection) {
	if a.settings.FeatureVersion < command.FeatureBoundedApply || correction.Offset <= a.calendar.timeOffset {
		return
	}
	a.calendar.startTracking(a.requestFloor)
	correctedMillis := correction.Offset - a.calendar.timeOffset
	a.calendar.timeOffset = correction.Offset
	// An ID that was accepted before the jump is at most one window ahead of that date.
	if end := correction.AheadSince + RequestWindow.Milliseconds(); !a.isStrict() || a.calendar.untrackedEnd-end > maxUntrackedLeadMillis {
		a.calendar.untrackedEnd = min(a.calendar.untrackedEnd, end)
	}
	a.requestFloor = min(a.requestFloor, a.computeRequestFloor())
	if a.isStrict() {
		a.storeAuth(a.auth.SettleDisputedDates(a.getDate()))
		a.expectDateReturn(correctedMillis)
	}
	a.writeHashedRecord([]byte{prefixCalendar}, a.calendar.encode)
}

func (c *calendar) encode(w *codec.Writer) {
	w.WriteInt(c.timeOffset)
	w.WriteInt(c.untrackedEnd)
	writeTimeSpans(w, c.evictedSpans)
}

func writeTimeSpans(w *codec.Writer, spans []timeSpan) {
	codec.WriteList(w, spans, func(w *codec.Writer, span timeSpan) {
		w.WriteInt(span.start)
		w.WriteInt(span.end)
	})
}

func (c *calendar) decode(r *codec.Reader) {
	*c = calendar{isTracking: true, timeOffset: r.ReadInt(), untrackedEnd: r.ReadInt()}
	c.evictedSpans = readTimeSpans(r)
}

func readTimeSpans(r *codec.Reader) []timeSpan {
	return codec.ReadList(r, func() timeSpan { return timeSpan{start: r.ReadInt(), end: r.ReadInt()} })
}
