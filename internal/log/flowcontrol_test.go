package log

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/log/logformat"
)

// windowFixture is a protocol whose batches never commit.
type windowFixture struct {
	*protocol
	t *testing.T
}

func newWindowFixture(t *testing.T) windowFixture {
	p := newProtocol(Config{SegmentSize: 1024, Logger: slog.New(slog.DiscardHandler)}, rand.NewPCG(1, 1), &intake{}, 1)
	p.updateFlowControl()
	return windowFixture{p, t}
}

func (f windowFixture) addRecord(byteCount int, priority Priority) (sequence uint64) {
	f.intake.pollDemand(f.computeIntakeLimits(), f.now)
	ticket, _, err := f.intake.addRecord(make([]byte, byteCount), priority, f.now)
	require.NoError(f.t, err)
	return ticket.Sequence
}

func (f windowFixture) cutSequences() (sequences []uint64) {
	for _, batch := range f.cutWaitingBatches(1) {
		sequences = append(sequences, batch.ID.Sequence)
	}
	return sequences
}

func (f windowFixture) fillWindow() {
	f.addRecord(f.flow.window.GetSize(), PriorityBulk)
	require.Len(f.t, f.cutSequences(), 1)
}

func TestUrgentRecordBypassesFullWindow(t *testing.T) {
	for _, priority := range []Priority{PriorityLimited, PriorityUrgent} {
		f := newWindowFixture(t)
		f.fillWindow()
		f.addRecord(1, PriorityBulk)
		require.Equal(t, []uint64{f.addRecord(1, priority)}, f.cutSequences())
	}
}

func TestRecordsShareBatchWithoutBacklog(t *testing.T) {
	f := newWindowFixture(t)
	sequence := f.addRecord(1, PriorityBulk)
	require.Equal(t, sequence, f.addRecord(1, PriorityUrgent))
	batches, _, _ := f.intake.takeBatches(0, f.now)
	require.Len(t, batches, 1, "a window that has filled since does not hold the urgent record")
}

func TestFloodOfLimitedRecordsWaitsForWindow(t *testing.T) {
	const recordBytes = 1 << 10
	f := newWindowFixture(t)
	f.fillWindow()
	for range 2 * f.flow.window.GetSize() / recordBytes {
		f.addRecord(recordBytes, PriorityLimited)
		f.cutSequences()
	}
	require.Equal(t, f.flow.window.GetSize()/2, f.measureFlight().urgentBytes)
	require.Equal(t, []uint64{f.addRecord(1, PriorityUrgent)}, f.cutSequences())
}

func TestOvertakenBatchTakesNoFurtherRecord(t *testing.T) {
	f := newWindowFixture(t)
	f.fillWindow()
	f.addRecord(1, PriorityBulk)
	urgentSequence := f.addRecord(1, PriorityUrgent)
	f.cutSequences()
	require.Greater(t, f.addRecord(1, PriorityBulk), urgentSequence, "a proof of the urgent batch may be older than this record")
}

func TestOvertakenSequenceOfProcessCopyChangesIncarnation(t *testing.T) {
	f := newWindowFixture(t)
	f.fillWindow()
	foreign := logformat.Batch{ID: logformat.BatchID{Incarnation: f.incarnation, Sequence: f.addRecord(1, PriorityBulk)}, Payload: []byte("other")}
	f.addRecord(1, PriorityUrgent)
	require.Len(t, f.cutSequences(), 1)
	require.False(t, f.checkOwnership(foreign, &pooledBatch{Batch: foreign}))
	require.NotEqual(t, foreign.ID.Incarnation, f.incarnation)
}

func TestQueueDelayDoesNotPostponeHedgeOfBlockingDownload(t *testing.T) {
	f := newWindowFixture(t)
	s := f.getSlot(1)
	f.markOccupied(s, 0)
	s.fetches.observeRequest(f.now)
	idleFetchTime := f.computeFetchTime(s)
	f.flow.own.Update(time.Second, f.now)
	require.Equal(t, idleFetchTime, f.computeFetchTime(s), "the delay may stem from lost downloads")
}

func TestBacklogIsWriteStallUnlessTheGroupIsCongested(t *testing.T) {
	for _, isGroupCongested := range []bool{false, true} {
		f := newWindowFixture(t)
		f.fillWindow()
		f.now += 3 * time.Second
		f.flow.own.Update(time.Second, f.now)
		if isGroupCongested {
			f.flow.shared.Update(time.Second, f.now)
		}
		f.addRecord(1, PriorityUrgent)
		f.observeCommit(&slot{entry: &logformat.Entry{Batches: f.cutWaitingBatches(2)}})
		require.Equal(t, isGroupCongested, f.writes.waitingSince == f.now, "the bulk batch has waited since %v", f.writes.waitingSince)
	}
}
