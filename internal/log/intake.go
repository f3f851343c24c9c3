package log

import (
	"cmp"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/nilvane/tailrace/internal/log/logformat"
)

// targetBatchBytes is the uncompressed size beyond which a batch takes no further record.
const targetBatchBytes = 2 << 20

const (
	// RetryPeriod is how long after its first record a batch is still proposed.
	RetryPeriod = 10 * time.Second
	// maxIntakeBytes bounds the records that wait for a position.
	maxIntakeBytes = 64 << 20
)

// ErrOverloaded reports that too many records are waiting for a position.
var ErrOverloaded = errors.New("too many records are waiting for a log position")

// Ticket locates an appended record: its batch and its index in that batch.
type Ticket struct {
	Sequence uint64
	Index    int
}

// Priority says whether a record waits for congested links. One that does not can overtake earlier records.
type Priority int

const (
	// PriorityBulk waits for the flow.Window.
	PriorityBulk Priority = iota
	// PriorityLimited bypasses the window as long as such records take few bytes, so that a flood of them cannot fill the links.
	PriorityLimited
	// PriorityUrgent always bypasses it. The caller bounds the bytes of these records.
	PriorityUrgent
)

type openBatch struct {
	sequence  uint64
	createdAt time.Duration
	records   [][]byte
	byteCount int
	// isUrgent means that the batch is outside the window. Otherwise it counts there, and waits for it unless hasUrgentRecord.
	isUrgent, hasUrgentRecord bool
	// isSolo means that the batch takes no second record.
	isSolo bool
}

// intakeLimits is what flow control allows as of the last step.
type intakeLimits struct {
	// A bulk batch closes at batchBytes, and one position can take positionBytes of them. Zero selects targetBatchBytes.
	batchBytes, positionBytes int
	// isBulkHeld means that bulk records wait for the window or the links.
	isBulkHeld bool
	// bypassBytes is the size up to which the urgent queue takes records of PriorityLimited.
	bypassBytes int
	// excessBytes are in flight beyond twice the window, as with one very large record. They count as waiting.
	excessBytes int
}

// intake collects records and barrier requests from concurrent callers until
// the protocol can act on them.
type intake struct {
	mutex sync.Mutex
	// urgent records bypass the flow.Window, and bulk records wait for it.
	urgent, bulk batchQueue
	intakeLimits
	lastSequence, highestTakenSequence uint64
	// sealedEpoch is the highest barrier epoch that takes no further reads.
	sealedEpoch uint64
	hasReaders  bool
}

// addRecord also reports whether the record is the only one in its queue.
func (in *intake) addRecord(record []byte, priority Priority, now time.Duration) (ticket Ticket, isFirst bool, err error) {
	if len(record) > logformat.MaxRecordBytes {
		return Ticket{}, false, fmt.Errorf("record has %d bytes, above the limit of %d", len(record), logformat.MaxRecordBytes)
	}
	in.mutex.Lock()
	defer in.mutex.Unlock()
	queue, batchBytes := &in.bulk, cmp.Or(in.batchBytes, targetBatchBytes)
	// Without a backlog all records share one batch, which keeps their order and costs less.
	hasBacklog := in.isBulkHeld || len(queue.batches) > 1 || len(queue.batches) == 1 && in.isClosed(queue.batches[0], batchBytes, now)
	isUrgent := hasBacklog && (priority == PriorityUrgent || priority == PriorityLimited && in.hasBypassRoom())
	if isUrgent {
		queue, batchBytes = &in.urgent, targetBatchBytes
	}
	if queue.byteCount+len(record) > maxIntakeBytes {
		return Ticket{}, false, ErrOverloaded
	}
	isFirst = len(queue.batches) == 0
	isSolo := len(record) >= soloRecordBytes
	if isFirst || isSolo || in.isClosed(queue.batches[len(queue.batches)-1], batchBytes, now) {
		in.lastSequence++
		queue.batches = append(queue.batches, &openBatch{sequence: in.lastSequence, createdAt: now, isUrgent: isUrgent, isSolo: isSolo})
	}
	batch := queue.batches[len(queue.batches)-1]
	batch.records = append(batch.records, record)
	batch.byteCount += len(record)
	batch.hasUrgentRecord = batch.hasUrgentRecord || priority != PriorityBulk && !hasBacklog
	queue.byteCount += len(record)
	return Ticket{Sequence: batch.sequence, Index: len(batch.records) - 1}, isFirst, nil
}

// hasBypassRoom requires in.mutex.
func (in *intake) hasBypassRoom() bool { return in.urgent.byteCount < in.bypassBytes }

// isClosed requires in.mutex. It also closes an old batch, because its records share one
// deadline, and an overtaken one, because the Coverage of a sequence includes all lower ones.
func (in *intake) isClosed(batch *openBatch, batchBytes int, now time.Duration) bool {
	return batch.isSolo || batch.byteCount >= batchBytes || now-batch.createdAt > RetryPeriod/20 || batch.sequence < in.highestTakenSequence
}

// takeBatches removes the oldest batches that are still within RetryPeriod: the urgent ones, and others until they reach maxBulkBytes.
// One alone would fall behind when positions open more slowly than batches close, as they do while the store throttles.
// No batch up to the sequence takenThrough remains.
func (in *intake) takeBatches(maxBulkBytes int, now time.Duration) (batches []*openBatch, bulkBytes int, takenThrough uint64) {
	in.mutex.Lock()
	defer in.mutex.Unlock()
	if in.bulk.hasUrgentRecord() {
		maxBulkBytes = max(maxBulkBytes, 1)
	}
	batches, bulkBytes = in.bulk.moveBatches(nil, maxBulkBytes, now)
	batches, _ = in.urgent.moveBatches(batches, targetBatchBytes, now)
	for _, batch := range batches {
		in.highestTakenSequence = max(in.highestTakenSequence, batch.sequence)
	}
	takenThrough = in.lastSequence
	for _, queue := range []*batchQueue{&in.urgent, &in.bulk} {
		if len(queue.batches) > 0 {
			takenThrough = min(takenThrough, queue.batches[0].sequence-1)
		}
	}
	return batches, bulkBytes, takenThrough
}

// batchQueue holds the batches of one priority, the oldest first. byteCount is their total size.
type batchQueue struct {
	batches   []*openBatch
	byteCount int
}

func (q *batchQueue) hasUrgentRecord() bool {
	return len(q.batches) > 0 && q.batches[0].hasUrgentRecord
}

func (q *batchQueue) moveBatches(destination []*openBatch, maxBytes int, now time.Duration) (extended []*openBatch, byteCount int) {
	q.dropExpiredBatches(now)
	for len(q.batches) > 0 && byteCount < maxBytes {
		byteCount += q.batches[0].byteCount
		destination = append(destination, q.removeOldestBatch())
	}
	return destination, byteCount
}

func (q *batchQueue) removeOldestBatch() *openBatch {
	batch := q.batches[0]
	q.batches[0] = nil
	q.batches = q.batches[1:]
	q.byteCount -= batch.byteCount
	return batch
}

// dropExpiredBatches keeps a write that waited out an outage from taking
// effect long after its client gave up.
func (q *batchQueue) dropExpiredBatches(now time.Duration) {
	for len(q.batches) > 0 && now-q.batches[0].createdAt > RetryPeriod {
		q.removeOldestBatch()
	}
}

// addReader also reports whether the reader is the first of its epoch.
func (in *intake) addReader() (epoch uint64, isFirst bool) {
	in.mutex.Lock()
	defer in.mutex.Unlock()
	isFirst = !in.hasReaders
	in.hasReaders = true
	return in.sealedEpoch + 1, isFirst
}

// sealEpoch returns an epoch such that every read of that or an earlier epoch
// has already arrived. Evidence created after the call is valid for them all.
func (in *intake) sealEpoch() uint64 {
	in.mutex.Lock()
	defer in.mutex.Unlock()
	if in.hasReaders {
		in.sealedEpoch++
		in.hasReaders = false
	}
	return in.sealedEpoch
}

// demand is what waits in the intake. requestedEpoch is the highest barrier epoch.
type demand struct {
	hasUrgentRecords, hasBulkRecords bool
	requestedEpoch                   uint64
}

// pollDemand also sets the limits for further records.
func (in *intake) pollDemand(limits intakeLimits, now time.Duration) demand {
	in.mutex.Lock()
	defer in.mutex.Unlock()
	in.intakeLimits = limits
	in.urgent.dropExpiredBatches(now)
	in.bulk.dropExpiredBatches(now)
	waiting := demand{
		hasUrgentRecords: len(in.urgent.batches) > 0 || in.bulk.hasUrgentRecord(), hasBulkRecords: len(in.bulk.batches) > 0, requestedEpoch: in.sealedEpoch,
	}
	if in.hasReaders {
		waiting.requestedEpoch++
	}
	return waiting
}
