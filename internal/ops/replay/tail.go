package replay

import (
	"context"
	"fmt"
	"time"

	"github.com/nilvane/tailrace/internal/log/integrity"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/replica/audit"
)

// This file keeps a tool from taking an incomplete log for the whole log.

const (
	// suspectEntryCount is the number of entries above a hole at which members suspect a gap. A crash seldom leaves as many.
	suspectEntryCount = 16
	// Running members fill a hole within holeTimeout.
	holeTimeout      = 5 * time.Second
	holePollInterval = 100 * time.Millisecond
)

// findSuspectHole is for entries that name no predecessor. It returns a witness for the first hole above
// committed that members would suspect to be a gap, and that stays vacant. positions are in ascending order.
func (s *Source) findSuspectHole(ctx context.Context, committed uint64, positions []uint64) (integrity.Witness, error) {
	for index, position := range positions[:max(len(positions)-suspectEntryCount+1, 0)] {
		for hole := committed + 1; hole < position; hole++ {
			if isOccupied, err := s.waitUntilOccupied(ctx, hole); !isOccupied {
				return integrity.Witness{Position: hole, Key: fmt.Sprintf("a run of %d later entries", len(positions)-index)}, err
			}
		}
		committed = max(committed, position)
	}
	return integrity.Witness{}, nil
}

// waitUntilOccupied returns false after holeTimeout, or once ctx has ended.
func (s *Source) waitUntilOccupied(ctx context.Context, position uint64) (bool, error) {
	for deadline := time.Now().Add(holeTimeout); ; {
		isExpired := time.Now().After(deadline)
		isOccupied, err := s.getFinalLogStore().IsOccupied(ctx, position)
		if isOccupied || isExpired || err != nil || s.Store.Scheduler.Sleep(ctx, holePollInterval) != nil {
			return isOccupied, err
		}
	}
}

// CheckStopReports returns a *GapError if a member has reported that the bucket lacks or has
// replaced an entry that s, the state at point, should include. Such a bucket can look whole, as can one that ends at a seal.
func (s *State) CheckStopReports(ctx context.Context, point Point) error {
	reports, err := audit.ReadStopReports(ctx, s.source.Store, s.source.Identity.ClusterID)
	for _, report := range reports {
		if position, isEntry := logformat.ParseName(report.FaultKey); point == (Point{}) || !isEntry || position <= s.Position() {
			return &GapError{ReportKey: report.Key, Description: report.Describe(), Revision: s.Revision(), Time: s.GetTime()}
		}
	}
	if err != nil {
		return err
	}
	return s.checkSeal(point)
}
