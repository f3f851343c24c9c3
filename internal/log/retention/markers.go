package retention

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/log/logstore"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
)

const (
	retiredPrefix = "retired/"
	// markerPrefix excludes foreign objects under retiredPrefix. The first of a segment's 20 digits is always 0.
	markerPrefix = retiredPrefix + "0"
)

func formatRetiredKey(segment uint64) string { return fmt.Sprintf("%s%020d", retiredPrefix, segment) }

func formatKeyBefore(segment uint64) string {
	if segment == 0 {
		return ""
	}
	return formatRetiredKey(segment - 1)
}

// IsRetired reports whether segment or a later one has a retirement marker, so the
// retired segments are always a prefix of the log. Markers are written concurrently,
// and may have gaps. Without a pin, false may be out of date at once.
func IsRetired(ctx context.Context, store retry.Store, segment uint64) (bool, error) {
	var isListed, isMarked bool
	ctx, cancel := store.Scheduler.WithCancel(ctx)
	defer cancel()
	group, ctx := scheduler.NewGroup(ctx, store.Scheduler)
	group.Go(func() (err error) {
		if isListed, err = isMarkerListed(ctx, store, segment); isListed {
			cancel() // The GET cannot change the result, and the store may keep denying it.
		}
		return err
	})
	// A listing can be empty because of a fault in the store.
	group.Go(func() (err error) {
		isMarked, err = hasMarker(ctx, store, segment)
		return err
	})
	if err := group.Wait(); !isListed {
		return isMarked, err
	}
	return true, nil
}

// isMarkerListed is IsRetired for a caller to which a false negative only costs work.
func isMarkerListed(ctx context.Context, store retry.Store, segment uint64) (bool, error) {
	markers, err := store.ListAfter(ctx, markerPrefix, formatKeyBefore(segment), 1)
	return len(markers) > 0, err
}

// CountRetired returns the number of retired segments, in a logarithmic number of requests.
// A listing of the log that starts after them skips the tombstones of dead members.
func CountRetired(ctx context.Context, store retry.Store) (uint64, error) {
	var count uint64
	for step, isGrowing := uint64(1), true; step > 0; {
		isRetired, err := isMarkerListed(ctx, store, count+step-1)
		if err != nil {
			return 0, err
		}
		if isRetired {
			count += step
		}
		if isGrowing = isGrowing && isRetired; isGrowing {
			step *= 2
		} else {
			step /= 2
		}
	}
	return count, nil
}

// FindLastMarker returns the key of the marker that retires the most segments, or "".
func FindLastMarker(ctx context.Context, store retry.Store) (string, error) {
	count, err := CountRetired(ctx, store)
	if count == 0 {
		return "", err
	}
	return formatRetiredKey(count - 1), nil
}

// hasMarker is the check that validates a pin. No object of a segment is removed before it has its own marker.
// It returns retry.ErrUnreadable if neither a GET nor a listing decides.
func hasMarker(ctx context.Context, store retry.Store, segment uint64) (bool, error) {
	_, err := store.ReadObject(ctx, formatRetiredKey(segment))
	if errors.Is(err, retry.ErrUnreadable) {
		// A listing may omit an unreadable object, so only a listed marker counts.
		if isListed, err := isMarkerListed(ctx, store, segment); err != nil || isListed {
			return isListed, err
		}
	}
	if errors.Is(err, objectstore.ErrNotFound) {
		return false, nil
	}
	return err == nil, err
}

// ListMarkersFrom returns the keys of the first markers from segment on, by their segments.
func ListMarkersFrom(ctx context.Context, store retry.Store, segment uint64) (map[uint64]string, error) {
	markers, err := store.ListAfter(ctx, markerPrefix, formatKeyBefore(segment), pageSize)
	keys := map[uint64]string{}
	for _, marker := range markers {
		if marked, err := strconv.ParseUint(strings.TrimPrefix(marker.Key, retiredPrefix), 10, 64); err == nil {
			keys[marked] = marker.Key
		}
	}
	return keys, err
}

// HasEmptyMarker reports whether segment is listed with an empty marker, as releases up to 0.2 write it.
func HasEmptyMarker(ctx context.Context, store retry.Store, segment uint64) (bool, error) {
	markers, err := store.ListAfter(ctx, markerPrefix, formatKeyBefore(segment), 1)
	return len(markers) > 0 && markers[0].Key == formatRetiredKey(segment) && markers[0].Size == 0, err
}

// ReadRetiredChecksums is logstore.Store.ReadRetiredChecksums.
func ReadRetiredChecksums(ctx context.Context, store retry.Store, segment, segmentSize uint64) ([]uint32, error) {
	return logstore.New(store, cluster.Identity{SegmentSize: segmentSize}).ReadRetiredChecksums(ctx, segment)
}

// AllowMarkerGapsAbove does nothing, because gaps are always allowed. It goes with its last caller.
func (*Collector) AllowMarkerGapsAbove(uint64) {}
