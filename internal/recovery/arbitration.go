package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/nilvane/tailrace/internal/checkpoint"
	"github.com/nilvane/tailrace/internal/registry"
	"github.com/nilvane/tailrace/internal/scheduler"
	"github.com/nilvane/tailrace/internal/sharedlog"
	"github.com/nilvane/tailrace/internal/state"
)

const (
	// verdictLifetime is how long a replay's verdict stands. It leaves the other
	// side of a mismatch time for its own replay.
	verdictLifetime = 10 * time.Minute
	// replayRetryFactor multiplies the poll interval after a replay has failed.
	replayRetryFactor = 30
	replayWindow      = 32
	replayCacheSize   = 64 << 20
)

// dispute is the result of comparing this member's hashes with its peers'.
type dispute struct {
	// position is the highest at which a peer has another hash.
	position uint64
	// agreeingCount includes this member.
	agreeingCount, disagreeingCount int
	// isConfirmed is set if a replay has confirmed a disagreeing peer.
	isConfirmed bool
}

func (m *Manager) compareHashes() dispute {
	result := dispute{agreeingCount: 1}
	for _, peer := range m.getServingPeers() {
		switch hash, isKnown := m.history.GetHash(peer.AppliedPosition); {
		case !isKnown:
		case hash == peer.Hash:
			result.agreeingCount++
		default:
			result.disagreeingCount++
			result.position, result.isConfirmed = max(result.position, peer.AppliedPosition), result.isConfirmed || peer.IsHashConfirmed
		}
	}
	return result
}

// runHashComparison returns errWrongState if this member has diverged.
//
// The log is the arbiter; counting members only decides who replays it first.
// An outnumbered member restores at once, which is such a replay. If that does
// not settle the mismatch, it replays beside its state, and a verdict in its
// favor makes the majority replay too.
func (m *Manager) runHashComparison(ctx context.Context) error {
	startTime, pollInterval := m.config.Scheduler.Now(), m.config.Checkpoints.GetPollInterval()
	for delay := pollInterval; m.config.Scheduler.Sleep(ctx, delay) == nil; {
		delay = pollInterval
		m.updateProgress(func(progress *registry.Progress) { progress.IsHashConfirmed = false })
		result := m.compareHashes()
		if result.agreeingCount > result.disagreeingCount && !result.isConfirmed {
			continue
		}
		isJustRestored := m.wasRestoreForced && m.config.Scheduler.Now()-startTime < verdictLifetime
		if result.agreeingCount < result.disagreeingCount && !isJustRestored {
			return fmt.Errorf("%w: %d members have another hash up to position %d", errWrongState, result.disagreeingCount, result.position)
		}
		m.config.Logger.Error("replaying the log to decide a state hash mismatch", "position", result.position)
		ownHash, _ := m.history.GetHash(result.position)
		switch hash, err := m.replayThrough(ctx, result.position); {
		case err != nil:
			m.config.Logger.Error("replay failed", "error", err)
			delay = replayRetryFactor * pollInterval
		case hash != ownHash:
			return fmt.Errorf("%w: hash at position %d is %x, a replay gives %x", errWrongState, result.position, ownHash, hash)
		default:
			m.config.Logger.Warn("a replay confirmed this member's state hash", "position", result.position)
			m.updateProgress(func(progress *registry.Progress) { progress.IsHashConfirmed = true })
			delay = verdictLifetime
		}
	}
	return ctx.Err()
}

// replayThrough computes the hash at position from the bucket alone.
func (m *Manager) replayThrough(ctx context.Context, position uint64) (hash uint64, err error) {
	var base checkpoint.Manifest
	for _, verified := range m.machine.Catalog().Verified {
		if !verified.IsDamaged && verified.Position <= position {
			base.ID = verified.ID
		}
	}
	if base.ID != 0 {
		if base, err = m.repository.ReadManifest(ctx, base.ID); err != nil {
			return 0, err
		}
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
		position := firstPosition + uint64(index)
		object, err := m.store.Get(ctx, sharedlog.FormatKey(position))
		if err != nil {
			return err
		}
		entry, err := sharedlog.DecodeEntry(object, m.config.Identity.ClusterID, position)
		if err == nil {
			entries[index], err = m.config.DecodeEntry(entry)
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("read the log from position %d: %w", firstPosition, err)
	}
	isTruncated, err := m.isTruncatedAbove(ctx, firstPosition-1)
	if isTruncated {
		return nil, errSuperseded
	}
	return entries, err
}
