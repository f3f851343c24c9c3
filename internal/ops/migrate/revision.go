package migrate

import (
	"fmt"
	"math"
	"slices"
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

// revisionStart is the first revision of a cluster that replaces another.
type revisionStart struct {
	revision int64
	// clockTime, unless zero, is the time whose clock revision that is. After delay the clocks of the host and
	// of the store have both passed it, so that a later restore with either starts higher.
	clockTime time.Time
	delay     time.Duration
}

// selectRevisionStart returns requestedRevision unless that is 0, and otherwise the clock revision.
// It refuses a start that another restore could undercut, because revisions are fencing tokens.
func selectRevisionStart(source state.Summary, requestedRevision int64, hostTime, storeTime time.Time) (revisionStart, error) {
	const remedy = "give a --start-revision above every revision that clients have seen"
	if requestedRevision != 0 {
		maxRevision := int64(revisionLimit - 1)
		if source.Revision+minRevisionBump >= revisionLimit {
			maxRevision = math.MaxInt64 / 2
		}
		if requestedRevision <= source.Revision || requestedRevision > maxRevision {
			return revisionStart{}, fmt.Errorf("--start-revision must be above the source's revision %d and at most %d, not %d", source.Revision, maxRevision, requestedRevision)
		}
		return revisionStart{revision: requestedRevision}, nil
	}
	readClock, difference := selectClock(source), hostTime.Sub(storeTime).Abs()
	if difference > maxClockWait {
		return revisionStart{}, fmt.Errorf("the first revision follows the clock, but this host's (%s, revision %d) and the store's (%s, revision %d) differ by %v: correct the wrong one, or %s",
			hostTime.UTC().Format(time.RFC3339), readClock(hostTime), storeTime.UTC().Format(time.RFC3339), readClock(storeTime), difference.Round(time.Second), remedy)
	}
	now := slices.MaxFunc([]time.Time{hostTime, storeTime}, time.Time.Compare)
	revision := computeStartRevision(source, now)
	if revision > readClock(now) {
		return revisionStart{}, fmt.Errorf("the source's revision %d is ahead of the clock's, %d, so restores of its backups have no order: correct the clocks, or %s "+
			"(%d suffices unless there was another restore)", source.Revision, readClock(now), remedy, revision)
	}
	return revisionStart{revision: revision, clockTime: now, delay: difference + clockResolution}, nil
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
