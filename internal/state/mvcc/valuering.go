package mvcc

const (
	// ringUnit is the granularity of allocations, one cache line.
	ringUnit         = 64
	ringCapacityBits = 16
	ringGrowthFactor = 4
)

// ringAllocation holds a logical offset above a capacity, both in ringUnits.
// The zero value is no allocation, and one without capacity records when admitValue declined a value.
type ringAllocation uint64

func (a ringAllocation) getOffset() uint64 { return uint64(a) >> ringCapacityBits }

func (a ringAllocation) getCapacity() uint64 { return uint64(a) & (1<<ringCapacityBits - 1) }

// valueRing is a circular buffer of cached values. Logical offsets never
// repeat, so an allocation is intact exactly while it lies within unitCount of
// nextOffset, and eviction needs no bookkeeping.
type valueRing struct {
	// data grows on demand, up to unitCount ringUnits.
	data                  []byte
	unitCount, nextOffset uint64
}

// resize evicts all values, unless the ring already has unitCount units.
func (r *valueRing) resize(unitCount uint64) {
	if unitCount != r.unitCount {
		*r = valueRing{unitCount: unitCount, nextOffset: r.nextOffset + unitCount}
	}
}

func (r *valueRing) isIntact(a ringAllocation) bool {
	return a.getCapacity() != 0 && r.nextOffset-a.getOffset() <= r.unitCount
}

// isNearEviction reports whether a is in the oldest third of the ring.
func (r *valueRing) isNearEviction(a ringAllocation) bool {
	return r.nextOffset-a.getOffset() > r.unitCount-r.unitCount/3
}

// getBytes requires a to be intact.
func (r *valueRing) getBytes(a ringAllocation, size int) []byte {
	return r.data[a.getOffset()%r.unitCount*ringUnit:][:size]
}

// admitValue is storeValue for a value that a read has missed. Most of those are not read again
// before their eviction, so a full ring takes one only at its second miss within half a turn.
func (r *valueRing) admitValue(previous ringAllocation, value []byte) ringAllocation {
	isRepeated := previous != 0 && r.nextOffset-previous.getOffset() <= r.unitCount/2
	if r.nextOffset < r.unitCount || isRepeated || r.isIntact(previous) {
		return r.storeValue(previous, value)
	}
	return ringAllocation(r.nextOffset << ringCapacityBits)
}

// storeValue copies value into previous if it fits, so that a frequently
// written key evicts nothing. It returns zero if value is too large to cache.
func (r *valueRing) storeValue(previous ringAllocation, value []byte) ringAllocation {
	allocation, capacity := previous, uint64(len(value)+ringUnit-1)/ringUnit
	if !r.isIntact(previous) || previous.getCapacity() < capacity {
		if capacity == 0 || capacity > r.unitCount/2 || capacity >= 1<<ringCapacityBits {
			return 0
		}
		allocation = r.allocateUnits(capacity)
	}
	copy(r.getBytes(allocation, len(value)), value)
	return allocation
}

func (r *valueRing) allocateUnits(capacity uint64) ringAllocation {
	if remaining := r.unitCount - r.nextOffset%r.unitCount; remaining < capacity {
		r.nextOffset += remaining
	}
	if end := (r.nextOffset%r.unitCount + capacity) * ringUnit; end > uint64(len(r.data)) {
		grown := make([]byte, min(ringGrowthFactor*end, r.unitCount*ringUnit))
		copy(grown, r.data)
		r.data = grown
	}
	allocation := ringAllocation(r.nextOffset<<ringCapacityBits | capacity)
	r.nextOffset += capacity
	return allocation
}
