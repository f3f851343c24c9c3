package simulation

import (
	"encoding/binary"

	"github.com/google/uuid"

	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/command"
)

// The apply rules that the reference restates.
const (
	maxClockDifferenceMillis = 5000
	maxDateLagMillis         = 60_000
	lagConfirmationMillis    = 30_000
)

// referenceClock restates the rules for dates. No run lasts as long as state.RequestWindow,
// so from command.FeatureAgeClock on it forgets nothing, whatever the dates.
type referenceClock struct {
	legacyReferenceClock
	hasAgeClock bool
	// date is the timestamp of the entry at datePosition. Log time has stood still since lagStart, unless that is 0.
	date, lagStart int64
	datePosition   uint64
	age            state.AgeClock
	// ages holds age after each entry, from position 1 on.
	ages []state.AgeClock
}

// startAgeClock follows the entry at position, which has raised the feature version.
func (c *referenceClock) startAgeClock(position uint64) {
	c.hasAgeClock, c.date, c.datePosition = true, c.logTime-c.timeOffset, position
}

func (c *referenceClock) advanceTime(entry *state.Entry) {
	if !c.hasAgeClock {
		c.legacyReferenceClock.advanceTime(entry.Timestamp)
		return
	}
	isLagging := func(date int64) bool { return date+c.timeOffset < c.logTime-maxDateLagMillis }
	if c.lagStart != 0 && entry.Timestamp >= c.lagStart+lagConfirmationMillis && isLagging(entry.Timestamp) {
		c.timeOffset = c.logTime - c.lagStart - lagConfirmationMillis
	}
	c.logTime = max(c.logTime, entry.Timestamp+c.timeOffset)
	if entry.Timestamp >= c.date || entry.Timestamp < c.date-maxClockDifferenceMillis && entry.Position-entry.PendingCount > c.datePosition {
		c.date, c.datePosition = entry.Timestamp, entry.Position
	}
	if !isLagging(c.date) {
		c.lagStart = 0
	} else if c.lagStart == 0 || c.date < c.lagStart {
		c.lagStart = c.date
	}
}

func (c *referenceClock) applyReading(reading *command.ClockReading, position uint64) {
	if reading == nil || !reading.IsTick || reading.Position < c.age.TickPosition {
		return
	}
	if c.age.TickPosition != 0 {
		c.age.Millis += reading.ElapsedMillis
	}
	c.age.TickPosition = position
}

func parseTimestamp(requestID string) (timestamp int64, isUUID bool) {
	parsed, err := uuid.Parse(requestID)
	return int64(binary.BigEndian.Uint64(parsed[:]) >> 16), err == nil
}

func (c *referenceClock) isOutsideRequestWindow(requestID string) bool {
	if !c.hasAgeClock {
		return c.legacyReferenceClock.isOutsideRequestWindow(requestID)
	}
	timestamp, isUUID := parseTimestamp(requestID)
	windowMillis := state.RequestWindow.Milliseconds()
	return isUUID && (c.mayHaveEvicted(timestamp) || timestamp < getBucketStart(c.date-windowMillis) || timestamp > c.date+windowMillis)
}
