package watch

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"pgregory.net/rapid"

	"github.com/nilvane/tailrace/internal/state/mvcc"
)

var (
	keyGenerator   = rapid.StringMatching(`[a-d]{1,2}`)
	rangeGenerator = rapid.Custom(func(t *rapid.T) keyRange {
		end := rapid.OneOf(rapid.Just(""), rapid.Just(unboundedEnd), keyGenerator).Draw(t, "end")
		return keyRange{start: keyGenerator.Draw(t, "start"), end: end}
	}).Filter(func(keys keyRange) bool { return !keys.isEmpty() })
)

// isKeySelected is the oracle for keyRange.contains.
func isKeySelected(keys keyRange, key string) bool {
	return key == keys.start || keys.end != "" && key > keys.start && (keys.end == "\x00" || key < keys.end)
}

func TestIndexFindsExactlyTheContainingRanges(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		x := newIndex()
		ranges := make(map[*watcher]keyRange)
		var watchers []*watcher
		for id, keys := range rapid.SliceOfN(rangeGenerator, 1, 80).Draw(t, "ranges") {
			w := &watcher{id: int64(id)}
			x.add(w, keys)
			watchers, ranges[w] = append(watchers, w), keys
			if removed := rapid.IntRange(0, 3*len(watchers)).Draw(t, "removed"); removed < len(watchers) {
				x.remove(watchers[removed])
				watchers = slices.Delete(watchers, removed, removed+1)
			}
			var events []entry
			expected, actual := map[int64][]int32{}, map[int64][]int32{}
			for index, key := range rapid.SliceOfN(keyGenerator, 1, 12).Draw(t, "keys") {
				events = append(events, entry{key: key})
				for _, w := range watchers {
					if isKeySelected(ranges[w], key) {
						expected[w.id] = append(expected[w.id], int32(index))
					}
				}
			}
			x.visitMatching(sortByKey(events), func(g *group, matches []keyedEvent) {
				for _, w := range g.watchers {
					for _, match := range matches {
						actual[w.id] = append(actual[w.id], match.index)
					}
					slices.Sort(actual[w.id])
				}
			})
			require.Equal(t, expected, actual)
		}
	})
}

func TestSearchByAbbreviationAgreesWithComparisonOfKeys(t *testing.T) {
	keys := rapid.StringMatching(`(p|prefix/)?(aaaaaaa)?[\x00ab]{0,3}`)
	rapid.Check(t, func(t *rapid.T) {
		var events []entry
		key, expected := keys.Draw(t, "key"), 0
		for _, eventKey := range rapid.SliceOfN(keys, 1, 6).Draw(t, "eventKeys") {
			isRange := rapid.IntRange(0, 5).Draw(t, "kind") == 5
			if events = append(events, entry{key: eventKey, isRange: isRange}); eventKey < key && !isRange {
				expected++
			}
		}
		require.Equal(t, expected, countBelow(sortByKey(events), key))
	})
}

func TestWindowHoldsBoundedContiguousSuffix(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		maxBytes := rapid.IntRange(1, 1<<20).Draw(t, "maxBytes")
		current := newEmptyWindow(1)
		for _, eventCount := range rapid.SliceOfN(rapid.IntRange(1, 40), 1, 200).Draw(t, "batches") {
			changes := make([]mvcc.Event, eventCount)
			for index := range changes {
				changes[index].Kv = &mvccpb.KeyValue{ModRevision: current.revision + int64(index) + 1}
			}
			current = current.extend(newSegment(newEntries(changes), estimateSize(changes)), maxBytes)
			require.Less(t, current.size-current.segments[0].size, maxBytes)
		}
		var revisions, expected []int64
		for _, s := range current.segments {
			for _, e := range s.events {
				revisions = append(revisions, e.revision)
			}
		}
		for revision := current.firstRevision; revision <= current.revision; revision++ {
			expected = append(expected, revision)
		}
		require.Equal(t, expected, revisions)
		require.Equal(t, len(revisions)*eventOverheadBytes, current.size)
	})
}

// modelWatcher is a client's view of one watch.
type modelWatcher struct {
	request *pb.WatchCreateRequest
	// nextRevision is where the client would resume; 0 until the `created` response.
	nextRevision int64
	fragments    []*mvccpb.Event
	isCanceled   bool
}

// model checks each response of a stream against a plain list of all events.
type model struct {
	*fixture
	client   *client
	history  []*mvccpb.Event
	latest   map[string]*mvccpb.KeyValue
	revision int64
	watchers []*modelWatcher // the index is the watch ID
}

func (m *model) applyBatch(t *rapid.T) {
	keys := rapid.SliceOfNDistinct(keyGenerator, 1, 3, rapid.ID)
	var transactions [][]write
	for _, transactionKeys := range rapid.SliceOfN(keys, 1, 60).Draw(t, "batch") {
		m.revision++
		var transaction []write
		for _, key := range transactionKeys {
			previous := m.latest[key]
			event := &mvccpb.Event{Kv: &mvccpb.KeyValue{Key: []byte(key), ModRevision: m.revision}, PrevKv: previous}
			if previous != nil && rapid.Bool().Draw(t, "delete") {
				event.Type = mvccpb.Event_DELETE
				delete(m.latest, key)
			} else {
				event.Kv.Value = fmt.Append(nil, m.revision)
				event.Kv.CreateRevision, event.Kv.Version = m.revision, previous.GetVersion()+1
				if previous != nil {
					event.Kv.CreateRevision = previous.CreateRevision
				}
				m.latest[key] = event.Kv
			}
			m.history = append(m.history, event)
			transaction = append(transaction, write{key, string(event.Kv.Value)})
		}
		transactions = append(transactions, transaction)
	}
	m.hub.Publish(m.commit(transactions...))
}

// deleteRanges commits one transaction with deferred deletions, and then advances some.
func (m *model) deleteRanges(t *rapid.T) {
	m.hub.Publish(m.commitBatch(func(batch *mvcc.Batch) {
		revision := m.revision + 1
		for _, keys := range rapid.SliceOfN(rangeGenerator, 1, 2).Draw(t, "ranges") {
			for _, key := range slices.Sorted(maps.Keys(m.latest)) {
				if isKeySelected(keys, key) {
					deleted := &mvccpb.KeyValue{Key: []byte(key), ModRevision: revision}
					m.history, m.revision = append(m.history, &mvccpb.Event{Type: mvccpb.Event_DELETE, Kv: deleted, PrevKv: m.latest[key]}), revision
					delete(m.latest, key)
				}
			}
			m.deleteRange(batch, keys)
		}
		for range rapid.IntRange(0, 3).Draw(t, "stepCount") {
			require.NoError(t, batch.AdvanceDeletions(3, func(*mvccpb.KeyValue) error { return nil }))
		}
	}))
}

func (m *model) createWatcher(t *rapid.T) {
	// Some ranges repeat often, so that watchers join existing groups.
	keys := rapid.OneOf(rangeGenerator, rapid.SampledFrom([]keyRange{{start: "ab"}, {start: "c", end: "d"}})).Draw(t, "range")
	request := &pb.WatchCreateRequest{
		Key:            []byte(keys.start),
		RangeEnd:       []byte(keys.end),
		StartRevision:  rapid.Int64Range(0, m.revision+3).Draw(t, "start"),
		PrevKv:         rapid.Bool().Draw(t, "prevKV"),
		Fragment:       rapid.Bool().Draw(t, "fragment"),
		ProgressNotify: rapid.Bool().Draw(t, "progressNotify"),
		Filters:        rapid.SliceOfN(rapid.Custom(drawFilter), 0, 1).Draw(t, "filters"),
	}
	m.watchers = append(m.watchers, &modelWatcher{request: request})
	m.client.requests <- newCreateRequest(request)
}

func drawFilter(t *rapid.T) pb.WatchCreateRequest_FilterType {
	return pb.WatchCreateRequest_FilterType(rapid.Int32Range(0, 1).Draw(t, "filter"))
}

// checkComplete requires that events are exactly w's events through revision that it had not received.
func (m *model) checkComplete(w *modelWatcher, events []*mvccpb.Event, revision int64) {
	require.GreaterOrEqual(m.t, revision, w.nextRevision-1, "the resume revision decreased")
	keys := keyRange{string(w.request.Key), string(w.request.RangeEnd)}
	var expected []*mvccpb.Event
	for _, event := range m.history {
		// NOPUT and NODELETE have the numbers of PUT and DELETE.
		isFiltered := slices.Contains(w.request.Filters, pb.WatchCreateRequest_FilterType(event.Type))
		if r := event.Kv.ModRevision; r >= w.nextRevision && r <= revision && !isFiltered && isKeySelected(keys, string(event.Kv.Key)) {
			expected = append(expected, event)
		}
	}
	require.Equal(m.t, listRevisions(expected), listRevisions(events))
	for index, event := range events {
		message := &mvccpb.Event{Type: expected[index].Type, Kv: expected[index].Kv}
		if w.request.PrevKv && (event.PrevKv != nil || event.Kv.ModRevision > m.store.CompactedRevision()) {
			message.PrevKv = expected[index].PrevKv
		}
		requireEqualMessage(m.t, message, event)
	}
	w.nextRevision = revision + 1
}

func (m *model) checkResponse(response *pb.WatchResponse) {
	if response.WatchId == invalidWatchID {
		for _, w := range m.watchers {
			if w.nextRevision != 0 && !w.isCanceled {
				m.checkComplete(w, nil, response.Header.Revision)
			}
		}
		return
	}
	w := m.watchers[response.WatchId]
	require.Equal(m.t, w.nextRevision == 0, response.Created)
	switch {
	case response.Created && w.request.StartRevision == 0:
		w.nextRevision = response.Header.Revision + 1
	case response.Created:
		w.nextRevision = w.request.StartRevision
	case response.Canceled:
		require.True(m.t, response.CompactRevision == 0 || w.nextRevision < response.CompactRevision)
		require.Empty(m.t, w.fragments)
		w.isCanceled = true
	case response.Fragment:
		require.True(m.t, w.request.Fragment)
		w.fragments = append(w.fragments, response.Events...)
	default:
		require.False(m.t, w.isCanceled)
		m.checkComplete(w, append(w.fragments, response.Events...), response.Header.Revision)
		w.fragments = nil
	}
}

func (m *model) receiveAvailable(t *rapid.T) {
	for range rapid.IntRange(1, 20).Draw(t, "responseCount") {
		select {
		case response := <-m.client.responses:
			m.checkResponse(response)
		case <-time.After(50 * time.Microsecond):
			return
		}
	}
}

// The client reads only when the test draws that action, so it is arbitrarily slow.
func TestEventsAreOrderedWithoutGapOrDuplicate(t *testing.T) { checkEventOrder(t, 0) }

// A compaction during a large revision ends the stream, so TestCompactionEndsStreamWithinLargeRevision covers it.
func TestEventsOfLargeRevisionsAreOrdered(t *testing.T) {
	checkEventOrder(t, 4)
	checkEventOrder(t, 1200)
}

func checkEventOrder(t *testing.T, maxWholeBytes int) {
	rapid.Check(t, func(t *rapid.T) {
		// The limits of a deterministic store are so small that a few reads build its index of changes.
		f := newFixtureWithStore(t, Options{
			MaxWholeBytes: maxWholeBytes,
			WindowBytes:   rapid.SampledFrom([]int{1, 10_000, 100_000, 1 << 30}).Draw(t, "windowBytes"),
			ResponseBytes: rapid.SampledFrom([]int{1, 300, 1 << 20}).Draw(t, "responseBytes"),
		}, mvcc.Options{Directory: "store", FS: vfs.NewMem(), CacheSize: 32 << 20, Deterministic: rapid.Bool().Draw(t, "isDeterministic")})
		m := &model{fixture: f, latest: make(map[string]*mvccpb.KeyValue), revision: 1}
		for range rapid.IntRange(0, 2).Draw(t, "batchCountBeforeRestart") {
			m.applyBatch(t)
		}
		f.restartHub()
		c := f.connect(Connection{FragmentBytes: 150, ProgressInterval: time.Millisecond})
		m.client = c
		m.createWatcher(t)
		t.Repeat(map[string]func(*rapid.T){
			"apply":    m.applyBatch,
			"delete":   m.deleteRanges,
			"create":   m.createWatcher,
			"receive":  m.receiveAvailable,
			"progress": func(*rapid.T) { c.requestProgress() },
			"cancel":   func(t *rapid.T) { c.requestCancel(rapid.Int64Range(1, 20).Draw(t, "id")) },
			"compact": func(t *rapid.T) {
				if revision := rapid.Int64Range(1, m.revision).Draw(t, "revision"); revision > f.store.CompactedRevision() && maxWholeBytes == 0 {
					f.compact(revision)
				}
			},
		})

		for range 3 { // Passes every future start revision, so that the progress request is answered.
			m.applyBatch(t)
		}
		c.requestProgress()
		for isComplete := false; !isComplete; {
			response := c.receive()
			m.checkResponse(response)
			isComplete = response.WatchId == invalidWatchID && response.Header.Revision == m.revision &&
				m.watchers[len(m.watchers)-1].nextRevision != 0
		}
	})
}
