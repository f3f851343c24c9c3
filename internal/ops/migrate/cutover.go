package migrate

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/nilvane/tailrace/internal/base/scheduler"
)

const (
	// quietPeriod is the least time for which etcd must not change before a cut-over.
	quietPeriod = time.Second
	// maxCutOverAttempts lets writes in flight, or a lease that expires, pass without another request.
	maxCutOverAttempts = 3
)

// errSourceUnsettled refuses one cut-over, and leaves the follower usable.
var errSourceUnsettled = errors.New("etcd is not known to have stopped changing")

// prepareCutOver stages a state that equals etcd's, and returns etcd's status.
func (f *follower) prepareCutOver(ctx context.Context) (status sourceStatus, err error) {
	f.Logger.Info("starting the cut-over")
	for range maxCutOverAttempts {
		if status, err = f.stageQuietState(ctx); !errors.Is(err, errSourceUnsettled) {
			break
		}
	}
	return status, err
}

func (f *follower) stageQuietState(ctx context.Context) (sourceStatus, error) {
	before, err := f.Source.readStatus(ctx)
	if err == nil && !before.auth.isDescribing(f.permissions) {
		err = f.reloadAuth(ctx)
	}
	if err == nil && before.auth.isContradicting(f.permissions) {
		err = errAuthDiffers
	}
	if err != nil {
		return before, fmt.Errorf("%w: %w", errSourceUnsettled, err)
	}
	quietUntil := time.Now().Add(quietPeriod)
	if err := f.applyThrough(ctx, before.revision); err != nil {
		return before, err
	}
	stats := f.importer.GetStats()
	if stats.Revision != before.revision {
		return before, fmt.Errorf("%w: its revision has moved from %d to %d", errSourceUnsettled, before.revision, stats.Revision)
	} else if stats.KeyCount != before.keyCount {
		return before, fmt.Errorf("%w: it has %d keys at revision %d, etcd has %d", errMismatch, stats.KeyCount, stats.Revision, before.keyCount)
	}
	if err := f.importer.ReplaceLeasesAndAuth(before.leaseTTLs, f.permissions, f.Store.EstimateTime().UnixMilli()); err != nil {
		return before, err
	}
	if err := errors.Join(f.stageCheckpoint(ctx), scheduler.System{}.Sleep(ctx, time.Until(quietUntil))); err != nil {
		return before, err
	}
	if !before.auth.hasRevision {
		if err := f.Source.CheckUnreportedAuth(ctx, f.permissions, f.Directory); err != nil {
			return before, fmt.Errorf("%w: %w", errSourceUnsettled, err)
		}
	}
	after, err := f.Source.readStatus(ctx)
	if err != nil {
		return before, fmt.Errorf("%w: %w", errSourceUnsettled, err)
	} else if difference := before.describeDifference(after); difference != "" {
		return before, fmt.Errorf("%w: %s", errSourceUnsettled, difference)
	}
	return before, nil
}

func (f *follower) publishCheckpoint(ctx context.Context) error {
	hasChanged, err := f.importer.HideSeedRevision()
	if err == nil && hasChanged {
		err = f.stageCheckpoint(ctx)
	}
	if err != nil {
		return err
	}
	return f.upload.publish(ctx)
}
