package retention

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/log"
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
	pageSize             = 1000
	maxTombstonesPerStep = 2048
	maxDeleteFailures    = 5
	// maxMarkerFailures rejected PUTs of a marker take about 9 s.
	maxMarkerFailures = 10
	markerRetryDelay  = 30 * time.Second
)

// CollectorConfig configures a Collector.
type CollectorConfig struct {
	Scheduler   scheduler.Scheduler
	Store       objectstore.Store
	Clock       objectstore.Clock
	Logger      *slog.Logger
	SegmentSize uint64
	// LogRetention is the least age of an entry that is removed.
	LogRetention time.Duration
	// GetOwnPinKey, if set, is Pins.GetLastKey of this member. A listing of the pins counts only if it reaches that key.
	GetOwnPinKey func() string
	// GetEntryChecksum returns the checksum of an applied entry, if this member remembers it. If it is nil, markers are empty.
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
	// nextSegment bounds the segments that are known to be retired.
	nextSegment uint64
	// isNextMarkerRejected is set if the last step could not store the marker of its last segment.
	isNextMarkerRejected bool
	// dueTime is when the retention of nextSegment ends, if known, or when its rejected marker is tried again.
	dueTime time.Duration
	// The segments below observedEnd were complete at observedTime. That bounds
	// their age if the store's clock was ahead when they were written.
	observedEnd  uint64
	observedTime time.Duration
	// firstConcurrentSegment is set by AllowMarkerGapsAbove.
	firstConcurrentSegment uint64
	// tombstoneKeys are entries of retired, pinned segments that are yet to be overwritten.
	tombstoneKeys []string
	sweep         sweep
}

// segmentObjects are the log objects of one segment that may exist.
type segmentObjects struct {
	segment uint64
	// entryKeys is the subset of keys that are not tombstones.
	keys, entryKeys []string
	markerBody      []byte
	// isUnmarked is set if no marker was listed after markerBody was complete.
	isUnmarked bool
}

// NewCollector returns a collector that knows nothing about the bucket yet.
func NewCollector(config CollectorConfig) *Collector {
	store := retry.Store{Scheduler: config.Scheduler, Store: config.Store, Clock: config.Clock, Logger: config.Logger, Timeout: pageTimeout}
	putStore := store
	putStore.Timeout = emptyPutTimeout
	return &Collector{config: config, store: store, putStore: putStore, firstConcurrentSegment: math.MaxUint64, dueTime: config.Scheduler.Now()}
}

// AllowMarkerGapsAbove lets the collector retire the segments above position concurrently,
// so that its pace does not depend on their size. A collector of release 0.1.2 takes
// a marker for proof of all lower ones, so that release must be unable to apply position.
func (c *Collector) AllowMarkerGapsAbove(position uint64) {
	c.firstConcurrentSegment = min(c.firstConcurrentSegment, (position+c.config.SegmentSize-1)/c.config.SegmentSize)
}

// IsDue reports, without a request, whether Collect may find work below floor.
func (c *Collector) IsDue(floor uint64) bool {
	return len(c.tombstoneKeys) > 0 || (c.nextSegment < floor/c.config.SegmentSize && c.config.Scheduler.Now() >= c.dueTime)
}

// Collect takes one step in retiring and clearing the segments that are wholly below
// position floor and older than the retention. It fails only when ctx ends.
func (c *Collector) Collect(ctx context.Context, floor uint64) error {
	if len(c.tombstoneKeys) > 0 {
		return c.writeTombstones(ctx)
	}
	if err := c.skipRetired(ctx, floor); err != nil || !c.IsDue(floor) {
		return err
	}
	end, err := c.findExpiredEnd(ctx, floor/c.config.SegmentSize)
	if err != nil || end == c.nextSegment {
		return err
	}
	var segments []segmentObjects
	for segment := c.nextSegment; segment < end; segment++ {
		keys := c.formatSegmentKeys(segment)
		segments = append(segments, segmentObjects{segment: segment, keys: keys, entryKeys: keys})
	}
	if size := c.config.SegmentSize; c.config.GetEntryChecksum != nil {
		checksums, err := c.collectChecksums(ctx, c.nextSegment*size, end*size)
		if err != nil {
			return err
		}
		isListed, err := isMarkerListed(ctx, c.store, c.nextSegment)
		if err != nil {
			return err
		}
		for index := range segments {
			segments[index].markerBody, segments[index].isUnmarked = encodeMarker(checksums[uint64(index)*size:][:size]), !isListed
		}
	}
	if segments, err = c.clearSegments(ctx, segments); err != nil {
		return err
	}
	if len(segments) > 0 {
		c.config.Logger.Debug("retired segments", "first_segment", c.nextSegment, "segment_count", len(segments))
		c.nextSegment = segments[len(segments)-1].segment + 1
	}
	if c.isNextMarkerRejected = c.nextSegment < end; c.isNextMarkerRejected {
		c.dueTime = c.config.Scheduler.Now() + min(markerRetryDelay, c.config.LogRetention)
	}
	return c.writeTombstones(ctx)
}

// skipRetired advances nextSegment past the work of other collectors, by
// bisection, so that the cost hardly depends on the log's age.
func (c *Collector) skipRetired(ctx context.Context, floor uint64) error {
	// The first probe usually shows that no other collector has run.
	for end, probed := floor/c.config.SegmentSize, c.nextSegment; c.nextSegment < end; probed = c.nextSegment + (end-c.nextSegment)/2 {
		isRetired, err := isMarkerListed(ctx, c.store, probed)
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
	size := c.config.SegmentSize
	if c.nextSegment >= c.observedEnd {
		c.observedEnd, c.observedTime = floorSegment, c.config.Scheduler.Now()
	}
	end := min(floorSegment, c.nextSegment+max(pageSize/size, 1))
	if c.isNextMarkerRejected {
		// The marker of the following segment retires this one too.
		end = max(end, min(floorSegment, c.nextSegment+2))
	}
	// The listing runs from the last entry of the first segment to that of the last.
	objects, err := c.store.ListAfter(ctx, log.KeyPrefix, log.FormatKey((c.nextSegment+1)*size-2), int((end-c.nextSegment-1)*size+1))
	if err != nil {
		return 0, err
	}
	now, storeTime := c.config.Scheduler.Now(), c.config.Clock.EstimateTime()
	for _, object := range objects {
		position, isEntry := log.ParseKey(object.Key)
		segment := position / size
		if !isEntry || object.Size == 0 || position%size != size-1 || segment >= end {
			continue
		}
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

func (c *Collector) formatSegmentKeys(segment uint64) []string {
	keys := make([]string, 0, c.config.SegmentSize)
	for position := max(segment*c.config.SegmentSize, 1); position < (segment+1)*c.config.SegmentSize; position++ {
		keys = append(keys, log.FormatKey(position))
	}
	return keys
}

// clearSegments retires segments, which are in ascending order. It then deletes
// the objects of those without a pin, and queues tombstones for the others.
// It returns the segments whose markers were stored. The rest keep their objects until a sweep stores theirs.
func (c *Collector) clearSegments(ctx context.Context, segments []segmentObjects) (retired []segmentObjects, err error) {
	concurrency := putConcurrency
	if segments[0].segment < c.firstConcurrentSegment {
		concurrency = 1
	}
	isStored := make([]bool, len(segments))
	err = scheduler.ForEach(ctx, c.config.Scheduler, len(segments), concurrency, func(ctx context.Context, index int) (err error) {
		isStored[index], err = c.putMarker(ctx, segments[index])
		return err
	})
	if err != nil {
		return nil, err
	}
	for index, current := range segments {
		if isStored[index] {
			retired = append(retired, current)
		}
	}
	pinKeys, err := c.findPins(ctx, retired)
	if err != nil {
		return nil, err
	}
	var unpinnedKeys []string
	for _, current := range retired {
		if pinKey, isPinned := pinKeys[current.segment]; !isPinned {
			unpinnedKeys = append(unpinnedKeys, current.keys...)
		} else if len(current.entryKeys) > 0 {
			c.config.Logger.Info("writing tombstones in a pinned segment", "segment", current.segment, "pin", strings.TrimPrefix(pinKey, pinPrefix))
			c.tombstoneKeys = append(c.tombstoneKeys, current.entryKeys...)
		}
	}
	return retired, c.deleteRetiredKeys(ctx, unpinnedKeys)
}

// deleteRetiredKeys overwrites keys with tombstones if their DELETE keeps failing, and then deletes those.
// MinIO cannot delete an object with damaged metadata, but can replace it.
func (c *Collector) deleteRetiredKeys(ctx context.Context, keys []string) error {
	for page := range slices.Chunk(keys, pageSize) {
		failureCount := 0
		err := c.store.Do(ctx, page[0], func(ctx context.Context) error {
			err := c.config.Store.Delete(ctx, page...)
			if errors.Is(err, objectstore.ErrInternal) {
				if failureCount++; failureCount == maxDeleteFailures {
					return nil
				}
			}
			return err
		})
		if failureCount == maxDeleteFailures {
			if err = c.putTombstones(ctx, page); err == nil {
				err = c.store.Delete(ctx, page...)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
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
	keys := c.tombstoneKeys[:min(len(c.tombstoneKeys), maxTombstonesPerStep)]
	err := c.putTombstones(ctx, keys)
	if err == nil {
		c.tombstoneKeys = c.tombstoneKeys[len(keys):]
	}
	return err
}

func (c *Collector) putTombstones(ctx context.Context, keys []string) error {
	return scheduler.ForEach(ctx, c.config.Scheduler, len(keys), putConcurrency, func(ctx context.Context, index int) error {
		return c.putStore.Put(ctx, keys[index], nil)
	})
}
