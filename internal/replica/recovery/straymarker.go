package recovery

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/nilvane/tailrace/internal/log"
	"github.com/nilvane/tailrace/internal/log/retention"
	"github.com/nilvane/tailrace/internal/objectstore"
)

// deleteStrayMarkers deletes the retirement markers that lie beyond the end of the log, as one from
// a copy of the prefix or from a deleted cluster can. Each would retire the whole log. The markers
// are listed first, because a true one follows a checkpoint above its segment.
func (m *Manager) deleteStrayMarkers(ctx context.Context) error {
	newest, err := m.findNewestManifest(ctx)
	if err != nil {
		return err
	}
	markerKeys, err := retention.ListMarkersAbove(ctx, m.store, newest.Position/m.config.Identity.SegmentSize)
	if err != nil || len(markerKeys) == 0 {
		return err
	}
	lastPosition := newest.Position
	if err := m.scanPositions(ctx, lastPosition, func(position uint64) bool { lastPosition = position; return true }); err != nil {
		return err
	}
	// A GET confirms the end of the listing.
	if _, err := m.store.Get(ctx, log.FormatKey(lastPosition+1)); !errors.Is(err, objectstore.ErrNotFound) {
		return err
	}
	// Markers that continue from the last entry are true, or are evidence that later entries were lost.
	lastSegment := lastPosition / m.config.Identity.SegmentSize
	if isRetired, err := m.pins.HasRetirementMarker(ctx, lastSegment); err != nil || isRetired {
		return err
	}
	if newest, err = m.findNewestManifest(ctx); err != nil || newest.Position > lastPosition {
		return err
	}
	maps.DeleteFunc(markerKeys, func(segment uint64, _ string) bool { return segment <= lastSegment })
	keys := slices.Sorted(maps.Values(markerKeys))
	if len(keys) > 0 {
		m.config.Logger.Error("deleting retirement markers beyond the end of the log (check what else writes to this prefix)",
			"first_key", keys[0], "marker_count", len(keys), "last_position", lastPosition)
	}
	return m.store.Delete(ctx, keys...)
}
