package replay

import (
	"context"
	"errors"
	"fmt"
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
func (s *Source) resolveConflict(ctx context.Context, parentDirectory string, point Point, opened *State) (*State, error) {
	if conflict := opened.conflict; conflict != nil && conflict.baseRevision == 0 {
		earlier, err := s.Open(ctx, parentDirectory, Point{Time: point.Time.Add(-conflict.getDifference()), AcceptsEarlierState: true})
		if errors.Is(err, ErrOutsideWindow) && point.AcceptsEarlierState {
			earlier, err = s.openWindowStart(ctx, parentDirectory)
		}
		switch {
		case point.AcceptsEarlierState:
			if earlier != nil {
				earlier.PrecedesLowDates = true
			}
			return earlier, errors.Join(err, opened.Close())
		case earlier != nil:
			conflict.baseRevision, err = earlier.Revision(), errors.Join(err, earlier.Close())
		}
		if err != nil && !errors.Is(err, ErrOutsideWindow) {
			return nil, errors.Join(err, opened.Close())
		}
	}
	if err := opened.CheckTime(ctx, point); err != nil {
		return nil, errors.Join(err, opened.Close())
	}
	return opened, nil
}

func (s *Source) openWindowStart(ctx context.Context, parentDirectory string) (*State, error) {
	start, err := s.FindWindowStart(ctx)
	if err != nil {
		return nil, err
	} else if start.Position == 0 {
		return nil, fmt.Errorf("the start of the log is %w", ErrOutsideWindow)
	}
	s.warnOfEarlierState(start.Revision)
	return s.replayToPoint(ctx, parentDirectory, Point{Position: start.Position})
}
