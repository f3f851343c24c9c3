package replay

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/nilvane/tailrace/internal/log"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/replica/recovery"
)

// This file keeps a tool from taking an incomplete listing, or an incomplete log, for the whole log.

const (
	maxListingCount = 5
	// suspectEntryCount is the number of entries above a hole at which members suspect a gap. A crash seldom leaves as many.
	suspectEntryCount = 16
	// Running members fill a hole within holeTimeout.
	holeTimeout      = 5 * time.Second
	holePollInterval = 100 * time.Millisecond
)

// ScanLog visits the log's objects from position first on, in order, until visit returns false.
// It confirms the end of the listing with GETs, because MinIO answers a LIST that has failed with an empty page.
func (s *Source) ScanLog(ctx context.Context, first uint64, visit func(position uint64, object objectstore.ObjectInfo) bool) error {
	last, isStopped := first-1, false
	var occupiedPosition uint64
	for range maxListingCount {
		err := s.Store.Scan(ctx, logformat.KeyPrefix, logformat.FormatKey(last), func(object objectstore.ObjectInfo) bool {
			if position, isEntry := logformat.ParseKey(object.Key); isEntry {
				last, isStopped = position, !visit(position, object)
			}
			return !isStopped
		})
		if err != nil || isStopped || occupiedPosition != 0 && last >= occupiedPosition {
			return err
		}
		if occupiedPosition, err = s.findLastOccupied(ctx, last); err != nil || occupiedPosition == last {
			return err
		}
	}
	return fmt.Errorf("%d listings of %s omit %s, which exists (check the store)", maxListingCount, logformat.KeyPrefix, logformat.FormatKey(occupiedPosition))
}

// findLastOccupied returns start or an occupied position above it, whose successor was vacant during the call.
func (s *Source) findLastOccupied(ctx context.Context, start uint64) (uint64, error) {
	for step, isGrowing := uint64(1), true; step > 0; {
		isOccupied, err := s.isOccupied(ctx, start+step)
		if err != nil {
			return 0, err
		}
		if isOccupied {
			start += step
		}
		if isGrowing = isGrowing && isOccupied; isGrowing {
			step *= 2
		} else {
			step /= 2
		}
	}
	return start, nil
}

func (s *Source) isOccupied(ctx context.Context, position uint64) (bool, error) {
	key := logformat.FormatKey(position)
	err := s.getFinalStore().DoRead(ctx, key, func(ctx context.Context) error {
		_, err := s.Store.Store.GetPrefix(ctx, key, 1)
		return err
	})
	if errors.Is(err, objectstore.ErrNotFound) {
		return false, nil
	}
	return err == nil, err
}

// findSuspectHole is for entries that name no predecessor. It returns a witness for the first hole above
// committed that members would suspect to be a gap, and that stays vacant. positions are in ascending order.
func (s *Source) findSuspectHole(ctx context.Context, committed uint64, positions []uint64) (log.Witness, error) {
	for index, position := range positions[:max(len(positions)-suspectEntryCount+1, 0)] {
		for hole := committed + 1; hole < position; hole++ {
			if isOccupied, err := s.waitUntilOccupied(ctx, hole); !isOccupied {
				return log.Witness{Position: hole, Key: fmt.Sprintf("a run of %d later entries", len(positions)-index)}, err
			}
		}
		committed = max(committed, position)
	}
	return log.Witness{}, nil
}

// waitUntilOccupied returns false after holeTimeout, or once ctx has ended.
func (s *Source) waitUntilOccupied(ctx context.Context, position uint64) (bool, error) {
	for deadline := time.Now().Add(holeTimeout); ; {
		isExpired := time.Now().After(deadline)
		isOccupied, err := s.isOccupied(ctx, position)
		if isOccupied || isExpired || err != nil || s.Store.Scheduler.Sleep(ctx, holePollInterval) != nil {
			return isOccupied, err
		}
	}
}

// CheckStopReports returns a *GapError if a member has reported that the bucket lacks or has
// replaced an entry that s, the state at point, should include. Such a bucket can look whole.
func (s *State) CheckStopReports(ctx context.Context, point Point) error {
	reports, err := recovery.ReadStopReports(ctx, s.source.Store, s.source.Identity.ClusterID)
	for _, report := range reports {
		if position, isEntry := logformat.ParseKey(report.FaultKey); point == (Point{}) || !isEntry || position <= s.Position() {
			return &GapError{ReportKey: report.Key, Description: report.Describe(), Revision: s.Revision(), Time: s.GetTime()}
		}
	}
	return err
}
