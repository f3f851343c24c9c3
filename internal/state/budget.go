package state

import (
	"math"

	"go.etcd.io/etcd/api/v3/mvccpb"
)

const (
	// keyValueOverhead approximates the memory of a KeyValue without its bytes.
	keyValueOverhead = 128
	// noResponse is the limit of a command whose response nobody reads.
	noResponse int64 = -1
	noKeyLimit int64 = math.MaxInt64
	// bytesPerKey converts the bytes that a read touches into keys examined. It is an apply rule.
	bytesPerKey = 1 << 10
)

// responseBudget bounds the memory and the work of a response under construction.
// Until a limit is exceeded, peak and keyCount do not depend on the limits.
type responseBudget struct {
	limit, used, peak  int64
	keyLimit, keyCount int64
	// pacer is set outside apply.
	pacer *readPacer
}

func (b *responseBudget) needsResponse() bool { return b.limit != noResponse }

func (b *responseBudget) isExceeded() bool { return b.peak > b.limit || b.keyCount > b.keyLimit }

// examine accounts for count keys examined, and reports whether the read may go on.
func (b *responseBudget) examine(count int64) bool {
	if b.keyCount += count; b.pacer != nil && !b.pacer.advance(count) {
		b.exhaust()
	}
	return !b.isExceeded()
}

// examineKeyValue is examine for one step of a scan.
func (b *responseBudget) examineKeyValue(keyValue *mvccpb.KeyValue) bool {
	return b.examine(getStepCost(keyValue.Key, keyValue.Value))
}

// exhaust ends the read.
func (b *responseBudget) exhaust() { b.keyLimit = -1 }

// charge accounts for keyValue and reports whether it fits.
func (b *responseBudget) charge(keyValue *mvccpb.KeyValue) bool {
	b.used += getSize(keyValue)
	b.peak = max(b.peak, b.used)
	return !b.isExceeded()
}

func (b *responseBudget) release(keyValues ...*mvccpb.KeyValue) {
	for _, keyValue := range keyValues {
		b.used -= getSize(keyValue)
	}
}

func getSize(keyValue *mvccpb.KeyValue) int64 {
	return int64(keyValueOverhead + len(keyValue.Key) + len(keyValue.Value))
}

// getStepCost returns the cost of one step of a scan, in keys examined.
func getStepCost(key, value []byte) int64 { return 1 + int64(len(key)+len(value))/bytesPerKey }
