package mvcc

import "sync"

// valueOverhead approximates the memory of a map entry.
const valueOverhead = 64

// eventID identifies a version. Its value never changes, so the value cache
// needs no invalidation.
type eventID struct {
	revision    int64
	subrevision uint32
}

func (v *version) getEventID() eventID { return eventID{v.revision, v.subrevision} }

// valueCache holds values in two generations. When the young one fills half of
// the capacity, the old one is dropped; a hit in the old one moves the value.
type valueCache struct{ shards []valueShard }

type valueShard struct {
	mutex      sync.Mutex
	young, old map[eventID][]byte
	// youngSize stays within youngCapacity.
	youngSize, youngCapacity int
	_                        [24]byte // Pads the shard to a cache line.
}

func newValueCache(capacity int64) *valueCache {
	// Fewer, larger shards than for heads, so that the largest value fits.
	shardCount := max(getShardCount(capacity)/4, 1)
	cache := &valueCache{shards: make([]valueShard, shardCount)}
	for index := range cache.shards {
		cache.shards[index] = valueShard{young: map[eventID][]byte{}, youngCapacity: int(capacity / shardCount / 2)}
	}
	return cache
}

func (c *valueCache) lockShard(id eventID) *valueShard {
	shard := &c.shards[(uint64(id.revision)+uint64(id.subrevision))%uint64(len(c.shards))]
	shard.mutex.Lock()
	return shard
}

// getValue returns nil on a miss.
func (c *valueCache) getValue(id eventID) []byte {
	shard := c.lockShard(id)
	defer shard.mutex.Unlock()
	value, found := shard.young[id]
	if !found {
		if value, found = shard.old[id]; found {
			shard.insertValue(id, value)
		}
	}
	return value
}

// addValue keeps value, which must not be part of a larger buffer.
func (c *valueCache) addValue(id eventID, value []byte) {
	shard := c.lockShard(id)
	defer shard.mutex.Unlock()
	if _, found := shard.young[id]; !found && cap(value)+valueOverhead <= shard.youngCapacity {
		shard.insertValue(id, value)
	}
}

// removeValue makes room by dropping a superseded value.
func (c *valueCache) removeValue(id eventID) {
	shard := c.lockShard(id)
	defer shard.mutex.Unlock()
	if value, found := shard.young[id]; found {
		shard.youngSize -= cap(value) + valueOverhead
		delete(shard.young, id)
	}
}

func (s *valueShard) insertValue(id eventID, value []byte) {
	size := cap(value) + valueOverhead
	if s.youngSize+size > s.youngCapacity {
		s.young, s.old, s.youngSize = make(map[eventID][]byte, len(s.young)), s.young, 0
	}
	s.young[id] = value
	s.youngSize += size
}
