package maintenance

import (
	"math"
	"slices"

	"github.com/nilvane/tailrace/internal/replica/audit"
	"github.com/nilvane/tailrace/internal/replica/registry"
	"github.com/nilvane/tailrace/internal/state/catalog"
)

// findAgreedCheckpoint returns the newest checkpoint up to the fallback that may
// become the replay base, or the zero value.
func (c *Collector) findAgreedCheckpoint(current catalog.Catalog) catalog.Checkpoint {
	agreedPosition := uint64(math.MaxUint64)
	for _, record := range c.config.Registry.GetRecords() {
		agreedPosition = min(agreedPosition, c.getAgreedPosition(current, record))
	}
	for _, verified := range slices.Backward(current.Verified) {
		isAgreed := c.hashes.IsComputed(verified) && verified.Position <= agreedPosition
		if !verified.IsDamaged && verified.ID <= current.GetFallback().ID && (isAgreed || verified.ID == audit.GetReplayBaseID(current)) {
			return verified
		}
	}
	return catalog.Checkpoint{}
}

// getAgreedPosition returns the highest position to which the member of record
// lets the replay base move.
func (c *Collector) getAgreedPosition(current catalog.Catalog, record registry.Record) uint64 {
	isProgressing := c.isProgressing(record)
	hash, isKnown := c.config.History.GetHash(record.AppliedPosition)
	switch {
	case record.RestoringCheckpointID != 0 && isProgressing:
		return current.Find(record.RestoringCheckpointID).Position
	case record.ID == c.config.MemberID || !record.IsLive(c.config.Clock.EstimateTime()):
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
