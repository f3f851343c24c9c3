package replay

import (
	"context"
	"errors"

	"github.com/nilvane/tailrace/internal/log/logformat"
)

// This file handles a time that directly follows entries whose dates are below earlier ones.
// If those dates were behind, each of the entries may be from before or after that time.

// dateTracker follows the dates of the applied entries.
type dateTracker struct {
	maxDate int64
	// position and revision are those after the last entry whose date was near maxDate.
	position uint64
	revision int64
	// hasLowDates is set if an entry that was claimed after that one has a lower date.
	hasLowDates bool
}

// addEntry takes the revision after entry.
func (t *dateTracker) addEntry(entry logformat.Entry, revision int64) {
	if entry.Timestamp >= t.maxDate-dateToleranceMillis {
		*t = dateTracker{maxDate: max(t.maxDate, entry.Timestamp), position: entry.Position, revision: revision}
	} else if hasEarlierDate(entry, t.position, t.maxDate) {
		t.hasLowDates = true
	}
}

// checkLowDates returns ErrAmbiguousTime if s, the state at point, ends with changes whose dates may have been behind.
func (s *State) checkLowDates(point Point) error {
	if point.Time.IsZero() || !s.dates.hasLowDates || s.dates.revision == s.Revision() {
		return nil
	}
	return newAmbiguousTimeError(point, s.dates.maxDate, s.dates.revision, s.Revision(), "any of them")
}

// resolveLowDates consumes opened, the state at point. It returns that, or the state before its low or shifted dates if point accepts it.
func (s *Source) resolveLowDates(ctx context.Context, parentDirectory string, point Point, opened *State) (*State, error) {
	position, err := opened.findUnambiguousPosition(ctx, point)
	if err == nil && position == opened.Position() {
		return opened, nil
	}
	if err := errors.Join(err, opened.Close()); err != nil {
		return nil, err
	}
	earlier, err := s.replayToPoint(ctx, parentDirectory, Point{Position: position})
	if earlier != nil {
		earlier.PrecedesLowDates = true
		s.warnOfEarlierState(earlier.Revision())
	}
	return earlier, err
}

// findUnambiguousPosition returns that of s, the state at point, or an earlier one if point accepts it.
func (s *State) findUnambiguousPosition(ctx context.Context, point Point) (uint64, error) {
	switch err := s.checkLowDates(point); {
	case err != nil && point.AcceptsEarlierState:
		return s.dates.position, nil
	case err != nil:
		return 0, err
	case !point.AcceptsEarlierState:
		return s.Position(), s.checkShiftedPeriod(ctx, point)
	}
	period, err := s.source.findShiftedPeriod(ctx, s.Position(), s.tailPosition)
	if period == nil || period.errorMillis > 0 {
		return s.Position(), err // Dates that were ahead select an earlier state by themselves.
	}
	start, err := s.source.FindWindowStart(ctx)
	return max(period.start, start.Position), err
}

// CheckDateAfterLog is CheckDate for a date, in Unix milliseconds, that no change follows.
func (s *Source) CheckDateAfterLog(ctx context.Context, date int64) error {
	tail, err := s.FindTail(ctx, 0)
	if err != nil {
		return err
	}
	if err := s.checkDateUnshifted(ctx, date, tail.Position, tail.Position); err != nil {
		return err
	}
	return s.checkDateDecrease(ctx, tail.Position+1, date)
}
