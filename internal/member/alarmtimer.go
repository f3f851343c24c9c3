package member

import (
	"context"
	"slices"
	"time"

	"github.com/nilvane/tailrace/internal/replica/registry"
)

// liftTimeout exceeds the time in which a serving member with space lifts a wrong alarm, also on a slow store.
const liftTimeout = 10 * time.Second

// alarmTimer measures how long the disk alarm has lasted without a lift.
type alarmTimer struct{ duration time.Duration }

func (a *alarmTimer) sampleFor(ctx context.Context, period time.Duration, hasAlarm func() bool) (isRunning bool) {
	for range period / diskSampleInterval {
		if !sleep(ctx, diskSampleInterval) {
			return false
		}
		// Counting samples keeps a pause of the process from confirming the alarm.
		if a.duration += diskSampleInterval; !hasAlarm() {
			a.duration = 0
		}
	}
	return true
}

// isConfirmed waits longer if a peer's last record shows space, because that peer may serve without being able to write it.
func (a *alarmTimer) isConfirmed(records []registry.Record, ownID uint64) bool {
	return a.duration > liftTimeout || a.duration > compactionInterval && !slices.ContainsFunc(records, func(record registry.Record) bool {
		return hasPeerWithSpace([]registry.Record{record}, ownID, record.WrittenAt, 0)
	})
}
