package simulation

import (
	"slices"

	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/command"
)

// The apply rules that the reference restates.
const (
	requestBucketMillis    = 100
	maxMergedGapMillis     = 60_000
	dateToleranceMillis    = 15_000
	maxUntrackedLeadMillis = 3_600_000
)

// legacyReferenceClock restates how log time decides which request IDs are refused, below command.FeatureAgeClock.
type legacyReferenceClock struct {
	// logTime is timeOffset ahead of the date.
	logTime, timeOffset int64
	requestFloor        int64
	entryTimestamp      int64
	// After a jump that undoes correctedMillis, eviction lags by evictionLag until log time reaches evictionLagEnd.
	correctedMillis, evictionLag, evictionLagEnd int64
	// untrackedEnd is the floor at a raise from feature version 2, which does not track what it evicts.
	untrackedEnd int64
	// These hold the start times of the buckets of request IDs.
	rememberedBuckets, evictedBuckets []int64
}

func getBucketStart(timestamp int64) int64 {
	return timestamp / requestBucketMillis * requestBucketMillis
}

func (c *legacyReferenceClock) computeFloor() int64 {
	return getBucketStart(c.logTime - c.timeOffset - state.RequestWindow.Milliseconds())
}

func (c *legacyReferenceClock) advanceTime(timestamp int64) {
	elapsedMillis := max(timestamp+c.timeOffset-c.logTime, 0)
	c.logTime, c.entryTimestamp = c.logTime+elapsedMillis, timestamp
	if c.correctedMillis != 0 && elapsedMillis >= c.correctedMillis-dateToleranceMillis {
		c.correctedMillis, c.evictionLag, c.evictionLagEnd = 0, c.evictionLag+elapsedMillis, c.logTime+state.RequestWindow.Milliseconds()
	} else if c.logTime >= c.evictionLagEnd {
		c.evictionLag = 0
	}
	c.requestFloor = max(c.requestFloor, c.computeFloor()-getBucketStart(c.evictionLag))
	c.rememberedBuckets = slices.DeleteFunc(c.rememberedBuckets, func(start int64) bool {
		if start < c.requestFloor {
			c.evictedBuckets = append(c.evictedBuckets, start)
		}
		return start < c.requestFloor
	})
}

func (c *legacyReferenceClock) correctTime(correction *command.TimeCorrection) {
	offset := correction.Offset
	if offset-c.timeOffset > 2*dateToleranceMillis {
		c.correctedMillis, c.evictionLag = offset-c.timeOffset, max(c.evictionLag-(offset-c.timeOffset), 0)
	}
	if offset > c.timeOffset {
		c.timeOffset = offset
		if end := correction.AheadSince + state.RequestWindow.Milliseconds(); c.untrackedEnd-end > maxUntrackedLeadMillis {
			c.untrackedEnd = end
		}
		c.requestFloor = min(c.requestFloor, c.computeFloor())
	}
}

func (c *legacyReferenceClock) rememberRequest(requestID string) {
	if timestamp, isUUID := parseTimestamp(requestID); isUUID {
		c.rememberedBuckets = append(c.rememberedBuckets, getBucketStart(timestamp))
	} else if requestID != "" {
		c.rememberedBuckets = append(c.rememberedBuckets, getBucketStart(c.logTime-c.timeOffset))
	}
}

func (c *legacyReferenceClock) isOutsideRequestWindow(requestID string) bool {
	timestamp, isUUID := parseTimestamp(requestID)
	return isUUID && (c.mayHaveEvicted(timestamp) || timestamp < c.computeFloor() || timestamp > c.logTime-c.timeOffset+state.RequestWindow.Milliseconds())
}

func (c *legacyReferenceClock) mayHaveEvicted(timestamp int64) bool {
	slices.Sort(c.evictedBuckets)
	next, isEvicted := slices.BinarySearch(c.evictedBuckets, getBucketStart(timestamp))
	isInMergedGap := next > 0 && next < len(c.evictedBuckets) &&
		c.evictedBuckets[next]-c.evictedBuckets[next-1]-requestBucketMillis <= maxMergedGapMillis
	return timestamp < c.untrackedEnd || isEvicted || isInMergedGap
}
