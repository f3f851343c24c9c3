package retention

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strconv"
	"strings"
	"time"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/log/logstore"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
	"github.com/nilvane/tailrace/internal/objectstore/selftest"
)

// DefaultLogRetention is the default of CollectorConfig.LogRetention.
const DefaultLogRetention = 10 * time.Minute

const (
	// pageTimeout is for a LIST or a DELETE of up to pageSize keys.
	pageTimeout = 5 * time.Second
	// emptyPutTimeout is short, because a step waits for the slowest of its PUTs.
	emptyPutTimeout = time.Second
	putConcurrency  = 32
	// pageSize is what one LIST or DELETE covers. A step takes the segments that fit in it, and at least one.
	pageSize             = logstore.PageSize
	maxTombstonesPerStep = 2048
	// maxRetirementRecordFailures rejected PUTs of a record take about 9 s.
	maxRetirementRecordFailures = 10
	retirementRecordRetryDelay  = 30 * time.Second
	// maxSkippedSegmentCount bounds the work of a step while the store rejects all records.
	maxSkippedSegmentCount = 7
)

// CollectorConfig configures a Collector.
type CollectorConfig struct {
	Scheduler scheduler.Scheduler
	// Store holds the pins and the retirement records.
	Store    objectstore.Store
	Clock    objectstore.Clock
	Logger   *slog.Logger
	LogStore *logstore.Store
	// LogRetention is the least age of an entry that is removed.
	LogRetention time.Duration
	// GetOwnPinKey, if set, is Pins.GetLastKey of this member. A listing of the pins counts only if it reaches that key.
	GetOwnPinKey func() string
	// GetEntryChecksum returns the checksum of an applied entry, if this member remembers it. If it is nil, records are empty.
	GetEntryChecksum func(position uint64) (checksum uint32, isKnown bool)
}

// Collector removes the start of the log, in steps of bounded size. Any number
// may run at once; one Collector is used by one task.
//
// It lists a segment's pins only after the store has confirmed the segment's
// retirement. With no pin listed, no valid pin exists or ever will, so its
// DELETEs are harmless however late they land. With a pin listed, it only
// overwrites, so the pin's owner finds no vacancy. See Pins.
type Collector struct {
	config          CollectorConfig
	store, putStore retry.Store
	logStore        *logstore.Store
	// nextSegment bounds the segments that are known to be retired.
	nextSegment uint64
	// The last step could not store the retirement records of rejectedRecordCount segments from nextSegment on.
	rejectedRecordCount uint64
	// dueTime is when the retention of nextSegment ends, if known, or when its rejected record is tried again.
	dueTime time.Duration
	// The segments below observedEnd were complete at observedTime. That bounds
	// their age if the store's clock was ahead when they were written.
	observedEnd  uint64
	observedTime time.Duration
	// tombstonePositions are entries of retired, pinned segments that are yet to be overwritten.
	tombstonePositions []uint64
	sweep              sweep
	reserve            spaceReserve
}

// segmentObjects are the log objects of one segment that may exist.
type segmentObjects struct {
	segment uint64
	// entryPositions is the subset of positions that are not tombstones.
	positions, entryPositions []uint64
	retirementRecord          []byte
	// lacksRetirementRecord is set if no record was listed after retirementRecord was complete.
	lacksRetirementRecord bool
}

// NewCollector returns a collector that knows nothing about the bucket yet.
func NewCollector(config CollectorConfig) *Collector {
	store := retry.Store{Scheduler: config.Scheduler, Store: config.LogStore.GuardMutations(config.Store), Clock: config.Clock, Logger: config.Logger, Timeout: pageTimeout}
	putStore := store
	putStore.Timeout = emptyPutTimeout
	return &Collector{config: config, store: store, putStore: putStore, logStore: config.LogStore.WithTimeout(pageTimeout), dueTime: config.Scheduler.Now()}
}

// IsDue reports, without a request, whether Collect may find work below floor.
func (c *Collector) IsDue(floor uint64) bool {
	return len(c.tombstonePositions) > 0 || (c.nextSegment < floor/c.logStore.SegmentSize() && c.config.Scheduler.Now() >= c.dueTime)
}

// Collect takes one step in retiring and clearing the segments that are wholly below
// position floor and older than the retention. It may return retry.ErrUnreadable.
func (c *Collector) Collect(ctx context.Context, floor uint64) error {
	if len(c.tombstonePositions) > 0 {
		return c.writeTombstones(ctx)
	}
	if err := c.skipRetired(ctx, floor); err != nil || !c.IsDue(floor) {
		return err
	}
	end, err := c.findExpiredEnd(ctx, floor/c.logStore.SegmentSize())
	if err != nil || end == c.nextSegment {
		return err
	}
	var segments []segmentObjects
	for segment := c.nextSegment; segment < end; segment++ {
		positions := c.listSegmentPositions(segment)
		segments = append(segments, segmentObjects{segment: segment, positions: positions, entryPositions: positions})
	}
	if size := c.logStore.SegmentSize(); c.config.GetEntryChecksum != nil {
		checksums, err := c.collectChecksums(ctx, c.nextSegment*size, end*size)
		if err != nil {
			return err
		}
		isListed, err := c.logStore.IsRetirementListed(ctx, c.nextSegment)
		if err != nil {
			return err
		}
		for index := range segments {
			segments[index].retirementRecord, segments[index].lacksRetirementRecord = logformat.EncodeRetirementRecord(checksums[uint64(index)*size:][:size]), !isListed
		}
	}
	if segments, err = c.clearSegments(ctx, segments); err != nil {
		return err
	}
	if len(segments) > 0 {
		c.config.Logger.Debug("retired segments", "first_segment", c.nextSegment, "segment_count", len(segments))
		c.nextSegment = segments[len(segments)-1].segment + 1
	}
	if c.rejectedRecordCount = end - c.nextSegment; c.rejectedRecordCount > 0 {
		c.dueTime = c.config.Scheduler.Now() + min(retirementRecordRetryDelay, c.config.LogRetention)
	}
	return c.writeTombstones(ctx)
}

// skipRetired advances nextSegment past the work of other collectors, by
// bisection, so that the cost hardly depends on the log's age.
func (c *Collector) skipRetired(ctx context.Context, floor uint64) error {
	// The first probe usually shows that no other collector has run.
	for end, probed := floor/c.logStore.SegmentSize(), c.nextSegment; c.nextSegment < end; probed = c.nextSegment + (end-c.nextSegment)/2 {
		isRetired, err := c.logStore.IsRetirementListed(ctx, probed)
		switch {
		case err != nil:
			return err
		case isRetired:
			c.nextSegment, c.dueTime = probed+1, c.config.Scheduler.Now()
		default:
			end = probed
		}
	}
	return nil
}

// findExpiredEnd returns the end of the segments that this step retires, which is at most
// floorSegment. If the retention of the one at the end has not passed, it sets dueTime.
func (c *Collector) findExpiredEnd(ctx context.Context, floorSegment uint64) (uint64, error) {
	size := c.logStore.SegmentSize()
	if c.nextSegment >= c.observedEnd {
		c.observedEnd, c.observedTime = floorSegment, c.config.Scheduler.Now()
	}
	end := min(floorSegment, c.nextSegment+max(pageSize/size, 1))
	// The record of the following segment retires the rejected ones too.
	end = max(end, min(floorSegment, c.nextSegment+min(c.rejectedRecordCount, maxSkippedSegmentCount)+1))
	// The listing runs from the last entry of the first segment to that of the last.
	var lastEntries []logstore.ObjectInfo
	err := c.logStore.ScanPositions(ctx, (c.nextSegment+1)*size-1, end*size-1, func(object logstore.ObjectInfo) bool {
		if !object.IsTombstone() && object.Position%size == size-1 {
			lastEntries = append(lastEntries, object)
		}
		return true
	})
	if err != nil {
		return 0, err
	}
	now, storeTime := c.config.Scheduler.Now(), c.config.Clock.EstimateTime()
	for _, object := range lastEntries {
		segment := object.Position / size
		// LastModified is rounded down to a second.
		age := storeTime.Sub(object.LastModified) - time.Second
		if segment < c.observedEnd {
			age = max(age, now-c.observedTime)
		} else {
			age = max(age, 0)
		}
		if age < c.config.LogRetention {
			c.dueTime = now + c.config.LogRetention - age
			if segment >= c.observedEnd {
				c.observedEnd, c.observedTime = floorSegment, now
			}
			return segment, nil
		}
	}
	return end, nil
}

func (c *Collector) listSegmentPositions(segment uint64) []uint64 {
	positions := make([]uint64, 0, c.logStore.SegmentSize())
	for position := max(segment*c.logStore.SegmentSize(), 1); position < (segment+1)*c.logStore.SegmentSize(); position++ {
		positions = append(positions, position)
	}
	return positions
}

// clearSegments retires segments, which are in ascending order. It then deletes
// the objects of those without a pin, and queues tombstones for the others.
// It returns the segments whose records were stored. The rest keep their objects until a sweep stores theirs.
func (c *Collector) clearSegments(ctx context.Context, segments []segmentObjects) (retired []segmentObjects, err error) {
	// Otherwise each of the concurrent PUTs would send its own check.
	if err := c.logStore.CheckIdentity(ctx); err != nil {
		return nil, err
	}
	if retired, err = c.putRetirementRecords(ctx, segments); err != nil {
		return nil, err
	}
	pinKeys, err := c.findPins(ctx, retired)
	if err != nil {
		return nil, err
	}
	var unpinnedPositions []uint64
	for _, current := range retired {
		if pinKey, isPinned := pinKeys[current.segment]; !isPinned {
			unpinnedPositions = append(unpinnedPositions, current.positions...)
		} else if len(current.entryPositions) > 0 {
			c.config.Logger.Info("writing tombstones in a pinned segment", "segment", current.segment, "pin", strings.TrimPrefix(pinKey, pinPrefix))
			c.tombstonePositions = append(c.tombstonePositions, current.entryPositions...)
		}
	}
	return retired, c.logStore.DeleteEntries(ctx, unpinnedPositions)
}

// findPins returns the key of one pin for each of segments that has any, and maybe for others.
// Each page starts at a segment that is still undecided, so it skips the surplus pins of the last.
func (c *Collector) findPins(ctx context.Context, segments []segmentObjects) (map[uint64]string, error) {
	pinKeys := map[uint64]string{}
	var decidedEnd uint64
	for _, current := range segments {
		if current.segment < decidedEnd {
			continue
		}
		pins, err := c.listPins(ctx, current.segment)
		if err != nil {
			return nil, err
		}
		for _, pin := range pins {
			digits, _, _ := strings.Cut(strings.TrimPrefix(pin.Key, pinPrefix), "/")
			if segment, err := strconv.ParseUint(digits, 10, 64); err == nil && strings.HasPrefix(pin.Key, formatPinPrefix(segment)) {
				pinKeys[segment], decidedEnd = pin.Key, segment+1
			}
		}
		if len(pins) < pageSize {
			break
		}
	}
	return pinKeys, nil
}

// listPins returns one page of the pins from segment on. A store can end a listing early without
// an error, as MinIO does if it cannot open a directory. The member's own last pin reveals that.
func (c *Collector) listPins(ctx context.Context, segment uint64) (pins []objectstore.ObjectInfo, err error) {
	// SeaweedFS skips the whole directory if afterKey names it without the slash.
	afterKey := formatPinPrefix(segment)
	err = c.store.Do(ctx, pinPrefix, func(ctx context.Context) error {
		var ownKey string
		if c.config.GetOwnPinKey != nil {
			if ownKey = c.config.GetOwnPinKey(); ownKey < afterKey {
				return fmt.Errorf("this member has no pin after %s yet", afterKey)
			}
		}
		pins, err = c.config.Store.ListAfter(ctx, pinPrefix, afterKey, pageSize)
		// The pin may have been released meanwhile, in favour of a later one.
		if err == nil && ownKey != "" && len(pins) < pageSize && (len(pins) == 0 || pins[len(pins)-1].Key < ownKey) {
			return fmt.Errorf("%w: a LIST ended before %s", selftest.ErrStaleRead, ownKey)
		}
		return err
	})
	return pins, err
}

func (c *Collector) writeTombstones(ctx context.Context) error {
	positions := c.tombstonePositions[:min(len(c.tombstonePositions), maxTombstonesPerStep)]
	err := c.logStore.WriteTombstones(ctx, positions)
	if err == nil {
		c.tombstonePositions = c.tombstonePositions[len(positions):]
	} else if errors.Is(err, objectstore.ErrFull) {
		c.tombstonePositions, err = nil, nil // A sweep finds them again. Waiting would keep the segments without a pin.
	}
	return err
}
