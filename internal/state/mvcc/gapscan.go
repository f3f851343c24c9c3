package mvcc

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// maxGapSteps bounds the estimate, in which the pieces of one gap count several times.
const maxGapSteps = 1 << 30

// gapScan moves one iterator of the writer past the gaps, and adds those that it finds.
// Its methods also work on nil, for other readers, whose scans have no gaps.
type gapScan struct {
	gaps         *gapSet
	iterator     *pebble.Iterator
	keptRevision int64
	// position is where the iterator's present bounds end, and end where the scan does.
	position, end []byte
	// The current run holds no needed row. It starts after the rows with lastPrefix or, if that is empty, at start.
	start, lastPrefix []byte
	// runFirstStep is the iterator's step count at the start of the run.
	runFirstStep int64
	// skippedCount and skippedSteps describe the gaps in the run.
	skippedCount, skippedSteps int64
	// insertionCount is that of gaps for as long as the iterator misses no row.
	insertionCount int64
}

// newGapScan returns nil if b is. The iterator must have bounds.
func (b *Batch) newGapScan(iterator *pebble.Iterator, bounds *pebble.IterOptions) *gapScan {
	if b == nil {
		return nil
	}
	s := &gapScan{
		gaps: b.gaps, iterator: iterator, keptRevision: b.getKeptRevision(), insertionCount: b.gaps.insertionCount,
		start: bounds.LowerBound, position: bounds.LowerBound, end: bounds.UpperBound,
	}
	if s.start[0] == tableIndex {
		if b.addSurveyedGaps(); len(b.pending) > 0 {
			s.insertionCount = -1
		}
	}
	s.runFirstStep = s.getStepCount()
	return s
}

func (s *gapScan) getStepCount() int64 {
	return int64(s.iterator.Stats().ForwardStepCount[pebble.InternalIterCall])
}

// seekFirst replaces iterator.First.
func (s *gapScan) seekFirst(iterator *pebble.Iterator) bool {
	if s == nil {
		return iterator.First()
	}
	return s.seekNextSegment()
}

// finishStep follows each step, and reports whether the scan goes on at the iterator's row.
// proceed is false if the iterator is exhausted, or if the caller has left it at a row to end the scan.
func (s *gapScan) finishStep(proceed bool) bool {
	switch {
	case s == nil:
	case proceed:
		s.noteRow(s.iterator.Key())
	case !s.iterator.Valid() && s.iterator.Error() == nil:
		return s.seekNextSegment()
	}
	return proceed
}

// seekNextSegment moves to the first row from position on that is in no usable gap.
func (s *gapScan) seekNextSegment() bool {
	for keys := s.findNextSegment(); !keys.isEmpty(); keys = s.findNextSegment() {
		if !bytes.Equal(keys.start, s.start) || !bytes.Equal(keys.end, s.end) {
			s.iterator.SetBounds(keys.start, keys.end)
		}
		if s.iterator.First() {
			s.noteRow(s.iterator.Key())
			return true
		} else if s.iterator.Error() != nil {
			return false
		}
	}
	s.finishRun(s.end)
	return false
}

// findNextSegment returns the keys from position on that lie between two usable gaps.
func (s *gapScan) findNextSegment() keyRange {
	keys := keyRange{s.position, s.end}
	if !keys.isEmpty() && s.gaps.tree.Len() > 0 {
		// The limit keeps a short scan from searching through many gaps that are not usable yet.
		const maxUnusableCount = 8
		unusableCount := 0
		s.gaps.visitOverlapping(keys, func(g gap) bool {
			isUsable := s.gaps.isUsable(g, s.keptRevision)
			if isUsable && bytes.Compare(g.start, keys.start) <= 0 {
				keys.start, s.skippedCount, s.skippedSteps = g.end, s.skippedCount+1, s.skippedSteps+*g.stepCount
				return true
			}
			if unusableCount++; isUsable || unusableCount > maxUnusableCount {
				keys.end = g.start
				return false
			}
			return true
		})
	}
	s.position = keys.end
	return keys
}

// noteRow ends the run unless row is a compacted tombstone. An older row of its key is then never needed,
// and a newer one has already ended the run.
func (s *gapScan) noteRow(row []byte) {
	offset := findHeaderOffset(row)
	if rowHeader := header(row[offset:]); len(rowHeader) == eventIDSize && rowHeader.revision() < s.keptRevision {
		return
	}
	s.finishRun(row[:offset])
	s.lastPrefix = append(s.lastPrefix[:0], row[:offset]...)
}

// finishRun records the run that ends at end, if it took many steps or joins several gaps.
func (s *gapScan) finishRun(end []byte) {
	lastStep := s.getStepCount()
	stepCount := lastStep - s.runFirstStep
	if (stepCount >= s.gaps.minStepCount || s.skippedCount > 1) && s.insertionCount == s.gaps.insertionCount {
		keys := keyRange{slices.Clone(s.start), slices.Clone(end)}
		if len(s.lastPrefix) > 0 {
			keys.start = rowComparer.ImmediateSuccessor(nil, s.lastPrefix)
		}
		if !keys.isEmpty() {
			s.gaps.addUsable(keys, min(stepCount+s.skippedSteps, maxGapSteps), s.keptRevision)
		}
	}
	s.runFirstStep, s.skippedCount, s.skippedSteps = lastStep, 0, 0
}
