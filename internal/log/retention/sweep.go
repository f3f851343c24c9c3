package retention

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/nilvane/tailrace/internal/log/logstore"
	"github.com/nilvane/tailrace/internal/objectstore"
)

const (
	// pagesPerPass bounds each of a sweep's two passes over the listing of the log.
	pagesPerPass = 16
	// maxEmptyPageCount ends a pass. With soft delete, Azure lists days of deleted entries as thousands of empty pages.
	maxEmptyPageCount = 32
)

var errTooManyEmptyPages = errors.New("the listing has too many empty pages")

// sweep is the search for what remains in retired segments: objects that late PUTs
// recreated, tombstones whose pins are gone, and the work of collectors that crashed.
//
// The tombstones of dead members stay forever, so a sweep does not list everything.
// Its first pass continues a rotation through the whole retired log, which one request
// completes unless members have died. If it does not complete, a second pass covers
// the newest retired positions, where nearly all garbage appears.
type sweep struct {
	// position is the last one that the current pass has covered.
	position           uint64
	remainingPageCount int
	isRecentPass       bool
	// rotationPosition is where the next first pass starts.
	rotationPosition uint64
	hasRotated       bool
}

// Sweep takes one step of a sweep below position floor, and reports whether that was
// the last. The next call then begins another sweep. It may return retry.ErrUnreadable.
func (c *Collector) Sweep(ctx context.Context, floor uint64) (isFinished bool, err error) {
	if len(c.tombstonePositions) > 0 {
		return false, c.writeTombstones(ctx)
	}
	s := &c.sweep
	if s.remainingPageCount == 0 {
		if err := c.skipRetired(ctx, floor); err != nil || c.nextSegment == 0 {
			return err == nil, err
		}
		s.position, s.remainingPageCount, s.isRecentPass = s.rotationPosition, pagesPerPass, false
	}
	hasReachedEnd, err := c.sweepPage(ctx)
	if errors.Is(err, errTooManyEmptyPages) {
		s.position, s.hasRotated = 0, true // The next rotation starts again.
		return c.endPass(false), nil
	} else if err != nil {
		return false, err
	}
	if s.remainingPageCount--; !hasReachedEnd && s.remainingPageCount > 0 {
		return false, nil
	}
	return c.endPass(hasReachedEnd), nil
}

// endPass begins the second pass if it is needed, and reports whether the sweep has finished.
func (c *Collector) endPass(hasReachedEnd bool) bool {
	s, end := &c.sweep, c.nextSegment*c.logStore.SegmentSize()
	s.remainingPageCount = 0
	if s.isRecentPass {
		return true
	}
	hasCoveredAll := hasReachedEnd && s.rotationPosition == 0
	switch {
	case hasReachedEnd:
		s.rotationPosition = 0
	case s.hasRotated:
		s.rotationPosition = s.position
	default:
		// Otherwise members that restart often would all cover only the start of the log.
		s.rotationPosition, s.hasRotated = s.position+c.config.Scheduler.Uint64()%(end-s.position), true
	}
	if !hasCoveredAll {
		s.position, s.remainingPageCount, s.isRecentPass = end-min(end, pagesPerPass*pageSize), pagesPerPass, true
	}
	return hasCoveredAll
}

// sweepPage clears the retired part of the next page, and reports whether no retired object lies beyond it.
func (c *Collector) sweepPage(ctx context.Context) (hasReachedEnd bool, err error) {
	var segments []segmentObjects
	size, objectCount := c.logStore.SegmentSize(), 0
	if err := c.scanRetired(ctx, func(object logstore.ObjectInfo) bool {
		if segment := object.Position / size; len(segments) == 0 || segments[len(segments)-1].segment != segment {
			segments = append(segments, segmentObjects{segment: segment})
		}
		last := &segments[len(segments)-1]
		if last.positions = append(last.positions, object.Position); !object.IsTombstone() {
			last.entryPositions = append(last.entryPositions, object.Position)
		}
		c.sweep.position = object.Position
		objectCount++
		return objectCount < pageSize
	}); err != nil {
		return false, err
	}
	hasReachedEnd = objectCount < pageSize
	// This listing only saves work. The one that permits a deletion follows the retirement.
	pinKeys, err := c.findPins(ctx, segments)
	if err != nil {
		return false, err
	}
	segments = slices.DeleteFunc(segments, func(current segmentObjects) bool {
		return pinKeys[current.segment] != "" && len(current.entryPositions) == 0
	})
	if len(segments) == 0 {
		return hasReachedEnd, nil
	}
	// A collector that crashed may have left one of the segments without a record.
	if _, err := c.clearSegments(ctx, segments); err != nil {
		return false, err
	}
	return hasReachedEnd, c.writeTombstones(ctx)
}

// scanRetired visits the retired objects that the current pass has yet to cover. It may return errTooManyEmptyPages.
func (c *Collector) scanRetired(ctx context.Context, visit func(logstore.ObjectInfo) bool) error {
	scanContext, cancel := c.config.Scheduler.WithCancel(ctx)
	defer cancel()
	var emptyPageCount atomic.Int64
	scanContext = objectstore.WithPageFunc(scanContext, func(objectCount int) {
		if objectCount == 0 && emptyPageCount.Add(1) == maxEmptyPageCount {
			cancel()
		}
	})
	err := c.logStore.WithCopies().ScanPositions(scanContext, c.sweep.position+1, c.nextSegment*c.logStore.SegmentSize()-1, visit)
	if err != nil && emptyPageCount.Load() >= maxEmptyPageCount {
		return errTooManyEmptyPages
	}
	return err
}
