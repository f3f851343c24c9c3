package migrate

import (
	"log/slog"
	"time"

	"github.com/nilvane/tailrace/internal/state"
)

// A cluster that replaces another starts at the clock revision: the store's time
// since revisionEpoch, in units of revisionPeriod. No cluster sustains that rate, so
// one that is below the clock revision stays below it. This covers the source, and
// every earlier restore of any of its backups. journal/restore-revision.md has the options.
const (
	// revisionEpoch is 2026-01-01, in Unix microseconds.
	revisionEpoch = 1_767_225_600_000_000
	// revisionPeriod gives 125,000 revisions a second, and reaches revisionLimit in 2051.
	revisionPeriod = 8 * time.Microsecond
	// revisionLimit is the lowest revision that clients with 14 significant digits cannot hold.
	revisionLimit = 100_000_000_000_000
	// minRevisionBump applies to a source that is ahead of the clock revision.
	minRevisionBump = 1_000_000_000
	// clockResolution is that of the Date header, by which an estimate of the store's time may lag.
	clockResolution = time.Second
	// maxClockWait bounds the wait for the earlier of two clocks.
	maxClockWait = time.Minute
)

// selectStartTime returns the later of storeTime and the host's time, because a clock that is behind would repeat
// revisions. After delay both clocks have passed it, so that a later restore with either starts higher.
func selectStartTime(storeTime time.Time, logger *slog.Logger) (now time.Time, delay time.Duration) {
	now = time.Now().Round(0)
	if delay = now.Sub(storeTime).Abs(); storeTime.After(now) {
		now = storeTime
	}
	if delay > maxClockWait {
		logger.Warn("the clocks of this host and the store differ, so the revision follows the later one; another restore before that time can start lower",
			"difference", delay.Round(time.Second), "start_time", now.UTC())
		delay = 0
	}
	return now, delay + clockResolution
}

func computeClockRevision(instant time.Time) int64 {
	return max(instant.UnixMicro()-revisionEpoch, 0) / revisionPeriod.Microseconds()
}

// selectClock returns the clock revision that applies to source. Release 0.1 restored at the Unix time in microseconds.
func selectClock(source state.Summary) func(time.Time) int64 {
	if source.Revision >= revisionLimit {
		// It did not wait for the estimates that lag behind its own.
		return func(instant time.Time) int64 { return instant.Add(2 * clockResolution).UnixMicro() }
	}
	return computeClockRevision
}

// computeStartRevision returns a revision above all that source can have issued until now.
// Only a start at the clock revision is also in order with the restores of other backups.
func computeStartRevision(source state.Summary, now time.Time) int64 {
	readClock := selectClock(source)
	clockRevision, minRevision := readClock(now), source.Revision+minRevisionBump
	switch {
	case minRevision <= clockRevision/2:
		// The source would need months at the clock's own rate to reach it, whatever the time of its copy.
		return clockRevision
	case source.RequestFloor == 0:
		// An etcd snapshot has no time, so it may be of any age. It advances through
		// its remaining revisions in the proportion in which the clock revision has.
		return max(clockRevision, minRevision+int64(float64(clockRevision)*max(1-float64(minRevision)/revisionLimit, 0)), minRevision)
	}
	// RequestFloor is about the time of the copy. A source that was ahead then keeps its lead.
	copyRevision := min(readClock(time.UnixMilli(source.RequestFloor)), clockRevision)
	if source.Revision < copyRevision {
		return clockRevision
	}
	return minRevision + clockRevision - copyRevision
}
