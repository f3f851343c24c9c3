package replica

import (
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/status"
)

// ErrBatchExpired is an ErrGRPCTimeout whose command has not taken effect and never will,
// so it may be proposed again. Its batch has expired in a jump of log time in which no time has passed.
var ErrBatchExpired error = batchExpiredError{}

type batchExpiredError struct{}

func (e batchExpiredError) Error() string              { return e.Unwrap().Error() }
func (batchExpiredError) Unwrap() error                { return rpctypes.ErrGRPCTimeout }
func (e batchExpiredError) GRPCStatus() *status.Status { return status.Convert(e.Unwrap()) }

const (
	// dateTolerance covers the errors of the members' dates, and the time from a claim until its apply.
	dateTolerance = 5 * time.Second
	// leadingDateLifetime exceeds the time for which a member ignores a step of the store's date.
	leadingDateLifetime = 6 * time.Minute
)

// leadingDate tracks the most advanced date that recent entries carry. While the members' dates
// differ, each correction is followed by a jump back to it, which expires the batches in flight.
type leadingDate struct {
	// offsetMillis is that date minus the scheduler's time.
	offsetMillis int64
	// changedAt and seenAt are the times of the first and the last entry with offsetMillis.
	changedAt, seenAt time.Duration
}

func (d *leadingDate) observeTimestamp(timestamp int64, now time.Duration) {
	offsetMillis := timestamp - now.Milliseconds()
	switch leadMillis := offsetMillis - d.offsetMillis; {
	case leadMillis > dateTolerance.Milliseconds() || now-d.seenAt > leadingDateLifetime:
		*d = leadingDate{offsetMillis: offsetMillis, changedAt: now, seenAt: now}
	case leadMillis >= -dateTolerance.Milliseconds():
		d.seenAt = now
	}
}

// hasRecurredSince reports whether the log has reached the leading date after start, and has not passed it.
func (d *leadingDate) hasRecurredSince(start time.Duration) bool {
	return d.changedAt < start && start <= d.seenAt
}

// releaseExpiredBatch answers the callers of a batch that apply has skipped as expired.
//
// Any jump but one to the leading date may be real time in which this member was suspended with its clocks.
// The write is then void, and the original of a memory snapshot may have committed it.
// Within requestTimeout the log recognizes each occurrence, so one that was applied has left no caller waiting.
func (r *Replica) releaseExpiredBatch(isBatch func(*waitGroup) bool) {
	now := r.config.Scheduler.Now()
	r.writes.release(func(group *waitGroup) bool {
		return isBatch(group) && now-group.createdAt <= requestTimeout && r.leadingDate.hasRecurredSince(group.createdAt)
	}, nil, ErrBatchExpired)
	r.writes.release(isBatch, nil, rpctypes.ErrGRPCTimeout)
}
