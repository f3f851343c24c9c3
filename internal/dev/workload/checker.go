package workload

import (
	"bytes"
	"fmt"
	"sync"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/mvccpb"
)

// Kinds of wrong answer.
const (
	violationCorruptValue  = "corrupt-value"
	violationWrongKey      = "wrong-key"
	violationLostKey       = "lost-key"
	violationRevisionOrder = "revision-order"
	violationKeyHistory    = "key-history"
	violationValueMismatch = "value-mismatch"
	violationCAS           = "compare-and-swap"
	violationLock          = "lock-exclusion"
	violationWatchOrder    = "watch-order"
	violationWatchGap      = "watch-gap"
	violationLeaseLost     = "lease-lost"
	violationHashMismatch  = "hash-mismatch"
	violationCount         = "wrong-count"
)

const (
	tableBits       = 19
	maxExampleCount = 20
)

// Violations counts wrong answers by kind and describes the first ones.
type Violations struct {
	Counts   map[string]uint64 `json:"counts,omitempty"`
	Examples []string          `json:"examples,omitempty"`
}

// watermark is a revision that only rises.
type watermark struct{ atomic.Int64 }

func (w *watermark) raiseTo(revision int64) {
	for current := w.Load(); revision > current && !w.CompareAndSwap(current, revision); {
		current = w.Load()
	}
}

// observation states that a key had modRevision (0: was absent) at every
// revision from first to last. Two that overlap must agree, whichever client
// or endpoint they came from. The zero value overlaps nothing.
type observation struct{ modRevision, first, last int64 }

func observePresent(modRevision, revision int64) observation {
	return observation{modRevision, modRevision, revision}
}

func observeAbsent(revision int64) observation { return observation{0, revision, revision} }

func (o observation) contradicts(other observation) bool {
	return o.first <= other.last && other.first <= o.last && o.modRevision != other.modRevision
}

// factTable remembers one value for each (rank, revision). It is direct-mapped:
// a collision evicts, so it can miss a contradiction but never invents one.
type factTable [1 << tableBits]struct {
	mutex    sync.Mutex
	rank     uint32
	revision int64
	value    uint64
}

// recordFact reports false if (rank, revision) is known with another value.
func (t *factTable) recordFact(rank uint32, revision int64, value uint64) bool {
	slot := &t[(uint64(rank)<<32^uint64(revision))*0x9e3779b97f4a7c15>>(64-tableBits)]
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	if slot.rank == rank && slot.revision == revision {
		return slot.value == value
	}
	slot.rank, slot.revision, slot.value = rank, revision, value
	return true
}

// checker compares each answer with everything that this process has seen, in
// constant memory.
type checker struct {
	keys     keyspace
	keyCount int
	// revision is the highest revision in any response. It was committed, so a
	// linearizable request that starts later must not report a lower one.
	revision   watermark
	checksums  factTable
	casWinners factTable
	latest     [1 << tableBits]struct {
		mutex       sync.Mutex
		rank        uint32
		observation observation
	}

	violationMutex sync.Mutex
	violations     Violations
}

func (c *checker) reportViolation(kind, format string, arguments ...any) {
	c.violationMutex.Lock()
	defer c.violationMutex.Unlock()
	if c.violations.Counts == nil {
		c.violations.Counts = map[string]uint64{}
	}
	c.violations.Counts[kind]++
	if len(c.violations.Examples) < maxExampleCount {
		c.violations.Examples = append(c.violations.Examples, kind+": "+fmt.Sprintf(format, arguments...))
	}
}

func (c *checker) countViolations() uint64 {
	c.violationMutex.Lock()
	defer c.violationMutex.Unlock()
	return sumCounts(c.violations.Counts)
}

// checkRevision checks a response header against floor, the watermark from
// before the request. A request that changed a key must exceed it.
func (c *checker) checkRevision(floor, revision int64, hasChanged bool) {
	if revision < floor || hasChanged && revision == floor {
		c.reportViolation(violationRevisionOrder, "response has revision %d, but revision %d was seen before the request", revision, floor)
	}
	c.revision.raiseTo(revision)
}

// getLatest returns the newest observation of rank, or the zero value.
func (c *checker) getLatest(rank uint32) observation {
	slot := &c.latest[rank%(1<<tableBits)]
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	if slot.rank != rank {
		return observation{}
	}
	return slot.observation
}

// checkObservation compares current with the newest observation and remembers it.
func (c *checker) checkObservation(rank uint32, current observation) {
	slot := &c.latest[rank%(1<<tableBits)]
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	if slot.rank == rank {
		c.compareObservations(rank, slot.observation, current)
	}
	if slot.rank != rank || current.last > slot.observation.last {
		slot.rank, slot.observation = rank, current
	}
}

func (c *checker) compareObservations(rank uint32, known, current observation) {
	if known.contradicts(current) {
		c.reportViolation(violationKeyHistory, "key %q has mod revision %d in revisions %d-%d, but %d in revisions %d-%d",
			c.keys.formatKey(rank), known.modRevision, known.first, known.last, current.modRevision, current.first, current.last)
	}
}

// checkVersion checks that rank has one value at modRevision, and that it was current at revision.
func (c *checker) checkVersion(rank uint32, modRevision, revision int64, checksum uint64) {
	if modRevision > revision {
		c.reportViolation(violationRevisionOrder, "key %q has mod revision %d at revision %d", c.keys.formatKey(rank), modRevision, revision)
	}
	if !c.checksums.recordFact(rank, modRevision, checksum) {
		c.reportViolation(violationValueMismatch, "key %q has two values at revision %d", c.keys.formatKey(rank), modRevision)
	}
	c.checkObservation(rank, observePresent(modRevision, revision))
}

// checkKey returns the rank of a key that a request for group returned.
func (c *checker) checkKey(group keyGroup, key []byte) (uint32, bool) {
	rank, ok := c.keys.parseKey(key)
	if !ok || !group.contains(rank) {
		requested, _ := c.keys.formatRange(group)
		c.reportViolation(violationWrongKey, "request for %q returned key %q", requested, key)
		return 0, false
	}
	return rank, true
}

func (c *checker) checkValue(pair *mvccpb.KeyValue) (valueHeader, bool) {
	header, ok := decodeValue(pair.Key, pair.Value)
	if !ok {
		c.reportViolation(violationCorruptValue, "key %q at revision %d has a value of %d bytes with a wrong checksum", pair.Key, pair.ModRevision, len(pair.Value))
	}
	return header, ok
}

// checkPairs checks the result of a range request for group at revision.
func (c *checker) checkPairs(group keyGroup, pairs []*mvccpb.KeyValue, revision int64) {
	for index, pair := range pairs {
		if index > 0 && bytes.Compare(pairs[index-1].Key, pair.Key) >= 0 {
			c.reportViolation(violationWrongKey, "range returned key %q after key %q", pair.Key, pairs[index-1].Key)
		}
		if rank, ok := c.checkKey(group, pair.Key); ok {
			if header, ok := c.checkValue(pair); ok {
				c.checkVersion(rank, pair.ModRevision, revision, header.checksum)
			}
		}
	}
}

// checkGet checks a read of one key and returns its mod revision. before is
// getLatest from before the request, so it covers every acknowledged write
// even if newer observations have replaced it since.
func (c *checker) checkGet(rank uint32, before observation, pairs []*mvccpb.KeyValue, revision int64, isStale bool) int64 {
	current := observeAbsent(revision)
	if len(pairs) > 0 {
		current = observePresent(pairs[0].ModRevision, revision)
		c.checkPairs(keyGroup{rank, keyDigitCount}, pairs, revision)
	} else {
		if !isStale && !isDeletable(rank) {
			c.reportViolation(violationLostKey, "key %q is absent at revision %d, but was never deleted", c.keys.formatKey(rank), revision)
		}
		c.checkObservation(rank, current)
	}
	c.compareObservations(rank, before, current)
	return current.modRevision
}

// checkRangeCount checks that a linearizable range counted every key that is never deleted.
func (c *checker) checkRangeCount(group keyGroup, count int64) {
	stride := getStride(group.digitCount)
	expected := int64((uint64(c.keyCount) - uint64(group.rank) + stride - 1) / stride)
	if group.digitCount > 0 && !isDeletable(group.rank) && count < expected {
		prefix, _ := c.keys.formatRange(group)
		c.reportViolation(violationLostKey, "prefix %q has %d keys, expected at least %d", prefix, count, expected)
	}
}

// checkCASWinner checks a transaction that replaced expectedRevision at revision.
func (c *checker) checkCASWinner(rank uint32, expectedRevision, revision int64) {
	if expectedRevision == 0 { // A key can be absent, and so created, many times.
		c.checkObservation(rank, observeAbsent(revision-1))
		return
	}
	if !c.casWinners.recordFact(rank, expectedRevision, uint64(revision)) {
		c.reportViolation(violationCAS, "two transactions replaced revision %d of key %q", expectedRevision, c.keys.formatKey(rank))
	}
	c.checkObservation(rank, observePresent(expectedRevision, revision-1))
}

// checkCASLoser checks a failed comparison against what the same transaction read.
func (c *checker) checkCASLoser(rank uint32, expectedRevision int64, pairs []*mvccpb.KeyValue, revision int64) {
	if c.checkGet(rank, observation{}, pairs, revision, false) == expectedRevision {
		c.reportViolation(violationCAS, "comparison failed although key %q has mod revision %d", c.keys.formatKey(rank), expectedRevision)
	}
}

func (c *checker) checkCount(subject string, actual, expected int64) bool {
	if actual != expected {
		c.reportViolation(violationCount, "%s: %d, expected %d", subject, actual, expected)
	}
	return actual == expected
}
