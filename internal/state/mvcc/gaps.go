package mvcc

import (
	"bytes"
	"slices"

	"github.com/google/btree"
)

const (
	gapTreeDegree = 16
	// gapOverhead approximates the memory of a gap without its bounds.
	gapOverhead = 96
	// gapCachePercent of Options.CacheSize is the memory for gaps.
	gapCachePercent = 2
	// evictionCandidateCount is the number of gaps of which an eviction takes the least valuable.
	evictionCandidateCount = 4
)

// gap is a span of Pebble keys without a row that the writer needs: it has no metadata
// record, and each of its keys was deleted at or before revision.
type gap struct {
	keyRange
	revision int64
	// stepCount estimates the iterator steps that the gap saves. The pieces of a split gap share it.
	stepCount *int64
}

// gapSet lets the writer's scans seek past rows that no limit of apply can count, because members
// differ in them: the compacted rows that the collector has yet to remove, and the removed rows
// that Pebble has yet to drop. It is a cache, and belongs to the writer (journal/bounded-apply-gaps.md).
type gapSet struct {
	// tree holds disjoint gaps.
	tree                *btree.BTreeG[gap]
	usedBytes, maxBytes int64
	// minStepCount is the number of steps that cost as much as a seek.
	minStepCount int64
	// insertionCount counts the calls of noteInsertion.
	insertionCount int64
	// evictionCursor is where the next eviction starts.
	evictionCursor []byte
}

func newGapSet(maxBytes, minStepCount int64) *gapSet {
	isBefore := func(a, b gap) bool { return bytes.Compare(a.start, b.start) < 0 }
	return &gapSet{tree: btree.NewG(gapTreeDegree, isBefore), maxBytes: maxBytes, minStepCount: minStepCount}
}

func (g gap) getSize() int64 { return gapOverhead + int64(len(g.start)+len(g.end)) }

func (s *gapSet) clear() {
	s.tree.Clear(false)
	s.usedBytes = 0
}

func (s *gapSet) remove(g gap) {
	s.tree.Delete(g)
	s.usedBytes -= g.getSize()
}

// insert adds g, which overlaps no other gap, unless it is empty.
func (s *gapSet) insert(g gap) {
	if !g.isEmpty() {
		s.tree.ReplaceOrInsert(g)
		s.usedBytes += g.getSize()
	}
}

// evictExcess follows each change that may have added bytes.
func (s *gapSet) evictExcess() {
	for s.usedBytes > s.maxBytes {
		var victim gap
		candidateCount, start := 0, s.evictionCursor
		s.evictionCursor = nil
		s.tree.AscendGreaterOrEqual(gap{keyRange: keyRange{start: start}}, func(g gap) bool {
			if candidateCount++; candidateCount == 1 || *g.stepCount < *victim.stepCount {
				victim = g
			}
			s.evictionCursor = g.end
			return candidateCount < evictionCandidateCount
		})
		if candidateCount > 0 {
			s.remove(victim)
		}
	}
}

// findContaining returns the gap that contains key, if there is one.
func (s *gapSet) findContaining(key []byte) (containing gap, found bool) {
	s.tree.DescendLessOrEqual(gap{keyRange: keyRange{start: key}}, func(g gap) bool {
		containing, found = g, g.endsAfter(key)
		return false
	})
	return containing, found
}

// skipBackward returns the start of the metadata gaps that reach end, or end. The result is at least start.
func (s *gapSet) skipBackward(end, start []byte) []byte {
	s.tree.DescendLessOrEqual(gap{keyRange: keyRange{start: end}}, func(g gap) bool {
		isTouching := bytes.Compare(g.end, end) >= 0
		if isTouching {
			end = slices.MaxFunc([][]byte{g.start, start}, bytes.Compare)
		}
		return isTouching && !bytes.Equal(end, start)
	})
	return end
}

// visitOverlapping visits the gaps that overlap keys, in order, until visit returns false.
func (s *gapSet) visitOverlapping(keys keyRange, visit func(gap) bool) {
	if first, found := s.findContaining(keys.start); found {
		keys.start = first.start
	}
	s.tree.AscendRange(gap{keyRange: keyRange{start: keys.start}}, gap{keyRange: keyRange{start: keys.end}}, visit)
}

func (s *gapSet) listOverlapping(keys keyRange) (overlapping []gap) {
	s.visitOverlapping(keys, func(g gap) bool {
		overlapping = append(overlapping, g)
		return true
	})
	return overlapping
}

// isUsable reports whether a scan may skip g, and gains from it. See Batch.getKeptRevision.
func (s *gapSet) isUsable(g gap, keptRevision int64) bool {
	return g.revision < keptRevision && *g.stepCount >= s.minStepCount
}

// addUsable replaces the gaps that overlap keys with one that is usable from keptRevision on.
func (s *gapSet) addUsable(keys keyRange, stepCount, keptRevision int64) {
	for _, g := range s.listOverlapping(keys) {
		if s.remove(g); !s.isUsable(g, keptRevision) {
			continue
		}
		if stepCount = max(stepCount, *g.stepCount); bytes.Compare(g.start, keys.start) < 0 {
			keys.start = g.start
		}
		if g.endsAfter(keys.end) {
			keys.end = g.end
		}
	}
	s.insert(gap{keys, keptRevision - 1, &stepCount})
	s.evictExcess()
}

// addUncovered adds the parts of added that no gap covers, because the others may be usable sooner.
func (s *gapSet) addUncovered(added gap) {
	for _, g := range s.listOverlapping(added.keyRange) {
		if *g.stepCount < s.minStepCount {
			s.remove(g)
			continue
		}
		s.insert(gap{keyRange{added.start, g.start}, added.revision, added.stepCount})
		added.start = g.end
	}
	s.insert(added)
	s.evictExcess()
}

// noteInsertion must accompany each write of a metadata record and each creation of a key.
// prefix is the record's Pebble key, or the key's row prefix.
func (s *gapSet) noteInsertion(prefix []byte) {
	s.insertionCount++
	g, found := s.findContaining(prefix)
	if !found {
		return
	}
	s.remove(g)
	// Each piece costs a scan one more seek, so a range that is filled again loses its gap.
	if *g.stepCount -= s.minStepCount; *g.stepCount >= s.minStepCount {
		s.insert(gap{keyRange{g.start, bytes.Clone(prefix)}, g.revision, g.stepCount})
		s.insert(gap{keyRange{rowComparer.ImmediateSuccessor(nil, prefix), g.end}, g.revision, g.stepCount})
		s.evictExcess()
	}
}
