package mvcc

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

var (
	benchmarkKeyCount  = flag.Int("mvcc.keys", 1_000_000, "number of keys that the benchmarks load")
	benchmarkHistory   = flag.Int64("mvcc.history", 1_000_000, "number of revisions that BenchmarkOverwrite retains")
	benchmarkDigest    = flag.Bool("mvcc.digest", false, "end BenchmarkOverwrite with a full scan that checks every row and count")
	benchmarkSkew      = flag.Float64("mvcc.skew", 0.99, "Zipf exponent below 1; 0 is uniform")
	benchmarkDirectory = flag.String("mvcc.directory", "", "directory that keeps the loaded store between runs; the default is temporary")
	benchmarkWriteRate = flag.Int("mvcc.rate", 0, "writes per second in BenchmarkOverwrite; 0 is unlimited")
)

const benchmarkBatchSize = 1000

// benchmarkValues is 2:1 compressible: random 32-byte runs, each stored twice.
var benchmarkValues = sync.OnceValue(func() []byte {
	values := make([]byte, 64<<20)
	source := rand.NewChaCha8([32]byte{})
	for run := range slices.Chunk(values, 64) {
		_, _ = source.Read(run[:32])
		copy(run[32:], run)
	}
	return values
})

// drawValue returns a lognormally sized value of 1 KB on average.
func drawValue() []byte {
	values, size := benchmarkValues(), min(int(math.Exp(6.6+0.8*rand.NormFloat64())), 1<<20)
	return values[rand.IntN(len(values)-size):][:size]
}

// formatBenchmarkKey scatters consecutive ranks over the key space.
func formatBenchmarkKey(rank int) []byte {
	index := uint64(rank) * 2654435761 % uint64(*benchmarkKeyCount)
	return fmt.Appendf(nil, "/registry/services/%04d/%010d", index/10000, index)
}

func drawSkewedKey() []byte {
	exponent := 1 - *benchmarkSkew
	return formatBenchmarkKey(int(math.Pow(rand.Float64()*(math.Pow(float64(*benchmarkKeyCount), exponent)-1)+1, 1/exponent)) - 1)
}

// writeKeys commits one put per key, with keys prefetched on other goroutines.
// It returns the duration of each batch.
func writeKeys(b *testing.B, store *Store, count, rate int, getKey func(int) []byte) []time.Duration {
	const prefetcherCount = 4
	batches := make(chan [][]byte, 8)
	var prefetchers sync.WaitGroup
	for worker := range prefetcherCount {
		prefetchers.Go(func() {
			for start := worker * benchmarkBatchSize; start < count; start += prefetcherCount * benchmarkBatchSize {
				keys := make([][]byte, min(benchmarkBatchSize, count-start))
				for index := range keys {
					keys[index] = getKey(start + index)
					store.Prefetch(keys[index])
				}
				batches <- keys
			}
		})
	}
	go func() {
		prefetchers.Wait()
		close(batches)
	}()
	var durations []time.Duration
	origin := time.Now()
	for keys := range batches {
		if rate > 0 {
			time.Sleep(time.Until(origin.Add(time.Duration(len(durations)*benchmarkBatchSize) * time.Second / time.Duration(rate))))
		}
		start := time.Now()
		commitBatch(b, store, func(batch *Batch) {
			for _, key := range keys {
				if _, err := batch.Put(key, drawValue(), 0, false); err != nil {
					b.Fatal(err)
				}
				batch.EndTransaction()
			}
			if target := batch.Stats().Revision - *benchmarkHistory; target > batch.Stats().CompactedRevision+*benchmarkHistory/10 {
				require.NoError(b, batch.Compact(target))
			}
		})
		durations = append(durations, time.Since(start))
	}
	return durations
}

func openLoadedStore(b *testing.B) *Store {
	store, err := Open(Options{Directory: cmp.Or(*benchmarkDirectory, b.TempDir())})
	require.NoError(b, err)
	b.Cleanup(func() { _ = store.Close() })
	if store.Stats().KeyCount == 0 {
		writeKeys(b, store, *benchmarkKeyCount, 0, formatBenchmarkKey)
	}
	return store
}

// getUsage returns the CPU time of the process and the bytes that it has written to disk.
func getUsage(b *testing.B) (cpuTime time.Duration, writtenBytes, peakKilobytes int64) {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), usage.Oublock * 512, usage.Maxrss
}

// BenchmarkOverwrite measures skewed overwrites with history and compaction.
// Each iteration is one million writes, so run it with -benchtime=Nx.
func BenchmarkOverwrite(b *testing.B) {
	const writeCount = 1_000_000
	store := openLoadedStore(b)
	var durations []time.Duration
	startCPU, startBytes, _ := getUsage(b)
	for b.Loop() {
		durations = append(durations, writeKeys(b, store, writeCount, *benchmarkWriteRate, func(int) []byte { return drawSkewedKey() })...)
		if testing.Verbose() {
			stats := store.Stats()
			fmt.Printf("%v: disk %d MB, logical %d MB\n", b.Elapsed().Round(time.Second), store.DiskBytes()>>20, (stats.LiveBytes+stats.HistoryBytes)>>20)
		}
	}
	endCPU, endBytes, peakKilobytes := getUsage(b)
	total, stats := float64(b.N*writeCount), store.Stats()
	slices.Sort(durations)
	b.ReportMetric(total/b.Elapsed().Seconds(), "writes/s")
	b.ReportMetric(float64((endCPU-startCPU).Microseconds())/total, "cpu-µs/write")
	b.ReportMetric(float64(endBytes-startBytes)/total, "disk-B/write")
	b.ReportMetric(float64(store.DiskBytes())/float64(stats.LiveBytes+stats.HistoryBytes), "disk/logical")
	b.ReportMetric(durations[len(durations)/2].Seconds()*1e3, "batch-p50-ms")
	b.ReportMetric(durations[len(durations)*99/100].Seconds()*1e3, "batch-p99-ms")
	b.ReportMetric(durations[len(durations)-1].Seconds()*1e3, "batch-max-ms")
	b.ReportMetric(float64(peakKilobytes>>10), "peak-MB")
	if testing.Verbose() {
		fmt.Println(store.database.Metrics())
	}

	require.NoError(b, store.Close())
	start := time.Now()
	store, err := Open(store.options)
	require.NoError(b, err)
	b.ReportMetric(time.Since(start).Seconds()*1e3, "reopen-ms")
	if *benchmarkDigest {
		start = time.Now()
		computeDigest(b, store)
		b.ReportMetric(time.Since(start).Seconds(), "digest-s")
	}
	require.NoError(b, store.Close())
}

// BenchmarkMix measures one member's share of the reference load: as many reads
// as writes, 3% of the reads being ranges of ten keys. Each iteration is 100,000
// of each, and prints its own cost, which falls as the caches fill.
func BenchmarkMix(b *testing.B) {
	const operationCount, readerCount, roundSize = 100_000, 4, benchmarkBatchSize
	store := openLoadedStore(b)
	readKeys := func() {
		for range roundSize / readerCount {
			view, err := store.NewView()
			if err != nil {
				b.Error(err)
				return
			}
			query := Query{Key: drawSkewedKey()}
			if rand.IntN(100) < 3 {
				query.Key = query.Key[:len(query.Key)-1]
				query.End = append(slices.Clone(query.Key), 0xFF)
			}
			if result, err := readPage(view, query, 0); err != nil || result.count == 0 {
				b.Errorf("range at key %q returned %d keys and error %v", query.Key, result.count, err)
			}
			view.Close()
		}
	}
	for b.Loop() {
		startCPU, _, _ := getUsage(b)
		for range operationCount / roundSize {
			var readers sync.WaitGroup
			for range readerCount {
				readers.Go(readKeys)
			}
			writeKeys(b, store, roundSize, 0, func(int) []byte { return drawSkewedKey() })
			readers.Wait()
		}
		endCPU, _, peakKilobytes := getUsage(b)
		fmt.Printf("%v: %v of CPU per read and write, peak %d MB\n", b.Elapsed().Round(time.Second), (endCPU-startCPU)/operationCount, peakKilobytes>>10)
	}
}

// BenchmarkRead measures reads of a loaded and then overwritten store.
func BenchmarkRead(b *testing.B) {
	store := openLoadedStore(b)
	oldRevision, everything := store.Revision(), Query{Key: []byte("/registry/"), End: []byte("/registry0")}
	writeKeys(b, store, *benchmarkKeyCount/10, 0, func(int) []byte { return drawSkewedKey() })
	writeKeys(b, store, *benchmarkKeyCount/10, 0, func(int) []byte { return append(drawSkewedKey(), 'x') })
	idleRevision := store.Revision() + 1
	writeKeys(b, store, *benchmarkKeyCount/20, 0, func(index int) []byte { return fmt.Appendf(nil, "/unwatched/%d", index) })
	runReads := func(name string, read func(view *View) error) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				view, err := store.NewView()
				if err == nil {
					err = read(view)
					view.Close()
				}
				if err != nil {
					b.Fatal(err)
				}
			}
		})
	}
	for name, drawKey := range map[string]func() []byte{
		"GetHot":     func() []byte { return formatBenchmarkKey(rand.IntN(1000)) },
		"GetSkewed":  drawSkewedKey,
		"GetUniform": func() []byte { return formatBenchmarkKey(rand.IntN(*benchmarkKeyCount)) },
	} {
		runReads(name, func(view *View) error {
			_, err := view.Get(drawKey(), false)
			return err
		})
	}
	runReads("Count", func(view *View) error {
		_, err := view.Count(Query{Key: drawSkewedKey(), End: everything.End})
		return err
	})
	runReads("PageAllKeysAtOldRevision", func(view *View) error {
		query := everything
		query.Revision, query.KeysOnly = oldRevision, true
		for remaining := int64(*benchmarkKeyCount); remaining > 0; {
			page, err := readPage(view, query, 500)
			if err != nil || page.count != remaining {
				return errors.Join(err, fmt.Errorf("count is %d, expected %d", page.count, remaining))
			}
			remaining -= int64(len(page.keyValues))
			query.Key = getSuccessor(page.keyValues[len(page.keyValues)-1].Key)
		}
		return nil
	})
	runReads("ResumeIdleThousandKeyWatch", func(*View) error {
		key := formatBenchmarkKey(rand.IntN(*benchmarkKeyCount))
		prefix := key[:len(key)-3]
		_, err := store.ReadEvents(EventQuery{Key: prefix, End: append(slices.Clone(prefix), 0xFF), FromRevision: idleRevision, ByteLimit: 1 << 20})
		return err
	})
	for name, prefixTrim := range map[string]int{"ResumeKeyWatch": 0, "ResumeTenKeyWatch": 1} {
		runReads(name, func(*View) error {
			key := formatBenchmarkKey(rand.IntN(*benchmarkKeyCount))
			query := EventQuery{Key: key[:len(key)-prefixTrim], FromRevision: oldRevision + 1, ByteLimit: 1 << 20}
			if prefixTrim > 0 {
				query.End = append(slices.Clone(query.Key), 0xFF)
			}
			_, err := store.ReadEvents(query)
			return err
		})
	}
}

func BenchmarkHashKV(b *testing.B) {
	view, err := openLoadedStore(b).NewView()
	require.NoError(b, err)
	defer view.Close()
	for b.Loop() {
		_, err := view.HashKV(b.Context(), 0)
		require.NoError(b, err)
	}
}

func BenchmarkDeleteAllKeys(b *testing.B) {
	for b.Loop() {
		b.StopTimer()
		store := openLoadedStore(b)
		b.StartTimer()
		events := commitBatch(b, store, func(batch *Batch) {
			_, err := batch.DeleteRange([]byte{0}, []byte{0}, false, nil)
			require.NoError(b, err)
		})
		require.Len(b, events, *benchmarkKeyCount)
	}
}

func BenchmarkOpenDeterministic(b *testing.B) {
	b.ReportAllocs()
	for b.Loop() {
		store, err := Open(Options{Directory: "store", FS: vfs.NewMem(), Deterministic: true})
		require.NoError(b, err)
		require.NoError(b, store.Close())
	}
}
