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
// An UploadMargin takes a batch of the same kind before it, with marginTag and the margin in the lowest 16 bits.
const (
	// hintTag is "TRS" and the version of this layout. A batch with another tag is no hint.
	hintTag   = 0x54525301
	marginTag = 0x54524d01 // "TRM"
	// hintUnit is the resolution of the durations.
	hintUnit = 100 * time.Microsecond
)

func encodeScheduleHint(hint pacing.ScheduleHint) (batches []logformat.Batch) {
	encode := func(duration time.Duration) uint64 {
		return uint64(min((duration+hintUnit-1)/hintUnit, math.MaxUint16))
	}
	if hint.UploadMargin > 0 {
		batches = append(batches, logformat.Batch{ID: logformat.BatchID{Incarnation: marginTag<<32 | encode(hint.UploadMargin), Sequence: hint.GroupID}})
	}
	return append(batches, logformat.Batch{ID: logformat.BatchID{Incarnation: hintTag<<32 | encode(hint.Interval)<<16 | encode(hint.Lag), Sequence: hint.GroupID}})
}

func isScheduleHintID(id logformat.BatchID) bool {
	return id.Incarnation>>32 == hintTag || id.Incarnation>>32 == marginTag
}

func decodeScheduleHint(entry *logformat.Entry) (hint pacing.ScheduleHint, hasHint bool) {
	if len(entry.Batches) == 0 {
		return hint, false
	}
	batch := entry.Batches[len(entry.Batches)-1]
	hint = pacing.ScheduleHint{
		GroupID:  batch.ID.Sequence,
		Interval: time.Duration(uint16(batch.ID.Incarnation>>16)) * hintUnit,
		Lag:      time.Duration(uint16(batch.ID.Incarnation)) * hintUnit,
	}
	if previous := entry.Batches[max(len(entry.Batches)-2, 0)]; previous.ID.Incarnation>>32 == marginTag && previous.ExpiresAt == 0 {
		hint.UploadMargin = time.Duration(uint16(previous.ID.Incarnation)) * hintUnit
	}
	return hint, batch.ID.Incarnation>>32 == hintTag && batch.ExpiresAt == 0
}
