package mvcc

import "unsafe"

const (
	headSetSize = int64(unsafe.Sizeof(headSet{}))
	// minValueDivisor leaves values this fraction of their share, however many keys there are.
	minValueDivisor = 6
	// A shard takes memory from its values once the keys would fill a percentage of its slots in this range.
	// Each shard has its own percentage, because an entry that made all grow would stall apply for seconds.
	minLoadPercent, maxLoadPercent = 74, 84
)

// headSizing divides the memory of each shard of a headCache between heads and values. A head
// saves a search of the index on the apply path, and a value, at 15 times the size, one pread.
//
// The sets and the values of a shard never exceed headBytes+valueBytes, except that it has at least one set.
type headSizing struct {
	shardCount int
	// headBytes and valueBytes are the shares of one shard while the keys fit in headBytes.
	headBytes, valueBytes int64
}

func newHeadSizing(headBytes, valueBytes int64) headSizing {
	shardCount := min(max(valueBytes/minShardSize, 1), maxShardCount)
	return headSizing{int(shardCount), headBytes / shardCount, valueBytes / shardCount}
}

// getBaseSetCount returns the number of sets that take no memory from the values.
func (z headSizing) getBaseSetCount() int { return int(max(z.headBytes/headSetSize, 1)) }

func (z headSizing) getMaxSetCount() int {
	return int(max((z.headBytes+z.valueBytes-z.valueBytes/minValueDivisor)/headSetSize, 1))
}

func (z headSizing) getMaxHeadBytes() int64 {
	return int64(z.shardCount) * int64(z.getMaxSetCount()) * headSetSize
}

// getValueUnitCount returns the size of the valueRing beside setCount sets.
func (z headSizing) getValueUnitCount(setCount int) uint64 {
	borrowedBytes := int64(max(setCount-z.getBaseSetCount(), 0)) * headSetSize
	return uint64(max(z.valueBytes-borrowedBytes, 0) / ringUnit)
}

// countRequiredSets returns the sets that shard shardIndex needs for its part of keyCount keys.
func (z headSizing) countRequiredSets(shardIndex int, keyCount int64) int {
	shardCount := int64(z.shardCount)
	return int(keyCount * 100 / slotsPerSet / (minLoadPercent*shardCount + (maxLoadPercent-minLoadPercent)*int64(shardIndex)))
}

func (z headSizing) selectInitialSetCount(shardIndex int, keyCount int64) int {
	sparseCount := min(int(3*keyCount/int64(z.shardCount)/slotsPerSet)+1, z.getBaseSetCount())
	return z.fitKeys(shardIndex, sparseCount, keyCount)
}

// selectSetCount returns the number of sets that shard should have before an insertion.
// Beyond the base only live keys count, so that reads of absent keys cannot displace the values.
func (z headSizing) selectSetCount(shard *headShard, keyCount int64) int {
	switch setCount := len(shard.sets); {
	case shard.occupiedCount*2 < setCount*slotsPerSet:
		return setCount
	case setCount < z.getBaseSetCount():
		return min(2*setCount, z.getBaseSetCount())
	default:
		return z.fitKeys(shard.index, setCount, keyCount)
	}
}

// fitKeys raises setCount in steps of an eighth until it suffices for keyCount keys.
func (z headSizing) fitKeys(shardIndex, setCount int, keyCount int64) int {
	for setCount < min(z.countRequiredSets(shardIndex, keyCount), z.getMaxSetCount()) {
		setCount += setCount/8 + 1
	}
	return min(setCount, z.getMaxSetCount())
}
