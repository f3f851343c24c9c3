package workload

import (
	"math"
	"math/rand/v2"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"
)

const (
	keyDigitCount = 8
	hexDigits     = "0123456789abcdef"
	// deletableMask selects the ranks that deletes may target. Every other
	// preloaded key must always exist, which makes its loss detectable.
	deletableMask = 3
)

// keyspace names keys by popularity rank. A key holds the rank's hexadecimal
// digits, least significant first. That scatters hot keys over the key range,
// and makes a prefix of n digits the set of ranks that are equal modulo 16^n.
type keyspace struct{ prefix string }

// keyGroup is the set of keys that start with the first digitCount digits of
// rank. With keyDigitCount digits it is one key.
type keyGroup struct {
	rank       uint32
	digitCount int
}

func newKeyGroup(rank uint32, digitCount int) keyGroup {
	return keyGroup{uint32(uint64(rank) % getStride(digitCount)), digitCount}
}

// getStride returns the distance between the ranks of a group.
func getStride(digitCount int) uint64 { return 1 << (4 * digitCount) }

// getDigitCount returns the longest prefix whose groups have groupSize keys or more.
func getDigitCount(keyCount, groupSize int) int {
	digitCount := 0
	for keyCount>>(4*(digitCount+1)) >= groupSize {
		digitCount++
	}
	return digitCount
}

func (g keyGroup) contains(rank uint32) bool { return newKeyGroup(rank, g.digitCount) == g }

func isDeletable(rank uint32) bool { return rank&deletableMask == deletableMask }

func (k keyspace) formatKey(rank uint32) []byte {
	key := append(make([]byte, 0, len(k.prefix)+keyDigitCount), k.prefix...)
	for index := range keyDigitCount {
		key = append(key, hexDigits[rank>>(4*index)&15])
	}
	return key
}

// formatRange returns the key and range end that select group.
func (k keyspace) formatRange(group keyGroup) (key, end []byte) {
	key = k.formatKey(group.rank)[:len(k.prefix)+group.digitCount]
	if group.digitCount == keyDigitCount {
		return key, nil
	}
	return key, getPrefixEnd(key)
}

func (k keyspace) parseKey(key []byte) (rank uint32, ok bool) {
	if len(key) != len(k.prefix)+keyDigitCount || string(key[:len(k.prefix)]) != k.prefix {
		return 0, false
	}
	for index, character := range key[len(k.prefix):] {
		digit := strings.IndexByte(hexDigits, character)
		if digit < 0 {
			return 0, false
		}
		rank |= uint32(digit) << (4 * index)
	}
	return rank, true
}

func getPrefixEnd(prefix []byte) []byte {
	return []byte(clientv3.GetPrefixRangeEnd(string(prefix)))
}

// zipf is a power law over the ranks [0, count). Unlike rand.Zipf it accepts
// exponents up to 1 and exposes probabilities, which watch planning needs.
type zipf struct {
	count int
	power float64 // 1 - exponent, never 0
	total float64
}

func newZipf(count int, exponent float64) zipf {
	power := 1 - exponent
	if power == 0 {
		power = 1e-9
	}
	return zipf{count, power, math.Expm1(power * math.Log1p(float64(count)))}
}

func (z zipf) drawRank(random *rand.Rand) uint32 {
	rank := math.Expm1(math.Log1p(random.Float64()*z.total) / z.power)
	return uint32(min(rank, float64(z.count-1)))
}

// getCumulative returns the probability of a rank below limit.
func (z zipf) getCumulative(limit float64) float64 {
	return min(1, math.Expm1(z.power*math.Log1p(limit))/z.total)
}

// getProbability returns the probability of a rank in group: exact for the
// group's hottest key, and a midpoint integral for the others.
func (z zipf) getProbability(group keyGroup) float64 {
	rank, stride := float64(group.rank), float64(getStride(group.digitCount))
	hottest := z.getCumulative(rank+1) - z.getCumulative(rank)
	return hottest + (1-z.getCumulative(rank+0.5+stride/2))/stride
}
