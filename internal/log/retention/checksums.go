package retention

import (
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
)

// A marker holds markerFormatVersion, the checksum of each entry of its segment (0 if unknown), and a
// CRC-32 of both. Releases up to 0.2 write empty markers. Only a marker's existence retires a segment.
const markerFormatVersion = 1

// trailerConcurrency lets a collector that reads every trailer run at about twice the log's highest rate.
const trailerConcurrency = 128

func encodeMarker(checksums []uint32) []byte {
	body := []byte{markerFormatVersion}
	for _, checksum := range checksums {
		body = binary.BigEndian.AppendUint32(body, checksum)
	}
	return binary.BigEndian.AppendUint32(body, crc32.ChecksumIEEE(body))
}

// ReadRetiredChecksums returns the checksums of the entries that segment had, by offset, with 0 for an unknown one.
// It returns nil if the marker is missing, empty, damaged or of an unknown version. It may return retry.ErrUnreadable.
func ReadRetiredChecksums(ctx context.Context, store retry.Store, segment, segmentSize uint64) ([]uint32, error) {
	body, err := store.ReadObject(ctx, formatRetiredKey(segment))
	if errors.Is(err, objectstore.ErrNotFound) {
		return nil, nil
	} else if err != nil || uint64(len(body)) != 1+(segmentSize+1)*crc32.Size {
		return nil, err
	}
	checksums := make([]uint32, segmentSize)
	for offset := range checksums {
		checksums[offset] = binary.BigEndian.Uint32(body[1+offset*crc32.Size:])
	}
	if !slices.Equal(body, encodeMarker(checksums)) {
		return nil, nil
	}
	return checksums, nil
}

// collectChecksums returns the checksums of the positions in [start, end). It reads the trailer
// of each entry that GetEntryChecksum does not know.
func (c *Collector) collectChecksums(ctx context.Context, start, end uint64) ([]uint32, error) {
	checksums, isComplete := make([]uint32, end-start), true
	for position := max(start, 1); position < end; position++ {
		if checksum, isKnown := c.config.GetEntryChecksum(position); isKnown {
			checksums[position-start] = checksum
		} else {
			isComplete = false
		}
	}
	if isComplete {
		return checksums, nil
	}
	var unknownEntries []objectstore.ObjectInfo
	if err := c.store.Scan(ctx, logformat.KeyPrefix, logformat.FormatKey(max(start, 1)-1), func(object objectstore.ObjectInfo) bool {
		position, isEntry := logformat.ParseKey(object.Key)
		if isEntry && position >= start && position < end && checksums[position-start] == 0 && object.Size > crc32.Size {
			unknownEntries = append(unknownEntries, object)
		}
		return !isEntry || position+1 < end
	}); err != nil {
		return nil, err
	}
	return checksums, scheduler.ForEach(ctx, c.config.Scheduler, len(unknownEntries), trailerConcurrency, func(ctx context.Context, index int) error {
		position, _ := logformat.ParseKey(unknownEntries[index].Key)
		checksums[position-start] = c.readTrailer(ctx, unknownEntries[index])
		return ctx.Err()
	})
}

// getChecksumStore returns a store whose reads wait for the end of an outage, but give up on
// a single object, whatever its error, so that it cannot block the truncation.
func (c *Collector) getChecksumStore() retry.Store {
	store := c.putStore
	store.CountsAnyFailure = true
	return store
}

// readTrailer returns the checksum of an entry, or 0 if the entry is unreadable or has been removed.
func (c *Collector) readTrailer(ctx context.Context, object objectstore.ObjectInfo) uint32 {
	var trailer []byte
	if err := c.getChecksumStore().DoRead(ctx, object.Key, func(ctx context.Context) error {
		trailer = make([]byte, crc32.Size)
		err := c.config.Store.GetRange(ctx, object.Key, object.Size-crc32.Size, trailer)
		if err != nil && ctx.Err() == nil && !errors.Is(err, objectstore.ErrNotFound) {
			// Another collector may have written a tombstone since the listing.
			if prefix, err := c.config.Store.GetPrefix(ctx, object.Key, 1); err == nil && len(prefix) == 0 {
				return objectstore.ErrNotFound
			}
		}
		return err
	}); err != nil {
		return 0
	}
	return logformat.ReadChecksum(trailer)
}

// putMarker retires a segment. It keeps the body of an existing marker, because the entries
// that a later collector finds may be incomplete, or be from late PUTs. isStored is false
// if the store keeps rejecting the PUT and the segment may be skipped.
func (c *Collector) putMarker(ctx context.Context, current segmentObjects) (isStored bool, err error) {
	key, body := formatRetiredKey(current.segment), current.markerBody
	if c.config.GetEntryChecksum != nil && !current.isUnmarked {
		if existingBody, err := c.getChecksumStore().ReadObject(ctx, key); err == nil || errors.Is(err, retry.ErrUnreadable) {
			body = existingBody
		} else if !errors.Is(err, objectstore.ErrNotFound) {
			return false, err
		}
	}
	// Below firstConcurrentSegment the markers must not get a new gap.
	isSkippable, failureCount := current.segment >= c.firstConcurrentSegment || current.segment < c.nextSegment, 0
	err = c.putStore.Do(ctx, key, func(ctx context.Context) error {
		err := c.config.Store.Put(ctx, key, body)
		isStored = err == nil
		if isSkippable && (errors.Is(err, objectstore.ErrAccessDenied) || errors.Is(err, objectstore.ErrInternal)) {
			if failureCount++; failureCount == maxMarkerFailures {
				c.config.Logger.Warn("keeping the entries of a segment, because the store rejects its retirement marker", "key", key, "error", err)
				return nil
			}
		}
		return err
	})
	return isStored, err
}
