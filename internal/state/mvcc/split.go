package mvcc

import (
	"bytes"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// splitOversized scans each oversized bucket and cuts it into buckets of at
// most limits.bucketWeight keys. A scan is paid for by as many creations.
func (c *counter) splitOversized(r *reader) error {
	for _, start := range c.oversized {
		old, end := c.root.findBucket(start)
		c.leases.forgetBucket(start)
		cutter := bucketCutter{maxWeight: c.limits.bucketWeight, deletions: r.deletions, leases: c.leases.tracked}
		if err := cutter.cutBucket(r.source, old, end, r.stats.Revision); err != nil {
			return err
		}
		c.replaceBuckets(keyRange{start, end}, cutter.pieces)
	}
	c.oversized = nil
	return nil
}

// canSplitBeforeSpill reports whether the counts follow from the rows and the unspilled changes alone.
func (b *Batch) canSplitBeforeSpill() bool {
	return len(b.store.counter.leases.tracked) == 0 && len(b.deletions) == 0
}

// splitBeforeSpill is splitOversized for a reader that lacks the unspilled rows. It cuts the buckets
// as Pebble has them and repeats their changes, so that the writer need not wait for an insertion.
// It requires canSplitBeforeSpill.
func (c *counter) splitBeforeSpill(r *reader) error {
	starts := c.oversized
	c.oversized = nil
	changes := make(map[*keyListSlot][]countChange, len(starts))
	for _, start := range starts {
		node, _ := c.root.findNode(start)
		changes[node.keys] = nil
	}
	for _, change := range c.unspilled {
		if earlier, found := changes[change.slot]; found {
			changes[change.slot] = append(earlier, change)
		}
	}
	for _, start := range slices.Backward(starts) {
		node, end := c.root.findNode(start)
		repeated := changes[node.keys]
		cutter := bucketCutter{maxWeight: c.limits.bucketWeight}
		if int64(len(repeated)) >= c.limits.bucketWeight {
			cutter.unspilledKeys = listAddedKeys(repeated)
		} else if scan := c.earlyScans[node.keys]; scan != nil {
			scan.wait()
			cutter.pieces = scan.pieces
			r.store.noteHiddenSteps(scan.source.hiddenStepCount)
		}
		if cutter.pieces == nil {
			if err := cutter.cutBucket(r.source, node.bucket, end, r.stats.Revision); err != nil {
				return err
			}
		}
		for index := range cutter.pieces {
			cutter.pieces[index].lastChange = node.lastChange
		}
		c.replaceBuckets(keyRange{start, end}, cutter.pieces)
		for _, change := range repeated {
			c.applyChange(change.key, change.added)
		}
	}
	return nil
}

// listAddedKeys returns the keys by which changes raise the weight, in order.
func listAddedKeys(changes []countChange) (keys [][]byte) {
	for _, change := range changes {
		if change.added.weight > 0 {
			keys = append(keys, change.key)
		}
	}
	slices.SortFunc(keys, bytes.Compare)
	return keys
}

// bucketCutter divides one bucket into pieces of at most maxWeight keys.
type bucketCutter struct {
	maxWeight int64
	deletions deletionList
	leases    map[int64]bucketCounts
	// unspilledKeys are sorted. They take room in the pieces, but are not in their statistics.
	unspilledKeys [][]byte

	pieces []bucket
	// reservedWeight is the room taken in the last piece, whose last key has the row prefix lastPrefix.
	reservedWeight           int64
	lastPrefix, prefixBuffer []byte
}

func (c *bucketCutter) cutBucket(source rowSource, old bucket, end []byte, revision int64) error {
	c.pieces = []bucket{{old.start, bucketStats{lastChange: old.lastChange}}}
	err := scanHeads(source, keyRange{old.start, end}, revision, func(cursor *indexCursor) (bool, error) {
		c.reserveUnspilledKeys(cursor.prefix)
		piece := c.reserveKey(cursor.prefix)
		piece.weight++
		if c.deletions.isRowLive(cursor, revision) {
			piece.count++
			if counts := c.leases[cursor.header.getLease()]; counts != nil {
				counts.add(piece.start, 1)
			}
		}
		return true, nil
	})
	c.reserveUnspilledKeys(nil)
	return err
}

// reserveUnspilledKeys takes those up to endPrefix, or all if that is nil.
func (c *bucketCutter) reserveUnspilledKeys(endPrefix []byte) {
	for ; len(c.unspilledKeys) > 0; c.unspilledKeys = c.unspilledKeys[1:] {
		if c.prefixBuffer = appendRowPrefix(c.prefixBuffer[:0], c.unspilledKeys[0]); endPrefix != nil && bytes.Compare(c.prefixBuffer, endPrefix) > 0 {
			return
		}
		c.reserveKey(c.prefixBuffer)
	}
}

// reserveKey returns the piece for the key with the row prefix, which is not below lastPrefix.
func (c *bucketCutter) reserveKey(prefix []byte) *bucket {
	if c.reservedWeight >= c.maxWeight && !bytes.Equal(prefix, c.lastPrefix) {
		separator := getSeparator(decodeKey(c.lastPrefix), decodeKey(prefix))
		c.pieces, c.reservedWeight = append(c.pieces, bucket{separator, bucketStats{lastChange: c.pieces[0].lastChange}}), 0
	}
	c.reservedWeight, c.lastPrefix = c.reservedWeight+1, append(c.lastPrefix[:0], prefix...)
	return &c.pieces[len(c.pieces)-1]
}

// earlyScan cuts a bucket on a helper, from when it becomes oversized. It is valid until the next spill.
type earlyScan struct {
	wait       func()
	isCanceled atomic.Bool
	source     helperSource
	// pieces stays nil if the writer must scan the bucket itself.
	pieces []bucket
}

// helperSource is the rowSource of an earlyScan, which cannot use the writer's gaps.
type helperSource struct {
	rowSource
	hiddenStepCount int
}

func (s *helperSource) noteHiddenRows(iterator *pebble.Iterator) {
	s.hiddenStepCount = countHiddenSteps(iterator)
}

// startEarlyScan takes the bucket that the last change has made oversized.
func (b *Batch) startEarlyScan(start []byte) {
	c := b.store.counter
	node, end := c.root.findNode(start)
	bounds := keyRange{start, end}.getIndexBounds()
	if !b.canSplitBeforeSpill() || len(b.gaps.listOverlapping(keyRange{bounds.LowerBound, bounds.UpperBound})) > 0 {
		return
	}
	scan := &earlyScan{source: helperSource{rowSource: b.store.newWaitingSource(b.store.database)}}
	old, revision, cutter := node.bucket, b.stats.Revision, bucketCutter{maxWeight: c.limits.bucketWeight}
	// After an error the writer scans again, and reports it.
	scan.wait = b.helpers.startTask(func() {
		if !scan.isCanceled.Load() && cutter.cutBucket(&scan.source, old, end, revision) == nil {
			scan.pieces = cutter.pieces
		}
	})
	if c.earlyScans == nil {
		c.earlyScans = map[*keyListSlot]*earlyScan{}
	}
	c.earlyScans[node.keys] = scan
}

// cancelEarlyScans returns once none of them uses Pebble.
func (c *counter) cancelEarlyScans() {
	for _, scan := range c.earlyScans {
		scan.isCanceled.Store(true)
	}
	for _, scan := range c.earlyScans {
		scan.wait()
	}
	c.earlyScans = nil
}
