package log

import (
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

type openBatch struct {
	sequence  uint64
	createdAt time.Duration
	records   [][]byte
	byteCount int
}

// intake collects records and barrier requests from concurrent callers until
// the protocol can act on them.
type intake struct {
	mutex        sync.Mutex
	batches      []*openBatch
	byteCount    int
	lastSequence uint64
	// sealedEpoch is the highest barrier epoch that takes no further reads.
	sealedEpoch uint64
	hasReaders  bool
}

// addRecord also reports whether the record is the only one waiting.
func (in *intake) addRecord(record []byte, now time.Duration) (ticket Ticket, isFirst bool, err error) {
	if len(record) > logformat.MaxRecordBytes {
		return Ticket{}, false, fmt.Errorf("record has %d bytes, above the limit of %d", len(record), logformat.MaxRecordBytes)
	}
	in.mutex.Lock()
	defer in.mutex.Unlock()
	if in.byteCount+len(record) > maxIntakeBytes {
		return Ticket{}, false, ErrOverloaded
	}
	isFirst = len(in.batches) == 0
	if isFirst || in.batches[len(in.batches)-1].isFull(now) {
		in.lastSequence++
		in.batches = append(in.batches, &openBatch{sequence: in.lastSequence, createdAt: now})
	}
	batch := in.batches[len(in.batches)-1]
	batch.records = append(batch.records, record)
	batch.byteCount += len(record)
	in.byteCount += len(record)
	return Ticket{Sequence: batch.sequence, Index: len(batch.records) - 1}, isFirst, nil
}

// isFull also closes an old batch, because its records share one deadline.
func (b *openBatch) isFull(now time.Duration) bool {
	return b.byteCount >= targetBatchBytes || now-b.createdAt > RetryPeriod/20
}

// takeBatches removes the oldest batches that are still within RetryPeriod, up to
// targetBatchBytes. One alone would fall behind when positions open more slowly
// than batches close, as they do while the store throttles.
func (in *intake) takeBatches(now time.Duration) (batches []*openBatch) {
	in.mutex.Lock()
	defer in.mutex.Unlock()
	in.dropExpiredBatches(now)
	for byteCount := 0; len(in.batches) > 0 && byteCount < targetBatchBytes; {
		byteCount += in.batches[0].byteCount
		batches = append(batches, in.removeOldestBatch())
	}
	return batches
}

func (in *intake) removeOldestBatch() *openBatch {
	batch := in.batches[0]
	in.batches[0] = nil
	in.batches = in.batches[1:]
	in.byteCount -= batch.byteCount
	return batch
}

// dropExpiredBatches keeps a write that waited out an outage from taking
// effect long after its client gave up.
func (in *intake) dropExpiredBatches(now time.Duration) {
	for len(in.batches) > 0 && now-in.batches[0].createdAt > RetryPeriod {
		in.removeOldestBatch()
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

// getDemand returns whether records are waiting, and the highest requested epoch.
func (in *intake) getDemand(now time.Duration) (hasRecords bool, requestedEpoch uint64) {
	in.mutex.Lock()
	defer in.mutex.Unlock()
	in.dropExpiredBatches(now)
	requestedEpoch = in.sealedEpoch
	if in.hasReaders {
		requestedEpoch++
	}
	return len(in.batches) > 0, requestedEpoch
}
