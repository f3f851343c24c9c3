package mvcc

import (
	"crypto/rand"
	"encoding/binary"
	"math"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/dchest/siphash"

	"github.com/nilvane/tailrace/internal/base/cacheline"
)

const (
	// minShardSize keeps small caches from being cut into useless shards.
	minShardSize = 1 << 20
	// maxShardCount is high because a shard grows under its mutex.
	maxShardCount = 1024
	slotsPerSet   = 16
	// probedSetCount is the number of adjacent sets that may hold a key. With one,
	// 3% of 20 million keys would find their set full in the default cache.
	probedSetCount = 4
	// prefetchGroupSize is the number of keys whose cache and TLB misses a processor can overlap.
	prefetchGroupSize = 32
)

// head is the newest version of a key.
type head struct {
	version
	// validFrom is a revision since which the key has not changed.
	validFrom int64
}

// fingerprint stands for a key: its 128-bit SipHash under a secret salt, of which a
// lookup compares 111 bits, so that collisions can neither be crafted nor expected.
type fingerprint struct {
	check              uint64
	shardHash, setHash uint32
	// tag is never zero.
	tag uint16
}

// headCache is a set-associative CLOCK cache of heads, with the location of
// each value and a copy of the recently read ones. It holds no pointers, so
// the garbage collector does not scan it.
//
// The writer applies rows to Pebble or starts their insertion, then calls update,
// then publishes the revision. So a cached head is never older than a published
// revision, and it is the answer at every published revision from validFrom on.
// A reader that misses takes a ticket, waits for an insertion that has updated the
// set, and reads Pebble. fill refuses a ticket that predates an update of the set,
// so a slow reader cannot insert a stale head.
//
// Once the preload has offered it every key, a miss proves that the key has no row, unless
// the key's set has lost a head. That saves each creation a search in every level of Pebble.
type headCache struct {
	salt   [16]byte
	shards []headShard
	// shardSets repeats the sets of each shard for prefetchSlot, which takes no mutex.
	shardSets []atomic.Pointer[[]headSet]
	sizing    headSizing
	// isPreloaded is set once each key that has a row is cached, or its primary set has hasLoss.
	isPreloaded atomic.Bool
	_           [64]byte // Keeps updateCount off the cache line of the fields above.
	updateCount atomic.Uint64
	// keyCount is the number of live keys in the store.
	keyCount atomic.Int64
}

type headShard struct {
	mutex sync.Mutex
	// sets grows, and values shrinks, as headSizing selects.
	sets                 []headSet
	index, occupiedCount int
	values               valueRing
	_                    [40]byte // Pads the shard to two cache lines.
}

type headSet struct {
	// tags is zero for a free slot.
	tags [slotsPerSet]uint16
	// lastUpdate is updateCount after the last update of a key whose primary set this is.
	lastUpdate uint64
	// referencedMask has a bit for each slot.
	referencedMask uint16
	clockHand      uint8
	// maxProbe bounds the probe of each key whose primary set this is.
	maxProbe uint8
	// hasLoss is set once a key whose primary set this is has been evicted or refused.
	hasLoss bool
	_       [16]byte // Aligns each slot with a cache line.
	slots   [slotsPerSet]headSlot
}

type headSlot struct {
	check uint64
	// createRevision holds validFrom if the key is not live.
	revision, createRevision, lease int64
	location                        valueLocation
	// value holds the value of this version for as long as it is intact.
	value                                   ringAllocation
	setHash, subrevision, number, valueSize uint32
}

// newHeadCache starts with room for keyCount heads, if headSizing allows it. Each shard stays locked until it is allocated.
func newHeadCache(headBytes, valueBytes, keyCount int64) *headCache {
	sizing := newHeadSizing(headBytes, valueBytes)
	cache := &headCache{
		shards:    make([]headShard, sizing.shardCount),
		shardSets: make([]atomic.Pointer[[]headSet], sizing.shardCount),
		sizing:    sizing,
	}
	cache.keyCount.Store(keyCount)
	placeholderSets := make([]headSet, 1)
	for index := range cache.shards {
		shard, setCount := &cache.shards[index], sizing.selectInitialSetCount(index, keyCount)
		shard.mutex.Lock()
		cache.shardSets[index].Store(&placeholderSets)
		// The page faults of a large cache overlap the first requests for the log.
		go func() {
			defer shard.mutex.Unlock()
			shard.sets, shard.values = make([]headSet, setCount), valueRing{unitCount: sizing.getValueUnitCount(setCount)}
			// A fresh page that is read before it is written faults twice, and the
			// second fault interrupts every core.
			clear(shard.sets)
			shard.index = index
			cache.shardSets[index].Store(new(shard.sets))
		}()
	}
	return cache
}

// randomizeSalt requires an empty cache.
func (c *headCache) randomizeSalt() { rand.Read(c.salt[:]) } //nolint:forbidigo // A deterministic store keeps the zero salt.

func (c *headCache) getMaxHeadCount() int {
	return len(c.shards) * c.sizing.getMaxSetCount() * slotsPerSet
}

func (c *headCache) computeFingerprint(key []byte) fingerprint {
	low, high := siphash.Hash128(binary.LittleEndian.Uint64(c.salt[:]), binary.LittleEndian.Uint64(c.salt[8:]), key)
	return fingerprint{check: low, shardHash: uint32(high) &^ math.MaxUint16, setHash: uint32(high >> 32), tag: uint16(high) | 1}
}

// scaleHash maps a hash evenly to [0, count).
func scaleHash(hash uint32, count int) int { return int(uint64(hash) * uint64(count) >> 32) }

// getPreferredSlot returns the index within a set from which chooseSlot searches.
func getPreferredSlot(setHash uint32) int { return int(setHash % slotsPerSet) }

// prefetchSlot overlaps the three cache misses of a lookup: the shard, the tags, and the slot that is likely to hold key.
func (c *headCache) prefetchSlot(key fingerprint) {
	shardIndex := scaleHash(key.shardHash, len(c.shards))
	sets := *c.shardSets[shardIndex].Load()
	set := &sets[scaleHash(key.setHash, len(sets))]
	cacheline.Prefetch(unsafe.Pointer(&c.shards[shardIndex]), unsafe.Pointer(set), unsafe.Pointer(&set.slots[getPreferredSlot(key.setHash)]))
}

// visitFingerprints calls visit with the fingerprint of each of count keys, in order.
// It prefetches the slots of a group of keys at once, so that their misses overlap.
func (c *headCache) visitFingerprints(count int, getKey func(index int) []byte, visit func(index int, key fingerprint)) {
	var buffer [prefetchGroupSize]fingerprint
	for start := 0; start < count; start += prefetchGroupSize {
		group := buffer[:min(prefetchGroupSize, count-start)]
		for index := range group {
			group[index] = c.computeFingerprint(getKey(start + index))
		}
		c.prefetchSlots(group)
		for index, key := range group {
			visit(start+index, key)
		}
	}
}

func (c *headCache) prefetchSlots(keys []fingerprint) {
	for _, key := range keys {
		c.prefetchSlot(key)
	}
}

func (c *headCache) lockShard(key fingerprint) *headShard {
	c.prefetchSlot(key)
	shard := &c.shards[scaleHash(key.shardHash, len(c.shards))]
	shard.mutex.Lock()
	return shard
}

// getSet returns a set that may hold a key. Probe 0 is its primary set.
func (s *headShard) getSet(setHash uint32, probe int) *headSet {
	return &s.sets[min(scaleHash(setHash, len(s.sets))+probe, len(s.sets)-1)]
}

// findSlot returns the set that holds key and its index there, or nil and -1.
func (s *headShard) findSlot(key fingerprint) (*headSet, int) {
	for probe := range int(s.getSet(key.setHash, 0).maxProbe) + 1 {
		set := s.getSet(key.setHash, probe)
		for index, tag := range &set.tags {
			if tag == key.tag && set.slots[index].check == key.check && set.slots[index].setHash == key.setHash {
				return set, index
			}
		}
	}
	return nil, -1
}

// chooseSlot returns a free slot for a key, or else one to evict.
func (s *headShard) chooseSlot(setHash uint32) (*headSet, int) {
	primary := s.getSet(setHash, 0)
	for probe := range probedSetCount {
		set := s.getSet(setHash, probe)
		for offset := range slotsPerSet {
			if index := (getPreferredSlot(setHash) + offset) % slotsPerSet; set.tags[index] == 0 {
				primary.maxProbe = max(primary.maxProbe, uint8(probe))
				return set, index
			}
		}
	}
	return primary, primary.chooseVictim()
}

// lookup returns the head of key. Its value is the empty valueBuffer, to which
// withValue appends the value if it is cached.
func (c *headCache) lookup(key fingerprint, withValue bool, valueBuffer []byte) (cached head, found bool) {
	shard := c.lockShard(key)
	defer shard.mutex.Unlock()
	set, index := shard.findSlot(key)
	if index < 0 {
		return head{}, false
	}
	set.referencedMask |= 1 << index
	slot := &set.slots[index]
	cached = slot.getHead()
	if cached.value = valueBuffer; withValue && slot.valueSize > 0 && shard.values.isIntact(slot.value) {
		cached.value = append(cached.value, shard.values.getBytes(slot.value, int(slot.valueSize))...)
		if shard.values.isNearEviction(slot.value) {
			slot.value = shard.values.storeValue(0, cached.value)
		}
	}
	return cached, true
}

// isAbsent reports whether key is known to have no row. Like a cached head, the answer is not older than a published revision.
func (c *headCache) isAbsent(key fingerprint) bool {
	_, isAbsent := c.classifyKey(key)
	return isAbsent
}

// classifyKey reports whether lookup would find key, and else whether key is known to have no row.
func (c *headCache) classifyKey(key fingerprint) (isCached, isAbsent bool) {
	shard := c.lockShard(key)
	defer shard.mutex.Unlock()
	if _, index := shard.findSlot(key); index >= 0 {
		return true, false
	}
	return false, c.isPreloaded.Load() && !shard.getSet(key.setHash, 0).hasLoss
}

// takeTicket must precede the Pebble read whose result is passed to fill.
func (c *headCache) takeTicket() uint64 { return c.updateCount.Load() }

// isUpdatedSince is true for at least the keys that were updated after ticket was taken.
func (c *headCache) isUpdatedSince(key fingerprint, ticket uint64) bool {
	shard := c.lockShard(key)
	defer shard.mutex.Unlock()
	return shard.getSet(key.setHash, 0).lastUpdate > ticket
}

// fill stores a head that was read from Pebble, with its value if loaded.
func (c *headCache) fill(key fingerprint, loaded *head, ticket uint64) {
	shard := c.lockShard(key)
	defer shard.mutex.Unlock()
	switch set, index := shard.findSlot(key); {
	case index >= 0:
		shard.completeSlot(&set.slots[index], &loaded.version)
	case shard.getSet(key.setHash, 0).lastUpdate <= ticket && loaded.number <= math.MaxUint32:
		shard.completeSlot(c.insertSlot(shard, key.tag, newHeadSlot(key, loaded)), &loaded.version)
	case loaded.revision != 0:
		shard.recordLoss(key.setHash)
	}
}

// complete stores the location and the value of loaded, if it is the cached head.
func (c *headCache) complete(key fingerprint, loaded *version) {
	shard := c.lockShard(key)
	defer shard.mutex.Unlock()
	if set, index := shard.findSlot(key); index >= 0 {
		shard.completeSlot(&set.slots[index], loaded)
	}
}

func (s *headShard) completeSlot(slot *headSlot, loaded *version) {
	if slot.revision != loaded.revision || slot.subrevision != loaded.subrevision {
		return
	}
	if loaded.location != 0 {
		slot.location = loaded.location
	}
	if len(loaded.value) > 0 {
		slot.value = s.values.admitValue(slot.value, loaded.value)
	}
}

// update records a version that the writer has written. Its value is cached only if
// the previous one is, so a key that is only written costs no copy, or if it is
// small, like that of a lock, whose release would otherwise wait for the insertion.
// Tombstones take no new slot, so that a large deletion does not empty the cache.
// The tombstone of a deferred deletion may be older than the head, which then stays.
func (c *headCache) update(key fingerprint, written *version) {
	shard := c.lockShard(key)
	defer shard.mutex.Unlock()
	set, index := shard.findSlot(key)
	shard.getSet(key.setHash, 0).lastUpdate = c.updateCount.Add(1)
	slot := newHeadSlot(key, &head{version: *written, validFrom: written.revision})
	isSmall := len(written.value) <= ringUnit
	switch fitsSlot := written.number <= math.MaxUint32; {
	case index >= 0 && written.getEventID().compare(eventID{set.slots[index].revision, set.slots[index].subrevision}) < 0:
	case index >= 0 && fitsSlot:
		if slot.value = set.slots[index].value; isSmall || shard.values.isIntact(slot.value) {
			slot.value = shard.values.storeValue(slot.value, written.value)
		}
		set.slots[index] = slot
	case index >= 0:
		set.tags[index] = 0
		shard.occupiedCount--
		shard.recordLoss(key.setHash)
	case fitsSlot && written.isLive():
		if isSmall {
			slot.value = shard.values.storeValue(0, written.value)
		}
		c.insertSlot(shard, key.tag, slot)
	default:
		shard.recordLoss(key.setHash)
	}
}

// recordLoss notes that a key which may have a row is not cached.
func (s *headShard) recordLoss(setHash uint32) { s.getSet(setHash, 0).hasLoss = true }

// insertSlot requires the key of slot to be absent.
func (c *headCache) insertSlot(shard *headShard, tag uint16, slot headSlot) *headSlot {
	if setCount := c.sizing.selectSetCount(shard, c.keyCount.Load()); setCount > len(shard.sets) {
		c.growSets(shard, setCount)
	}
	return shard.storeSlot(tag, slot)
}

func (s *headShard) storeSlot(tag uint16, slot headSlot) *headSlot {
	set, index := s.chooseSlot(slot.setHash)
	if set.tags[index] == 0 {
		s.occupiedCount++
	} else if evicted := &set.slots[index]; evicted.revision != 0 {
		s.recordLoss(evicted.setHash)
	}
	set.tags[index], set.slots[index] = tag, slot
	return &set.slots[index]
}

func (c *headCache) growSets(shard *headShard, setCount int) {
	oldSets, updateCount := shard.sets, c.updateCount.Load()
	shard.sets, shard.occupiedCount = make([]headSet, setCount), 0
	shard.values.resize(c.sizing.getValueUnitCount(setCount))
	c.shardSets[shard.index].Store(new(shard.sets))
	for index := range shard.sets {
		shard.sets[index].lastUpdate = updateCount
	}
	for setIndex := range oldSets {
		set := &oldSets[setIndex]
		// The keys of a set move to the sets that cover the same hashes.
		for index := setIndex * len(shard.sets) / len(oldSets); set.hasLoss && index*len(oldSets) < (setIndex+1)*len(shard.sets); index++ {
			shard.sets[index].hasLoss = true
		}
		for index, tag := range &set.tags {
			if tag != 0 {
				shard.storeSlot(tag, set.slots[index])
			}
		}
	}
}

// chooseVictim returns a slot that has not been looked up since the clock hand last passed it.
func (s *headSet) chooseVictim() int {
	for {
		s.clockHand = (s.clockHand + 1) % slotsPerSet
		if s.referencedMask&(1<<s.clockHand) == 0 {
			return int(s.clockHand)
		}
		s.referencedMask &^= 1 << s.clockHand
	}
}

func newHeadSlot(key fingerprint, h *head) headSlot {
	slot := headSlot{
		check: key.check, setHash: key.setHash, revision: h.revision, subrevision: h.subrevision,
		createRevision: h.createRevision, number: uint32(h.number), lease: h.lease, valueSize: h.valueSize,
	}
	if !h.isLive() {
		slot.createRevision = h.validFrom
	}
	return slot
}

func (s *headSlot) getHead() head {
	cached := head{version: version{revision: s.revision, subrevision: s.subrevision}, validFrom: s.createRevision}
	if s.number != 0 {
		cached.validFrom, cached.createRevision, cached.location = s.revision, s.createRevision, s.location
		cached.number, cached.lease, cached.valueSize = int64(s.number), s.lease, s.valueSize
	}
	return cached
}
