package logstore

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
)

const (
	// RetirementPrefix is the common prefix of the retirement records, which package retention writes.
	RetirementPrefix = "retired/"
	// listedRetirementPrefix excludes foreign objects. The first of a segment's 20 digits is always 0.
	listedRetirementPrefix = RetirementPrefix + "0"
)

// FormatRetirementKey returns the key of the retirement record of segment.
func FormatRetirementKey(segment uint64) string {
	return fmt.Sprintf("%s%020d", RetirementPrefix, segment)
}

// IsRetired reports whether position precedes the cluster's first, or its segment or a later one has a retirement
// record. So the retired positions are always a prefix of the log, although the records are written concurrently and
// may have gaps. Without a pin, false may be out of date at once. It may return retry.ErrUnreadable.
func (s *Store) IsRetired(ctx context.Context, position uint64) (bool, error) {
	if position < s.firstPosition {
		return true, nil
	}
	var isListed, hasRecord bool
	ctx, cancel := s.bucket.Scheduler.WithCancel(ctx)
	defer cancel()
	group, ctx := scheduler.NewGroup(ctx, s.bucket.Scheduler)
	group.Go(func() (err error) {
		if isListed, err = s.IsRetirementListed(ctx, position/s.segmentSize); isListed {
			cancel() // The GET cannot change the result, and the store may keep denying it.
		}
		return err
	})
	// A listing can be empty because of a fault in the store.
	group.Go(func() (err error) {
		hasRecord, err = s.HasRetirementRecord(ctx, position/s.segmentSize)
		return err
	})
	if err := group.Wait(); !isListed {
		return hasRecord, err
	}
	return true, nil
}

// IsRetirementListed is IsRetired for a segment, and for a caller to which a false negative only costs work.
func (s *Store) IsRetirementListed(ctx context.Context, segment uint64) (bool, error) {
	records, err := s.listRetirementPage(ctx, segment, 1)
	return len(records) > 0, err
}

// CountRetiredSegments takes a logarithmic number of listings. A faulty listing can make the result too low.
func (s *Store) CountRetiredSegments(ctx context.Context) (uint64, error) {
	return findLastMatch(0, func(count uint64) (bool, error) { return s.IsRetirementListed(ctx, count-1) })
}

// FindFirstPosition returns the lowest position that is not retired, by CountRetiredSegments.
// A scan that starts there skips the tombstones of dead members.
func (s *Store) FindFirstPosition(ctx context.Context) (uint64, error) {
	retiredCount, err := s.CountRetiredSegments(ctx)
	return max(retiredCount*s.segmentSize, s.firstPosition), err
}

// FindLastRetirementKey returns the key of the record that retires the most segments, or "".
func (s *Store) FindLastRetirementKey(ctx context.Context) (string, error) {
	count, err := s.CountRetiredSegments(ctx)
	if count == 0 {
		return "", err
	}
	return FormatRetirementKey(count - 1), nil
}

// HasRetirementRecord is the check that validates a pin. No object of a segment is removed before it has its own record.
// It returns retry.ErrUnreadable if neither a GET nor a listing decides.
func (s *Store) HasRetirementRecord(ctx context.Context, segment uint64) (bool, error) {
	_, err := s.ReadRetirementRecord(ctx, segment)
	if errors.Is(err, retry.ErrUnreadable) {
		// A listing may omit an unreadable object, so only a listed record counts.
		if isListed, err := s.IsRetirementListed(ctx, segment); err != nil || isListed {
			return isListed, err
		}
	}
	if errors.Is(err, objectstore.ErrNotFound) {
		return false, nil
	}
	return err == nil, err
}

// ReadRetirementRecord returns the body of the record of segment, objectstore.ErrNotFound or retry.ErrUnreadable.
func (s *Store) ReadRetirementRecord(ctx context.Context, segment uint64) ([]byte, error) {
	return s.bucket.ReadObject(ctx, FormatRetirementKey(segment))
}

// ReadRetiredChecksums returns the checksums of the entries that segment had, by offset, with 0 for an unknown one.
// It returns nil if the record is missing, empty, damaged or of an unknown version. It may return retry.ErrUnreadable.
func (s *Store) ReadRetiredChecksums(ctx context.Context, segment uint64) ([]uint32, error) {
	body, err := s.ReadRetirementRecord(ctx, segment)
	if err != nil && !errors.Is(err, objectstore.ErrNotFound) {
		return nil, err
	}
	return logformat.DecodeRetirementRecord(body, s.segmentSize), nil
}

// ListRetirementKeys returns the keys of the first PageSize records from segment on, by their segments.
func (s *Store) ListRetirementKeys(ctx context.Context, segment uint64) (map[uint64]string, error) {
	records, err := s.listRetirementPage(ctx, segment, PageSize)
	keys := map[uint64]string{}
	for _, record := range records {
		if retiredSegment, err := strconv.ParseUint(strings.TrimPrefix(record.Key, RetirementPrefix), 10, 64); err == nil {
			keys[retiredSegment] = record.Key
		}
	}
	return keys, err
}

// HasEmptyRetirementRecord reports whether segment is listed with an empty record, as releases up to 0.2 write it.
func (s *Store) HasEmptyRetirementRecord(ctx context.Context, segment uint64) (bool, error) {
	records, err := s.listRetirementPage(ctx, segment, 1)
	return len(records) > 0 && records[0].Key == FormatRetirementKey(segment) && records[0].Size == 0, err
}

func (s *Store) listRetirementPage(ctx context.Context, firstSegment uint64, limit int) ([]objectstore.ObjectInfo, error) {
	afterKey := ""
	if firstSegment > 0 {
		afterKey = FormatRetirementKey(firstSegment - 1)
	}
	return s.bucket.ListAfter(ctx, listedRetirementPrefix, afterKey, limit)
}
