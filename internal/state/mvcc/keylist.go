package mvcc

import (
	"bytes"
	"math"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
)

const (
	// keyListOverhead approximates the memory of a cached keyList beside its slices.
	keyListOverhead = 128
	// fullCacheAdmissionPeriod is the number of misses for each list that a full
	// cache loads, because a load costs about as much as two scans of a small range.
	fullCacheAdmissionPeriod = 16
)

// keyList is an immutable, sorted superset of the keys of one bucket that are
// live at any revision from revision on.
type keyList struct {
	revision int64
	// prefix is common to every key that the bucket can hold.
	prefix []byte
	// suffixes holds the rest of each key, which ends at its element of ends.
	suffixes []byte
	ends     []uint16
}

// newKeyList returns an empty list for the bucket that covers keys.
func newKeyList(keys keyRange, revision int64) *keyList {
	return &keyList{revision: revision, prefix: keys.start[:getCommonLength(keys.start, keys.end)]}
}

func (l *keyList) getSize() int64 {
	if l == nil {
		return 0
	}
	return int64(cap(l.suffixes) + 2*cap(l.ends))
}

func (l *keyList) getOffset(index int) int {
	if index == 0 {
		return 0
	}
	return int(l.ends[index-1])
}

func (l *keyList) getSuffix(index int) []byte { return l.suffixes[l.getOffset(index):l.ends[index]] }

// findKey returns the index of the first key at or above key, which must be in the bucket.
func (l *keyList) findKey(key []byte) (index int, found bool) {
	suffix := key[len(l.prefix):]
	return sort.Find(len(l.ends), func(index int) int { return bytes.Compare(suffix, l.getSuffix(index)) })
}

func (l *keyList) hasRoom(key []byte) bool {
	return len(l.suffixes)+len(key)-len(l.prefix) <= math.MaxUint16
}

// appendKey extends a list that is not shared yet.
func (l *keyList) appendKey(key []byte) {
	l.suffixes = append(l.suffixes, key[len(l.prefix):]...)
	l.ends = append(l.ends, uint16(len(l.suffixes)))
}

// insertKey returns a copy of the list with key at index.
func (l *keyList) insertKey(index int, key []byte) *keyList {
	suffix, offset := key[len(l.prefix):], l.getOffset(index)
	extended := &keyList{
		revision: l.revision, prefix: l.prefix,
		suffixes: slices.Concat(l.suffixes[:offset], suffix, l.suffixes[offset:]),
		ends:     slices.Concat(l.ends[:index], []uint16{uint16(offset)}, l.ends[index:]),
	}
	for ; index < len(extended.ends); index++ {
		extended.ends[index] += uint16(len(suffix))
	}
	return extended
}

// keyListSlot holds the list of a bucket, if it is cached. All versions of the
// count tree share it, because a key that was created later is harmless in a superset.
type keyListSlot struct {
	list atomic.Pointer[keyList]
	// isTooLong is set once the bucket's keys have exceeded the size of a list.
	isTooLong atomic.Bool
	// mutex guards lastCreation and the writes to list.
	mutex sync.Mutex
	// lastCreation is the last revision that created a key in the bucket.
	lastCreation int64
}

// keyListCache bounds the memory of the lists, and evicts them in FIFO order.
// Readers load them, and the writer adds each key that it creates before it publishes the revision.
type keyListCache struct {
	maxBytes int64
	// maxKeyCount bounds what the writer copies for one creation.
	maxKeyCount int
	usedBytes   atomic.Int64
	missCount   atomic.Int64

	mutex sync.Mutex
	queue []*keyListSlot
}

// admitMiss reports whether a reader should load a list that it has missed.
func (c *keyListCache) admitMiss() bool {
	return c.usedBytes.Load() < c.maxBytes-c.maxBytes/8 || c.missCount.Add(1)%fullCacheAdmissionPeriod == 0
}

// replaceList requires slot.mutex.
func (c *keyListCache) replaceList(slot *keyListSlot, list *keyList) {
	c.usedBytes.Add(list.getSize() - slot.list.Swap(list).getSize())
}

// storeList caches list, unless the writer has created a key that it may lack.
func (c *keyListCache) storeList(slot *keyListSlot, list *keyList) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	slot.mutex.Lock()
	if slot.lastCreation <= list.revision && slot.list.Load() == nil {
		c.replaceList(slot, list)
		c.usedBytes.Add(keyListOverhead)
		c.queue = append(c.queue, slot)
	}
	slot.mutex.Unlock()
	for len(c.queue) > 0 && c.usedBytes.Load() > c.maxBytes-c.maxBytes/16 {
		evicted := c.queue[0]
		c.queue[0], c.queue = nil, c.queue[1:]
		c.usedBytes.Add(-keyListOverhead)
		evicted.mutex.Lock()
		c.replaceList(evicted, nil)
		evicted.mutex.Unlock()
	}
}

// recordCreation adds key to the list of slot, or drops a list that cannot grow.
func (c *keyListCache) recordCreation(slot *keyListSlot, key []byte, revision int64) {
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	slot.lastCreation = revision
	list := slot.list.Load()
	if list == nil {
		return
	}
	switch index, found := list.findKey(key); {
	case found:
	case list.hasRoom(key) && len(list.ends) < c.maxKeyCount && c.usedBytes.Load() < c.maxBytes:
		c.replaceList(slot, list.insertKey(index, key))
	default:
		c.replaceList(slot, nil)
	}
}
