package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/log"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
	"github.com/nilvane/tailrace/internal/replica/registry"
)

// This file gets a member past an entry that the store cannot read. Unlike a missing
// or damaged entry, that may be transient, so it never stops the member.

var errUnreadableEntry = errors.New("a checkpoint covers a log object that the store cannot read")

// failureNotingStore notifies readFailed after a GET that has failed before its timeout.
type failureNotingStore struct {
	objectstore.Store
	readFailed scheduler.Signal
}

func (s failureNotingStore) Get(ctx context.Context, key string) ([]byte, error) {
	object, err := s.Store.Get(ctx, key)
	if err != nil && ctx.Err() == nil && !errors.Is(err, objectstore.ErrNotFound) {
		s.readFailed.Notify()
	}
	return object, err
}

// runReadabilityChecks examines the next entry whenever a failed read is followed by no progress.
func (m *Manager) runReadabilityChecks(ctx context.Context) error {
	for {
		if err := m.readFailed.Wait(ctx, scheduler.NoTimeout); err != nil {
			return err
		}
		position := m.machine.Position() + 1
		if err := m.config.Scheduler.Sleep(ctx, reportPollInterval); err != nil {
			return err
		}
		if err := m.waitUntilReadable(ctx, position); err != nil {
			return err
		}
	}
}

// waitUntilReadable asks the other members for a checkpoint while position is
// neither applied nor readable. It returns errUnreadableEntry once there is one.
func (m *Manager) waitUntilReadable(ctx context.Context, position uint64) error {
	defer m.updateProgress(func(progress *registry.Progress) { progress.DamagedPosition = 0 })
	for key := log.FormatKey(position); m.machine.Position() < position; {
		_, readErr := m.store.ReadObject(ctx, key)
		if !errors.Is(readErr, retry.ErrUnreadable) {
			break
		}
		newest, err := m.findNewestManifest(ctx)
		switch {
		case err != nil || m.machine.Position() >= position:
			return err
		case newest.Position >= position && !m.isReportedDamaged(newest.ID):
			return fmt.Errorf("%w: %w", errUnreadableEntry, readErr)
		}
		m.updateProgress(func(progress *registry.Progress) { progress.DamagedPosition = position })
		m.config.Logger.Error("the store cannot read the next log object; waiting for it, or for a running member to write a checkpoint above it", "key", key, "error", readErr)
	}
	return ctx.Err()
}

// isReportedDamaged reports whether the last restore has skipped checkpoint id.
func (m *Manager) isReportedDamaged(id uint64) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Contains(m.progress.DamagedCheckpointIDs[:], id)
}
