package mvcc

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

// gapFixture has a store whose collector runs in each Commit, and not in the background.
type gapFixture struct {
	*Store
	t *testing.T
}

func newGapFixture(t *testing.T, limits limits, cacheSize int64) gapFixture {
	store, err := openWithLimits(Options{Directory: "store", FS: vfs.NewMem(), Deterministic: true, CacheSize: cacheSize}, &limits)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	return gapFixture{store, t}
}

func formatGapKey(index int) []byte { return fmt.Appendf(nil, "%06d", index) }

func (f gapFixture) commit(fill func(*Batch)) {
	batch, err := f.NewBatch()
	require.NoError(f.t, err)
	defer batch.Close()
	fill(batch)
	_, err = batch.Commit()
	require.NoError(f.t, err)
}

func (f gapFixture) writeKey(batch *Batch, index int, isPut bool) {
	var err error
	if isPut {
		_, err = batch.Put(formatGapKey(index), nil, 0, false)
	} else {
		_, err = batch.DeleteRange(formatGapKey(index), nil, false, nil)
	}
	require.NoError(f.t, err)
}

func (f gapFixture) finishSurvey() {
	for hasMore := true; hasMore; {
		var err error
		hasMore, err = f.surveyGaps(1000)
		require.NoError(f.t, err)
	}
}

func (f gapFixture) listKeys(batch *Batch, start, end int) (keys []string) {
	require.NoError(f.t, batch.Scan(Query{Key: formatGapKey(start), End: formatGapKey(end)}, func(keyValue *mvccpb.KeyValue) bool {
		keys = append(keys, string(keyValue.Key))
		return true
	}))
	return keys
}

func TestFirstScanOfCompactedKeysIsShort(t *testing.T) {
	const keyCount = 80_000
	for name, spacing := range map[string]int{"sparse buckets": 250, "merged empty buckets": keyCount / 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newGapFixture(t, productionLimits, 64<<20)
			for _, isPut := range []bool{true, false} {
				f.commit(func(batch *Batch) {
					for index := range keyCount {
						f.writeKey(batch, index, isPut || index%spacing == 0)
					}
				})
				f.finishSurvey()
			}
			// A key that is created before the writer takes the gaps costs only the gaps of its bucket.
			f.commit(func(batch *Batch) {
				f.writeKey(batch, 1, true)
				require.NoError(t, batch.Compact(batch.EndTransaction()))
			})
			_, err := f.collectGarbage(2 * keyCount)
			require.NoError(t, err)
			f.commit(func(*Batch) {})
			before := f.GetWriterWork()
			f.commit(func(batch *Batch) { require.Len(t, f.listKeys(batch, 0, keyCount), keyCount/spacing+1) })
			after := f.GetWriterWork()
			require.Less(t, after.RowCount-before.RowCount+after.HiddenRowCount-before.HiddenRowCount, int64(keyCount/20))
		})
	}
}

func TestGapsHideNoKeyOrRecord(t *testing.T) {
	const keyCount = 300
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, limits := rand.New(rand.NewPCG(seed, 0)), deterministicLimits
			limits.bucketWeight, limits.pacingBytes = 4<<(seed%3), 1<<30
			f, live, maxGapCount := newGapFixture(t, limits, 32<<10<<(seed%2*8)), map[string]bool{}, 0
			for range 300 {
				f.commit(func(batch *Batch) {
					for range 1 + random.IntN(6) {
						start, isPut := random.IntN(keyCount), random.IntN(2) == 0
						end := start + 1 + random.IntN(keyCount)>>random.IntN(8)
						switch random.IntN(5) {
						case 0, 1:
							for index := start; index < end; index += 1 + random.IntN(8)/7 {
								key := formatGapKey(index)
								if f.writeKey(batch, index, isPut); isPut {
									batch.SetMetadata(key, nil)
									live[string(key)] = true
								} else {
									batch.DeleteMetadata(key)
									delete(live, string(key))
								}
							}
						case 2:
							if revision := batch.EndTransaction() - random.Int64N(3); revision > batch.Stats().CompactedRevision {
								require.NoError(t, batch.Compact(revision))
							}
						default:
							var expected, records []string
							for _, key := range slices.Sorted(maps.Keys(live)) {
								if (keyRange{formatGapKey(start), formatGapKey(end)}).contains([]byte(key)) {
									expected = append(expected, key)
								}
							}
							require.NoError(t, batch.ScanMetadataKeys(formatGapKey(start), formatGapKey(end), func(key []byte) bool {
								records = append(records, string(key))
								return true
							}))
							require.Equal(t, expected, records)
							require.Equal(t, expected, f.listKeys(batch, start, end))
						}
						batch.EndTransaction()
					}
					require.LessOrEqual(t, batch.gaps.usedBytes, batch.gaps.maxBytes)
					maxGapCount = max(maxGapCount, batch.gaps.tree.Len())
				})
				if random.IntN(2) == 0 {
					f.finishSurvey()
				}
			}
			require.Greater(t, maxGapCount, 3)
		})
	}
}

func TestAbandonedBatchLeavesNoGap(t *testing.T) {
	const recordCount = 100
	f := newGapFixture(t, productionLimits, 1<<20)
	countRecords := func(batch *Batch) (count int) {
		require.NoError(t, batch.ScanMetadataKeys([]byte("0"), []byte("1"), func([]byte) bool {
			count++
			return true
		}))
		return count
	}
	f.commit(func(batch *Batch) {
		for index := range recordCount {
			batch.SetMetadata(formatGapKey(index), nil)
		}
	})
	abandoned, err := f.NewBatch()
	require.NoError(t, err)
	for index := range recordCount {
		abandoned.DeleteMetadata(formatGapKey(index))
	}
	require.Zero(t, countRecords(abandoned))
	abandoned.Close()
	f.commit(func(batch *Batch) { require.Equal(t, recordCount, countRecords(batch)) })
}
