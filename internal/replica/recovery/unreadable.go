package recovery

import (
	"context"
	"errors"
	"fmt"

	"github.com/nilvane/tailrace/internal/log"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
	"github.com/nilvane/tailrace/internal/replica/registry"
	"github.com/nilvane/tailrace/internal/state/catalog"
)

// This file has the fallbacks for retry.ErrUnreadable. The fault may be transient,
// so they only add checkpoints: they stop no member, and mark nothing as damaged.

// ignoreUnreadable is for work that is repeated later, or that is safe without the object.
func ignoreUnreadable(err error) error {
	if errors.Is(err, retry.ErrUnreadable) {
		return nil
	}
	return err
}

// runUnreadableEntryChecks returns retry.ErrUnreadable once a checkpoint covers an
// unreadable entry that blocks the log. The next Open restores that checkpoint.
func (m *Manager) runUnreadableEntryChecks(ctx context.Context) error {
	for {
		position := m.machine.Position() + 1
		if err := m.config.Scheduler.Sleep(ctx, reportPollInterval); err != nil {
			return err
		}
		if !m.logStore.TakeFetchFailure() {
			continue
		}
		for m.machine.Position() < position && m.isEntryUnreadable(ctx, position) && m.machine.Position() < position {
			if isFaster, err := m.isRestoreFaster(ctx, position-1); err != nil {
				return err
			} else if isFaster {
				return fmt.Errorf("%s: %w", logformat.FormatName(position), retry.ErrUnreadable)
			}
			m.updateProgress(func(progress *registry.Progress) { progress.DamagedPosition = position })
			m.config.Logger.Error("the store cannot read the next log object; waiting for its repair, or for a checkpoint above it from a member that has applied it", "key", logformat.FormatName(position))
		}
		m.updateProgress(func(progress *registry.Progress) { progress.DamagedPosition = 0 })
	}
}

func (m *Manager) isEntryUnreadable(ctx context.Context, position uint64) bool {
	_, err := m.logStore.ReadEntry(ctx, position)
	return errors.Is(err, retry.ErrUnreadable)
}

// replaceUnreadableCheckpoints has checkpoints written until neither of the newest two has an unreadable manifest.
func (m *Manager) replaceUnreadableCheckpoints(ctx context.Context, current catalog.Catalog) {
	for _, verified := range []catalog.Checkpoint{current.GetNewest(), current.GetFallback()} {
		if verified.ID == 0 {
			return
		}
		if _, err := m.repository.ReadManifest(ctx, verified.ID); errors.Is(err, retry.ErrUnreadable) {
			m.config.Logger.Warn("writing checkpoints above one whose manifest the store cannot read", "checkpoint_id", verified.ID, "error", err)
			m.requestCheckpoints(verified.Position + 1)
			return
		}
	}
}

// waitForWitness repeats read while the witness is unreadable, because it may be the only one of lost entries.
func (m *Manager) waitForWitness(ctx context.Context, read func(context.Context) (log.Witness, error)) (log.Witness, error) {
	for {
		witness, err := read(ctx)
		if !errors.Is(err, retry.ErrUnreadable) {
			return witness, err
		}
		m.config.Logger.Error("cannot confirm the end of the log without an object that the store cannot read (repair it, or delete it to accept the log as it is)", "error", err)
		if err := m.config.Scheduler.Sleep(ctx, progressLogPeriod); err != nil {
			return log.Witness{}, err
		}
	}
}
