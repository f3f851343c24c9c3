package log

import (
	"math"
	"time"

	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/log/pacing"
)

// A pacing.Marker is stored as the last batch of an entry. That batch has no
// payload and has expired, so every release skips it. Its sequence is the group's
// ID, and its incarnation holds markerTag, then the interval and the lag in 16 bits each.
const (
	// markerTag is "TRS" and the version of this layout. A batch with another tag is no marker.
	markerTag = 0x54525301
	// markerUnit is the resolution of the interval and the lag.
	markerUnit = 100 * time.Microsecond
)

func encodeMarker(marker pacing.Marker) logformat.Batch {
	encode := func(duration time.Duration) uint64 {
		return uint64(min((duration+markerUnit-1)/markerUnit, math.MaxUint16))
	}
	return logformat.Batch{ID: logformat.BatchID{Incarnation: markerTag<<32 | encode(marker.Interval)<<16 | encode(marker.Lag), Sequence: marker.GroupID}}
}

func isMarkerID(id logformat.BatchID) bool {
	return id.Incarnation>>32 == markerTag
}

func decodeMarker(entry *logformat.Entry) (marker pacing.Marker, hasMarker bool) {
	if len(entry.Batches) == 0 {
		return marker, false
	}
	batch := entry.Batches[len(entry.Batches)-1]
	return pacing.Marker{
		GroupID:  batch.ID.Sequence,
		Interval: time.Duration(uint16(batch.ID.Incarnation>>16)) * markerUnit,
		Lag:      time.Duration(uint16(batch.ID.Incarnation)) * markerUnit,
	}, isMarkerID(batch.ID) && batch.ExpiresAt == 0
}
