package mvcc

import (
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nilvane/tailrace/internal/base/budget"
)

// Store has one writer and any number of concurrent readers.
type Store struct {
	options   Options
	limits    *limits
	memtables memtableLimits
	database  *pebble.DB
	heads     *headCache
	keyLists  *keyListCache
	blobs     *blobReader
	// flushedTables holds the outputs of flushes for cacheLocations.
	flushedTables chan []pebble.TableInfo

	current       atomic.Pointer[snapshot]
	lastInsertion atomic.Pointer[insertion]
	openSnapshots sync.WaitGroup
	historicTrees historicTrees
	changeIndex   changeIndex
	// hashSlot holds an element while HashKV runs.
	hashSlot chan struct{}

	// writerMutex is held while a Batch is open, and guards the next two fields.
	writerMutex  sync.Mutex
	counter      *counter
	writeBuffers writeBuffers

	// uncheckedBytes counts the bytes applied since paceWrites last checked the backlog.
	uncheckedBytes atomic.Int64

	// preloadWakeup starts a deferred preload. prefetchedKeyCount counts the lookups that it would have saved.
	preloadWakeup      chan struct{}
	prefetchedKeyCount atomic.Int64
	// hasCaughtUp is set by StartPreload.
	hasCaughtUp atomic.Bool

	// needsBlobMerge is the last result of checkBlobFileCount.
	needsBlobMerge atomic.Bool
	// reclaimStartTime is that of the last ReclaimSpace, or nil.
	reclaimStartTime atomic.Pointer[time.Time]

	// collectorCursor is a key below which the event log is empty.
	collectorCursor   []byte
	collectorWakeup   chan struct{}
	collectedRevision atomic.Int64
	gapSurvey         gapSurvey

	// openedRevision is the revision at Open. All later values are local, even in a partial store.
	openedRevision int64
	// needsPreviousValues is set once ReadPrevious has met a value that was not local.
	needsPreviousValues atomic.Bool

	backgroundTasks sync.WaitGroup
	// cancelsCompactions is set during Open and by Close. Pebble would wait for them, for seconds in which the member serves nothing.
	cancelsCompactions atomic.Bool

	isClosed atomic.Bool
	closing  chan struct{}
	failure  atomic.Pointer[error]
	failed   chan struct{}
}

// Open opens or creates a store. Any error but ErrUnknownFormat wraps ErrStorage.
func Open(options Options) (*Store, error) {
	if options.Deterministic {
		return openWithLimits(options, &deterministicLimits)
	}
	return openWithLimits(options, &productionLimits)
}

func openWithLimits(options Options, limits *limits) (*Store, error) {
	if options.FS == nil {
		options.FS = vfs.Default //nolint:forbidigo // The simulation sets FS.
	}
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	if options.CacheSize <= 0 {
		options.CacheSize = limits.defaultCacheSize
	}
	if err := options.checkMarker(); err != nil {
		return nil, fmt.Errorf("%w: open %s: %w", ErrStorage, options.Directory, err)
	}
	s := &Store{
		options:         options,
		limits:          limits,
		keyLists:        &keyListCache{maxBytes: options.CacheSize * keyListCachePercent / 100, maxKeyCount: 4 * int(limits.bucketWeight)},
		flushedTables:   make(chan []pebble.TableInfo, maxQueuedFlushes),
		collectorCursor: formatChunkKey(0, 0),
		collectorWakeup: make(chan struct{}, 1),
		preloadWakeup:   make(chan struct{}, 1),
		hashSlot:        make(chan struct{}, 1),
		closing:         make(chan struct{}),
		failed:          make(chan struct{}),
	}
	s.blobs = &blobReader{store: s, maxFileCount: int64(budget.GetDescriptors().BlobFileCount)}
	s.lastInsertion.Store(noInsertion)
	var err error
	s.cancelsCompactions.Store(!options.Deterministic)
	s.database, err = pebble.Open(options.Directory, s.buildPebbleOptions())
	if s.cancelsCompactions.Store(false); err != nil {
		// engineFS hides the first failure from Pebble, whose own error is then only a consequence.
		return nil, fmt.Errorf("%w: open %s: %w", ErrStorage, options.Directory, errors.Join(s.Err(), err))
	}
	if err := s.recoverState(); err != nil {
		if !errors.Is(err, ErrUnknownFormat) {
			err = s.fail(err)
		}
		s.cancelsCompactions.Store(true)
		s.blobs.closeFiles(func(string) bool { return true })
		return nil, errors.Join(fmt.Errorf("open %s: %w", options.Directory, err), s.database.Close())
	}
	if !options.ReadOnly && !options.Deterministic {
		s.backgroundTasks.Go(s.runCollector)
		s.backgroundTasks.Go(s.runLocator)
		s.backgroundTasks.Go(func() { _ = s.fail(s.warmCaches()) }) // The failure is reported through Err.
	}
	return s, nil
}

func (s *Store) recoverState() error {
	if err := s.Err(); err != nil {
		return err
	}
	if err := errors.Join(s.checkBlobFilesExist(), s.checkSequenceNumber()); err != nil {
		return err
	}
	if err := s.fetchRecords(); err != nil {
		return err
	}
	state := committedState{stats: Stats{Revision: 1, CompactedRevision: -1}}
	data, found, err := readRow(s.database, []byte{tableState})
	if found {
		state, err = decodeState(data)
	}
	if err == nil {
		state.retention, err = loadRetention(s.database)
	}
	if err != nil {
		return err
	}
	if err := s.Err(); err != nil {
		return err
	}
	stats := state.stats
	s.openedRevision = stats.Revision
	s.createHeadCache(stats.KeyCount)
	if !s.options.ReadOnly {
		if err := s.removeUncommittedRows(stats.Revision); err != nil {
			return err
		}
	}
	if s.counter, err = loadCounter(s.database, state, s.limits, s.keyLists); err != nil {
		return err
	}
	if count := s.counter.root.subtree.count; count != stats.KeyCount {
		return fmt.Errorf("count tree has %d keys, expected %d", count, stats.KeyCount)
	}
	if s.options.Deterministic && !s.options.ReadOnly {
		if err := s.preloadHeads(s.counter.root, 1); err != nil {
			return err
		}
	}
	if !s.options.ReadOnly {
		stored := reader{store: s, source: s.database, metadataSource: s.database, committedState: state}
		if err := s.counter.leases.load(&stored, s.limits.trackedLeaseKeys); err != nil {
			return err
		}
	}
	s.writeBuffers = writeBuffers{rows: s.newRowBatch(), committedRows: s.newRowBatch(), pendingIndexes: map[string]int{}}
	s.writeBuffers.gaps = newGapSet(s.options.CacheSize*gapCachePercent/100, s.limits.getMinGapSteps())
	s.startInsertion(s.writeBuffers.committedRows)
	s.publish(state)
	return nil
}

func (s *Store) newRowBatch() *pebble.Batch {
	return s.database.NewBatch(pebble.WithMaxRetainedSizeBytes(4 * s.limits.spillBytes))
}

func (s *Store) createHeadCache(keyCount int64) {
	if s.options.ReadOnly {
		keyCount = 0 // Nothing is preloaded.
	}
	s.heads = newHeadCache(s.options.CacheSize*headCachePercent/100, s.options.CacheSize*valueCachePercent/100, keyCount)
	if !s.options.Deterministic {
		s.heads.randomizeSalt()
	}
}

// Close waits for the open batch and views, flushes, and closes the store.
func (s *Store) Close() error {
	if s.isClosed.Swap(true) {
		return ErrClosed
	}
	close(s.closing)
	s.backgroundTasks.Wait()
	s.writerMutex.Lock()
	defer s.writerMutex.Unlock()
	s.current.Load().release()
	s.openSnapshots.Wait()
	s.blobs.closeFiles(func(string) bool { return true })
	flushErr := s.flushMemtables()
	s.cancelsCompactions.Store(true)
	return errors.Join(flushErr, s.database.Close())
}

// Stats returns the figures of the last committed batch.
func (s *Store) Stats() Stats { return s.current.Load().stats }

// Revision returns the last committed revision.
func (s *Store) Revision() int64 { return s.current.Load().stats.Revision }

// CompactedRevision returns the oldest readable revision, or -1.
func (s *Store) CompactedRevision() int64 { return s.current.Load().stats.CompactedRevision }

// DiskBytes returns the size of the local files, or zero if the store is
// closed or failed. It differs between members.
func (s *Store) DiskBytes() int64 {
	current, err := s.acquireSnapshot()
	if err != nil {
		return 0
	}
	defer current.release()
	metrics := s.database.Metrics()
	// Pebble v2.1.7 omits from this field the blob files that existed at Open.
	metrics.BlobFiles.Local.LiveSize = metrics.BlobFiles.LiveSize
	return int64(metrics.DiskSpaceUsage())
}

// Flush makes every committed batch durable. It may run concurrently with the writer.
func (s *Store) Flush() error {
	current, err := s.acquireSnapshot()
	if err != nil {
		return err
	}
	defer current.release()
	return s.flushMemtables()
}

// Checkpoint flushes, and creates in directory, which must not exist, a store
// that holds every batch committed before the call and possibly later ones.
// Its *.sst and *.blob files are hard links. It does not block the writer.
func (s *Store) Checkpoint(directory string) error {
	if s.IsPartial() {
		return ErrPartial
	}
	current, err := s.acquireSnapshot()
	if err != nil {
		return err
	}
	defer current.release()
	if err := s.flushMemtables(); err != nil {
		return err
	}
	if err := s.database.Checkpoint(directory); err != nil {
		return fmt.Errorf("create checkpoint in %s: %w", directory, err)
	}
	return s.Err()
}
