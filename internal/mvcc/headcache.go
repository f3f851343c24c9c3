package mvcc

import (
	"bytes"
	"hash/maphash"
	"sync"
)

const (
	// slotOverhead approximates the memory of a slot and its map entry.
	slotOverhead = 160
	// minShardSize keeps small caches from being cut into useless shards.
	minShardSize  = 1 << 20
	maxShardCount = 256
)

// head is the newest version of a key.
type head struct {
	version
	// validFrom is a revision since which the key has not changed.
	validFrom int64
}

// headCache is a CLOCK cache of heads, with values for the keys that are read.
//
// The writer applies rows to Pebble, then calls update, then publishes the
// revision. So a cached head is never older than a published revision, and it
// is the answer at every published revision from validFrom on. A reader that
// misses takes a ticket before it reads Pebble, and update revokes the ticket,
// so a slow reader cannot insert a head that has been superseded.
type headCache struct {
	seed   maphash.Seed
	shards []cacheShard
}

type cacheShard struct {
	mutex sync.Mutex
	// indexes maps a key's hash to its slot. Keys with equal hashes evict each other.
	indexes        map[uint64]int32
	slots          []cacheSlot
	freeSlots      []int32
	clockHand      int
	size, capacity int
	lastTicket     uint64
}

type cacheSlot struct {
	head
	key  string
	hash uint64
	// ticket is non-zero while a reader loads the head or its value.
	ticket       uint64
	isOccupied   bool
	hasHead      bool
	isReferenced bool
	// keepsValue is set once a reader has asked for the value. Keys that are
	// only written cost no copy of their values.
	keepsValue bool
}

func newHeadCache(capacity int64) *headCache {
	shardCount := min(max(capacity/minShardSize, 1), maxShardCount)
	cache := &headCache{seed: maphash.MakeSeed(), shards: make([]cacheShard, shardCount)}
	for index := range cache.shards {
		cache.shards[index] = cacheShard{indexes: map[uint64]int32{}, capacity: int(capacity / shardCount)}
	}
	return cache
}

// lockSlot locks the shard of key and returns its slot, which is nil if there
// is none and create is false.
func (c *headCache) lockSlot(key []byte, create bool) (*cacheShard, *cacheSlot) {
	hash := maphash.Bytes(c.seed, key)
	shard := &c.shards[(hash>>32)*uint64(len(c.shards))>>32]
	shard.mutex.Lock()
	index, found := shard.indexes[hash]
	if found && shard.slots[index].key == string(key) {
		return shard, &shard.slots[index]
	}
	if !create {
		return shard, nil
	}
	if found {
		shard.evictSlot(index)
	}
	if last := len(shard.freeSlots) - 1; last >= 0 {
		index, shard.freeSlots = shard.freeSlots[last], shard.freeSlots[:last]
	} else {
		index, shard.slots = int32(len(shard.slots)), append(shard.slots, cacheSlot{})
	}
	shard.slots[index] = cacheSlot{key: string(key), hash: hash, isOccupied: true}
	shard.indexes[hash] = index
	shard.size += slotOverhead + len(key)
	return shard, &shard.slots[index]
}

// lookup returns the head of key or, on a miss, a non-zero ticket for fill.
func (c *headCache) lookup(key []byte, keysOnly bool) (cached head, ticket uint64) {
	shard, slot := c.lockSlot(key, true)
	defer shard.trimAndUnlock()
	slot.isReferenced = true
	slot.keepsValue = slot.keepsValue || !keysOnly
	if slot.hasHead && (keysOnly || slot.hasValue()) {
		return slot.head, 0
	}
	if slot.ticket == 0 {
		shard.lastTicket++
		slot.ticket = shard.lastTicket
	}
	return head{}, slot.ticket
}

// fill stores a head that was read from Pebble after lookup returned ticket.
func (c *headCache) fill(key []byte, loaded head, ticket uint64) {
	shard, slot := c.lockSlot(key, false)
	defer shard.trimAndUnlock()
	if slot != nil && slot.ticket == ticket {
		shard.setHead(slot, loaded, false)
	}
}

// update records a version that has been applied to Pebble. Tombstones take no
// new slot, so that a large deletion does not empty the cache.
func (c *headCache) update(key []byte, written *version) {
	shard, slot := c.lockSlot(key, written.isLive())
	defer shard.trimAndUnlock()
	if slot != nil {
		shard.setHead(slot, head{*written, written.revision}, true)
	}
}

func (s *cacheShard) setHead(slot *cacheSlot, newHead head, copyValue bool) {
	if !slot.keepsValue || len(newHead.value) > s.capacity/2 {
		newHead.value = nil
	} else if copyValue {
		// The writer's slice may be part of a much larger buffer.
		newHead.value = bytes.Clone(newHead.value)
	}
	s.size += cap(newHead.value) - cap(slot.value)
	slot.head, slot.hasHead, slot.ticket = newHead, true, 0
}

func (s *cacheShard) trimAndUnlock() {
	for s.size > s.capacity {
		s.clockHand = (s.clockHand + 1) % len(s.slots)
		if slot := &s.slots[s.clockHand]; slot.isReferenced {
			slot.isReferenced = false
		} else if slot.isOccupied {
			s.evictSlot(int32(s.clockHand))
		}
	}
	s.mutex.Unlock()
}

func (s *cacheShard) evictSlot(index int32) {
	slot := &s.slots[index]
	s.size -= slotOverhead + len(slot.key) + cap(slot.value)
	delete(s.indexes, slot.hash)
	*slot = cacheSlot{}
	s.freeSlots = append(s.freeSlots, index)
}
