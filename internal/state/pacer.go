package state

import (
	"cmp"
	"context"
	"runtime"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/nilvane/tailrace/internal/state/mvcc"
)

// sliceKeys is the work, about a millisecond, after which a read lets others run.
const sliceKeys = 2048

// GetScanSlotCount returns the number of long reads that run at once. It leaves three quarters of the processors to short reads, the log and apply.
func GetScanSlotCount() int { return max(runtime.GOMAXPROCS(0)/4, 1) }

func newScanSlots() chan struct{} { return make(chan struct{}, GetScanSlotCount()) }

// readPacer makes a long read cancellable, and makes it share a few processors
// with the other long reads, round-robin. The first slice of a read never waits.
type readPacer struct {
	ctx     context.Context
	slots   chan struct{}
	hasSlot bool
	// turns is set while the read has a turn from the ScanTurns of ctx.
	turns    ScanTurns
	keyCount int64
	err      error
}

// newPacer returns a pacer on which the caller must call releaseSlot.
func (m *Machine) newPacer(ctx context.Context) *readPacer {
	return &readPacer{ctx: ctx, slots: m.scanSlots}
}

// ScanPaced is Scan on view, as a long read: it takes turns with the others, and stops when ctx ends.
func (m *Machine) ScanPaced(ctx context.Context, view *mvcc.View, keys mvcc.Query, visit func(*mvccpb.KeyValue) bool) error {
	pacer := m.newPacer(ctx)
	defer pacer.releaseSlot()
	return pacer.wrapReader(view).Scan(keys, visit)
}

// ReadEventsPaced is ReadEvents, as one turn of a long read.
func (m *Machine) ReadEventsPaced(ctx context.Context, query mvcc.EventQuery) (mvcc.EventResult, error) {
	pacer := m.newPacer(ctx)
	defer pacer.releaseSlot()
	if !pacer.advance(sliceKeys) {
		return mvcc.EventResult{}, pacer.err
	}
	return m.store.ReadEvents(query)
}

// wrapReader returns a Reader of view whose Scan and ScanMetadata advance p, and return its error.
func (p *readPacer) wrapReader(view mvcc.Reader) mvcc.Reader {
	return pacedReader{mvcc.WithPacing(view, p.advanceScan), p}
}

type pacedReader struct {
	mvcc.Reader
	pacer *readPacer
}

func (r pacedReader) Scan(keys mvcc.Query, visit func(*mvccpb.KeyValue) bool) error {
	err := r.Reader.Scan(keys, func(keyValue *mvccpb.KeyValue) bool {
		return r.pacer.advance(getStepCost(keyValue.Key, keyValue.Value)) && visit(keyValue)
	})
	return cmp.Or(r.pacer.err, err)
}

func (r pacedReader) ScanMetadata(start, end []byte, visit func(key, value []byte) bool) error {
	err := r.Reader.ScanMetadata(start, end, func(key, value []byte) bool { return r.pacer.advance(getStepCost(key, value)) && visit(key, value) })
	return cmp.Or(r.pacer.err, err)
}

// advance accounts for count keys examined, and returns false once ctx has ended.
func (p *readPacer) advance(count int64) bool {
	if p.keyCount += count; p.keyCount < sliceKeys || p.err != nil {
		return p.err == nil
	}
	p.keyCount = 0
	if p.releaseSlot(); !p.startTurn() {
		return false
	}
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
	p.finishTurn()
}
