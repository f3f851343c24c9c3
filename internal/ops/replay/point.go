package replay

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nilvane/tailrace/internal/log/logstore"
	"github.com/nilvane/tailrace/internal/replica/checkpoint"
)

// timeLayout is RFC 3339 with the log's resolution.
const timeLayout = "2006-01-02T15:04:05.000Z"

// ErrOutsideWindow reports a point that the bucket no longer holds, or never did.
var ErrOutsideWindow = errors.New("outside the recovery window")

// FormatTime returns instant in UTC.
func FormatTime(instant time.Time) string { return instant.UTC().Format(timeLayout) }

// Point selects a state by at most one of Revision, Time and Position. The zero value selects the newest state.
type Point struct {
	Revision int64
	// Time selects the state after the last entry up to it.
	Time time.Time
	// Position is that of a checkpoint.
	Position uint64
	// AcceptsEarlierState selects the earliest state of an ambiguous Time, instead of ErrAmbiguousTime.
	AcceptsEarlierState bool
	// SelectsCheckpoint selects the newest checkpoint up to Revision, and replays nothing.
	SelectsCheckpoint bool
	// includesNextRevision continues after Revision, through the command that creates the next one, or as far as the log is usable.
	includesNextRevision bool
	// maxBasePosition, unless it is 0, excludes the later checkpoints.
	maxBasePosition uint64
}

func (p Point) String() string {
	switch {
	case p.Revision != 0:
		return fmt.Sprint("revision ", p.Revision)
	case !p.Time.IsZero():
		return FormatTime(p.Time)
	case p.Position != 0:
		return fmt.Sprint("position ", p.Position)
	}
	return "the newest state"
}

// isBelow reports whether a state with revision and date, in Unix milliseconds, is later than p.
func (p Point) isBelow(revision, date int64) bool {
	return p.Revision != 0 && revision > p.Revision || !p.Time.IsZero() && date > p.Time.UnixMilli()
}

// listCheckpoints returns the IDs of the verified and the retained checkpoints, in ascending order.
func (s *Source) listCheckpoints(ctx context.Context) ([]uint64, error) {
	// A checkpoint is listed as retained before it is removed from the verified ones, so this order misses none.
	verifiedIDs, err := s.Repository.ListVerified(ctx)
	if err != nil {
		return nil, err
	}
	retainedIDs, err := s.Repository.ListRetained(ctx)
	return slices.Compact(slices.Sorted(slices.Values(append(verifiedIDs, retainedIDs...)))), err
}

// splitCheckpoints bisects ids at the first checkpoint for which isHigh holds. It omits those whose manifests it finds damaged.
func (s *Source) splitCheckpoints(ctx context.Context, ids []uint64, isHigh func(checkpoint.Manifest) bool) (lowIDs, highIDs []uint64, err error) {
	ids = slices.Clone(ids)
	low, high := 0, len(ids)
	for low < high {
		middle := (low + high) / 2
		switch manifest, err := s.Repository.ReadRetainedManifest(ctx, ids[middle]); {
		case errors.Is(err, checkpoint.ErrDamaged):
			ids, high = slices.Delete(ids, middle, middle+1), high-1
		case err != nil:
			return nil, nil, err
		case isHigh(manifest):
			high = middle
		default:
			low = middle + 1
		}
	}
	return ids[:low], ids[low:], nil
}

// WindowStart is the oldest state that a bucket can restore.
type WindowStart struct {
	Time     time.Time
	Position uint64
	// Revision is 0 if the checkpoint precedes feature version 3, and so does not record it.
	Revision int64
}

// FindWindowStart returns the zero value if the bucket has neither the start of the log
// nor a checkpoint that the log continues. It does not look for gaps.
func (s *Source) FindWindowStart(ctx context.Context) (WindowStart, error) {
	firstPosition, err := s.FindFirstPosition(ctx)
	if err != nil {
		return WindowStart{}, err
	}
	oldest := checkpoint.Manifest{MaxRevision: 1}
	if firstPosition > 1 {
		ids, err := s.listCheckpoints(ctx)
		if err == nil {
			_, ids, err = s.splitCheckpoints(ctx, ids, func(manifest checkpoint.Manifest) bool { return manifest.Position+1 >= firstPosition })
		}
		if err != nil || len(ids) == 0 {
			return WindowStart{}, err
		}
		if oldest, err = s.Repository.ReadRetainedManifest(ctx, ids[0]); errors.Is(err, checkpoint.ErrDamaged) {
			return s.FindWindowStart(ctx) // It was intact a moment ago, so it has just been deleted.
		} else if err != nil {
			return WindowStart{}, err
		}
	}
	start := WindowStart{Time: time.UnixMilli(oldest.MaxDate), Position: oldest.Position, Revision: oldest.MaxRevision}
	if oldest.MaxDate == 0 {
		start.Time = s.Store.Clock.EstimateTime()
		err = s.ScanLog(ctx, oldest.Position+1, func(object logstore.ObjectInfo) bool {
			start.Time = object.LastModified.Add(time.Second) // It is rounded down to a second.
			return false
		})
	}
	return start, err
}

func (s *Source) newOutsideWindowError(ctx context.Context, point Point) error {
	start, err := s.FindWindowStart(ctx)
	switch {
	case err != nil:
		return err
	case point.Position != 0 && point.Position < start.Position:
		return fmt.Errorf("%v is %w", point, ErrOutsideWindow)
	case start.Time.IsZero() || point == Point{} || !point.isBelow(start.Revision, start.Time.UnixMilli()) && start.Revision != 0:
		return fmt.Errorf("no intact checkpoint that the log continues precedes %v (see `tailrace verify`)", point)
	case start.Revision == 0:
		return fmt.Errorf("%v is %w, which starts at about %s", point, ErrOutsideWindow, FormatTime(start.Time))
	}
	return fmt.Errorf("%v is %w, which starts at %s with revision %d", point, ErrOutsideWindow, FormatTime(start.Time), start.Revision)
}
