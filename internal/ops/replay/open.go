package replay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"

	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
	"github.com/nilvane/tailrace/internal/replica/audit"
	"github.com/nilvane/tailrace/internal/replica/checkpoint"
	"github.com/nilvane/tailrace/internal/state"
)

const (
	// The caches take an eighth of the checkpoint's size, within these limits.
	minCacheSize, maxCacheSize = 64 << 20, 2 << 30
	// maxAttemptCount bounds the attempts that a running cluster overtakes, or that find no readable checkpoint.
	maxAttemptCount = 10

	stateName = "state"
	cacheName = "files"
)

// errTooNew reports a checkpoint whose manifest did not reveal that it is later than the point.
var errTooNew = errors.New("the checkpoint is later than the point")

// Open returns the state at point, in a new directory below parentDirectory. With a *GapError
// it also returns the state before the gap. The caller closes any state that it gets.
func (s *Source) Open(ctx context.Context, parentDirectory string, point Point) (*State, error) {
	opened, err := s.replayToPoint(ctx, parentDirectory, point)
	if err != nil || point.Time.IsZero() {
		return opened, err
	} else if opened.hasSeenConflict {
		return s.resolveConflict(ctx, parentDirectory, point, opened)
	}
	// A checkpoint with a date that was behind can be later than point.
	point.maxBasePosition, err = s.FindDateDecrease(ctx, opened.Position()+1, cmp.Or(opened.nextDate, point.Time.UnixMilli()))
	if err == nil && point.maxBasePosition == 0 {
		return s.resolveLowDates(ctx, parentDirectory, point, opened)
	}
	if err := errors.Join(err, opened.Close()); err != nil {
		return nil, err
	}
	if opened, err = s.replayToPoint(ctx, parentDirectory, point); err != nil {
		return opened, err
	} else if opened.hasSeenConflict {
		return s.resolveConflict(ctx, parentDirectory, point, opened)
	}
	return s.resolveLowDates(ctx, parentDirectory, point, opened)
}

func (s *Source) replayToPoint(ctx context.Context, parentDirectory string, point Point) (*State, error) {
	directory, err := os.MkdirTemp(parentDirectory, "tailrace-replay-")
	if err != nil {
		return nil, err
	}
	for attemptCount := 1; ; attemptCount++ {
		opened, err := s.openBase(ctx, directory, point)
		// A checkpoint counts as unreadable much sooner than an entry, so it gets further attempts.
		isCheckpointUnreadable := errors.Is(err, retry.ErrUnreadable)
		if err == nil {
			err = errors.Join(os.RemoveAll(filepath.Join(directory, cacheName)), opened.Advance(ctx, point, nil))
			if _, isGap := errors.AsType[*GapError](err); isGap && opened.unreadableErr != nil {
				err, isCheckpointUnreadable = opened.unreadableErr, true // The skipped checkpoint may cover the gap.
			} else if err == nil || isGap {
				return opened, err
			}
			_ = opened.Machine.Close() // The directory is deleted.
		}
		if isCheckpointUnreadable && attemptCount < maxAttemptCount {
			continue
		}
		if !errors.Is(err, ErrTruncated) || attemptCount == maxAttemptCount {
			return nil, errors.Join(err, os.RemoveAll(directory))
		}
		s.Store.Logger.Warn("starting again from a later checkpoint", "error", err)
	}
}

// openBase opens the newest usable checkpoint up to point, or else the empty state.
func (s *Source) openBase(ctx context.Context, directory string, point Point) (*State, error) {
	listedIDs, err := s.listCheckpoints(ctx)
	if err != nil {
		return nil, err
	}
	ids, _, err := s.splitCheckpoints(ctx, listedIDs, func(manifest checkpoint.Manifest) bool {
		maxPosition := cmp.Or(point.Position, point.maxBasePosition, math.MaxUint64)
		return point.isBelow(manifest.MaxRevision, manifest.MaxDate) || manifest.Position > maxPosition
	})
	if err != nil {
		return nil, err
	}
	var unreadableErr error
	for _, id := range slices.Backward(append([]uint64{0}, ids...)) {
		opened, err := s.openCheckpoint(ctx, directory, id, point)
		_, isContradiction := errors.AsType[*objectstore.ContradictionError](err)
		if errors.Is(err, ErrTruncated) {
			break
		}
		switch {
		case err == nil:
			opened.unreadableErr = unreadableErr
			return opened, nil
		case errors.Is(err, retry.ErrUnreadable):
			s.Store.Logger.Warn("skipping a checkpoint that the store cannot read", "checkpoint_id", id, "error", err)
			unreadableErr = err
		case errors.Is(err, checkpoint.ErrDamaged) || isContradiction:
			s.Store.Logger.Warn("skipping a checkpoint that is incomplete, damaged or deleted", "checkpoint_id", id, "error", err)
		case !errors.Is(err, errTooNew):
			return nil, err
		}
	}
	if unreadableErr != nil {
		return nil, unreadableErr
	}
	if currentIDs, err := s.listCheckpoints(ctx); err != nil {
		return nil, err
	} else if !slices.Equal(currentIDs, listedIDs) {
		return nil, fmt.Errorf("%w and replaced its checkpoints (raise --recovery-window with `tailrace settings`)", ErrTruncated)
	}
	return nil, s.newOutsideWindowError(ctx, point)
}

// openCheckpoint opens checkpoint id, where 0 stands for the empty state.
func (s *Source) openCheckpoint(ctx context.Context, directory string, id uint64, point Point) (_ *State, err error) {
	var manifest checkpoint.Manifest
	if id != 0 {
		if manifest, err = s.Repository.ReadRetainedManifest(ctx, id); err != nil {
			return nil, err
		}
		s.Store.Logger.Info("starting from a checkpoint", "checkpoint_id", id, "position", manifest.Position, "total_bytes", manifest.GetSize())
	}
	if isRetired, err := s.IsRetired(ctx, manifest.Position+1); err != nil {
		return nil, err
	} else if isRetired {
		return nil, ErrTruncated
	}
	stateDirectory := filepath.Join(directory, stateName)
	if err := errors.Join(audit.CheckCheckpointEntry(ctx, s.LogStore, manifest), os.RemoveAll(stateDirectory)); err != nil {
		return nil, err
	}
	if err := s.Limits.checkSpace(manifest.GetSize()); err != nil {
		return nil, err
	}
	if err := s.DownloadCheckpoint(ctx, manifest, stateDirectory, filepath.Join(directory, cacheName)); err != nil {
		return nil, err
	}
	cacheSize := cmp.Or(s.Limits.CacheSize, min(max(manifest.GetSize()/8, minCacheSize), maxCacheSize))
	machine, err := state.Open(state.Options{ClusterID: s.Identity.ClusterID, InitialSettings: s.Identity.InitialSettings, Directory: stateDirectory, CacheSize: cacheSize})
	if err != nil {
		return nil, manifest.ClassifyOpenError(err)
	}
	if err = manifest.CheckState(machine.Position(), machine.Hash()); err == nil && point.isBelow(machine.Revision(), machine.GetDateBounds().Earliest) {
		err = errTooNew
	}
	if err != nil {
		return nil, errors.Join(err, machine.Close())
	}
	dates := dateTracker{maxDate: machine.Date(), position: machine.Position(), revision: machine.Revision()}
	return &State{Machine: machine, source: s, directory: directory, dates: dates}, nil
}
