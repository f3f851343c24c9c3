package mvcc

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"pgregory.net/rapid"
)

func readEventRevisions(t *testing.T, store *Store, startIndex, endIndex int, from, to int64) (revisions []int64) {
	for query := (EventQuery{Key: formatTestKey(startIndex), End: formatTestKey(endIndex), FromRevision: from, ToRevision: to}); query.FromRevision <= to; {
		result, err := store.ReadEvents(query)
		require.NoError(t, err)
		for _, event := range result.Events {
			revisions = append(revisions, event.Kv.ModRevision)
		}
		query.FromRevision = result.NextRevision
	}
	return revisions
}

// repeatEmptyReads builds the blocks from revision from on.
func repeatEmptyReads(t *testing.T, store *Store, from int64) {
	for range store.Revision() - from + 2 {
		require.Empty(t, readEventRevisions(t, store, 0, 10, from, store.Revision()))
	}
}

func isKnownUnchanged(store *Store, startIndex, endIndex int, from, to int64) bool {
	return store.IsKnownUnchanged(formatTestKey(startIndex), formatTestKey(endIndex), from, to)
}

func TestChangeIndexHidesNoEvent(t *testing.T) {
	store := openTestStore(t, Options{Deterministic: true})
	putKeys(t, store, 0, 50)
	first := store.Revision() + 1
	putKeys(t, store, 20, 22)
	commitBatch(t, store, func(batch *Batch) {
		count, err := batch.DeleteRangeDeferred(formatTestKey(30), formatTestKey(40), 1)
		require.NoError(t, err)
		require.EqualValues(t, 10, count)
	})
	last := store.Revision()
	repeatEmptyReads(t, store, first)
	require.True(t, isKnownUnchanged(store, 0, 10, first, last))

	// The deletion enters the event log only after the index was built.
	commitBatch(t, store, func(batch *Batch) {
		require.NoError(t, batch.AdvanceDeletions(100, func(*mvccpb.KeyValue) error { return nil }))
	})
	putKeys(t, store, 45, 46)
	require.Equal(t, []int64{first}, readEventRevisions(t, store, 20, 21, first, first))
	require.Equal(t, []int64{first + 1}, readEventRevisions(t, store, 20, 30, first+1, last))
	require.Equal(t, []int64{last}, readEventRevisions(t, store, 39, 50, first, last))
	require.Equal(t, []int64{last + 1}, readEventRevisions(t, store, 45, 46, first, last+1))
	require.Equal(t, []int64{first - 1}, readEventRevisions(t, store, 49, 50, first-1, last))
	require.True(t, isKnownUnchanged(store, 0, 20, first, last))
	require.True(t, store.IsKnownUnchanged(formatTestKey(20), nil, first+1, last))
	require.False(t, isKnownUnchanged(store, 39, 40, first, last))
}

func TestChangeIndexIsBoundedInSize(t *testing.T) {
	store := openTestStore(t, Options{Deterministic: true})
	putKeys(t, store, 0, 10)
	longKey := fmt.Appendf(nil, "long/%0*d", store.limits.minChangeIndexBytes, 0)
	commitBatch(t, store, func(batch *Batch) {
		_, err := batch.Put(longKey, nil, 0, false)
		require.NoError(t, err)
	})
	first := store.Revision()
	repeatEmptyReads(t, store, first)
	require.Less(t, store.changeIndex.getBlocks().size, len(longKey))
	require.False(t, store.IsKnownUnchanged(longKey, nil, first, first))

	// A reader that is far behind does not displace the newest blocks.
	putKeys(t, store, 10, 400)
	last := store.Revision()
	repeatEmptyReads(t, store, last-20)
	for from := first + 1; from < last; from += 5 {
		repeatEmptyReads(t, store, from)
		require.LessOrEqual(t, store.changeIndex.getBlocks().size, store.limits.minChangeIndexBytes)
		require.True(t, isKnownUnchanged(store, 0, 10, last-20, last))
	}
}

// The blocks are built between the writes, from arbitrary starts, so they end at arbitrary revisions.
func TestChangeIndexAgreesWithListOfEvents(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const keyCount = 60
		limits := deterministicLimits
		limits.changeBlockRevisions = rapid.Int64Range(1, 30).Draw(t, "blockRevisions")
		limits.maxChangeBlockBytes = rapid.SampledFrom([]int{60, 1000}).Draw(t, "blockBytes")
		limits.firstSeekSteps = rapid.SampledFrom([]int64{4, 200}).Draw(t, "firstSeekSteps")
		store, err := openWithLimits(Options{Directory: "store", FS: vfs.NewMem(), Deterministic: true}, &limits)
		require.NoError(t, err)
		defer func() { require.NoError(t, store.Close()) }()
		type change struct {
			keyIndex int
			revision int64
		}
		var changes []change
		var isLive [keyCount]bool
		drawIndexes := func(t *rapid.T) (startIndex, endIndex int) {
			startIndex = rapid.IntRange(0, keyCount-1).Draw(t, "startIndex")
			return startIndex, rapid.IntRange(startIndex+1, keyCount).Draw(t, "endIndex")
		}
		checkRead := func(t *rapid.T) {
			from := rapid.Int64Range(max(store.CompactedRevision(), 1), store.Revision()).Draw(t, "from")
			to := store.Revision() - rapid.Int64Range(0, store.Revision()-from).Draw(t, "toOffset")
			startIndex, endIndex := drawIndexes(t)
			var expected, actual []string
			for _, c := range changes {
				if startIndex <= c.keyIndex && c.keyIndex < endIndex && from <= c.revision && c.revision <= to {
					expected = append(expected, fmt.Sprint(string(formatTestKey(c.keyIndex)), c.revision))
				}
			}
			query := EventQuery{Key: formatTestKey(startIndex), FromRevision: from, ToRevision: to, ByteLimit: rapid.SampledFrom([]int{0, 200}).Draw(t, "byteLimit")}
			if endIndex > startIndex+1 {
				query.End = formatTestKey(endIndex)
			}
			for query.FromRevision <= to {
				result, err := store.ReadEvents(query)
				require.NoError(t, err)
				for _, event := range result.Events {
					actual = append(actual, fmt.Sprint(string(event.Kv.Key), event.Kv.ModRevision))
				}
				require.Greater(t, result.NextRevision, query.FromRevision)
				query.FromRevision = result.NextRevision
			}
			require.Equal(t, expected, actual)
			require.False(t, len(expected) > 0 && store.IsKnownUnchanged(query.Key, query.End, from, to))
		}
		t.Repeat(map[string]func(*rapid.T){
			"": func(t *rapid.T) {
				for range 5 {
					checkRead(t)
				}
			},
			"put": func(t *rapid.T) {
				transactions := rapid.SliceOfN(rapid.SliceOfNDistinct(rapid.IntRange(0, keyCount-1), 1, 6, rapid.ID), 1, 20).Draw(t, "transactions")
				commitBatch(t, store, func(batch *Batch) {
					for offset, keyIndexes := range transactions {
						for _, keyIndex := range keyIndexes {
							_, err := batch.Put(formatTestKey(keyIndex), []byte("value"), 0, false)
							require.NoError(t, err)
							changes, isLive[keyIndex] = append(changes, change{keyIndex, store.Revision() + int64(offset) + 1}), true
						}
						batch.EndTransaction()
					}
				})
			},
			"delete": func(t *rapid.T) {
				startIndex, endIndex := drawIndexes(t)
				commitBatch(t, store, func(batch *Batch) {
					count, err := batch.DeleteRangeDeferredV2(formatTestKey(startIndex), formatTestKey(endIndex), 1)
					require.NoError(t, err)
					for keyIndex := startIndex; keyIndex < endIndex && count > 0; keyIndex++ {
						if isLive[keyIndex] {
							changes, isLive[keyIndex] = append(changes, change{keyIndex, store.Revision() + 1}), false
						}
					}
				})
			},
			"advance": func(t *rapid.T) {
				commitBatch(t, store, func(batch *Batch) {
					require.NoError(t, batch.AdvanceDeletions(rapid.IntRange(1, 20).Draw(t, "keyCount"), func(*mvccpb.KeyValue) error { return nil }))
				})
			},
			"compact": func(t *rapid.T) {
				if revision := rapid.Int64Range(1, store.Revision()).Draw(t, "revision"); revision > store.CompactedRevision() {
					commitBatch(t, store, func(batch *Batch) { require.NoError(t, batch.Compact(revision)) })
				}
			},
			"flush": func(t *rapid.T) { require.NoError(t, store.Flush()) },
		})
	})
}
