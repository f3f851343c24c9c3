package faults

import (
	"context"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/nilvane/tailrace/client"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

const (
	valuePrefix = "/values/"
	// valueKeyCount values of largeValueSize exceed the 64 MiB below which a member does not serve during its download.
	valueKeyCount     = 10_000
	largeValueSize    = 8 << 10
	hotValueKeyCount  = 64
	valueBatchSize    = 100
	valueWriterCount  = 16
	valueReaderCount  = 32
	resumedWatchCount = 500
)

func formatValueKey(index int) string { return fmt.Sprintf("%s%05d", valuePrefix, index) }

func drawValue(size int) string {
	value := make([]byte, size)
	for index := range value {
		value[index] = byte(rand.Uint32())
	}
	return string(value)
}

func drawValueIndex() int { return rand.N(drawElement([]int{hotValueKeyCount, valueKeyCount})) }

// convertValueVersion gives a key of another workload the index 0, where it matches no version.
func convertValueVersion(keyValue *mvccpb.KeyValue) valueVersion {
	index, _ := strconv.Atoi(strings.TrimPrefix(string(keyValue.Key), valuePrefix))
	return valueVersion{index: index, revision: keyValue.ModRevision, checksum: crc32.ChecksumIEEE(keyValue.Value), isDeleted: keyValue.Version == 0}
}

// valueWorkload reads and changes values that a wiped member must fetch from a checkpoint. The recorder's own keys are too few and too new for that.
type valueWorkload struct {
	t        *testing.T
	recorder *Recorder
	tasks    *taskGroup
	// values is empty at a deleted index. Only the writer of an index uses its element.
	values []string

	mutex               sync.Mutex
	history             valueHistory
	readCountsBySession map[string]int
	// abandonedWrites maps the index of a key to the repetition of its write with an unknown outcome.
	abandonedWrites sync.Map
}

func preloadValues(t *testing.T, etcd *clientv3.Client) *valueWorkload {
	w := &valueWorkload{t: t, tasks: newTaskGroup(), readCountsBySession: map[string]int{}}
	for first := 0; first < valueKeyCount; first += valueBatchSize {
		var puts []clientv3.Op
		for index := first; index < first+valueBatchSize; index++ {
			w.values = append(w.values, drawValue(largeValueSize))
			puts = append(puts, clientv3.OpPut(formatValueKey(index), w.values[index]))
		}
		revision := testassert.RequireOK(etcd.Txn(t.Context()).Then(puts...).Commit())(t).Header.Revision
		for index := first; index < first+valueBatchSize; index++ {
			w.history.versions = append(w.history.versions, []valueVersion{{index: index, revision: revision, checksum: crc32.ChecksumIEEE([]byte(w.values[index]))}})
		}
	}
	return w
}

func (w *valueWorkload) start(recorder *Recorder) {
	w.recorder = recorder
	firstRevision := recorder.highestRevision.Load() + 1
	for writer := range valueWriterCount {
		w.tasks.repeat(retryInterval, func(context.Context) { w.writeValue(drawValueIndex()/valueWriterCount*valueWriterCount + writer) })
	}
	for range valueReaderCount {
		w.tasks.repeat(retryInterval/2, w.readRandomRange)
	}
	drawStartRevision := func() int64 {
		return max(firstRevision, recorder.highestRevision.Load()-rand.Int64N(maxShortWatchDelta))
	}
	for range shortWatchCount {
		w.tasks.repeat(retryInterval, func(ctx context.Context) {
			ctx, cancel := context.WithTimeout(ctx, rand.N(requestTimeout))
			defer cancel()
			w.watchHotKeys(ctx, drawElement(recorder.sessions), drawStartRevision())
		})
	}
	w.tasks.repeat(time.Second, func(ctx context.Context) { w.resumeManyWatches(ctx, drawStartRevision()) })
}

// writeValue repeats one transaction under its request ID until it is acknowledged, even after the workload has stopped.
func (w *valueWorkload) writeValue(index int) {
	if _, isAbandoned := w.abandonedWrites.Load(index); isAbandoned {
		return
	}
	key, oldValue := formatValueKey(index), w.values[index]
	newValue := drawValue(drawElement([]int{100, largeValueSize, largeValueSize, 2 * largeValueSize}))
	comparison, operation := clientv3.Compare(clientv3.Value(key), "=", oldValue), clientv3.OpPut(key, newValue, clientv3.WithPrevKV())
	switch draw := rand.N(20); {
	case oldValue == "":
		comparison = clientv3.Compare(clientv3.Version(key), "=", 0)
	case draw == 0:
		newValue, operation = "", clientv3.OpDelete(key)
	case draw < 4:
		newValue, operation = oldValue, clientv3.OpPut(key, "", clientv3.WithIgnoreValue())
	case draw < 10: // Apply then needs no old value.
		comparison, operation = clientv3.Compare(clientv3.Version(key), ">", 0), clientv3.OpPut(key, newValue)
	}
	requestID := uuid.Must(uuid.NewV7()).String()
	commit := func() bool { return w.commitValue(index, requestID, comparison, operation, newValue) }
	if !commit() {
		w.abandonedWrites.Store(index, commit)
	}
}

// commitValue fails the test unless the write is acknowledged in time.
func (w *valueWorkload) commitValue(index int, requestID string, comparison clientv3.Cmp, operation clientv3.Op, newValue string) (isRecorded bool) {
	key := formatValueKey(index)
	ctx, cancel := context.WithTimeout(client.WithRequestID(w.t.Context(), requestID), waitTimeout)
	defer cancel()
	var response *clientv3.TxnResponse
	err := retryUntilSuccess(ctx, func(ctx context.Context) (err error) {
		response, err = drawElement(w.recorder.sessions).Txn(ctx).If(comparison).Then(operation).Commit()
		return err
	})
	if !assert.NoError(w.t, err, key) || !assert.True(w.t, response.Succeeded, "the comparison of %s at revision %d", key, response.Header.Revision) {
		return false
	}
	w.values[index] = newValue
	w.recorder.observeRevision(response.Header.Revision)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	versions := w.history.versions[index]
	if previous := response.Responses[0].GetResponsePut().GetPrevKv(); previous != nil {
		assert.Equal(w.t, versions[len(versions)-1], convertValueVersion(previous))
	}
	w.history.versions[index] = append(versions, valueVersion{index, response.Header.Revision, crc32.ChecksumIEEE([]byte(newValue)), newValue == ""})
	return true
}

func (w *valueWorkload) readRandomRange(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout/2)
	defer cancel()
	first := drawValueIndex()
	read := valueRead{first: first, end: min(valueKeyCount, first+drawElement([]int{1, 1, 1, 4})), isKeysOnly: rand.N(10) == 0}
	if rand.N(8) == 0 {
		read.revision = max(1, w.recorder.highestRevision.Load()-rand.Int64N(maxReadAge))
	}
	_ = w.readRange(ctx, drawElement(w.recorder.sessions), read, rand.N(3) == 0) // Members may be down.
}

// readRange reads at read.revision, unless that is 0.
func (w *valueWorkload) readRange(ctx context.Context, session *session, read valueRead, isStale bool) error {
	options := []clientv3.OpOption{clientv3.WithRev(read.revision)}
	if read.end > read.first+1 {
		options = append(options, clientv3.WithRange(formatValueKey(read.end)))
	}
	if read.isKeysOnly {
		options = append(options, clientv3.WithKeysOnly())
	}
	if isStale {
		options = append(options, clientv3.WithSerializable())
	} else if read.revision == 0 {
		read.minRevision = w.recorder.highestRevision.Load()
	}
	response, err := session.Get(ctx, formatValueKey(read.first), options...)
	if err != nil {
		return err
	}
	if read.session = session.name; read.revision == 0 {
		read.revision = response.Header.Revision
	}
	for _, keyValue := range response.Kvs {
		read.versions = append(read.versions, convertValueVersion(keyValue))
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.history.reads = append(w.history.reads, read)
	w.readCountsBySession[session.name]++
	return nil
}

func (w *valueWorkload) watchHotKeys(ctx context.Context, session *session, startRevision int64) {
	watch := valueWatch{session: session.name, end: hotValueKeyCount, startRevision: startRevision}
	for response := range session.Watch(ctx, formatValueKey(0), clientv3.WithRange(formatValueKey(watch.end)), clientv3.WithRev(startRevision), clientv3.WithPrevKV()) {
		for _, event := range response.Events {
			if watch.events = append(watch.events, convertValueVersion(event.Kv)); event.PrevKv != nil {
				watch.previous = append(watch.previous, convertValueVersion(event.PrevKv))
			}
		}
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.history.watches = append(w.history.watches, watch)
}

// resumeManyWatches creates watches in the past all at once, as clients do after a restart, and ends them at a progress notification.
func (w *valueWorkload) resumeManyWatches(ctx context.Context, startRevision int64) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	session := drawElement(w.recorder.members)
	stream, err := pb.NewWatchClient(session.ActiveConnection()).Watch(ctx)
	if err != nil {
		return
	}
	watches := map[int64]*valueWatch{}
	for id := int64(1); id <= resumedWatchCount; id++ {
		first := hotValueKeyCount + rand.N(valueKeyCount-hotValueKeyCount-valueBatchSize)
		watches[id] = &valueWatch{session: session.name, first: first, end: first + valueBatchSize, startRevision: startRevision}
		_ = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{ // Recv reports any error.
			WatchId: id, Key: []byte(formatValueKey(first)), RangeEnd: []byte(formatValueKey(first + valueBatchSize)), StartRevision: startRevision,
		}}})
	}
	w.tasks.Go(func() {
		for sleep(ctx, 2*retryInterval) {
			_ = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}})
		}
	})
	for {
		response, err := stream.Recv()
		switch {
		case err != nil || response.Canceled:
			return
		case response.WatchId == clientv3.InvalidWatchID:
			w.mutex.Lock()
			defer w.mutex.Unlock()
			for _, watch := range watches {
				watch.progressRevision = response.Header.Revision
				w.history.watches = append(w.history.watches, *watch)
			}
			return
		}
		for _, event := range response.Events {
			watches[response.WatchId].events = append(watches[response.WatchId].events, convertValueVersion(event.Kv))
		}
	}
}

func (w *valueWorkload) countReads(m *member) int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.readCountsBySession[m.Endpoint()]
}

// checkHistory stops the workload, and reads every key once more.
func (w *valueWorkload) checkHistory() {
	w.tasks.stop()
	ctx, cancel := context.WithTimeout(w.t.Context(), waitTimeout)
	defer cancel()
	var finalReads errgroup.Group
	finalReads.SetLimit(len(w.recorder.members))
	for first := 0; first < valueKeyCount; first += valueBatchSize {
		finalReads.Go(func() error {
			return retryUntilSuccess(ctx, func(ctx context.Context) error {
				return w.readRange(ctx, drawElement(w.recorder.members), valueRead{first: first, end: first + valueBatchSize}, false)
			})
		})
	}
	err := finalReads.Wait()
	// An abandoned write may have applied. Without its outcome, each read of it would count as a wrong value.
	var repetitions sync.WaitGroup
	for _, commit := range w.abandonedWrites.Range {
		repetitions.Go(func() { commit.(func() bool)() })
	}
	repetitions.Wait()
	writeCount, eventCount := -valueKeyCount, 0
	for _, versions := range w.history.versions {
		writeCount += len(versions)
	}
	for _, watch := range w.history.watches {
		eventCount += len(watch.events)
	}
	violations := w.history.listViolations()
	w.t.Logf("large values: %d violations in %d writes, %d reads, %d watches and %d events", len(violations), writeCount, len(w.history.reads), len(w.history.watches), eventCount)
	assert.Empty(w.t, violations[:min(len(violations), 3)])
	assert.Positive(w.t, min(writeCount, eventCount))
	require.NoError(w.t, err, "the final read")
}
