package mvcc

import (
	"bytes"
	"sync"
)

const (
	// sparseFactor is the ratio of a bucket's weight to its live keys from which it is searched for gaps.
	sparseFactor = 4
	// maxQueuedGaps bounds the gaps that wait for the writer, and maxAddedGaps those that it takes at once.
	maxQueuedGaps = 128 << 10
	maxAddedGaps  = 4096
)

// gapSurvey finds the gaps among deleted keys on the collector's goroutine, usually before they are
// compacted, so that even the writer's first scan of them is short.
type gapSurvey struct {
	// A pass visits the buckets that changed after sinceRevision. cursor is nil between passes.
	cursor                      []byte
	sinceRevision, passRevision int64
	// passEventCount and passCompactedRevision describe the start of the last pass.
	passEventCount        int
	passCompactedRevision int64

	mutex sync.Mutex
	queue []surveyedGap
}

// surveyedGap is a gap of the keys in keys, unless one of them was created after readRevision.
type surveyedGap struct {
	keys                              keyRange
	revision, readRevision, stepCount int64
}

// runMaintenance is collectGarbage after a step of the survey, which is faster and so stays ahead of it.
func (s *Store) runMaintenance(entryLimit int) (hasMore bool, err error) {
	hasMoreBuckets, err := s.surveyGaps(sparseFactor * int64(entryLimit))
	if err == nil {
		hasMore, err = s.collectGarbage(entryLimit)
	}
	return hasMore || hasMoreBuckets, err
}

// surveyGaps continues or starts a pass for about rowLimit rows, and reports whether it has more to do.
func (s *Store) surveyGaps(rowLimit int64) (hasMore bool, err error) {
	current, err := s.acquireSnapshot()
	if err != nil {
		return false, nil // The store is closed, or has recorded its failure.
	}
	defer current.release()
	survey, stats := &s.gapSurvey, current.stats
	if survey.countQueued() >= maxQueuedGaps {
		return false, nil
	}
	if survey.cursor == nil {
		isDue := current.eventCount-survey.passEventCount >= s.limits.maxUnsavedEvents/4 || stats.CompactedRevision != survey.passCompactedRevision
		if !isDue {
			return false, nil
		}
		survey.cursor, survey.sinceRevision = []byte{}, survey.passRevision
		survey.passRevision, survey.passEventCount, survey.passCompactedRevision = stats.Revision, current.eventCount, stats.CompactedRevision
	}
	var found []surveyedGap
	for ; survey.cursor != nil && rowLimit > 0 && err == nil; rowLimit-- {
		changed := current.counts.findChangedBucket(survey.cursor, survey.sinceRevision)
		if survey.cursor = nil; changed == nil {
			break
		}
		_, survey.cursor = current.counts.findBucket(changed.start)
		keys := keyRange{changed.start, survey.cursor}
		switch {
		case changed.weight < s.limits.getMinGapSteps() || changed.weight < sparseFactor*changed.count:
		case changed.count == 0:
			found = appendGap(found, surveyedGap{keys, changed.lastChange, stats.Revision, changed.weight})
		default:
			found, err = current.appendBucketGaps(found, keys)
			rowLimit -= changed.weight
		}
	}
	survey.mutex.Lock()
	defer survey.mutex.Unlock()
	survey.queue = append(survey.queue, found...)
	return survey.cursor != nil, err
}

func (s *gapSurvey) countQueued() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.queue)
}

// findChangedBucket returns the first bucket from start on that may have changed after revision, or nil.
func (n *countNode) findChangedBucket(start []byte, revision int64) *countNode {
	if n == nil || n.subtree.lastChange <= revision {
		return nil
	}
	if bytes.Compare(n.start, start) >= 0 {
		if found := n.left.findChangedBucket(start, revision); found != nil {
			return found
		} else if n.lastChange > revision {
			return n
		}
	}
	return n.right.findChangedBucket(start, revision)
}

// appendGap joins added to the last gap if they touch and have the same revision.
func appendGap(gaps []surveyedGap, added surveyedGap) []surveyedGap {
	if last := len(gaps) - 1; last >= 0 && gaps[last].revision == added.revision && bytes.Equal(gaps[last].keys.end, added.keys.start) {
		gaps[last].keys.end, gaps[last].stepCount = added.keys.end, gaps[last].stepCount+added.stepCount
		return gaps
	}
	return append(gaps, added)
}

// appendBucketGaps appends the runs of deleted keys in keys. Compacted keys form runs of their own, which are usable sooner.
func (r *reader) appendBucketGaps(gaps []surveyedGap, keys keyRange) ([]surveyedGap, error) {
	through, deletions := getLastEventID(r.stats.Revision), r.deletions.selectOverlapping(keys, 0, r.stats.Revision)
	run := surveyedGap{keys: keyRange{start: keys.start}, readRevision: r.stats.Revision}
	finishRun := func(end []byte) {
		if run.keys.end = end; run.stepCount > 0 {
			gaps = appendGap(gaps, run)
		}
		run = surveyedGap{keys: keyRange{start: end}, readRevision: r.stats.Revision}
	}
	err := scanHeadsAfter(r.source, keys, through, func(cursor *indexCursor) (bool, error) {
		deletedRevision := deletions.findDeletedRevision(cursor, through)
		if deletedRevision == 0 {
			finishRun(decodeKey(cursor.prefix))
			run.keys.start = getSuccessor(run.keys.start)
			return true, nil
		}
		if compacted := r.stats.CompactedRevision; run.stepCount > 0 && (run.revision < compacted) != (deletedRevision < compacted) {
			finishRun(decodeKey(cursor.prefix))
		}
		run.revision, run.stepCount = max(run.revision, deletedRevision), run.stepCount+1
		return true, nil
	})
	finishRun(keys.end)
	return gaps, err
}

// addSurveyedGaps takes gaps from the survey. It omits the buckets that have changed since, which the next pass visits.
func (b *Batch) addSurveyedGaps() {
	survey, root := &b.store.gapSurvey, b.store.counter.root
	survey.mutex.Lock()
	taken := survey.queue[:min(len(survey.queue), maxAddedGaps)]
	if survey.queue = survey.queue[len(taken):]; len(survey.queue) == 0 {
		survey.queue = nil
	}
	survey.mutex.Unlock()
	for _, surveyed := range taken {
		for rest := surveyed.keys; surveyed.stepCount >= b.gaps.minStepCount && rest.start != nil && !rest.isEmpty(); {
			first, _ := root.findBucket(rest.start)
			keys := rest
			if changed := root.findChangedBucket(first.start, surveyed.readRevision); changed != nil {
				keys = keys.intersect(keyRange{end: changed.start})
				_, rest.start = root.findBucket(changed.start)
			} else {
				rest.start = nil
			}
			if !keys.isEmpty() {
				bounds := keys.getIndexBounds()
				b.gaps.addUncovered(gap{keyRange{bounds.LowerBound, bounds.UpperBound}, surveyed.revision, new(surveyed.stepCount)})
			}
		}
	}
}

// getMinGapSteps returns gapSet.minStepCount.
func (l *limits) getMinGapSteps() int64 { return max(l.bucketWeight/8, 2) }
