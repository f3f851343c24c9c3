package log

import (
	"math"
	"time"

	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/log/pacing"
)

// A pacing.ScheduleHint is stored as the last batch of an entry. That batch has no
// payload and has expired, so every release skips it. Its sequence is the group's
// ID, and its incarnation holds hintTag, then the interval and the lag in 16 bits each.
const (
	// hintTag is "TRS" and the version of this layout. A batch with another tag is no hint.
	hintTag = 0x54525301
	// hintUnit is the resolution of the interval and the lag.
	hintUnit = 100 * time.Microsecond
)

func encodeScheduleHint(hint pacing.ScheduleHint) logformat.Batch {
	encode := func(duration time.Duration) uint64 {
		return uint64(min((duration+hintUnit-1)/hintUnit, math.MaxUint16))
	}
	return logformat.Batch{ID: logformat.BatchID{Incarnation: hintTag<<32 | encode(hint.Interval)<<16 | encode(hint.Lag), Sequence: hint.GroupID}}
}

func isScheduleHintID(id logformat.BatchID) bool {
	return id.Incarnation>>32 == hintTag
}

func decodeScheduleHint(entry *logformat.Entry) (hint pacing.ScheduleHint, hasHint bool) {
	if len(entry.Batches) == 0 {
		return hint, false
	}
	batch := entry.Batches[len(entry.Batches)-1]
	return pacing.ScheduleHint{
		GroupID:  batch.ID.Sequence,
		Interval: time.Duration(uint16(batch.ID.Incarnation>>16)) * hintUnit,
		Lag:      time.Duration(uint16(batch.ID.Incarnation)) * hintUnit,
	}, isScheduleHintID(batch.ID) && batch.ExpiresAt == 0
}
