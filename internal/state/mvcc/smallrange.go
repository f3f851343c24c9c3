package mvcc

import (
	"bytes"
	"slices"
)

const (
	// maxListedBuckets is the number of buckets that a range of few keys can touch.
	maxListedBuckets = 2
	// maxListedMisses is the number of index lookups that cost as much as one scan.
	maxListedMisses = 2
)

// listLiveKeys returns the live keys of a small range at the reader's own revision,
// from the key lists and the head cache. That saves a seek into every level of
// Pebble, and the steps over old versions. If isListed is false, the caller must scan.
func (r *reader) listLiveKeys(keys keyRange, revision int64) (live []keyVersion, isListed bool, err error) {
	if r.batch != nil || revision != r.stats.Revision || r.store.options.ReadOnly || keys.isEmpty() {
		return nil, false, nil
	}
	candidates, isListed, err := r.listCandidates(keys)
	if !isListed || err != nil {
		return nil, false, err
	}
	var missed []int
	heads := r.store.heads
	heads.visitFingerprints(len(candidates), func(index int) []byte { return candidates[index].key }, func(index int, key fingerprint) {
		if newest, found := heads.lookup(key, false, nil); found && newest.validFrom <= revision {
			candidates[index].version = r.deletions.resolveVersion(candidates[index].key, newest.version, revision)
		} else {
			missed = append(missed, index)
		}
	})
	if len(missed) > maxListedMisses {
		return nil, false, nil
	}
	for _, index := range missed {
		if candidates[index].version, err = r.getVersion(candidates[index].key, revision, true, nil); err != nil {
			return nil, false, err
		}
	}
	return slices.DeleteFunc(candidates, func(candidate keyVersion) bool { return !candidate.isLive() }), true, nil
}

// listCandidates returns a superset of the live keys in keys, without their versions.
func (r *reader) listCandidates(keys keyRange) (candidates []keyVersion, isListed bool, err error) {
	var slots [maxListedBuckets]*keyListSlot
	var bounds [maxListedBuckets]keyRange
	bucketCount := 0
	for start := keys.start; bucketCount == 0 || (start != nil && keys.endsAfter(start)); bucketCount++ {
		if bucketCount == maxListedBuckets {
			return nil, false, nil
		}
		node, end := r.counts.findNode(start)
		slots[bucketCount], bounds[bucketCount], start = node.keys, keyRange{node.start, end}, end
	}
	for index, bucketKeys := range bounds[:bucketCount] {
		list, err := r.loadKeyList(slots[index], bucketKeys)
		if list == nil {
			return nil, false, err
		}
		begin, end := 0, len(list.ends)
		if bucketKeys.contains(keys.start) {
			begin, _ = list.findKey(keys.start)
		}
		if keys.end != nil && bucketKeys.contains(keys.end) {
			end, _ = list.findKey(keys.end)
		}
		if len(candidates)+end-begin > maxCachedScanKeys {
			return nil, false, nil
		}
		candidates = slices.Grow(candidates, end-begin)
		buffer := make([]byte, 0, (end-begin)*len(list.prefix)+list.getOffset(end)-list.getOffset(begin))
		for ; begin < end; begin++ {
			key := append(append(buffer, list.prefix...), list.getSuffix(begin)...)
			candidates, buffer = append(candidates, keyVersion{key: slices.Clip(key)}), key[len(key):]
		}
	}
	return candidates, true, nil
}

// loadKeyList returns a list that is valid for this reader, or nil.
func (r *reader) loadKeyList(slot *keyListSlot, bucketKeys keyRange) (*keyList, error) {
	if list := slot.list.Load(); list != nil && list.revision <= r.stats.Revision {
		return list, nil
	} else if list != nil || slot.isTooLong.Load() || !r.store.keyLists.admitMiss() {
		return nil, nil
	}
	list, hasRoom := newKeyList(bucketKeys, r.stats.Revision), true
	var key []byte
	if err := r.scanLive(bucketKeys, r.stats.Revision, func(cursor *indexCursor) (bool, error) {
		key = appendKey(key[:0], cursor.prefix)
		if hasRoom = list.hasRoom(key); hasRoom {
			list.appendKey(key)
		}
		return hasRoom, nil
	}); err != nil {
		return nil, err
	}
	if !hasRoom {
		slot.isTooLong.Store(true)
		return nil, nil
	}
	list.suffixes, list.ends = bytes.Clone(list.suffixes), slices.Clone(list.ends) // Releases the spare capacity.
	r.store.keyLists.storeList(slot, list)
	return list, nil
}

// visitListedKeys is scanRange for the result of listLiveKeys.
func (r *reader) visitListedKeys(live []keyVersion, keysOnly bool, visit func(key []byte, v version) (bool, error)) (err error) {
	readAheadEnd, readAheadKeys := 0, 0
	for index, listed := range live {
		if !keysOnly && !listed.hasValue() {
			if _, isRemote := r.store.blobs.findRemoteExtent(listed.location); isRemote && index >= readAheadEnd {
				readAheadKeys = max(2*readAheadKeys, minReadAheadKeys)
				readAheadEnd = min(index+readAheadKeys, len(live))
				for _, next := range live[index:readAheadEnd] {
					r.store.blobs.startFetch(next.location, FetchForClient)
				}
			}
			if listed.version, err = r.getVersion(listed.key, r.stats.Revision, false, nil); err != nil {
				return err
			}
		}
		if proceed, err := visit(listed.key, listed.version); err != nil || !proceed {
			return err
		}
	}
	return nil
}
