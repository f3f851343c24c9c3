package replay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nilvane/tailrace/internal/state"
)

// This file selects a time by state.DateBounds, which hold the true time unless the store's date and the host's were
// both wrong. A replay stops before the first entry that follows the time by all clocks. The state is right if the
// last change precedes an entry that precedes the time by all clocks. For the remaining case, and for entries below
// feature version 5, dates.go samples the log for a date that decreases.

// clockConflict describes the entries at the end of a replay, each of which follows its time by only some clocks.
type clockConflict struct {
	// baseRevision precedes them. It is 0 if they began before the replay.
	baseRevision int64
	// bounds are those of the first one.
	bounds state.DateBounds
}

func (c *clockConflict) getDifference() time.Duration {
	return time.Duration(c.bounds.Latest-c.bounds.Earliest) * time.Millisecond
}

// compareClocks follows each entry of a replay to point. baseRevision precedes that entry.
func (s *State) compareClocks(point Point, baseRevision int64) {
	switch bounds := s.GetDateBounds(); {
	case !point.isBelow(0, bounds.Latest):
		s.conflict = nil
	case s.conflict == nil && !point.isBelow(0, bounds.Earliest):
		s.conflict, s.hasSeenConflict = &clockConflict{baseRevision: baseRevision, bounds: bounds}, true
	}
}

// CheckTime returns ErrAmbiguousTime unless s, which Advance has brought to point, is the state at that time.
func (s *State) CheckTime(ctx context.Context, point Point) error {
	switch {
	case !s.hasSeenConflict:
		if err := s.checkLowDates(point); err != nil {
			return err
		}
		return s.checkShiftedPeriod(ctx, point)
	case s.conflict == nil || s.conflict.baseRevision == s.Revision():
		return nil
	}
	revisions := fmt.Sprintf("between revisions %d and %d", s.conflict.baseRevision, s.Revision())
	if s.conflict.baseRevision == 0 {
		revisions = fmt.Sprintf("between the start of the recovery window and revision %d", s.Revision())
	}
	return fmt.Errorf("%w: the clocks of the store and the members differed by %v. The state at %v is %s "+
		"(select one with --revision; `tailrace history` without --until lists the revisions)",
		ErrAmbiguousTime, s.conflict.getDifference().Round(time.Second), point, revisions)
}

// resolveConflict consumes opened, a state at point whose replay has seen a clockConflict.
func (s *Source) resolveConflict(ctx context.Context, parentDirectory string, point Point, opened *State) (_ *State, err error) {
	if conflict := opened.conflict; conflict != nil && conflict.baseRevision == 0 {
		if err := opened.Close(); err != nil {
			return nil, err
		}
		if opened, err = s.openBefore(ctx, parentDirectory, point.Time.Add(-conflict.getDifference())); err != nil {
			return opened, err
		}
		err = opened.Advance(ctx, point, nil)
	}
	if err == nil && !point.AcceptsEarlierState {
		err = opened.CheckTime(ctx, point)
	}
	if err != nil {
		return nil, errors.Join(err, opened.Close())
	}
	return opened, nil
}

// openBefore returns a state that precedes instant by all clocks, or else the oldest one.
func (s *Source) openBefore(ctx context.Context, parentDirectory string, instant time.Time) (*State, error) {
	opened, openErr := s.Open(ctx, parentDirectory, Point{Time: instant, AcceptsEarlierState: true})
	if !errors.Is(openErr, ErrOutsideWindow) {
		return opened, openErr
	}
	start, err := s.FindWindowStart(ctx)
	if err != nil || start.Position == 0 {
		return nil, cmp.Or(err, openErr)
	}
	return s.replayToPoint(ctx, parentDirectory, Point{Position: start.Position})
}

// hasContradictedDate reports whether the first reading from position toward limit shows a wrong date. The bounds
// of the entries then account for a decrease of the date at position, and it makes no other time ambiguous.
func (s *Source) hasContradictedDate(ctx context.Context, position, limit uint64) (isContradicted bool, err error) {
	const maxDistance = 2048 // A busy log has a reading in every few hundred entries.
	positions := slices.Collect(ListPositions(position, min(limit, position+maxDistance)))
	if limit < position {
		positions = slices.Collect(ListPositions(position-min(position-limit, maxDistance), position))
		slices.Reverse(positions)
	}
	err = s.ReadLog(ctx, slices.Values(positions), nil, func(record *Record) (bool, error) {
		for _, batch := range record.Decoded.Batches {
			for index := range batch.Commands {
				if reading := batch.Commands[index].Clocks; reading != nil {
					claimantLead := record.Entry.Timestamp - reading.StoreDate
					isContradicted = !reading.HasEqualDates() || max(claimantLead, -claimantLead) > dateToleranceMillis
					return false, nil
				}
			}
		}
		return true, nil
	})
	return isContradicted, err
}
