package lock

import (
	"cmp"
	"strings"
	"sync/atomic"

	"github.com/google/btree"
)

const (
	candidateTreeDegree = 16
	// candidateOverhead approximates the memory of a candidate without its key.
	candidateOverhead = 96
	// Once all queues of a member take maxSharedQueueBytes, none grows beyond minQueueBytes. A shorter queue only needs more scans.
	maxSharedQueueBytes = 32 << 20
	minQueueBytes       = 4 << 10
)

// candidate is one key under the name of a lock or an election. The zero value is none.
type candidate struct {
	createRevision int64
	key            string
}

func (c candidate) getSize() int { return candidateOverhead + len(c.key) }

func (c candidate) isOlderThan(other candidate) bool {
	return cmp.Or(cmp.Compare(c.createRevision, other.createRevision), strings.Compare(c.key, other.key)) < 0
}

// candidateQueue holds the oldest candidates of one name, within maxBytes,
// because a caller may name a prefix with any number of keys.
type candidateQueue struct {
	maxBytes, usedBytes int
	ordered             *btree.BTreeG[candidate]
	byKey               map[string]candidate
	// firstOmitted, unless zero, is the oldest candidate that did not fit.
	firstOmitted candidate
	// sharedBytes sums the usedBytes of all queues.
	sharedBytes *atomic.Int64
}

func newCandidateQueue(maxBytes int) *candidateQueue {
	return &candidateQueue{maxBytes: maxBytes, sharedBytes: new(atomic.Int64), ordered: btree.NewG(candidateTreeDegree, candidate.isOlderThan), byKey: map[string]candidate{}}
}

func (q *candidateQueue) addUsedBytes(byteCount int) {
	q.usedBytes += byteCount
	q.sharedBytes.Add(int64(byteCount))
}

func (q *candidateQueue) isOversized() bool { return q.usedBytes > q.maxBytes || q.exceedsShare() }

func (q *candidateQueue) exceedsShare() bool {
	return q.usedBytes > minQueueBytes && q.sharedBytes.Load() > maxSharedQueueBytes
}

// releaseMemory follows the last change of q, which may be nil.
func (q *candidateQueue) releaseMemory() {
	if q != nil {
		q.sharedBytes.Add(-int64(q.usedBytes))
	}
}

func (q *candidateQueue) isComplete() bool { return q.firstOmitted == candidate{} }

// lacksCandidate reports whether target is known not to exist.
func (q *candidateQueue) lacksCandidate(target candidate) bool {
	return (q.isComplete() || target.isOlderThan(q.firstOmitted)) && q.byKey[target.key] != target
}

// addCandidate does nothing for a candidate that the queue already holds.
func (q *candidateQueue) addCandidate(added candidate) {
	if _, found := q.byKey[added.key]; found || !q.isComplete() && !added.isOlderThan(q.firstOmitted) {
		return
	}
	q.ordered.ReplaceOrInsert(added)
	q.byKey[added.key] = added
	for q.addUsedBytes(added.getSize()); q.isOversized() && len(q.byKey) > 1; {
		q.firstOmitted, _ = q.ordered.Max()
		q.removeKey(q.firstOmitted.key)
	}
}

func (q *candidateQueue) removeKey(key string) (removed candidate, found bool) {
	if removed, found = q.byKey[key]; found {
		q.ordered.Delete(removed)
		delete(q.byKey, key)
		q.addUsedBytes(-removed.getSize())
	}
	return removed, found
}

// getOldest fails if only omitted candidates may be left.
func (q *candidateQueue) getOldest() (oldest candidate, isKnown bool) {
	oldest, found := q.ordered.Min()
	return oldest, found || q.isComplete()
}
