package workload

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"time"

	"github.com/cespare/xxhash/v2"
)

// A value starts with a checksum of its key and remaining bytes, the ID of the
// process that wrote it, and the intended send time on that process's clock.
const (
	writerOffset    = 8
	sendTimeOffset  = 16
	valueHeaderSize = 24
	maxValueSize    = 1 << 20

	// fillBlockSize random bytes appear twice each, which compresses about 2:1.
	fillBlockSize  = 64
	valueSizeSigma = 0.7
)

type valueHeader struct {
	checksum uint64
	writerID uint64
	sendTime time.Duration
}

// drawValueSize returns a lognormal size with the given mean.
func drawValueSize(random *rand.Rand, mean int) int {
	return min(max(int(float64(mean)*drawLognormal(random, valueSizeSigma)), valueHeaderSize), maxValueSize)
}

// drawLognormal returns a lognormal number with mean 1.
func drawLognormal(random *rand.Rand, sigma float64) float64 {
	return math.Exp(sigma*random.NormFloat64() - sigma*sigma/2)
}

func encodeValue(random *rand.Rand, key []byte, size int, writerID uint64, sendTime time.Duration) []byte {
	value := make([]byte, valueHeaderSize, size+2*fillBlockSize)
	binary.LittleEndian.PutUint64(value[writerOffset:], writerID)
	binary.LittleEndian.PutUint64(value[sendTimeOffset:], uint64(sendTime))
	for len(value) < size {
		for range fillBlockSize / 8 {
			value = binary.LittleEndian.AppendUint64(value, random.Uint64())
		}
		value = append(value, value[len(value)-fillBlockSize:]...)
	}
	value = value[:size]
	binary.LittleEndian.PutUint64(value, computeChecksum(key, value))
	return value
}

// decodeValue reports false unless encodeValue produced value for key.
func decodeValue(key, value []byte) (valueHeader, bool) {
	if len(value) < valueHeaderSize {
		return valueHeader{}, false
	}
	header := valueHeader{
		checksum: getChecksum(value),
		writerID: binary.LittleEndian.Uint64(value[writerOffset:]),
		sendTime: time.Duration(binary.LittleEndian.Uint64(value[sendTimeOffset:])),
	}
	return header, header.checksum == computeChecksum(key, value)
}

func getChecksum(value []byte) uint64 { return binary.LittleEndian.Uint64(value) }

func computeChecksum(key, value []byte) uint64 {
	return xxhash.Sum64(key) ^ xxhash.Sum64(value[writerOffset:])
}
