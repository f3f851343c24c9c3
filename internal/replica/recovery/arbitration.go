package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/replica/checkpoint"
	"github.com/nilvane/tailrace/internal/replica/registry"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/catalog"
)

const (
	// replayResultTTL is how long a replay's result stands. It leaves the other
	// side of a mismatch time for its own replay.
	replayResultTTL = 10 * time.Minute
	// replayRetryFactor multiplies the poll interval after a replay has failed.
	replayRetryFactor = 30
	replayWindow      = 32
	replayCacheSize   = 64 << 20
)

// hashComparison is the result of comparing this member's hashes with those of its
// peers and of the checkpoints.
type hashComparison struct {
	// agreeingCount includes this member.
	agreeingCount, disagreeingCount int
	// isConfirmed is set if a replay has confirmed a disagreeing peer.
	isConfirmed bool
	// hasMismatchedCheckpoint is set if a usable checkpoint has another hash.
	hasMismatchedCheckpoint bool
}

func (m *Manager) compareHashes() hashComparison {
	result := hashComparison{agreeingCount: 1}
	for _, peer := range m.getServingPeers() {
		switch hash, isKnown := m.history.GetHash(peer.AppliedPosition); {
		case !isKnown, m.isOfOtherLog(peer):
		case hash == peer.Hash:
			result.agreeingCount++
		default:
			result.disagreeingCount++
			result.isConfirmed = result.isConfirmed || peer.IsHashConfirmed
		}
	}
	result.hasMismatchedCheckpoint = slices.ContainsFunc(m.findMismatchedCheckpoints(), func(verified catalog.Checkpoint) bool { return !verified.IsDamaged })
	return result
}

// findMismatchedCheckpoints returns the verified checkpoints whose hash differs from this member's.
func (m *Manager) findMismatchedCheckpoints() []catalog.Checkpoint {
	return slices.DeleteFunc(slices.Clone(m.machine.Catalog().Verified), func(verified catalog.Checkpoint) bool {
		hash, isKnown := m.history.GetHash(verified.Position)
		return !isKnown || hash == verified.Hash
	})
}

// runHashComparison returns errWrongState if this member has diverged.
//
// The log is the arbiter; counting members only decides who replays it first.
// An outnumbered member restores the replay base at once, which is such a replay. If
// that does not settle the mismatch, it replays beside its state, and a result
// in its favor makes the majority replay too.
func (m *Manager) runHashComparison(ctx context.Context, log checkpoint.Log) error {
	startTime, pollInterval := m.config.Scheduler.Now(), m.config.Checkpoints.GetPollInterval()
	for delay := pollInterval; m.config.Scheduler.Sleep(ctx, delay) == nil; {
		delay = pollInterval
		m.updateProgress(func(progress *registry.Progress) { progress.IsHashConfirmed = false })
		result := m.compareHashes()
		if result.agreeingCount > result.disagreeingCount && !result.isConfirmed && !result.hasMismatchedCheckpoint {
			continue
		}
		isJustRestored := m.wasRestoreForced && m.config.Scheduler.Now()-startTime < replayResultTTL
		if result.agreeingCount < result.disagreeingCount && !isJustRestored {
			return fmt.Errorf("%w: %d members have another hash", errWrongState, result.disagreeingCount)
		}
		position, ownHash := m.history.GetLast()
		m.config.Logger.Error("replaying the log to decide a state hash mismatch", "position", position)
		switch hash, err := m.replayThrough(ctx, position); {
		case err != nil:
			m.config.Logger.Error("replay failed", "error", err)
			delay = replayRetryFactor * pollInterval
		case hash != ownHash:
			return fmt.Errorf("%w: hash at position %d is %x, a replay gives %x", errWrongState, position, ownHash, hash)
		default:
			m.config.Logger.Warn("a replay confirmed this member's state hash", "position", position)
			m.updateProgress(func(progress *registry.Progress) { progress.IsHashConfirmed = true })
			if err := m.withdrawMismatchedCheckpoints(ctx, log); err != nil {
				return err
			}
			delay = replayResultTTL
		}
	}
	return ctx.Err()
}

// withdrawMismatchedCheckpoints follows a result in this member's favor. It reads the
// catalog again after each checkpoint, because a withdrawal also marks descendants
// that were verified meanwhile, and a marked checkpoint causes no further replay.
func (m *Manager) withdrawMismatchedCheckpoints(ctx context.Context, log checkpoint.Log) error {
	for lastID := uint64(0); ; {
		remaining := slices.DeleteFunc(m.findMismatchedCheckpoints(), func(verified catalog.Checkpoint) bool { return verified.ID <= lastID })
		if len(remaining) == 0 {
			return nil
		}
		lastID = remaining[0].ID
		m.config.Logger.Error("withdrawing a checkpoint that a replay contradicts", "checkpoint_id", lastID, "position", remaining[0].Position)
		if err := m.repository.Withdraw(ctx, log, lastID); err != nil {
			return err
		}
	}
}

// replayThrough computes the hash at position from the bucket alone.
func (m *Manager) replayThrough(ctx context.Context, position uint64) (hash uint64, err error) {
	err = m.loadFromReplayBase(ctx, getReplayBaseID(m.machine.Catalog()), func(base checkpoint.Manifest) error {
		hash, err = m.replayFrom(ctx, base, position)
		return err
	})
	return hash, err
}

func (m *Manager) replayFrom(ctx context.Context, base checkpoint.Manifest, position uint64) (hash uint64, err error) {
	if base.Position > position {
		return 0, fmt.Errorf("checkpoint %d has position %d, which is above %d", base.ID, base.Position, position)
	}
	if err := m.checkLogContinues(ctx, base.Position); err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, m.directory.fs.RemoveAll(m.directory.getPath(replayName))) }()
	machine, err := m.loadCheckpoint(ctx, base, replayName, min(cmp.Or(m.config.State.CacheSize, replayCacheSize), replayCacheSize))
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, machine.Close()) }()
	for machine.Position() < position {
		entries, err := m.readEntries(ctx, machine.Position()+1, int(min(position-machine.Position(), replayWindow)))
		if err != nil {
			return 0, err
		}
		if _, err := machine.Apply(entries); err != nil {
			return 0, err
		}
	}
	return machine.Hash(), nil
}

// readEntries reads committed entries without a pin: a segment that is still not
// retired afterwards was never deleted, so its objects are the original ones.
func (m *Manager) readEntries(ctx context.Context, firstPosition uint64, count int) ([]state.Entry, error) {
	entries := make([]state.Entry, count)
	err := scheduler.ForEach(ctx, m.config.Scheduler, count, count, func(ctx context.Context, index int) error {
		object, err := m.logStore.ReadEntry(ctx, firstPosition+uint64(index))
		if !object.IsDecoded() {
			return cmp.Or(err, object.Cause)
		}
		entries[index], err = m.config.DecodeEntry(object.Entry)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("read the log from position %d: %w", firstPosition, err)
	}
	return entries, m.checkLogContinues(ctx, firstPosition-1)
}
