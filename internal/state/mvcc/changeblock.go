package mvcc

import (
	"bytes"
	"maps"
	"math"
	"slices"
	"sort"
	"unsafe"
)

// changeBlock lists in key order the keys that consecutive revisions have changed. It is immutable.
//
// Each event from firstRevision through lastRevision has its key in keys, or belongs to one of unlisted.
type changeBlock struct {
	firstRevision, lastRevision int64
	keyBytes                    []byte
	keys                        []changedKey
	// unlisted holds the deferred deletions whose events were not yet in the event log, and a revision that is too large.
	unlisted deletionList
}

// changedKey has no pointer, so that the garbage collector skips it.
type changedKey struct {
	// keyEnd is an offset in keyBytes. The key starts at the keyEnd of its predecessor.
	keyEnd uint32
	// lastOffset is the revision of the key's last event, less firstRevision.
	lastOffset uint16
	// eventCount saturates.
	eventCount uint16
}

const changedKeyBytes = int(unsafe.Sizeof(changedKey{}))

// buildChangeBlock scans the event log from firstRevision, and ends before lastRevision at the
// limits of a block. The span has at most 65,536 revisions, and r must hold all of them.
func buildChangeBlock(r *reader, firstRevision, lastRevision int64) (*changeBlock, error) {
	b := &changeBlock{firstRevision: firstRevision, lastRevision: lastRevision}
	b.unlisted = r.deletions.selectOverlapping(keyRange{}, firstRevision, lastRevision)
	var keys []changedKey
	indexesByKey := map[string]int{}
	keyByteCount, remainingEntries := 0, r.store.limits.maxLogEntries
	err := scanLog(r.source, firstRevision, lastRevision, func(entry *logEntry) (bool, error) {
		revision := entry.current.revision()
		index, exists := indexesByKey[string(entry.key)]
		if !exists {
			index, keys, keyByteCount = len(keys), append(keys, changedKey{}), keyByteCount+len(entry.key)
			indexesByKey[string(entry.key)] = index
		}
		keys[index].lastOffset = uint16(revision - firstRevision)
		keys[index].eventCount = min(keys[index].eventCount, math.MaxUint16-1) + 1
		if remainingEntries--; remainingEntries >= 0 && keyByteCount+len(keys)*changedKeyBytes <= r.store.limits.maxChangeBlockBytes {
			return true, nil
		}
		if b.lastRevision = max(firstRevision, revision-1); revision == firstRevision {
			b.unlisted, indexesByKey, keyByteCount = deletionList{{eventID: eventID{revision: revision}}}, nil, 0
		}
		return false, nil
	})
	if err != nil {
		return nil, err
	}
	b.keyBytes, b.keys = make([]byte, 0, keyByteCount), make([]changedKey, 0, len(indexesByKey))
	for _, key := range slices.Sorted(maps.Keys(indexesByKey)) {
		changed := keys[indexesByKey[key]]
		b.keyBytes = append(b.keyBytes, key...)
		changed.keyEnd = uint32(len(b.keyBytes))
		b.keys = append(b.keys, changed)
	}
	return b, nil
}

func (b *changeBlock) getSize() int {
	return int(unsafe.Sizeof(*b)) + len(b.keyBytes) + len(b.keys)*changedKeyBytes + len(b.unlisted)*int(unsafe.Sizeof(deletion{}))
}

func (b *changeBlock) getKey(index int) []byte {
	var start uint32
	if index > 0 {
		start = b.keys[index-1].keyEnd
	}
	return b.keyBytes[start:b.keys[index].keyEnd]
}

func (b *changeBlock) hasUnlistedEvents(keys keyRange, from, to int64) bool {
	return len(b.unlisted.selectOverlapping(keys, from, min(to, b.lastRevision))) > 0
}

// appendKeys appends the keys within keys whose last event is at or after fromRevision, and counts their
// events in the whole block. If keys contains more than maxKeyCount of the block's, it reports isDense instead.
func (b *changeBlock) appendKeys(found [][]byte, keys keyRange, fromRevision int64, maxKeyCount int) (_ [][]byte, eventCount int, isDense bool) {
	begin := sort.Search(len(b.keys), func(index int) bool { return bytes.Compare(b.getKey(index), keys.start) >= 0 })
	previousCount := len(found)
	for index := begin; index < len(b.keys) && keys.endsAfter(b.getKey(index)); index++ {
		if index-begin == maxKeyCount {
			return found[:previousCount], 0, true
		}
		if changed := b.keys[index]; b.firstRevision+int64(changed.lastOffset) >= fromRevision {
			found, eventCount = append(found, b.getKey(index)), eventCount+int(changed.eventCount)
		}
	}
	return found, eventCount, false
}
