package mvcc

import (
	"cmp"
	"context"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable/block"

	"github.com/nilvane/tailrace/internal/base/budget"
)

const (
	// DefaultCacheSize is the default of Options.CacheSize.
	DefaultCacheSize = 4 << 30
	// Heads take memory from the values if the keys need more than headCachePercent.
	// What these three leave goes to Pebble's blocks and memtables.
	headCachePercent    = 40
	valueCachePercent   = 30
	keyListCachePercent = 5

	tableFilter = bloom.FilterPolicy(10)

	// Writes wait once level 0 has maxExcessSublevels more than start a compaction, or at memtableLimits.backlogBytes.
	maxExcessSublevels = 32
	backlogPollDelay   = 2 * time.Millisecond
	// maxDeterministicSublevels is the backlog at which a deterministic store compacts.
	maxDeterministicSublevels = 8
)

// limits holds the sizes that simulation and tests shrink, so that small
// workloads reach every path. None of them affects a result.
type limits struct {
	defaultCacheSize int64
	// spillBytes bounds the rows that a batch buffers.
	spillBytes      int
	chunkBytes      int
	fileBufferBytes int
	// maxMetadataBytes bounds the metadata that a batch buffers.
	maxMetadataBytes int
	// minSortedRows is the number of rows from which sorting a batch saves more than it costs.
	minSortedRows uint32
	// pacingBytes is the number of bytes applied between checks of the backlog
	// or, in a deterministic store, between flushes.
	pacingBytes int64
	// bucketWeight is the size of a bucket after a split. It splits at twice that.
	bucketWeight int64
	// mergeStepBuckets is the number of buckets that one Commit examines for a merge.
	mergeStepBuckets int
	// trackedLeaseKeys is the number of keys from which leaseCounter tracks a lease.
	trackedLeaseKeys int64
	// scanWeight is the largest range that is counted by a scan at an old revision.
	scanWeight int64
	// maxSkippedKeys is the number of unvisited keys at which ScanAndCount calls Count.
	maxSkippedKeys int
	// maxUnsavedEvents bounds the events that Open replays into the count tree.
	maxUnsavedEvents int
	// collectionEntries is the number of events that the collector handles at once.
	collectionEntries int
	// minIndexSteps and maxIndexSteps bound ReadEvents' search in the index.
	minIndexSteps, maxIndexSteps int64
	// maxLogEntries bounds ReadEvents' scan of the event log.
	maxLogEntries int
	// changeBlockRevisions and maxChangeBlockBytes bound a changeBlock, and minChangeIndexBytes all of them on a small member.
	changeBlockRevisions                     int64
	maxChangeBlockBytes, minChangeIndexBytes int
	// maxSelectedEvents is the number of events from which a read takes no further changeBlock.
	maxSelectedEvents int
	// firstSeekSteps is the number of steps through the index that cost as much as opening and positioning an iterator.
	firstSeekSteps int64
	// preloadStepKeys is the number of heads that preloadHeads reads with one iterator.
	preloadStepKeys int
	// hashTaskBuckets is the number of buckets in one task of HashKV.
	hashTaskBuckets int
	// mergedFlushCount is the number of flushes that a compaction merges into the next level, unless memtableLimits doubles it.
	mergedFlushCount int
	// minRewriteAge is the age from which a blob file may be rewritten to reclaim space.
	minRewriteAge time.Duration
	// blobMergeDepth is the number of flushes whose values a compaction merges, at least.
	blobMergeDepth int
	// copyTaskBytes of events, and headTaskKeys heads, take much longer than the start of a task in a helperPool.
	copyTaskBytes, headTaskKeys int
}

var productionLimits = limits{
	defaultCacheSize: DefaultCacheSize, spillBytes: 4 << 20, chunkBytes: 16 << 10, pacingBytes: 16 << 20,
	bucketWeight: 256, trackedLeaseKeys: 4096, scanWeight: 16 << 10, maxUnsavedEvents: 256 << 10, collectionEntries: 4096, minSortedRows: 256, mergedFlushCount: 8,
	minIndexSteps: 32, maxIndexSteps: 32 << 10, maxLogEntries: 1 << 20, fileBufferBytes: 256 << 10, minRewriteAge: 10 * time.Second,
	preloadStepKeys: 16 << 10, hashTaskBuckets: 32, maxMetadataBytes: 512 << 20, maxSkippedKeys: 64, mergeStepBuckets: 256, blobMergeDepth: 256,
	changeBlockRevisions: 16 << 10, maxChangeBlockBytes: 2 << 20, minChangeIndexBytes: 16 << 20, maxSelectedEvents: 512, firstSeekSteps: 128,
	copyTaskBytes: 256 << 10, headTaskKeys: 512,
}

var deterministicLimits = limits{
	defaultCacheSize: 1 << 20, spillBytes: 16 << 10, chunkBytes: 256, pacingBytes: 128 << 10,
	bucketWeight: 4, trackedLeaseKeys: 3, scanWeight: 4, maxUnsavedEvents: 64, collectionEntries: 4, minSortedRows: 4, mergedFlushCount: 4,
	minIndexSteps: 4, maxIndexSteps: 64, maxLogEntries: 64, fileBufferBytes: 256,
	preloadStepKeys: 16, hashTaskBuckets: 2, maxMetadataBytes: 512 << 20, maxSkippedKeys: 3, mergeStepBuckets: 8, blobMergeDepth: 8,
	changeBlockRevisions: 8, maxChangeBlockBytes: 256, minChangeIndexBytes: 2 << 10, maxSelectedEvents: 16, firstSeekSteps: 8,
	copyTaskBytes: 1 << 10, headTaskKeys: 4,
}

// getCompactionConcurrency leaves half of the processors to requests, because a compaction keeps one until the
// runtime preempts it. Up to that it is generous: blob rewrites run only in a slot that no other compaction needs.
func getCompactionConcurrency() (lower, upper int) {
	return min(getScanWorkerCount(), 3), min(getScanWorkerCount(), 4)
}

func (s *Store) buildPebbleOptions() *pebble.Options {
	s.memtables = s.selectMemtableLimits()
	fileSystem := &engineFS{FS: s.options.FS, store: s}
	options := &pebble.Options{
		FS:                 fileSystem,
		Logger:             pebbleLogger{s},
		ReadOnly:           s.options.ReadOnly,
		Comparer:           rowComparer,
		FormatMajorVersion: pebble.FormatValueSeparation,
		DisableWAL:         true,
		// Pebble charges memtables to the block cache.
		CacheSize:    getPebbleCacheSize(s.options.CacheSize),
		MemTableSize: uint64(s.memtables.size),
		// Pebble's own stall never ends on a full disk, so paceWrites replaces it.
		MemTableStopWritesThreshold: math.MaxInt32,
		L0StopWritesThreshold:       math.MaxInt32,
		L0CompactionThreshold:       2 * s.memtables.mergedFlushCount,
		// A level's size includes the values that it references, so this is about 8 million rows.
		LBaseMaxBytes:              4 << 30,
		FlushSplitBytes:            1 << 40,
		MaxOpenFiles:               budget.GetDescriptors().TableCount,
		MaxManifestFileSize:        16 << 20,
		CompactionConcurrencyRange: getCompactionConcurrency,
		EventListener: &pebble.EventListener{
			BackgroundError: s.noteBackgroundError,
			// Pebble repeats a failed rewrite at once, and reports it nowhere else.
			BlobFileRewriteEnd: func(info pebble.BlobFileRewriteInfo) { s.noteBackgroundError(info.Err) },
			BlobFileDeleted: func(info pebble.BlobFileDeleteInfo) {
				deletedPath := s.formatBlobPath(info.FileNum)
				s.blobs.closeFiles(func(path string) bool { return path == deletedPath })
			},
			FlushEnd:             s.noteFlush,
			BlobFileRewriteBegin: fileSystem.noteRewrite,
			DataCorruption:       func(info pebble.DataCorruptionInfo) { s.noteUnreadableFile(info.Details) },
			CompactionBegin:      fileSystem.noteCompaction,
		},
	}
	// The tables above the last level are small, and are soon merged again.
	upperCompression := *block.MinLZCompression
	upperCompression.DataBlocks, upperCompression.OtherBlocks = block.NoCompression.DataBlocks, block.NoCompression.OtherBlocks
	for level := range options.Levels {
		compression := &upperCompression
		if level == len(options.Levels)-1 {
			compression = block.MinLZCompression
		}
		options.TargetFileSizes[level] = 128 << 20
		options.Levels[level] = pebble.LevelOptions{
			BlockSize:      4 << 10,
			IndexBlockSize: 64 << 10,
			FilterPolicy:   tableFilter,
			Compression:    func() *block.CompressionProfile { return compression },
		}
	}
	// At the default of 0.1, the old versions of hot keys make most flushed tables dense, and their compactions leave no slot for blob rewrites.
	options.Experimental.TombstoneDenseCompactionThreshold = 0.8
	options.Experimental.ReadSamplingMultiplier = -1
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{
			Enabled:               true,
			MinimumSize:           64,
			MaxBlobReferenceDepth: s.getMaxBlobReferenceDepth(),
			RewriteMinimumAge:     s.limits.minRewriteAge,
			TargetGarbageRatio:    s.getTargetGarbageRatio(),
		}
	}
	options.DisableAutomaticCompactions = s.options.IsTransient
	if s.options.Deterministic {
		options.DisableAutomaticCompactions = true
		options.DisableTableStats = true
		options.Experimental.FileCacheShards = 1
	}
	return options
}

// applyRows commits rows to the memtable, after those of the last insertion.
func (s *Store) applyRows(rows *pebble.Batch) error {
	size := rows.Len()
	if err := s.waitForInsertion(); err != nil {
		return err
	}
	if err := s.insertRows(rows); err != nil {
		return err
	}
	return s.paceWrites(size)
}

// paceWrites follows a write of size bytes. It waits while Pebble is too far
// behind, unless the store fails.
func (s *Store) paceWrites(size int) error {
	if s.uncheckedBytes.Add(int64(size)) < min(s.limits.pacingBytes, s.memtables.size/2) {
		return s.Err()
	}
	s.uncheckedBytes.Store(0)
	if s.options.Deterministic {
		// Flushing long before the memtable is full preempts background flushes.
		return s.flushMemtables()
	}
	for s.Err() == nil {
		metrics := s.database.Metrics()
		backlog := max(float64(metrics.MemTable.Size)/float64(s.memtables.backlogBytes), float64(metrics.Levels[0].Sublevels)/float64(s.memtables.mergedFlushCount+maxExcessSublevels))
		if backlog < 1 || s.options.IsTransient {
			break
		}
		time.Sleep(backlogPollDelay) //nolint:forbidigo // A deterministic store has returned above.
	}
	return s.Err()
}

func (s *Store) flushMemtables() error {
	if err := cmp.Or(s.waitForInsertion(), s.Err()); err != nil || s.options.ReadOnly {
		return err
	}
	flushed, err := s.database.AsyncFlush()
	if err != nil {
		return s.fail(err)
	}
	select {
	case <-flushed:
	case <-s.failed:
	}
	if s.options.Deterministic && s.Err() == nil {
		for err == nil && len(s.flushedTables) > 0 {
			err = s.cacheLocations(<-s.flushedTables)
		}
		if err == nil && s.database.Metrics().Levels[0].Sublevels >= maxDeterministicSublevels {
			s.checkBlobFileCount()
			err = s.database.Compact(context.Background(), []byte{0x00}, []byte{0xFF}, false)
		}
		s.database.TestOnlyWaitForCleaning()
	}
	if err != nil {
		return s.fail(err)
	}
	return s.Err()
}

// pinVersion returns Pebble's current set of files, and an iterator that keeps
// the set and the files alive until it is closed. getVersion is
// database.DebugCurrentVersion, whose result type Pebble does not export.
func pinVersion[Version comparable](database *pebble.DB, getVersion func() Version) (Version, *pebble.Iterator, error) {
	for {
		current := getVersion()
		pin, err := database.NewIter(nil)
		if err != nil || current == getVersion() {
			return current, pin, err
		}
		if err := pin.Close(); err != nil {
			return current, nil, err
		}
	}
}
