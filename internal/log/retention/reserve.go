package retention

import (
	"context"
	"fmt"
	"time"

	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
)

// A deletion needs a retirement record first, and a bucket that concurrent uploads have pushed beyond its
// quota refuses even an empty one. So the collector keeps objects that it can delete without any write.

const (
	reservePrefix      = "reserve/"
	reserveObjectBytes = 1 << 20
	// maxReserveCount objects have the size of the chunks that one member uploads at once.
	maxReserveCount      = 16
	reserveRetryDelay    = 30 * time.Second
	reserveCheckInterval = time.Hour
)

// spaceReserve is what a collector knows of the reserve, which other collectors also change.
type spaceReserve struct {
	// objectCount objects existed at the last check. Before retryTime, none is added.
	objectCount          int
	checkTime, retryTime time.Duration
}

func formatReserveKey(index int) string { return fmt.Sprintf("%s%02d", reservePrefix, index) }

// KeepReserve makes the reserve as large as a checkpoint of checkpointBytes, within its limit.
// It usually sends no request, and leaves a failure to a later call.
func (c *Collector) KeepReserve(ctx context.Context, checkpointBytes uint64) {
	count := int(min((checkpointBytes+reserveObjectBytes-1)/reserveObjectBytes, maxReserveCount))
	r, now := &c.reserve, c.config.Scheduler.Now()
	if count == 0 || now < r.retryTime || r.objectCount >= count && now < r.checkTime+reserveCheckInterval {
		return
	}
	if err := c.fillReserve(ctx, count); err != nil {
		c.config.Logger.Debug("cannot reserve space in the bucket", "error", err)
		r.retryTime = now + reserveRetryDelay
	} else {
		r.objectCount, r.checkTime = count, now
	}
}

// fillReserve makes one attempt of each request.
func (c *Collector) fillReserve(ctx context.Context, count int) error {
	ctx, cancel := c.config.Scheduler.WithTimeout(ctx, pageTimeout)
	defer cancel()
	objects, err := c.store.Store.List(ctx, reservePrefix, maxReserveCount)
	isListed := map[string]bool{}
	for _, object := range objects {
		isListed[object.Key] = true
	}
	for index := 0; index < count && err == nil; index++ {
		if key := formatReserveKey(index); !isListed[key] {
			err = c.store.Store.Put(ctx, key, make([]byte, reserveObjectBytes))
		}
	}
	return err
}

// DeleteReserve frees the reserve for a command that must write into a full bucket. Members that continue there restore it.
func DeleteReserve(ctx context.Context, store objectstore.Store) error {
	keys := make([]string, maxReserveCount)
	for index := range keys {
		keys[index] = formatReserveKey(index)
	}
	return retry.DeleteBounded(ctx, store, keys...)
}

// releaseReserve deletes the reserve, and reports whether it had any object.
func (c *Collector) releaseReserve(ctx context.Context) (bool, error) {
	objects, err := c.store.List(ctx, reservePrefix, maxReserveCount)
	if err != nil || len(objects) == 0 {
		return false, err
	}
	c.config.Logger.Warn("deleting the reserved space to truncate the log", "error", objectstore.ErrFull)
	var keys []string
	for _, object := range objects {
		keys = append(keys, object.Key)
	}
	c.reserve = spaceReserve{}
	return true, c.store.DeleteGarbage(ctx, keys, nil)
}
