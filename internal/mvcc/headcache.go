package mvcc

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"sync"
	"unsafe"
)

const (
	// minShardSize keeps small caches from being cut into useless shards.
	minShardSize  = 1 << 20
	maxShardCount = 256
	slotsPerSet   = 8
)

func getShardCount(capacity int64) int64 { return min(max(capacity/minShardSize, 1), maxShardCount) }

// head is the newest version of a key.
type head struct {
	version
	// validFrom is a revision since which the key has not changed.
	validFrom int64
	// isRead is set once a reader has asked for the value. Only the values of
	// such keys are cached, so a key that is only written costs no copy.
	isRead bool
}

// fingerprint stands for a key: 128 bits of its SHA-256 under a secret salt,
// so that collisions can neither be crafted nor expected.
type fingerprint [2]uint64

// headCache is a set-associative CLOCK cache of heads without their values. It
// holds no pointers, so the garbage collector does not scan it, and a lookup
// touches one memory page.
//
// The writer applies rows to Pebble, then calls update, then publishes the
// revision. So a cached head is never older than a published revision, and it
// is the answer at every published revision from validFrom on. A reader that
// misses takes a ticket before it reads Pebble, and fill refuses a ticket that
// predates an update of the set, so a slow reader cannot insert a stale head.
type headCache struct {
	salt   [16]byte
	shards []headShard
}

type headShard struct {
	mutex sync.Mutex
	// sets doubles, up to maxSetCount, when half of the slots are occupied.
	sets          []headSet
	maxSetCount   int
	occupiedCount int
	updateCount   uint64
	_             [8]byte // Pads the shard to a cache line.
}

type headSet struct {
	// tags holds 16 bits of each fingerprint, and zero for a free slot.
	tags [slotsPerSet]uint16
	// lastUpdate is the shard's updateCount after the last update of the set.
	lastUpdate uint64
	// referencedMask and readMask have a bit for each slot.
	referencedMask, readMask uint8
	clockHand                uint8
	slots                    [slotsPerSet]headSlot
}

type headSlot struct {
	fingerprint fingerprint
	// createRevision holds validFrom if the key is not live.
	revision, createRevision, number, lease int64
	subrevision, valueSize                  uint32
}

func newHeadCache(capacity int64) *headCache {
	shardCount := getShardCount(capacity)
	cache := &headCache{shards: make([]headShard, shardCount)}
	rand.Read(cache.salt[:])
	maxSetCount := max(int(capacity/shardCount)/int(unsafe.Sizeof(headSet{})), 1)
	for index := range cache.shards {
		cache.shards[index] = headShard{sets: make([]headSet, 1), maxSetCount: maxSetCount}
	}
	return cache
}

func (c *headCache) computeFingerprint(key []byte) fingerprint {
	var buffer [256]byte
	sum := sha256.Sum256(append(append(buffer[:0], c.salt[:]...), key...))
	return fingerprint{binary.LittleEndian.Uint64(sum[:]), binary.LittleEndian.Uint64(sum[8:])}
}

func (f fingerprint) getTag() uint16 { return uint16(f[1]) | 1 }

// scaleHash maps a hash evenly to [0, count).
func scaleHash(hash uint32, count int) int { return int(uint64(hash) * uint64(count) >> 32) }

func (c *headCache) lockShard(key fingerprint) *headShard {
	shard := &c.shards[scaleHash(uint32(key[0]), len(c.shards))]
	shard.mutex.Lock()
	return shard
}

// findSlot returns the set of key, and its index there or -1.
func (s *headShard) findSlot(key fingerprint) (*headSet, int) {
	set := &s.sets[scaleHash(uint32(key[0]>>32), len(s.sets))]
	for index, tag := range set.tags {
		if tag == key.getTag() && set.slots[index].fingerprint == key {
			return set, index
		}
	}
	return set, -1
}

// lookup returns the head of key or, on a miss, a ticket for fill.
func (c *headCache) lookup(key fingerprint, isRead bool) (cached head, ticket uint64, found bool) {
	shard := c.lockShard(key)
	defer shard.mutex.Unlock()
	set, index := shard.findSlot(key)
	if index < 0 {
		return head{}, shard.updateCount, false
	}
	if set.referencedMask |= 1 << index; isRead {
		set.readMask |= 1 << index
	}
	return set.getHead(index), 0, true
}

// fill stores a head that was read from Pebble after lookup returned ticket.
func (c *headCache) fill(key fingerprint, loaded *head, ticket uint64) {
	shard := c.lockShard(key)
	defer shard.mutex.Unlock()
	if set, index := shard.findSlot(key); index < 0 && set.lastUpdate <= ticket {
		shard.insertHead(key, loaded)
	}
}

// update records a version that has been applied to Pebble, and returns the
// head that it replaces. Tombstones take no new slot, so that a large deletion
// does not empty the cache.
func (c *headCache) update(key fingerprint, written *version) (replaced head) {
	shard := c.lockShard(key)
	defer shard.mutex.Unlock()
	set, index := shard.findSlot(key)
	shard.updateCount++
	set.lastUpdate = shard.updateCount
	newest := head{version: *written, validFrom: written.revision}
	if index >= 0 {
		replaced = set.getHead(index)
		newest.isRead = replaced.isRead
		set.setHead(index, key, &newest)
	} else if written.isLive() {
		shard.insertHead(key, &newest)
	}
	return replaced
}

// insertHead requires key to be absent.
func (s *headShard) insertHead(key fingerprint, newest *head) {
	if s.occupiedCount*2 >= len(s.sets)*slotsPerSet && len(s.sets) < s.maxSetCount {
		s.growSets()
	}
	set, _ := s.findSlot(key)
	index := set.chooseVictim()
	if set.tags[index] == 0 {
		s.occupiedCount++
	}
	set.setHead(index, key, newest)
}

func (s *headShard) growSets() {
	oldSets := s.sets
	s.sets, s.occupiedCount = make([]headSet, min(2*len(oldSets), s.maxSetCount)), 0
	for index := range s.sets {
		s.sets[index].lastUpdate = s.updateCount
	}
	for setIndex := range oldSets {
		set := &oldSets[setIndex]
		for index, tag := range set.tags {
			if tag != 0 {
				moved := set.getHead(index)
				s.insertHead(set.slots[index].fingerprint, &moved)
			}
		}
	}
}

// chooseVictim returns a free slot, or else one that has not been looked up
// since the clock hand last passed it.
func (s *headSet) chooseVictim() int {
	for index, tag := range s.tags {
		if tag == 0 {
			return index
		}
	}
	for {
		s.clockHand = (s.clockHand + 1) % slotsPerSet
		if s.referencedMask&(1<<s.clockHand) == 0 {
			return int(s.clockHand)
		}
		s.referencedMask &^= 1 << s.clockHand
	}
}

func (s *headSet) getHead(index int) head {
	slot := &s.slots[index]
	cached := head{version: version{revision: slot.revision, subrevision: slot.subrevision}, isRead: s.readMask&(1<<index) != 0}
	if cached.validFrom = slot.createRevision; slot.number != 0 {
		cached.validFrom, cached.createRevision = slot.revision, slot.createRevision
		cached.number, cached.lease, cached.valueSize = slot.number, slot.lease, slot.valueSize
	}
	return cached
}

func (s *headSet) setHead(index int, key fingerprint, h *head) {
	s.tags[index] = key.getTag()
	s.slots[index] = headSlot{key, h.revision, h.createRevision, h.number, h.lease, h.subrevision, h.valueSize}
	if !h.isLive() {
		s.slots[index].createRevision = h.validFrom
	}
	if s.readMask &^= 1 << index; h.isRead {
		s.readMask |= 1 << index
	}
}
