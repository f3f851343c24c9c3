package state

import (
	"github.com/nilvane/tailrace/internal/base/codec"
	"github.com/nilvane/tailrace/internal/state/command"
)

// Log time resumes after the date has been more than maxDateLagMillis behind it for lagConfirmationMillis. Both are apply rules.
const (
	maxDateLagMillis      = 60_000
	lagConfirmationMillis = 30_000
)

// calendar relates log time to the entries' timestamps, and covers the forgotten request IDs.
//
// Log time never moves back, so that an expired batch stays expired. From FeatureAgeClock
// on, the timestamps for which mayHaveEvicted holds never become fewer.
type calendar struct {
	// timeOffset is what log time adds to a timestamp. It only grows.
	timeOffset int64
	// untrackedEnd bounds the timestamps of the IDs that were evicted before the first span.
	untrackedEnd int64
	isTracking   bool
	// evictedSpans cover the timestamps of all other evicted IDs, in ascending order. The list is immutable.
	evictedSpans []timeSpan
}

// logDate follows the entries' timestamps in both directions, from FeatureAgeClock on. It may be wrong by any amount.
type logDate struct {
	// millis is the timestamp of the entry at position.
	millis   int64
	position uint64
	// lagStart, unless 0, is the date since which log time has stood still because an earlier date was far ahead.
	lagStart int64
}

// getDate returns the date of the last entry, in Unix milliseconds.
func (s *snapshot) getDate() int64 {
	if s.hasAgeClock() {
		return s.clock.date.millis
	}
	return s.getLeadingDate()
}

// getLeadingDate returns the timestamp above which an entry advances log time.
func (s *snapshot) getLeadingDate() int64 { return s.logTime - s.calendar.timeOffset }

func (s *snapshot) isLagging(timestamp int64) bool {
	return s.getLeadingDate()-timestamp > maxDateLagMillis
}

// getTimeOffset returns the offset of the next entry, if that has timestamp.
func (s *snapshot) getTimeOffset(timestamp int64) int64 {
	if start := s.clock.date.lagStart; start != 0 && timestamp-start >= lagConfirmationMillis && s.isLagging(timestamp) {
		return s.logTime - (start + lagConfirmationMillis) // A jump would expire the batches in flight.
	}
	return s.calendar.timeOffset
}

func (s *snapshot) getLogTime(timestamp int64) int64 {
	return max(s.logTime, timestamp+s.getTimeOffset(timestamp))
}

// GetLogTime returns the log time that the next entry would have with timestamp.
func (m *Machine) GetLogTime(timestamp int64) int64 { return m.committed.Load().getLogTime(timestamp) }

// IsLogTimeStalled reports whether log time will stand still at timestamp until further entries confirm that date.
func (m *Machine) IsLogTimeStalled(timestamp int64) bool {
	return m.committed.Load().isLagging(timestamp)
}

// Date returns the date of the last applied entry, in Unix milliseconds.
func (m *Machine) Date() int64 { return m.committed.Load().getDate() }

// GetManifestBounds returns Revision and Date.
func (m *Machine) GetManifestBounds() (revision, date int64) { return m.Revision(), m.Date() }

// advanceDate moves log time and the date to entry.
func (a *applier) advanceDate(entry *Entry) {
	if offset := a.getTimeOffset(entry.Timestamp); offset != a.calendar.timeOffset {
		a.calendar.timeOffset = offset
		a.writeHashedRecord([]byte{prefixCalendar}, a.calendar.encode)
	}
	a.logTime, a.entryTimestamp = max(a.logTime, entry.Timestamp+a.calendar.timeOffset), entry.Timestamp
	if !a.hasAgeClock() {
		return
	}
	date := &a.clock.date
	if date.observeEntry(entry); !a.isLagging(date.millis) {
		date.lagStart = 0
	} else if date.lagStart == 0 || date.millis < date.lagStart {
		date.lagStart = date.millis
	}
}

// observeEntry ignores a lower timestamp that the members' estimates explain, or that of an entry
// which was claimed before the one at d.position had committed, and so can be of any age.
func (d *logDate) observeEntry(entry *Entry) {
	isLaterClaim := d.position+entry.PendingCount < entry.Position
	if entry.Timestamp >= d.millis || isLaterClaim && d.millis-entry.Timestamp > command.MaxClockDifference.Milliseconds() {
		d.millis, d.position = entry.Timestamp, entry.Position
	}
}

// mayHaveEvicted reports whether an ID with timestamp may have been applied and forgotten.
func (c *calendar) mayHaveEvicted(timestamp int64) bool {
	return timestamp < c.untrackedEnd || containsTimestamp(c.evictedSpans, timestamp)
}

// startTracking is called with the floor as it was before the first tracked eviction.
func (c *calendar) startTracking(requestFloor int64) {
	if !c.isTracking {
		c.isTracking, c.untrackedEnd = true, requestFloor
	}
}

func (c *calendar) encode(w *codec.Writer) {
	w.WriteInt(c.timeOffset)
	w.WriteInt(c.untrackedEnd)
	writeTimeSpans(w, c.evictedSpans)
}

func (c *calendar) decode(r *codec.Reader) {
	*c = calendar{isTracking: true, timeOffset: r.ReadInt(), untrackedEnd: r.ReadInt()}
	c.evictedSpans = readTimeSpans(r)
}
