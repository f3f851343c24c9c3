package mvcc

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/nilvane/tailrace/internal/base/budget"
)

func formatOrderedKey(index int) []byte { return fmt.Appendf(nil, "/ordered/%011d", index) }

func timePut(b *testing.B, store *Store, key, value []byte) time.Duration {
	startTime := time.Now()
	commitBatch(b, store, func(batch *Batch) {
		_, err := batch.Put(key, value, 0, false)
		require.NoError(b, err)
	})
	return time.Since(startTime)
}

// BenchmarkManyKeys gives -mvcc.keys keys the default cache of a 16 GiB member. It reports the share of
// them that the head cache lacks, and the slowest Commit during a merge of count buckets. Run it with -benchtime 1x.
func BenchmarkManyKeys(b *testing.B) {
	const sampleCount = 1_000_000
	options := Options{Directory: b.TempDir(), CacheSize: budget.DivideMemory(16<<30, 0).CacheBytes}
	require.NoError(b, Load(options, 3, func(loader *Loader) (err error) {
		for index := 0; index < *benchmarkKeyCount && err == nil; index++ {
			err = loader.AddKey(&mvccpb.KeyValue{Key: formatOrderedKey(index), CreateRevision: 2, ModRevision: 2, Version: 1})
		}
		return err
	}))
	store, err := Open(options)
	require.NoError(b, err)
	defer store.Close()
	startTime := time.Now()
	require.Eventually(b, store.heads.isPreloaded.Load, 5*time.Minute, 10*time.Millisecond)
	b.ReportMetric(time.Since(startTime).Seconds(), "preload-s")
	missCount := 0
	for range sampleCount {
		if !isCached(store.heads, store.heads.computeFingerprint(formatOrderedKey(rand.IntN(*benchmarkKeyCount)))) {
			missCount++
		}
	}
	b.ReportMetric(100*float64(missCount)/sampleCount, "missed-%")

	// A merge needs over an eighth of the buckets to be empty.
	bucketCount := len(store.current.Load().counts.appendBuckets(nil))
	commitBatch(b, store, func(batch *Batch) {
		_, err := batch.DeleteRange(formatOrderedKey(0), formatOrderedKey(*benchmarkKeyCount/5), false, nil)
		require.NoError(b, err)
	})
	for range 2 {
		timePut(b, store, []byte("key"), nil)
	}
	commitBatch(b, store, func(batch *Batch) { require.NoError(b, batch.Compact(store.Revision())) })
	require.Eventually(b, func() bool { return store.counter.removedRevision.Load() > 0 && store.counter.needsMerge.Load() }, 5*time.Minute, 10*time.Millisecond)
	var durations []time.Duration
	for len(durations) == 0 || store.counter.mergeCursor != nil {
		durations = append(durations, timePut(b, store, []byte("key"), nil))
	}
	require.Less(b, len(store.current.Load().counts.appendBuckets(nil)), bucketCount*7/8)
	b.ReportMetric(float64(len(durations)), "merge-commits")
	b.ReportMetric(slices.Max(durations).Seconds()*1e3, "max-commit-ms")
}

// BenchmarkSmallFlushes reports the most blob files that many flushes of 64 KB of permanent values leave. Run it with -benchtime 1x.
func BenchmarkSmallFlushes(b *testing.B) {
	const flushCount, keysPerFlush = 5000, 64
	store, err := Open(Options{Directory: b.TempDir()})
	require.NoError(b, err)
	defer store.Close()
	var maxFileCount uint64
	var maxDuration time.Duration
	for range flushCount {
		for range keysPerFlush {
			maxDuration = max(maxDuration, timePut(b, store, formatOrderedKey(rand.IntN(1e9)), drawValue()))
		}
		require.NoError(b, store.Flush())
		maxFileCount = max(maxFileCount, store.database.Metrics().BlobFiles.LiveCount)
	}
	b.ReportMetric(float64(maxFileCount), "max-blob-files")
	b.ReportMetric(maxDuration.Seconds()*1e3, "max-commit-ms")
}
