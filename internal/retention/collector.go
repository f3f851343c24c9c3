package retention

import (
	"context"
	"log/slog"
	"strings"
	"time"

	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/retry"
	"github.com/nilvane/tailrace/internal/scheduler"
	"github.com/nilvane/tailrace/internal/sharedlog"
)

// DefaultLogRetention is the default of CollectorConfig.LogRetention.
const DefaultLogRetention = 10 * time.Minute

const (
	collectorTimeout     = 5 * time.Second
	tombstoneConcurrency = 16
	initialSweepLimit    = 1000
)

// CollectorConfig configures a Collector.
type CollectorConfig struct {
	Scheduler   scheduler.Scheduler
	Store       objectstore.Store
	Logger      *slog.Logger
	SegmentSize uint64
	// LogRetention is the least age of an entry that is removed.
	LogRetention time.Duration
}

// Collector removes the start of the log. Any number may run at once; one
// Collector is used by one task.
//
// It lists a segment's pins only after the store has confirmed the segment's
// retirement. With no pin listed, no valid pin exists or ever will, so its
// DELETEs are harmless however late they land. With a pin listed, it only
// overwrites, so the pin's owner finds no vacancy. See Pins.
type Collector struct {
	config CollectorConfig
	store  retry.Store
	// nextSegment bounds the segments that are known to be retired. Collectors
	// retire in order, so the retired segments are always a prefix.
	nextSegment uint64
	// nextSegmentTime is when the retention of nextSegment ends, if known.
	nextSegmentTime time.Time
}

// NewCollector returns a collector that knows nothing about the bucket yet.
func NewCollector(config CollectorConfig) *Collector {
	return &Collector{config: config, store: retry.Store{Scheduler: config.Scheduler, Store: config.Store, Logger: config.Logger, Timeout: collectorTimeout}}
}

// IsDue reports, without a request, whether Collect may find work below floor.
func (c *Collector) IsDue(floor uint64) bool {
	return c.nextSegment < floor/c.config.SegmentSize && !c.config.Store.EstimateTime().Before(c.nextSegmentTime)
}

// Collect retires and clears the segments that are wholly below position floor
// and older than the retention. It fails only when ctx ends.
func (c *Collector) Collect(ctx context.Context, floor uint64) error {
	if err := c.skipRetired(ctx, floor); err != nil {
		return err
	}
	for ; c.IsDue(floor); c.nextSegment++ {
		keys := c.formatSegmentKeys(c.nextSegment)
		last, err := c.store.List(ctx, sharedlog.FormatKey((c.nextSegment+1)*c.config.SegmentSize-1), 1)
		if err != nil {
			return err
		}
		if len(last) == 1 && last[0].Size > 0 {
			// LastModified is rounded down to a second.
			c.nextSegmentTime = last[0].LastModified.Add(c.config.LogRetention + time.Second)
			if !c.IsDue(floor) {
				return nil
			}
		}
		if err := c.store.Put(ctx, formatRetiredKey(c.nextSegment), nil); err != nil {
			return err
		}
		c.config.Logger.Debug("retired a segment", "segment", c.nextSegment)
		if err := c.clearSegment(ctx, c.nextSegment, keys, keys); err != nil {
			return err
		}
	}
	return nil
}

// skipRetired advances nextSegment past the work of other collectors, by
// bisection, so that the cost hardly depends on the log's age.
func (c *Collector) skipRetired(ctx context.Context, floor uint64) error {
	for end := floor / c.config.SegmentSize; c.nextSegment < end; {
		middle := c.nextSegment + (end-c.nextSegment)/2
		isRetired, err := IsRetired(ctx, c.store, middle)
		switch {
		case err != nil:
			return err
		case isRetired:
			c.nextSegment, c.nextSegmentTime = middle+1, time.Time{}
		default:
			end = middle
		}
	}
	return nil
}

func (c *Collector) formatSegmentKeys(segment uint64) []string {
	keys := make([]string, 0, c.config.SegmentSize)
	for position := max(segment*c.config.SegmentSize, 1); position < (segment+1)*c.config.SegmentSize; position++ {
		keys = append(keys, sharedlog.FormatKey(position))
	}
	return keys
}

// clearSegment deletes keys or, if the retired segment is pinned, overwrites
// entryKeys, the subset that are not tombstones yet.
func (c *Collector) clearSegment(ctx context.Context, segment uint64, keys, entryKeys []string) error {
	pins, err := c.store.List(ctx, formatPinPrefix(segment), 1)
	if err != nil {
		return err
	}
	if len(pins) == 0 {
		return c.store.Delete(ctx, keys...)
	}
	if len(entryKeys) > 0 {
		c.config.Logger.Info("writing tombstones in a pinned segment", "segment", segment, "pin", strings.TrimPrefix(pins[0].Key, pinPrefix))
	}
	return scheduler.ForEach(ctx, c.config.Scheduler, len(entryKeys), tombstoneConcurrency, func(ctx context.Context, index int) error {
		return c.store.Put(ctx, entryKeys[index], nil)
	})
}

// Sweep clears what remains in retired segments below position floor: objects
// that late PUTs recreated, tombstones whose pins are gone, and the work of
// collectors that crashed. It fails only when ctx ends.
func (c *Collector) Sweep(ctx context.Context, floor uint64) error {
	if err := c.skipRetired(ctx, floor); err != nil || c.nextSegment == 0 {
		return err
	}
	objects, err := c.listRetiredObjects(ctx)
	if err != nil {
		return err
	}
	var keys, entryKeys []string
	for index, object := range objects {
		keys = append(keys, object.key)
		if !object.isTombstone {
			entryKeys = append(entryKeys, object.key)
		}
		if index+1 == len(objects) || objects[index+1].segment != object.segment {
			if err := c.clearSegment(ctx, object.segment, keys, entryKeys); err != nil {
				return err
			}
			keys, entryKeys = nil, nil
		}
	}
	return nil
}

type retiredObject struct {
	key         string
	segment     uint64
	isTombstone bool
}

func (c *Collector) listRetiredObjects(ctx context.Context) ([]retiredObject, error) {
	for limit := initialSweepLimit; ; limit *= 4 {
		objects, err := c.store.List(ctx, sharedlog.KeyPrefix, limit)
		if err != nil {
			return nil, err
		}
		var retired []retiredObject
		for _, object := range objects {
			position, isEntry := sharedlog.ParseKey(object.Key)
			if !isEntry {
				continue
			}
			if position/c.config.SegmentSize >= c.nextSegment {
				return retired, nil
			}
			retired = append(retired, retiredObject{object.Key, position / c.config.SegmentSize, object.Size == 0})
		}
		if len(objects) < limit {
			return retired, nil
		}
	}
}
