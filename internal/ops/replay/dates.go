package replay

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/log/logformat"
)

const (
	// dateToleranceMillis exceeds the differences between the members' estimates of the store's time.
	dateToleranceMillis = 5000
	// Two samples of FindEarlierDate are at most 1/sampleDensity of their distance from its entry apart, in positions and in time.
	sampleDensity = 8
)

// ErrAmbiguousTime reports a time that does not select one state, because the store's date was wrong for a while.
var ErrAmbiguousTime = errors.New("the time is ambiguous")

// CheckDate returns ErrAmbiguousTime if the log above position shows that date, in Unix milliseconds,
// may have been ahead there, or the log below it that the preceding date may have been behind.
// position has the first change after instant.
func (s *Source) CheckDate(ctx context.Context, instant time.Time, position uint64, date int64) error {
	if err := s.checkDateDecrease(ctx, position, date); err != nil {
		return err
	}
	for attemptCount := 1; ; attemptCount++ {
		tail, err := s.FindTail(ctx, position)
		if err != nil {
			return err
		}
		if err := s.checkPositionUnshifted(ctx, position-1, tail.Position); err != nil {
			return err
		}
		if err := s.checkDateUnshifted(ctx, instant.UnixMilli(), position-1, tail.Position); err != nil {
			return err
		}
		firstPosition, err := s.FindFirstPosition(ctx)
		if err != nil {
			return err
		}
		switch earlierPosition, err := s.FindEarlierDate(ctx, max(position, firstPosition-1), date, tail.Position); {
		case earlierPosition != 0:
			return fmt.Errorf("%w: position %d has an earlier date than position %d", ErrAmbiguousTime, earlierPosition, position)
		case !errors.Is(err, ErrTruncated) || attemptCount == maxAttemptCount:
			return err
		}
	}
}

func (s *Source) checkDateDecrease(ctx context.Context, position uint64, date int64) error {
	higherPosition, err := s.FindDateDecrease(ctx, position, date)
	if higherPosition != 0 {
		return fmt.Errorf("%w: the date decreases between positions %d and %d", ErrAmbiguousTime, higherPosition, position)
	}
	return err
}

// FindDateDecrease reports whether the entry at position, with date in Unix milliseconds, ends a period whose dates
// are below earlier ones. It returns a position before that period, or 0. It takes samples, as FindEarlierDate does.
func (s *Source) FindDateDecrease(ctx context.Context, position uint64, date int64) (uint64, error) {
	start, err := s.FindWindowStart(ctx)
	if err != nil {
		return 0, err
	}
	var samples []uint64
	for distance := uint64(1); start.Position+distance < position; distance += distance/sampleDensity + 1 {
		samples = append(samples, position-distance)
	}
	timestamps := make([]int64, len(samples))
	if err := scheduler.ForEach(ctx, s.Store.Scheduler, len(samples), maxGroupLength, func(ctx context.Context, index int) error {
		entry, isValid, err := s.ReadEntry(ctx, samples[index])
		if isValid {
			timestamps[index] = entry.Timestamp
		}
		return err
	}); err != nil {
		return 0, err
	}
	var lowDate int64
	for index, timestamp := range timestamps {
		if lowDate == 0 && timestamp < date-dateToleranceMillis {
			lowDate = timestamp
		} else if lowDate != 0 && timestamp > lowDate+dateToleranceMillis && timestamp <= date+dateToleranceMillis {
			return samples[index], nil
		}
	}
	return 0, nil
}

// FindEarlierDate returns a position above position, up to lastPosition, whose entry has an earlier timestamp than
// date, in Unix milliseconds. It returns 0 if it finds none. The rest of the log may take hours to read, so it takes samples.
func (s *Source) FindEarlierDate(ctx context.Context, position uint64, date int64, lastPosition uint64) (foundPosition uint64, err error) {
	timestamps := map[uint64]int64{position: date}
	var pending []uint64
	for sample := position; sample < lastPosition; {
		sample = min(sample+(sample-position)/sampleDensity+1, lastPosition)
		pending = append(pending, sample)
	}
	for len(pending) > 0 && foundPosition == 0 && err == nil {
		err = s.ReadLog(ctx, slices.Values(pending), nil, func(record *Record) (bool, error) {
			if timestamps[record.Position] = record.Entry.Timestamp; hasEarlierDate(record.Entry, position, date) {
				foundPosition = record.Position
			}
			return true, nil
		})
		pending = listMidpoints(timestamps, date)
	}
	return foundPosition, err
}

// hasEarlierDate reports whether entry contradicts the date of a lower position.
func hasEarlierDate(entry logformat.Entry, position uint64, date int64) bool {
	// An entry that was claimed while position was still vacant can be of any age.
	isOrdered := entry.Predecessor.Position == 0 || entry.Predecessor.Position >= position
	return entry.Timestamp != 0 && isOrdered && entry.Timestamp < date-dateToleranceMillis
}

// listMidpoints returns a position between each two samples whose timestamps are far apart. An unreadable entry has timestamp 0.
func listMidpoints(timestamps map[uint64]int64, date int64) (midpoints []uint64) {
	positions := slices.Sorted(maps.Keys(timestamps))
	for index, high := range positions[1:] {
		low := positions[index]
		if high > low+1 && timestamps[low] != 0 && timestamps[high]-timestamps[low] > max((timestamps[low]-date)/sampleDensity, dateToleranceMillis) {
			midpoints = append(midpoints, low+(high-low)/2)
		}
	}
	return midpoints
}

// checkNextDate returns ErrAmbiguousTime if later entries contradict nextDate, at which the replay to point has stopped.
// It then advances s, to name the other revision.
func (s *State) checkNextDate(ctx context.Context, point Point, nextDate int64, tail Tail) error {
	earlierPosition, err := s.source.FindEarlierDate(ctx, s.Position()+1, nextDate, tail.Position)
	if err != nil || earlierPosition == 0 {
		return err
	}
	if isContradicted, err := s.source.hasContradictedDate(ctx, earlierPosition, s.Position()+1); err != nil || isContradicted {
		return err
	}
	revision := s.Revision()
	if point.AcceptsEarlierState {
		s.source.warnOfEarlierState(revision)
		return nil
	}
	if err := s.source.ReadLog(ctx, ListPositions(s.Position()+1, tail.Position), s.prefetchKeys, func(record *Record) (proceed bool, err error) {
		isAfterJump := record.Position > earlierPosition || record.Entry.Timestamp < nextDate-dateToleranceMillis
		if proceed = record.Err == nil && (!isAfterJump || !point.isBelow(0, record.Entry.Timestamp)); proceed {
			_, err = s.applyRecord(record)
		}
		return proceed, err
	}); err != nil || s.Revision() == revision {
		return err
	}
	return newAmbiguousTimeError(point, nextDate, revision, s.Revision(), fmt.Sprint(revision))
}

func (s *Source) warnOfEarlierState(revision int64) {
	s.Store.Logger.Warn("a date was wrong after this revision, so all later changes are listed, and some of their times may be wrong", "revision", revision)
}

// newAmbiguousTimeError takes in lowDatesChoice the revision to select if the dates below highDate were wrong.
func newAmbiguousTimeError(point Point, highDate, minRevision, maxRevision int64, lowDatesChoice string) error {
	return fmt.Errorf("%w: the log's date was %s after revision %d, and later moved back. The state at %v is between revisions %[3]d and %[5]d: "+
		"%[6]s if the lower dates were wrong, and %[5]d if the higher ones were (select one with --revision; `tailrace history` without --until lists the revisions)",
		ErrAmbiguousTime, FormatTime(time.UnixMilli(highDate)), minRevision, point, maxRevision, lowDatesChoice)
}
