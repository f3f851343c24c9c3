package recovery

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/nilvane/tailrace/internal/objectstore/retry"
	"github.com/nilvane/tailrace/internal/replica/checkpoint"
	"github.com/nilvane/tailrace/internal/replica/registry"
	"github.com/nilvane/tailrace/internal/state/catalog"
)

// getReplayBaseID returns the checkpoint from which a replay decides a hash
// mismatch. ID 0 stands for the empty state.
//
// Verification does not make a checkpoint correct: two members with the same
// wrong state verify each other's. But a difference between hashes persists, so
// members that agree at a position agree at every earlier one, and the collector
// deletes only what lies below a checkpoint on which all running members agree
// (see findAgreedCheckpoint). The oldest checkpoint is therefore correct if any
// of them is. If it has no parent, no checkpoint may have been dropped yet.
func getReplayBaseID(current catalog.Catalog) uint64 {
	if len(current.Verified) == 0 || current.Verified[0].ParentID == 0 {
		return 0
	}
	return current.Verified[0].ID
}

// loadFromReplayBase calls load with the replay base's manifest, or with that of the next
// newer checkpoint while one is damaged or no longer continued by the log.
func (m *Manager) loadFromReplayBase(ctx context.Context, replayBaseID uint64, load func(checkpoint.Manifest) error) error {
	ids, err := m.repository.ListVerified(ctx)
	if err != nil {
		return err
	}
	ids = append(slices.DeleteFunc(ids, func(id uint64) bool { return id <= replayBaseID }), replayBaseID)
	for _, id := range slices.Backward(ids) {
		// A newer checkpoint is weaker evidence, so a fault that may be transient does not select it.
		for err = retry.ErrUnreadable; errors.Is(err, retry.ErrUnreadable); {
			var manifest checkpoint.Manifest
			if err = nil; id != 0 {
				manifest, err = m.repository.ReadManifest(ctx, id)
			}
			if err == nil {
				err = load(manifest)
			}
		}
		if !errors.Is(err, checkpoint.ErrDamaged) && !errors.Is(err, errSuperseded) {
			break
		}
	}
	return err
}

// findAgreedCheckpoint returns the newest checkpoint up to the fallback that may
// become the replay base, or the zero value.
func (c *collection) findAgreedCheckpoint(current catalog.Catalog) catalog.Checkpoint {
	agreedPosition := uint64(math.MaxUint64)
	for _, record := range c.config.Registry.GetRecords() {
		agreedPosition = min(agreedPosition, c.getAgreedPosition(current, record))
	}
	for _, verified := range slices.Backward(current.Verified) {
		isAgreed := c.hashes.isComputed(verified) && verified.Position <= agreedPosition
		if !verified.IsDamaged && verified.ID <= current.GetFallback().ID && (isAgreed || verified.ID == getReplayBaseID(current)) {
			return verified
		}
	}
	return catalog.Checkpoint{}
}

// getAgreedPosition returns the highest position to which the member of record
// lets the replay base move.
func (m *Manager) getAgreedPosition(current catalog.Catalog, record registry.Record) uint64 {
	isProgressing := m.isProgressing(record)
	hash, isKnown := m.history.GetHash(record.AppliedPosition)
	switch {
	case record.RestoringCheckpointID != 0 && isProgressing:
		return current.Find(record.RestoringCheckpointID).Position
	case record.ID == m.config.MemberID || !record.IsLive(m.config.Clock.EstimateTime()):
		return math.MaxUint64
	case record.IsReady && isKnown && hash != record.Hash:
		return 0 // Even an idle member keeps reporting its mismatch.
	case !isProgressing:
		return math.MaxUint64
	case isKnown && hash == record.Hash:
		return record.AppliedPosition
	}
	return 0
}
