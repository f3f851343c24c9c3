package replica

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/command"
)

// The sizes are those of decompressed payloads, plus estimateTxnBytes. Decoded commands take about as much
// if they have large values, and 30 times as much if they are all tiny.
const (
	// targetApplyBytes is the size beyond which one call of Apply takes no further entry.
	targetApplyBytes = 2 << 20
	// maxResidentEntryBytes is the size beyond which the batches of one entry are decoded one at a time.
	maxResidentEntryBytes = 16 << 20
	// defaultMemoryBytes is the default of Config.ApplyMemoryBytes.
	defaultMemoryBytes = 256 << 20
	// The events of one call of Apply, and the prefetched batches, each take a part of that.
	eventMemoryDivisor    = 4
	prefetchMemoryDivisor = 8
	// entryPrefetchConcurrency is for each delivery. With a task for each batch, apply waited behind hundreds for a processor.
	entryPrefetchConcurrency = 2
	// The lookups for prefetchGroupBytes of a replay share an iterator, whose tables take longer to open than to search.
	prefetchGroupBytes = 512 << 10
)

// DecodeEntry turns a log entry into the input of the state machine.
func DecodeEntry(entry logformat.Entry) (state.Entry, error) {
	return convertEntry(entry, decodeBatch)
}

func getDecodedBytes(entry logformat.Entry) (size int64) {
	for _, batch := range entry.Batches {
		size += batch.GetDecodedBytes()
	}
	return size
}

// estimateTxnBytes returns the memory that the transactions among commands take beyond their encoded size.
func estimateTxnBytes(commands []command.Command) (size int64) {
	for index := range commands {
		if txn := commands[index].Txn; txn != nil {
			size += command.EstimateOperationBytes(command.CountOperations(txn))
		}
	}
	return size
}

// convertEntry asks for the results of the batches that this member cut.
func convertEntry(entry logformat.Entry, decode func(logformat.Batch) ([]command.Command, error)) (state.Entry, error) {
	converted := state.Entry{Position: entry.Position, Timestamp: entry.Timestamp, Batches: make([]state.Batch, 0, len(entry.Batches))}
	converted.PendingCount = entry.Position - 1 - entry.GetProvenPosition()
	var residentBytes int64
	for _, batch := range entry.Batches {
		if len(batch.Payload) == 0 {
			continue // A barrier token.
		}
		commands, err := decode(batch)
		if err != nil {
			return state.Entry{}, fmt.Errorf("log object %s cannot be decoded (it may need a newer release): %w", logformat.FormatName(entry.Position), err)
		}
		converted.Batches = append(converted.Batches, state.Batch{
			Incarnation: batch.ID.Incarnation, Sequence: batch.ID.Sequence, ExpiresAt: batch.ExpiresAt,
			Commands: commands, NeedsResults: batch.IsOwn,
		})
		// Apply cannot stop within an entry, so every batch has been decoded once before it starts.
		// Recovery looks for checkpoint commands afterwards.
		if residentBytes += batch.GetDecodedBytes() + estimateTxnBytes(commands); residentBytes > maxResidentEntryBytes && !slices.ContainsFunc(commands, isCheckpoint) {
			added := &converted.Batches[len(converted.Batches)-1]
			added.Commands, added.LoadCommands = nil, func() ([]command.Command, error) { return decodeBatch(batch) }
		}
	}
	return converted, nil
}

func isCheckpoint(c command.Command) bool { return c.Checkpoint != nil }

func decodeBatch(batch logformat.Batch) ([]command.Command, error) {
	records, err := batch.DecodeRecords()
	if err != nil {
		return nil, err
	}
	commands := make([]command.Command, len(records))
	for index, record := range records {
		if commands[index], err = command.Decode(record); err != nil {
			return nil, fmt.Errorf("command %d of batch %x/%d: %w", index, batch.ID.Incarnation, batch.ID.Sequence, err)
		}
	}
	return commands, nil
}

type prefetchedBatch struct {
	receivedAt   time.Duration
	payload      []byte
	decodedBytes int64
	decode       func() ([]command.Command, error)
}

// batchDecoder decodes batches and warms the caches for them in parallel,
// during the PUT that commits them, which keeps that work off the apply task.
type batchDecoder struct {
	scheduler scheduler.Scheduler
	machine   *state.Machine
	tasks     *scheduler.Group

	mutex   sync.Mutex
	batches map[logformat.BatchID]prefetchedBatch
	// decodedBytes is the size of batches. A batch that would take it above maxBytes is not prefetched.
	decodedBytes, maxBytes int64
}

func newBatchDecoder(s scheduler.Scheduler, machine *state.Machine, maxBytes int64) *batchDecoder {
	tasks, _ := scheduler.NewGroup(context.Background(), s)
	return &batchDecoder{scheduler: s, machine: machine, tasks: tasks, maxBytes: maxBytes, batches: map[logformat.BatchID]prefetchedBatch{}}
}

func (d *batchDecoder) prefetch(batch logformat.Batch) {
	if admitted, isAdmitted := d.admitBatch(batch); isAdmitted {
		d.tasks.Go(func() error {
			d.warmCaches(admitted)
			return nil
		})
	}
}

// admittedBatch is the input of warmCaches.
type admittedBatch struct {
	id     logformat.BatchID
	isOwn  bool
	decode func() ([]command.Command, error)
}

// admitBatch fails if there is no memory for batch.
func (d *batchDecoder) admitBatch(batch logformat.Batch) (admitted admittedBatch, isAdmitted bool) {
	decode := sync.OnceValues(func() ([]command.Command, error) { return decodeBatch(batch) })
	isAdmitted = d.admit(batch.ID, prefetchedBatch{receivedAt: d.scheduler.Now(), payload: batch.Payload, decodedBytes: batch.GetDecodedBytes(), decode: decode})
	return admittedBatch{batch.ID, batch.IsOwn, decode}, isAdmitted
}

// warmCaches decodes batches, and loads what their commands will read.
func (d *batchDecoder) warmCaches(batches ...admittedBatch) {
	scheduler.GrowStack()
	commandLists := make([][]command.Command, len(batches))
	for index, batch := range batches {
		// An error matters only if the batch commits, and take reports it then.
		if commands, err := batch.decode(); err == nil && d.admitTxnBytes(batch.id, estimateTxnBytes(commands)) {
			commandLists[index] = commands
		}
	}
	d.machine.Prefetch(commandLists...)
	for index, batch := range batches {
		d.machine.PrefetchValues(commandLists[index], batch.isOwn)
	}
}

// prefetchEntries prefetches the batches that no peer has sent, as in a replay, whose caches are cold.
func (d *batchDecoder) prefetchEntries(entries []logformat.Entry) {
	var groups [][]admittedBatch
	groupBytes := int64(prefetchGroupBytes)
	for _, entry := range entries {
		for _, batch := range entry.Batches {
			if len(batch.Payload) == 0 || d.isPrefetched(batch.ID) {
				continue
			}
			admitted, isAdmitted := d.admitBatch(batch)
			if !isAdmitted {
				continue
			}
			if groupBytes >= prefetchGroupBytes {
				groups, groupBytes = append(groups, nil), 0
			}
			groups[len(groups)-1], groupBytes = append(groups[len(groups)-1], admitted), groupBytes+batch.GetDecodedBytes()
		}
	}
	if len(groups) > 0 {
		d.tasks.Go(func() error {
			return scheduler.ForEach(context.Background(), d.scheduler, len(groups), entryPrefetchConcurrency, func(_ context.Context, index int) error {
				d.warmCaches(groups[index]...)
				return nil
			})
		})
	}
}

func (d *batchDecoder) isPrefetched(id logformat.BatchID) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	_, found := d.batches[id]
	return found
}

func (d *batchDecoder) admit(id logformat.BatchID, batch prefetchedBatch) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	total := d.decodedBytes + batch.decodedBytes - d.batches[id].decodedBytes
	if total > d.maxBytes {
		return false
	}
	d.batches[id], d.decodedBytes = batch, total
	return true
}

// admitTxnBytes adds size to a prefetched batch, or drops its commands. Its ID stays, so that it is not prefetched again.
func (d *batchDecoder) admitTxnBytes(id logformat.BatchID, size int64) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	batch, found := d.batches[id]
	if !found {
		return true // Apply has taken it.
	}
	if d.decodedBytes+size > d.maxBytes {
		d.batches[id], d.decodedBytes = prefetchedBatch{receivedAt: batch.receivedAt}, d.decodedBytes-batch.decodedBytes
		return false
	}
	batch.decodedBytes += size
	d.batches[id], d.decodedBytes = batch, d.decodedBytes+size
	return true
}

// take returns the commands of a committed batch.
func (d *batchDecoder) take(batch logformat.Batch) ([]command.Command, error) {
	d.mutex.Lock()
	prefetched, isPrefetched := d.batches[batch.ID]
	delete(d.batches, batch.ID)
	d.decodedBytes -= prefetched.decodedBytes
	d.mutex.Unlock()
	// The ID alone proves nothing, because a process that was restored from a memory snapshot reuses IDs.
	if isPrefetched && bytes.Equal(prefetched.payload, batch.Payload) {
		return prefetched.decode()
	}
	return decodeBatch(batch)
}

// evictBefore drops batches that never committed.
func (d *batchDecoder) evictBefore(deadline time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	maps.DeleteFunc(d.batches, func(_ logformat.BatchID, batch prefetchedBatch) bool {
		if batch.receivedAt >= deadline {
			return false
		}
		d.decodedBytes -= batch.decodedBytes
		return true
	})
}

// wait returns once no prefetch uses the machine.
func (d *batchDecoder) wait() {
	_ = d.tasks.Wait() // The tasks return no error.
}
