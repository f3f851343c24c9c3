package logstore

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
)

const (
	// MaxPosition is the last position of a scan without an upper bound.
	MaxPosition = math.MaxUint64

	maxListingCount = 5
)

// ObjectInfo describes a listed object. It need not be an intact entry.
type ObjectInfo struct {
	Position     uint64
	Size         int64
	LastModified time.Time
}

// IsTombstone reports whether the object is of KindTombstone.
func (o ObjectInfo) IsTombstone() bool { return o.Size == 0 }

// ScanPositions visits the objects from first through last, tombstones included,
// once each and in ascending order, until visit returns false.
//
// MinIO can end a listing early without an error. So one that ends below last counts only if a GET finds the
// next position vacant, or if it reaches the end that earlier GETs found. Otherwise it is continued.
// The error is retry.ErrUnreadable if such a GET keeps failing, or if the listings keep omitting an object.
func (s *Store) ScanPositions(ctx context.Context, first, last uint64, visit func(ObjectInfo) bool) error {
	listedPosition, occupiedPosition := max(first, 1)-1, uint64(0)
	for range maxListingCount {
		isFinished, err := s.listObjects(ctx, listedPosition, last, func(object ObjectInfo) bool {
			listedPosition = object.Position
			return visit(object)
		})
		if err != nil || isFinished || occupiedPosition != 0 && listedPosition >= occupiedPosition {
			return err
		}
		occupiedPosition, err = findLastMatch(listedPosition, func(position uint64) (bool, error) {
			if position > last {
				return false, nil
			}
			return s.IsOccupied(ctx, position)
		})
		if err != nil || occupiedPosition == listedPosition {
			return err
		}
	}
	return newOmissionError(occupiedPosition)
}

// ListTail returns the positions above committed that hold an object other than a tombstone, in ascending order.
// Its errors are those of ScanPositions.
//
// A member serves nothing meanwhile, and a busy log grows during each listing. So
// only an empty listing is confirmed, by a GET that is sent beside it.
func (s *Store) ListTail(ctx context.Context, committed uint64) (positions []uint64, err error) {
	ctx, cancel := s.bucket.Scheduler.WithCancel(ctx)
	defer cancel()
	var isOccupied bool
	confirmation, confirmationContext := scheduler.NewGroup(ctx, s.bucket.Scheduler)
	confirmation.Go(func() (err error) {
		isOccupied, err = s.IsOccupied(confirmationContext, committed+1)
		return err
	})
	for range maxListingCount {
		isEmpty := true
		if _, err := s.listObjects(ctx, committed, MaxPosition, func(object ObjectInfo) bool {
			if isEmpty = false; !object.IsTombstone() {
				positions = append(positions, object.Position)
			}
			return true
		}); err != nil || !isEmpty {
			return positions, err
		}
		if err := confirmation.Wait(); err != nil || !isOccupied {
			return nil, err
		}
	}
	return nil, newOmissionError(committed + 1)
}

func newOmissionError(position uint64) error {
	return fmt.Errorf("%d listings of %s omit %s, which exists (check the store): %w",
		maxListingCount, logformat.KeyPrefix, logformat.FormatKey(position), retry.ErrUnreadable)
}

// findLastMatch returns start or a matching value above it, whose successor did not match. The
// number of calls is logarithmic, so the search also ends while the matching range grows.
func findLastMatch(start uint64, matches func(uint64) (bool, error)) (uint64, error) {
	for step, isGrowing := uint64(1), true; step > 0; {
		isMatch, err := matches(start + step)
		if err != nil {
			return 0, err
		}
		if isMatch {
			start += step
		}
		if isGrowing = isGrowing && isMatch; isGrowing {
			step *= 2
		} else {
			step /= 2
		}
	}
	return start, nil
}
