package replay

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/log/logformat"
)

// This file handles a date that was wrong for longer than its error. Most times of such a period occur
// only once in the log, so only its ends show it: the date decreases at one, and jumps ahead at the other.

// maxPeriodRatio bounds the search for the jump, as a multiple of the decrease.
const maxPeriodRatio = 64

// shiftedPeriod has the entries above start, through end. Their dates may be errorMillis ahead, or behind if that is negative.
type shiftedPeriod struct {
	start, end  uint64
	errorMillis int64
}

// checkShiftedPeriod returns ErrAmbiguousTime if s, the state at point, was selected by the dates of a shiftedPeriod.
func (s *State) checkShiftedPeriod(ctx context.Context, point Point) error {
	if point.Time.IsZero() {
		return nil
	}
	period, err := s.source.findShiftedPeriod(ctx, s.Position(), s.tailPosition)
	if period == nil {
		return err
	}
	return fmt.Errorf("%w: the log's date changes abruptly after positions %d and %d. The state at %v is revision %d if the dates between them were right, "+
		"and otherwise has a date of about %s (select it with --revision; `tailrace history` without --until lists the revisions)",
		ErrAmbiguousTime, period.start, period.end, point, s.Revision(), FormatTime(time.UnixMilli(point.Time.UnixMilli()+period.errorMillis)))
}

func (s *Source) checkPositionUnshifted(ctx context.Context, position, lastPosition uint64) error {
	period, err := s.findShiftedPeriod(ctx, position, lastPosition)
	if period != nil {
		return fmt.Errorf("%w: the date changes abruptly after positions %d and %d", ErrAmbiguousTime, period.start, period.end)
	}
	return err
}

// checkDateUnshifted checks the last entry up to date, in Unix milliseconds, if that lies below maxPosition.
// The members list only entries with changes, and others can follow the end of a period.
func (s *Source) checkDateUnshifted(ctx context.Context, date int64, maxPosition, lastPosition uint64) error {
	firstPosition, err := s.FindFirstPosition(ctx)
	if err != nil || maxPosition <= firstPosition {
		return err
	}
	high, err := s.readHeader(ctx, maxPosition)
	if high.Timestamp <= date {
		return err
	}
	search, low := dateSearch{source: s}, logformat.Entry{Position: firstPosition - 1}
	for {
		switch middle, exists := search.readMidpoint(ctx, low, high); {
		case search.err != nil:
			return search.err
		case !exists:
			return s.checkPositionUnshifted(ctx, low.Position, lastPosition)
		case middle.Timestamp > date:
			high = middle
		default:
			low = middle
		}
	}
}

// findShiftedPeriod returns a period from whose start through whose end position lies, or nil. It prefers one whose dates may be behind.
func (s *Source) findShiftedPeriod(ctx context.Context, position, lastPosition uint64) (*shiftedPeriod, error) {
	firstPosition, err := s.FindFirstPosition(ctx)
	if err != nil || position < firstPosition || position >= lastPosition {
		return nil, err
	}
	samples, err := s.sampleAround(ctx, firstPosition, position, lastPosition)
	if err != nil {
		return nil, err
	}
	search := dateSearch{source: s}
	for index := 1; index < len(samples); index++ {
		before, after := search.findDecrease(ctx, samples[index-1], samples[index])
		// An entry that was claimed while an earlier position was still vacant can be of any age.
		provesDecrease := func(later logformat.Entry) bool {
			return later.GetProvenPosition() >= before.Position && hasDecrease(before, later)
		}
		if !hasDecrease(before, after) || !provesDecrease(after) && !slices.ContainsFunc(samples[index:], provesDecrease) {
			continue
		}
		decreaseMillis := before.Timestamp - after.Timestamp
		period := shiftedPeriod{start: before.Position, end: before.Position, errorMillis: decreaseMillis}
		if before.Position < position {
			period.end, period.errorMillis = search.findJump(ctx, after, samples[len(samples)-1], after.Timestamp, decreaseMillis), -decreaseMillis
		} else {
			period.start = search.findJump(ctx, before, samples[0], before.Timestamp, decreaseMillis)
		}
		if period.start == 0 || position < period.start || position > period.end {
			continue
		}
		wasAhead, aheadErr := s.hasContradictedDate(ctx, before.Position, firstPosition)
		wasBehind, behindErr := s.hasContradictedDate(ctx, after.Position, lastPosition)
		if err := cmp.Or(aheadErr, behindErr); err != nil {
			return nil, err
		} else if !wasAhead && !wasBehind {
			return &period, nil
		}
	}
	return nil, search.err
}

// sampleAround returns readable entries in ascending order, at distances from position that grow by 1/sampleDensity.
func (s *Source) sampleAround(ctx context.Context, firstPosition, position, lastPosition uint64) ([]logformat.Entry, error) {
	positions := []uint64{firstPosition, lastPosition}
	for distance := uint64(0); distance < lastPosition-firstPosition; distance += distance/sampleDensity + 1 {
		positions = append(positions, position-min(distance, position-firstPosition), min(position+distance, lastPosition))
	}
	slices.Sort(positions)
	positions = slices.Compact(positions)
	samples := make([]logformat.Entry, len(positions))
	err := scheduler.ForEach(ctx, s.Store.Scheduler, len(samples), maxGroupLength, func(ctx context.Context, index int) (err error) {
		samples[index], err = s.readHeader(ctx, positions[index])
		return err
	})
	return slices.DeleteFunc(samples, func(entry logformat.Entry) bool { return entry.Timestamp == 0 }), err
}

// readHeader returns the entry at position without its batches. An unreadable entry has timestamp 0.
func (s *Source) readHeader(ctx context.Context, position uint64) (logformat.Entry, error) {
	entry, isValid, err := s.ReadEntry(ctx, position)
	if !isValid {
		return logformat.Entry{Position: position}, err
	}
	return logformat.Entry{Position: position, Timestamp: entry.Timestamp, Predecessor: entry.Predecessor}, nil
}

func hasDecrease(before, after logformat.Entry) bool {
	return after.Timestamp != 0 && after.Timestamp < before.Timestamp-dateToleranceMillis
}

// dateSearch bisects the log, and keeps the first error of its reads.
type dateSearch struct {
	source *Source
	err    error
}

// readMidpoint returns false if a and b are adjacent, or the entry midway between them is unreadable.
func (d *dateSearch) readMidpoint(ctx context.Context, a, b logformat.Entry) (logformat.Entry, bool) {
	position := (a.Position + b.Position) / 2
	if position == min(a.Position, b.Position) || d.err != nil {
		return logformat.Entry{}, false
	}
	var middle logformat.Entry
	middle, d.err = d.source.readHeader(ctx, position)
	return middle, middle.Timestamp != 0
}

// findDecrease narrows before and after to adjacent entries if the date decreases between them.
func (d *dateSearch) findDecrease(ctx context.Context, before, after logformat.Entry) (_, _ logformat.Entry) {
	for hasDecrease(before, after) {
		middle, exists := d.readMidpoint(ctx, before, after)
		if !exists {
			break
		}
		if hasDecrease(before, middle) {
			after = middle
		} else {
			before = middle
		}
	}
	return before, after
}

// findJump returns the position, between near and far and closest to near, after which the date rises by about
// jumpMillis or more. It returns 0 if there is none within maxPeriodRatio times jumpMillis of originDate.
func (d *dateSearch) findJump(ctx context.Context, near, far logformat.Entry, originDate, jumpMillis int64) uint64 {
	low, high := near, far
	if far.Position < near.Position {
		low, high = far, near
	}
	isTooFar := max(near.Timestamp-originDate, originDate-near.Timestamp) > maxPeriodRatio*jumpMillis
	if isTooFar || high.Timestamp-low.Timestamp < max(jumpMillis-dateToleranceMillis, dateToleranceMillis) {
		return 0
	}
	middle, exists := d.readMidpoint(ctx, near, far)
	switch {
	case d.err != nil:
		return 0
	case !exists:
		return low.Position
	}
	if position := d.findJump(ctx, near, middle, originDate, jumpMillis); position != 0 {
		return position
	}
	return d.findJump(ctx, middle, far, originDate, jumpMillis)
}
