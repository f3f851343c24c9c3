package mvcc

import (
	"bytes"
	"maps"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"pgregory.net/rapid"
)

// keyGenerator covers the bytes that escaping and termination treat specially.
var keyGenerator = rapid.SliceOfN(rapid.SampledFrom([]byte{0x00, 0x01, 0x02, 'a', 0xFF}), 1, 3)

func drawRange(t *rapid.T) (key, end []byte) {
	end = rapid.OneOf(rapid.Just([]byte(nil)), keyGenerator, rapid.Just([]byte{0})).Draw(t, "end")
	return keyGenerator.Draw(t, "key"), end
}

// storeMachine drives a store and the model with the same operations.
type storeMachine struct {
	options    Options
	fileSystem *vfs.MemFS
	store      *Store
	expected   *model
	// undurable holds the commits that a crash may reopen at, oldest first.
	undurable []*model
	// mirror receives the same writes with production limits and no restarts.
	mirror        []func(*Batch)
	mirrorCommits map[*model]int
	oldView       *View
	oldExpected   *model
}

func (m *storeMachine) openStore(t *rapid.T) {
	limits := deterministicLimits
	limits.spillBytes = rapid.SampledFrom([]int{200, 16 << 10}).Draw(t, "spillBytes")
	limits.pacingBytes = rapid.SampledFrom([]int64{128 << 10, 2000}).Draw(t, "pacingBytes")
	m.options.FS = m.fileSystem
	m.options.CacheSize = rapid.SampledFrom([]int64{4 << 10, 1 << 20}).Draw(t, "cacheSize")
	var err error
	m.store, err = openWithLimits(m.options, &limits)
	require.NoError(t, err)
}

func (m *storeMachine) closeStore(t require.TestingT) {
	if m.oldView != nil {
		m.oldView.Close()
		m.oldView = nil
	}
	require.NoError(t, m.store.Close())
}

func (m *storeMachine) applyOperation(t *rapid.T, batch *Batch) {
	expected, withValues := m.expected, rapid.Bool().Draw(t, "withValues")
	switch operation := rapid.IntRange(0, 24).Draw(t, "operation"); {
	case operation >= 23:
		m.advanceDeletions(t, batch)
	case operation >= 20:
		m.deferDeletion(t, batch)
	case operation < 12:
		key, lease := keyGenerator.Draw(t, "key"), rapid.Int64Range(-1, 1).Draw(t, "lease")
		value := bytes.Repeat([]byte{byte('a' + len(expected.events)%26)}, rapid.SampledFrom([]int{0, 3, 100}).Draw(t, "size"))
		previous, err := batch.Put(key, value, lease, withValues)
		require.NoError(t, err)
		require.Equal(t, formatKeyValue(expected.putKey(key, value, lease), !withValues), formatKeyValue(previous, false))
		m.mirror = append(m.mirror, func(b *Batch) { _, _ = b.Put(key, value, lease, false) })
	case operation < 14:
		key, end := drawRange(t)
		var deleted []*mvccpb.KeyValue
		count, err := batch.DeleteRange(key, end, withValues, func(keyValue *mvccpb.KeyValue) { deleted = append(deleted, keyValue) })
		require.NoError(t, err)
		require.Len(t, deleted, int(count))
		require.Equal(t, formatKeyValues(expected.deleteRange(key, end), !withValues), formatKeyValues(deleted, false))
		m.mirror = append(m.mirror, func(b *Batch) { _, _ = b.DeleteRange(key, end, false, nil) })
	case operation < 16:
		checkReader(t, batch, expected)
	case operation < 18:
		key := keyGenerator.Draw(t, "key")
		write := func(b *Batch) { b.DeleteMetadata(key) }
		if delete(expected.metadata, string(key)); withValues {
			value := rapid.StringN(0, 80, -1).Draw(t, "value")
			expected.metadata[string(key)] = value
			write = func(b *Batch) { b.SetMetadata(key, []byte(value)) }
		}
		write(batch)
		m.mirror = append(m.mirror, write)
	case operation == 18 && !expected.inTransaction:
		revision := rapid.Int64Range(expected.compactedRevision, expected.revision+1).Draw(t, "compactRevision")
		switch err := batch.Compact(revision); {
		case revision == expected.compactedRevision:
			require.ErrorIs(t, err, ErrCompacted)
		case revision > expected.revision:
			require.ErrorIs(t, err, ErrFutureRevision)
		default:
			require.NoError(t, err)
			expected.compactedRevision = revision
			m.mirror = append(m.mirror, func(b *Batch) { _ = b.Compact(revision) })
		}
	}
}

func (m *storeMachine) deferDeletion(t *rapid.T, batch *Batch) {
	key, end := drawRange(t)
	if rapid.Bool().Draw(t, "coversOwnTransaction") {
		count, err := batch.DeleteRangeDeferred(key, end, 1)
		require.NoError(t, err)
		require.EqualValues(t, m.expected.deferDeletion(key, end, 1), count)
		m.mirror = append(m.mirror, func(b *Batch) { _, _ = b.DeleteRangeDeferred(key, end, 1) })
		return
	}
	minCount, mayDecline := rapid.IntRange(1, 3).Draw(t, "minCount"), m.expected.inTransaction || len(m.expected.deferred) >= maxPendingDeletions
	count, err := batch.DeleteRangeDeferredV2(key, end, int64(minCount))
	require.NoError(t, err)
	if count > 0 || !mayDecline {
		require.EqualValues(t, m.expected.deferDeletion(key, end, minCount), count)
	}
	m.mirror = append(m.mirror, func(b *Batch) { _, _ = b.DeleteRangeDeferredV2(key, end, int64(minCount)) })
}

func (m *storeMachine) advanceDeletions(t *rapid.T, batch *Batch) {
	keyLimit := rapid.SampledFrom([]int{1, 2, 50}).Draw(t, "keyLimit")
	var deleted []*mvccpb.KeyValue
	require.NoError(t, batch.AdvanceDeletions(keyLimit, func(keyValue *mvccpb.KeyValue) error {
		deleted = append(deleted, keyValue)
		return nil
	}))
	require.Equal(t, formatKeyValues(m.expected.advanceDeletions(keyLimit), true), formatKeyValues(deleted, false))
	require.Equal(t, len(m.expected.deferred) > 0, batch.HasPendingDeletions())
	m.mirror = append(m.mirror, func(b *Batch) { _ = b.AdvanceDeletions(keyLimit, ignoreKey) })
}

func ignoreKey(*mvccpb.KeyValue) error { return nil }

func (m *storeMachine) endTransaction(t *rapid.T, batch *Batch) {
	require.Equal(t, m.expected.revision, batch.EndTransaction())
	m.expected.inTransaction = false
	m.mirror = append(m.mirror, func(b *Batch) { b.EndTransaction() })
}

func (m *storeMachine) writeBatch(t *rapid.T) {
	batch, err := m.store.NewBatch()
	require.NoError(t, err)
	defer batch.Close()
	committed := m.expected
	m.expected = committed.clone()
	for range rapid.IntRange(1, 30).Draw(t, "operationCount") {
		if m.applyOperation(t, batch); rapid.IntRange(0, 2).Draw(t, "endTransaction") > 0 {
			m.endTransaction(t, batch)
		}
	}
	m.endTransaction(t, batch)
	m.checkView(t, committed)
	events, err := batch.Commit()
	require.NoError(t, err)
	m.undurable = append(m.undurable, m.expected)
	m.mirrorCommits[m.expected] = len(m.mirror)

	remaining := m.expected.events[len(committed.events):]
	for _, event := range events {
		if event.RangeEnd != nil {
			remaining = m.checkRangeEvent(t, event, remaining)
			continue
		}
		expected := remaining[0]
		previous, err := m.store.ReadPrevious(event)
		if err != nil {
			require.ErrorIs(t, err, ErrCompacted)
			require.Less(t, expected.Kv.ModRevision, m.expected.compactedRevision)
			previous = expected.PrevKv
		}
		require.Equal(t, formatEvent(expected.Type, expected.Kv, expected.PrevKv), formatEvent(event.Type, event.Kv, previous))
		remaining = remaining[1:]
	}
	require.Empty(t, remaining)
}

// checkRangeEvent requires event to stand for a prefix of expected, and returns the rest.
func (m *storeMachine) checkRangeEvent(t *rapid.T, event Event, expected []*mvccpb.Event) []*mvccpb.Event {
	count := len(m.expected.listKeysBefore(event.Kv.Key, event.RangeEnd, len(m.expected.events)-len(expected)))
	var query Query
	query.Key, query.End = drawRange(t)
	var expectedLines, actualLines []string
	for _, deleted := range expected[:count] {
		if isSelected(deleted.Kv.Key, query.Key, query.End) {
			expectedLines = append(expectedLines, formatEvent(deleted.Type, deleted.Kv, deleted.PrevKv))
		}
	}
	err := m.store.ScanDeletedKeys(event, query, func(previous *mvccpb.KeyValue) bool {
		tombstone := &mvccpb.KeyValue{Key: previous.Key, ModRevision: event.Kv.ModRevision}
		if previous.Version == 0 {
			previous = nil
		}
		actualLines = append(actualLines, formatEvent(event.Type, tombstone, previous))
		return true
	})
	if err != nil {
		require.ErrorIs(t, err, ErrCompacted)
		require.Less(t, event.Kv.ModRevision, m.expected.compactedRevision)
	} else {
		require.Equal(t, expectedLines, actualLines)
	}
	return expected[count:]
}

// checkHash compares HashKV with that of a store that deleted each key at once.
func (m *storeMachine) checkHash(t *rapid.T) {
	eager, err := Open(Options{Directory: "eager", FS: vfs.NewMem(), Deterministic: true})
	require.NoError(t, err)
	defer eager.Close()
	commitBatch(t, eager, func(batch *Batch) {
		for _, event := range m.expected.events {
			if event.Kv.ModRevision > batch.Stats().Revision {
				batch.EndTransaction()
			}
			if event.Type == mvccpb.Event_PUT {
				_, err = batch.Put(event.Kv.Key, event.Kv.Value, event.Kv.Lease, false)
			} else {
				_, err = batch.DeleteRange(event.Kv.Key, nil, false, nil)
			}
			require.NoError(t, err)
		}
		if m.expected.compactedRevision >= 0 {
			require.NoError(t, batch.Compact(m.expected.compactedRevision))
		}
	})
	revision := rapid.Int64Range(max(m.expected.compactedRevision, 1), m.expected.revision).Draw(t, "hashRevision")
	var hashes [2]uint32
	for index, store := range []*Store{eager, m.store} {
		view, err := store.NewView()
		require.NoError(t, err)
		hashes[index], err = view.HashKV(t.Context(), revision)
		view.Close()
		require.NoError(t, err)
	}
	require.Equal(t, hashes[0], hashes[1])
}

// crashStore crashes, possibly with spilled rows of an open batch on disk.
func (m *storeMachine) crashStore(t *rapid.T) {
	batch, err := m.store.NewBatch()
	require.NoError(t, err)
	defer batch.Close()
	m.expected = m.expected.clone()
	for range rapid.IntRange(0, 10).Draw(t, "operationCount") {
		m.applyOperation(t, batch)
	}
	if rapid.Bool().Draw(t, "flush") {
		m.flushStore(t)
	}
	m.fileSystem = m.fileSystem.CrashClone(vfs.CrashCloneCfg{})
	_, err = batch.Commit()
	require.NoError(t, err)
	m.closeStore(t)
	m.openStore(t)

	digest := computeDigest(t, m.store)
	index := slices.IndexFunc(m.undurable, func(candidate *model) bool {
		return candidate.computeStats() == m.store.Stats() && m.computeMirrorDigest(t, candidate) == digest
	})
	require.NotEqual(t, -1, index, "the store reopened between two commits or lost a flushed one")
	m.expected, m.undurable = m.undurable[index], m.undurable[index:index+1]
	m.mirror = m.mirror[:m.mirrorCommits[m.expected]]
}

// computeMirrorDigest repeats the writes up to a commit in one batch of a fresh store.
func (m *storeMachine) computeMirrorDigest(t *rapid.T, commit *model) uint64 {
	store, err := openWithLimits(Options{Directory: "mirror", FS: vfs.NewMem(), CacheSize: 1 << 20, Deterministic: true}, &productionLimits)
	require.NoError(t, err)
	defer store.Close()
	commitBatch(t, store, func(batch *Batch) {
		for _, write := range m.mirror[:m.mirrorCommits[commit]] {
			write(batch)
		}
	})
	return computeDigest(t, store)
}

func (m *storeMachine) flushStore(t *rapid.T) {
	require.NoError(t, m.store.Flush())
	m.undurable = m.undurable[len(m.undurable)-1:]
}

func (m *storeMachine) reopenStore(t *rapid.T) {
	m.closeStore(t)
	m.undurable = m.undurable[len(m.undurable)-1:]
	m.openStore(t)
}

func (m *storeMachine) checkCheckpoint(t *rapid.T) {
	require.NoError(t, m.fileSystem.RemoveAll("checkpoint"))
	require.NoError(t, m.store.Checkpoint("checkpoint"))
	checkpoint, err := Open(Options{Directory: "checkpoint", FS: m.fileSystem, Deterministic: true, ReadOnly: true})
	require.NoError(t, err)
	require.Equal(t, m.computeMirrorDigest(t, m.expected), computeDigest(t, checkpoint))
	require.NoError(t, checkpoint.Close())
}

func (m *storeMachine) replaceOldView(t *rapid.T) {
	if m.oldView != nil {
		m.oldView.Close()
	}
	var err error
	m.oldView, err = m.store.NewView()
	require.NoError(t, err)
	m.oldExpected = m.expected
}

func (m *storeMachine) checkView(t *rapid.T, expected *model) {
	view, err := m.store.NewView()
	require.NoError(t, err)
	defer view.Close()
	checkReader(t, view, expected)
}

func (m *storeMachine) checkStore(t *rapid.T) {
	for range 3 {
		m.checkView(t, m.expected)
		checkEvents(t, m.store, m.expected)
	}
	if m.oldView != nil {
		checkReader(t, m.oldView, m.oldExpected)
	}
}

func checkReader(t *rapid.T, actual Reader, expected *model) {
	require.Equal(t, expected.computeStats(), actual.Stats())
	query := Query{KeysOnly: rapid.Bool().Draw(t, "keysOnly")}
	query.Key, query.End = drawRange(t)

	found, err := actual.Get(query.Key, query.KeysOnly)
	require.NoError(t, err)
	require.Equal(t, formatKeyValue(expected.getKey(query.Key, expected.revision), query.KeysOnly), formatKeyValue(found, false))
	checkMetadata(t, actual, expected, query.Key)

	revision := expected.revision
	if rapid.Bool().Draw(t, "hasRevision") {
		revision = rapid.Int64Range(max(expected.compactedRevision-1, 1), expected.revision+1).Draw(t, "revision")
		query.Revision = revision
	}
	limit := rapid.IntRange(0, 3).Draw(t, "limit")
	result, rangeErr := readPage(actual, query, int64(limit))
	count, countErr := actual.Count(query)
	var expectedErr error
	if revision < expected.compactedRevision {
		expectedErr = ErrCompacted
	} else if revision > expected.revision {
		expectedErr = ErrFutureRevision
	}
	require.Equal(t, []error{expectedErr, expectedErr, expectedErr}, []error{rangeErr, countErr, actual.CheckRevision(query.Revision)})
	if expectedErr != nil {
		return
	}
	keyValues := expected.listKeys(query.Key, query.End, revision)
	require.EqualValues(t, len(keyValues), count)
	require.Equal(t, count, result.count)
	if limit > 0 {
		keyValues = keyValues[:min(limit, len(keyValues))]
	}
	require.Equal(t, formatKeyValues(keyValues, query.KeysOnly), formatKeyValues(result.keyValues, false))
}

func checkMetadata(t *rapid.T, actual Reader, expected *model, key []byte) {
	value, found, err := actual.GetMetadata(key)
	require.NoError(t, err)
	expectedValue, expectedFound := expected.metadata[string(key)]
	require.Equal(t, expectedFound, found)
	require.Equal(t, expectedValue, string(value))

	records := map[string]string{}
	collect := func(key, value []byte) bool {
		records[string(key)] = string(value)
		return true
	}
	require.NoError(t, actual.ScanMetadata(nil, key, collect))
	below := maps.Clone(expected.metadata)
	maps.DeleteFunc(below, func(candidate, _ string) bool { return candidate >= string(key) })
	require.Equal(t, below, records)
	require.NoError(t, actual.ScanMetadata(key, nil, collect))
	require.Equal(t, expected.metadata, records)
}

func checkEvents(t *rapid.T, store *Store, expected *model) {
	query := EventQuery{
		FromRevision: rapid.Int64Range(max(expected.compactedRevision-1, 1), expected.revision+1).Draw(t, "from"),
		ToRevision:   rapid.Int64Range(max(expected.compactedRevision, 1), expected.revision).Draw(t, "to"),
		ByteLimit:    rapid.SampledFrom([]int{0, 1, 500}).Draw(t, "byteLimit"),
		WithPrevious: rapid.Bool().Draw(t, "withPrevious"),
	}
	query.Key, query.End = drawRange(t)
	if query.FromRevision < expected.compactedRevision {
		_, err := store.ReadEvents(query)
		require.ErrorIs(t, err, ErrCompacted)
		return
	}
	var expectedLines, actualLines []string
	for _, event := range expected.events {
		revision, previous := event.Kv.ModRevision, event.PrevKv
		if !query.WithPrevious || revision == expected.compactedRevision {
			previous = nil
		}
		if revision >= query.FromRevision && revision <= query.ToRevision && isSelected(event.Kv.Key, query.Key, query.End) {
			expectedLines = append(expectedLines, formatEvent(event.Type, event.Kv, previous))
		}
	}
	require.Equal(t, expectedLines, readSplitEvents(t, store, query))
	if store.IsKnownUnchanged(query.Key, query.End, query.FromRevision, query.ToRevision) {
		require.Empty(t, expectedLines)
	}
	for query.FromRevision <= query.ToRevision {
		result, err := store.ReadEvents(query)
		require.NoError(t, err)
		require.Greater(t, result.NextRevision, query.FromRevision)
		for _, event := range result.Events {
			actualLines = append(actualLines, formatEvent(event.Type, event.Kv, event.PrevKv))
			if query.ByteLimit == 1 {
				require.Equal(t, result.Events[0].Kv.ModRevision, event.Kv.ModRevision)
			}
		}
		query.FromRevision = result.NextRevision
	}
	require.Equal(t, expectedLines, actualLines)
}

func TestStoreMatchesModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := &storeMachine{
			options:    Options{Directory: "store", Deterministic: rapid.Bool().Draw(t, "deterministic")},
			fileSystem: vfs.NewCrashableMem(), expected: newModel(), mirrorCommits: map[*model]int{},
		}
		m.undurable = []*model{m.expected}
		m.openStore(t)
		defer func() {
			if !t.Failed() {
				m.closeStore(t)
			}
		}()
		t.Repeat(map[string]func(*rapid.T){
			"": m.checkStore, "batch1": m.writeBatch, "batch2": m.writeBatch, "batch3": m.writeBatch, "batch4": m.writeBatch,
			"crash": m.crashStore, "flush": m.flushStore, "reopen": m.reopenStore,
			"checkpoint": m.checkCheckpoint, "view": m.replaceOldView, "hash": m.checkHash,
		})
	})
}

func commitBatch(t require.TestingT, store *Store, write func(*Batch)) []Event {
	batch, err := store.NewBatch()
	require.NoError(t, err)
	defer batch.Close()
	write(batch)
	events, err := batch.Commit()
	require.NoError(t, err)
	return events
}

func computeDigest(t require.TestingT, store *Store) uint64 {
	view, err := store.NewView()
	require.NoError(t, err)
	defer view.Close()
	digest, err := view.computeDigest()
	require.NoError(t, err)
	return digest
}
