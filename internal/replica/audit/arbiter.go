package audit

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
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
)

// ErrWrongState marks a local state that opens but must not be used.
var ErrWrongState = errors.New("local state differs from the log's")

// ArbiterConfig configures NewArbiter.
type ArbiterConfig struct {
	Scheduler    scheduler.Scheduler
	Logger       *slog.Logger
	Repository   *checkpoint.Repository
	Machine      *state.Machine
	History      *checkpoint.History
	PollInterval time.Duration
	// WasRestoreForced is set if the previous state was found damaged or wrong.
	WasRestoreForced bool
	// ReplayThrough computes the hash at position from the bucket alone.
	ReplayThrough   func(ctx context.Context, position uint64) (hash uint64, err error)
	GetServingPeers func() []registry.Record
	// IsOfOtherLog reports whether a record was copied from another prefix.
	IsOfOtherLog func(registry.Record) bool
	// UpdateProgress changes this member's record.
	UpdateProgress func(update func(*registry.Progress))
}

// Arbiter decides mismatches between this member's state hash and those of peers and checkpoints.
// It withdraws a checkpoint only after a replay has confirmed this member's hash.
type Arbiter struct{ config ArbiterConfig }

// NewArbiter sends no request.
func NewArbiter(config ArbiterConfig) *Arbiter { return &Arbiter{config} }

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

func (a *Arbiter) compareHashes() hashComparison {
	result := hashComparison{agreeingCount: 1}
	for _, peer := range a.config.GetServingPeers() {
		switch hash, isKnown := a.config.History.GetHash(peer.AppliedPosition); {
		case !isKnown, a.config.IsOfOtherLog(peer):
		case hash == peer.Hash:
			result.agreeingCount++
		default:
			result.disagreeingCount++
			result.isConfirmed = result.isConfirmed || peer.IsHashConfirmed
		}
	}
	result.hasMismatchedCheckpoint = slices.ContainsFunc(a.findMismatchedCheckpoints(), func(verified catalog.Checkpoint) bool { return !verified.IsDamaged })
	return result
}

// findMismatchedCheckpoints returns the verified checkpoints whose hash differs from this member's.
func (a *Arbiter) findMismatchedCheckpoints() []catalog.Checkpoint {
	return slices.DeleteFunc(slices.Clone(a.config.Machine.Catalog().Verified), func(verified catalog.Checkpoint) bool {
		hash, isKnown := a.config.History.GetHash(verified.Position)
		return !isKnown || hash == verified.Hash
	})
}

// Run returns ErrWrongState if this member has diverged.
//
// The log is the arbiter; counting members only decides who replays it first.
// An outnumbered member restores the replay base at once, which is such a replay. If
// that does not settle the mismatch, it replays beside its state, and a result
// in its favor makes the majority replay too.
func (a *Arbiter) Run(ctx context.Context, log checkpoint.Log) error {
	startTime, pollInterval := a.config.Scheduler.Now(), a.config.PollInterval
	for delay := pollInterval; a.config.Scheduler.Sleep(ctx, delay) == nil; {
		delay = pollInterval
		a.config.UpdateProgress(func(progress *registry.Progress) { progress.IsHashConfirmed = false })
		result := a.compareHashes()
		if result.agreeingCount > result.disagreeingCount && !result.isConfirmed && !result.hasMismatchedCheckpoint {
			continue
		}
		isJustRestored := a.config.WasRestoreForced && a.config.Scheduler.Now()-startTime < replayResultTTL
		if result.agreeingCount < result.disagreeingCount && !isJustRestored {
			return fmt.Errorf("%w: %d members have another hash", ErrWrongState, result.disagreeingCount)
		}
		position, ownHash := a.config.History.GetLast()
		a.config.Logger.Error("replaying the log to decide a state hash mismatch", "position", position)
		switch hash, err := a.config.ReplayThrough(ctx, position); {
		case err != nil:
			a.config.Logger.Error("replay failed", "error", err)
			delay = replayRetryFactor * pollInterval
		case hash != ownHash:
			return fmt.Errorf("%w: hash at position %d is %x, a replay gives %x", ErrWrongState, position, ownHash, hash)
		default:
			a.config.Logger.Warn("a replay confirmed this member's state hash", "position", position)
			a.config.UpdateProgress(func(progress *registry.Progress) { progress.IsHashConfirmed = true })
			if err := a.withdrawMismatchedCheckpoints(ctx, log); err != nil {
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
func (a *Arbiter) withdrawMismatchedCheckpoints(ctx context.Context, log checkpoint.Log) error {
	for lastID := uint64(0); ; {
		remaining := slices.DeleteFunc(a.findMismatchedCheckpoints(), func(verified catalog.Checkpoint) bool { return verified.ID <= lastID })
		if len(remaining) == 0 {
			return nil
		}
		lastID = remaining[0].ID
		a.config.Logger.Error("withdrawing a checkpoint that a replay contradicts", "checkpoint_id", lastID, "position", remaining[0].Position)
		if err := a.config.Repository.Withdraw(ctx, log, lastID); err != nil {
			return err
		}
	}
}

// GetReplayBaseID returns the checkpoint from which a replay decides a hash
// mismatch. ID 0 stands for the empty state.
//
// Verification does not make a checkpoint correct: two members with the same
// wrong state verify each other's. But a difference between hashes persists, so
// members that agree at a position agree at every earlier one, and the collector
// deletes only what lies below a checkpoint on which all running members agree
// (see package maintenance). The oldest checkpoint is therefore correct if any
// of them is. If it has no parent, no checkpoint may have been dropped yet.
func GetReplayBaseID(current catalog.Catalog) uint64 {
	if len(current.Verified) == 0 || current.Verified[0].ParentID == 0 {
		return 0
	}
	return current.Verified[0].ID
}
