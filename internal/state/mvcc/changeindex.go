package mvcc

import (
	"bytes"
	"errors"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"weak"
)

const (
	// maxBuildsPerRead bounds the time of one read. maxSavedBuilds bounds the builds that past reads have paid for.
	maxBuildsPerRead = 4
	maxSavedBuilds   = 64
	// logEntriesPerSeek is the number of entries of the event log that cost as much as the seek of one key.
	logEntriesPerSeek = 32
	// cacheBytesPerChangeIndexByte lets the index cover more revisions on a large member.
	cacheBytesPerChangeIndexByte = 32
)

// changeIndex lets all readers of history share one scan of the event log. It tells which keys of a range have changed,
// for which the store's index needs a step for each key that exists. Many watchers ask that at once after a restart or a move.
//
// A block is built once reads without it have cost as much. The blocks are held weakly, so they take memory only while in use.
type changeIndex struct {
	// savedSteps counts the steps of past reads that a block would have saved, less the cost of the builds.
	savedSteps atomic.Int64
	// buildMutex is held during a build. No reader waits for it, because a build may wait for a download.
	buildMutex sync.Mutex

	mutex  sync.Mutex
	blocks weak.Pointer[changeBlockList]
	// retainedBlocks keeps a deterministic store independent of the garbage collector.
	retainedBlocks *changeBlockList
}

// changeBlockList is immutable. Its blocks are disjoint and in revision order, and may leave gaps.
type changeBlockList struct {
	blocks []*changeBlock
	size   int
}

// findBlock returns the index of the first block that ends at or after revision, and that block if it holds revision.
func (l *changeBlockList) findBlock(revision int64) (int, *changeBlock) {
	index := sort.Search(len(l.blocks), func(index int) bool { return l.blocks[index].lastRevision >= revision })
	if index < len(l.blocks) && l.blocks[index].firstRevision <= revision {
		return index, l.blocks[index]
	}
	return index, nil
}

// keySelection is what a changeIndex knows about a key range in the revisions of a read through lastRevision.
type keySelection struct {
	// lastRevision is 0 if the index knows nothing.
	lastRevision int64
	// keys is sorted, and includes the key of each event, unless isDense is set.
	keys [][]byte
	// isDense means that a scan of the event log is cheaper than a seek for each key.
	isDense bool
}

// selectKeys covers a prefix of the revisions [from, to], which r must hold. It ends with the block that completes about one page of events.
func (x *changeIndex) selectKeys(r *reader, keys keyRange, from, to int64) (selection keySelection, err error) {
	list, limits := x.getBlocks(), r.store.limits
	for eventCount, buildCount := 0, 0; from <= to && eventCount < limits.maxSelectedEvents; {
		_, block := list.findBlock(from)
		if block == nil && buildCount < maxBuildsPerRead {
			buildCount++
			if list, err = x.addBlock(r, from); err != nil {
				return keySelection{}, err
			}
			_, block = list.findBlock(from)
		}
		if block == nil || block.hasUnlistedEvents(keys, from, to) {
			break
		}
		last := min(to, block.lastRevision)
		found, blockEventCount, isDense := block.appendKeys(selection.keys, keys, from, int(limits.minIndexSteps+(last-from)/logEntriesPerSeek))
		if isDense && selection.lastRevision == 0 {
			return keySelection{lastRevision: last, isDense: true}, nil
		} else if isDense {
			break
		}
		selection.keys, selection.lastRevision = found, last
		eventCount, from = eventCount+blockEventCount, last+1
	}
	slices.SortFunc(selection.keys, bytes.Compare)
	selection.keys = slices.CompactFunc(selection.keys, bytes.Equal)
	return selection, nil
}

// IsKnownUnchanged reports whether memory shows that no key of [key, end) has an event in the revisions [from, to].
// It neither reads the disk nor waits, and ignores compaction.
func (s *Store) IsKnownUnchanged(key, end []byte, from, to int64) bool {
	list, keys := s.changeIndex.getBlocks(), newKeyRange(key, end)
	for from <= to {
		_, block := list.findBlock(from)
		if block == nil || block.hasUnlistedEvents(keys, from, to) {
			return false
		}
		if found, _, isDense := block.appendKeys(nil, keys, from, int(s.limits.minIndexSteps)); isDense || len(found) > 0 {
			return false
		}
		from = block.lastRevision + 1
	}
	return true
}

func (x *changeIndex) getBlocks() *changeBlockList {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if list := x.blocks.Value(); list != nil {
		return list
	}
	return new(changeBlockList)
}

// recordSteps counts the steps of a read that the index did not serve, apart from those that found an event.
func (x *changeIndex) recordSteps(limits *limits, stepCount int64) {
	if maxSteps := maxSavedBuilds * limits.changeBlockRevisions; x.savedSteps.Add(stepCount) > maxSteps {
		x.savedSteps.Store(maxSteps)
	}
}

// addBlock builds at most one block at or before revision, and returns the current list. The oldest blocks are
// evicted first, so a reader that is far behind takes nothing from the others.
func (x *changeIndex) addBlock(r *reader, revision int64) (*changeBlockList, error) {
	limits := r.store.limits
	if x.savedSteps.Load() < limits.changeBlockRevisions || !x.buildMutex.TryLock() {
		return x.getBlocks(), nil
	}
	defer x.buildMutex.Unlock()
	list, maxSize := x.getBlocks(), r.store.getMaxChangeIndexBytes()
	index, block := list.findBlock(revision)
	if block != nil || index == 0 && list.size+limits.maxChangeBlockBytes > maxSize {
		return list, nil
	}
	// Aligned blocks also serve the readers that start a little earlier.
	alignedRevision := revision - revision%limits.changeBlockRevisions
	first, last := max(alignedRevision, r.stats.CompactedRevision), min(alignedRevision+limits.changeBlockRevisions-1, r.stats.Revision)
	if index > 0 {
		first = max(first, list.blocks[index-1].lastRevision+1)
	}
	if index < len(list.blocks) {
		last = min(last, list.blocks[index].firstRevision-1)
	}
	x.savedSteps.Add(-limits.changeBlockRevisions)
	block, err := buildChangeBlock(r, first, last)
	if errors.Is(err, ErrValueUnavailable) {
		return list, nil // The store's index is local, so the read can do without the block.
	} else if err != nil {
		return nil, err
	}
	list = &changeBlockList{slices.Insert(slices.Clone(list.blocks), index, block), list.size + block.getSize()}
	for list.size > maxSize {
		list.size -= list.blocks[0].getSize()
		list.blocks = slices.Delete(list.blocks, 0, 1)
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.blocks = weak.Make(list); r.store.options.Deterministic {
		x.retainedBlocks = list
	}
	return list, nil
}

func (s *Store) getMaxChangeIndexBytes() int {
	if s.options.Deterministic {
		return s.limits.minChangeIndexBytes
	}
	return max(s.limits.minChangeIndexBytes, int(s.options.CacheSize/cacheBytesPerChangeIndexByte))
}
