package state

import (
	"slices"

	"github.com/nilvane/tailrace/internal/state/command"
)

// A command needs no ClockReading while its proposer's estimate of the store's date is from maxEstimateErrorMillis
// before that of the last reading until readingLifetimeMillis after it. Both are apply rules.
const (
	maxEstimateErrorMillis = 2000
	readingLifetimeMillis  = 5500
)

// DateBounds holds the dates, in Unix milliseconds, that the clocks give an entry. Earliest equals Latest if they all
// agree. If either the store's date or the host's was right at the proposer, the true time is between the two.
type DateBounds struct{ Earliest, Latest int64 }

// dateEvidence compares each entry's date, which only its claimant's estimate supports, with the last ClockReading.
type dateEvidence struct {
	// storeDate is that of the last reading, or 0. hostLeadMillis is 0 if the host agreed with it.
	storeDate, hostLeadMillis int64
	// bounds are those of the last entry with a command.
	bounds DateBounds
}

func (e *dateEvidence) observeReading(reading *command.ClockReading) {
	if e.storeDate, e.hostLeadMillis = reading.StoreDate, 0; !reading.HasEqualDates() {
		e.hostLeadMillis = reading.HostDate - reading.StoreDate
	}
}

// finishEntry takes the date of an entry after its readings. One without a command has no evidence, and changes no data.
func (e *dateEvidence) finishEntry(date int64, hasCommand bool) {
	if e.storeDate == 0 {
		e.bounds = DateBounds{Earliest: date, Latest: date}
	} else if hasCommand {
		first, last := e.storeDate, e.storeDate+readingLifetimeMillis
		if max(first-date, date-last) <= command.MaxClockDifference.Milliseconds() {
			first, last = date, date
		}
		e.bounds = DateBounds{Earliest: min(date, first, first+e.hostLeadMillis), Latest: max(date, last, last+e.hostLeadMillis)}
	}
}

// NeedsClockReading reports whether the last reading is too far from storeDate to date a command that is proposed now.
func (m *Machine) NeedsClockReading(storeDate int64) bool {
	ageMillis := storeDate - m.committed.Load().clock.evidence.storeDate
	return ageMillis < -maxEstimateErrorMillis || ageMillis > readingLifetimeMillis
}

// GetDateBounds returns the bounds of the last entry with a command. Without any ClockReading, both are Date.
func (m *Machine) GetDateBounds() DateBounds { return m.committed.Load().getDateBounds() }

func (s *snapshot) getDateBounds() DateBounds {
	if !s.hasAgeClock() {
		return DateBounds{Earliest: s.getDate(), Latest: s.getDate()}
	}
	return s.clock.evidence.bounds
}

// PredictDateBounds returns what GetDateBounds would after entry, which is the next. It must not run concurrently with Apply.
func (m *Machine) PredictDateBounds(entry *Entry) (DateBounds, error) {
	s := m.applier.snapshot
	logTime := s.getLogTime(entry.Timestamp)
	if !s.hasAgeClock() {
		if !s.rules.usesAgeClock {
			s.logTime = logTime
			return s.getDateBounds(), nil
		}
		s.clock.date = logDate{millis: s.getDate(), position: s.position}
	}
	s.clock.date.observeEntry(entry)
	hasCommand, applied := false, batchSet{runs: slices.Clone(m.applier.batches.runs)}
	applied.removeExpired(logTime)
	for index := range entry.Batches {
		batch := &entry.Batches[index]
		if batch.ExpiresAt < logTime || !applied.insert(batch.Incarnation, batch.Sequence, batch.ExpiresAt) {
			continue
		}
		commands, err := batch.getCommands()
		if err != nil {
			return DateBounds{}, err
		}
		for index := range commands {
			if hasCommand = true; commands[index].Clocks != nil {
				s.clock.evidence.observeReading(commands[index].Clocks)
			}
		}
	}
	s.clock.evidence.finishEntry(s.clock.date.millis, hasCommand)
	return s.clock.evidence.bounds, nil
}
