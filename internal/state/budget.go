package state

import (
	"context"
	"math"
	"runtime"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/nilvane/tailrace/internal/state/mvcc"
)

const (
	// keyValueOverhead approximates the memory of a KeyValue without its bytes.
	keyValueOverhead = 128
	// noResponse is the limit of a command whose response nobody reads.
	noResponse int64 = -1
	noKeyLimit int64 = math.MaxInt64
	// sliceKeys is the work, about a millisecond, after which a read lets others run.
	sliceKeys = 2048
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
	return b.examine(1 + int64(len(keyValue.Key)+len(keyValue.Value))/bytesPerKey)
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

// newScanSlots leaves three quarters of the processors to short reads, the log and apply.
func newScanSlots() chan struct{} { return make(chan struct{}, max(runtime.GOMAXPROCS(0)/4, 1)) }

// readPacer makes a long read cancellable, and makes it share a few processors
// with the other long reads, round-robin. The first slice of a read never waits.
type readPacer struct {
	ctx      context.Context
	slots    chan struct{}
	hasSlot  bool
	keyCount int64
	err      error
}

// newStreamPacer returns the pacer of a read that ends when it cannot send or has no more memory, and needs no context.
func (m *Machine) newStreamPacer() *readPacer {
	return &readPacer{ctx: context.Background(), slots: m.scanSlots}
}

// pacedRecords is a Reader whose scans of metadata take turns with the other long reads.
type pacedRecords struct {
	mvcc.Reader
	pacer *readPacer
}

func (r pacedRecords) ScanMetadata(start, end []byte, visit func(key, value []byte) bool) error {
	return r.Reader.ScanMetadata(start, end, func(key, value []byte) bool { return r.pacer.advance(1) && visit(key, value) })
}

// advance accounts for count keys examined, and returns false once ctx has ended.
func (p *readPacer) advance(count int64) bool {
	if p.keyCount += count; p.keyCount < sliceKeys || p.err != nil {
		return p.err == nil
	}
	p.keyCount = 0
	p.releaseSlot()
	select {
	case p.slots <- struct{}{}:
		p.hasSlot = true
	case <-p.ctx.Done():
	}
	p.err = p.ctx.Err()
	return p.err == nil
}

// advanceScan accounts for the rows that the store stepped over, which are cheaper than visited keys.
func (p *readPacer) advanceScan() bool {
	const keysPerCall = 64
	return p.advance(keysPerCall)
}

func (p *readPacer) releaseSlot() {
	if p.hasSlot {
		p.hasSlot = false
		<-p.slots
	}
}
