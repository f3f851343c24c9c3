package mvcc

import (
	"bytes"
	"context"
	"errors"
	"math"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"golang.org/x/sync/errgroup"

	"github.com/nilvane/tailrace/internal/base/wakeup"
)

const (
	// maxQueuedFlushes bounds the flushes whose locations have yet to be cached.
	maxQueuedFlushes = 16
	readAheadBytes   = 1 << 20
	// preloadedKeysPerLookup keys of a preload take the time of one lookup.
	preloadedKeysPerLookup = 40
	// A partial store that has caught up runs one of partialPreloadDivisor workers of the preload at a time. Its first
	// seconds of service are its busiest, and the lookups that the preload saves in them cost far less than it does.
	partialPreloadDivisor = 4
)

// headUpdates collects the heads of a scan, so that the cache misses of a group overlap.
type headUpdates struct {
	cache *headCache
	apply func(fingerprint, *head)
	count int
	keys  [prefetchGroupSize]fingerprint
	heads [prefetchGroupSize]head
}

func (u *headUpdates) addHead(key []byte, added head) {
	u.keys[u.count], u.heads[u.count] = u.cache.computeFingerprint(key), added
	if u.count++; u.count == prefetchGroupSize {
		u.applyHeads()
	}
}

func (u *headUpdates) applyHeads() {
	u.cache.prefetchSlots(u.keys[:u.count])
	for index := range u.count {
		u.apply(u.keys[index], &u.heads[index])
	}
	u.count = 0
}

// warmCaches runs in the background after Open.
func (s *Store) warmCaches() error {
	var tasks errgroup.Group
	tasks.Go(s.readTablesAhead)
	tasks.Go(func() error {
		if s.options.DefersPreload {
			select {
			case <-s.preloadWakeup:
			case <-s.closing:
				return nil
			}
		}
		return s.preloadHeads(s.current.Load().counts, getScanWorkerCount())
	})
	return tasks.Wait()
}

// StartPreload follows the replay, and ends the effect of Options.DefersPreload. It does not block.
func (s *Store) StartPreload() {
	s.hasCaughtUp.Store(true)
	wakeup.Notify(s.preloadWakeup)
}

// countPrefetchedKeys starts a deferred preload once the lookups have cost as much.
func (s *Store) countPrefetchedKeys(count int) {
	if s.prefetchedKeyCount.Add(int64(count))*preloadedKeysPerLookup >= s.heads.keyCount.Load() {
		wakeup.Notify(s.preloadWakeup)
	}
}

// readTablesAhead brings the index into the page cache with large reads. Block by block, the preload
// and the lookups before its end would need more operations than a small disk allows in minutes.
// It reads as many bytes as the head cache can have, of which the index of its keys takes about half.
func (s *Store) readTablesAhead() (err error) {
	current, pin, err := pinVersion(s.database, s.database.DebugCurrentVersion)
	if err != nil {
		return err
	}
	defer closeIterator(pin, &err)
	buffer, remainingBytes := make([]byte, readAheadBytes), s.heads.sizing.getMaxHeadBytes()
	for level := range current.Levels {
		for table := range current.Levels[level].All() {
			file, err := s.options.FS.Open(s.formatTablePath(table.TableBacking.DiskFileNum))
			if err != nil {
				return err
			}
			// Pebble reports a failed read if it needs those bytes.
			for readErr := error(nil); readErr == nil && remainingBytes > 0 && !s.isClosed.Load(); {
				var count int
				count, readErr = file.Read(buffer)
				remainingBytes -= int64(count)
			}
			if err := file.Close(); err != nil {
				return err
			}
		}
	}
	return nil
}

// preloadHeads fills the head cache from the index, which costs a small
// fraction of one lookup for each key. It stops when the cache is full or the
// store closes. It cuts the keys into up to workerCount ranges at the buckets of counts.
func (s *Store) preloadHeads(counts *countNode, workerCount int) error {
	var workers errgroup.Group
	var isPartial atomic.Bool
	var remainingCount atomic.Int64
	remainingCount.Store(int64(s.heads.getMaxHeadCount()))
	buckets := counts.appendBuckets(nil)
	ranges := groupBuckets(buckets, (len(buckets)+workerCount-1)/workerCount)
	partialSlots := make(chan struct{}, max(workerCount/partialPreloadDivisor, 1))
	for _, keys := range ranges {
		workers.Go(func() error {
			hasMore, err := s.preloadRange(keys, &remainingCount, partialSlots)
			isPartial.CompareAndSwap(false, hasMore)
			return err
		})
	}
	err := workers.Wait()
	s.heads.isPreloaded.Store(err == nil && !isPartial.Load())
	return err
}

// preloadRange subtracts the keys that it reads from remainingCount, and reports whether it has left any.
func (s *Store) preloadRange(remaining keyRange, remainingCount *atomic.Int64, partialSlots chan struct{}) (hasMore bool, err error) {
	for hasMore = true; hasMore && remainingCount.Load() > 0 && !s.isClosed.Load(); {
		needsSlot := s.hasCaughtUp.Load() && s.IsPartial()
		if needsSlot {
			partialSlots <- struct{}{}
		}
		// Each step has a new iterator and ticket, so that fill refuses few heads.
		ticket, count := s.heads.takeTicket(), 0
		hasMore = false
		var key []byte
		updates := headUpdates{cache: s.heads, apply: func(key fingerprint, newest *head) { s.heads.fill(key, newest, ticket) }}
		err := scanHeads(s.newWaitingSource(s.database), remaining, math.MaxInt64, func(cursor *indexCursor) (bool, error) {
			key = appendKey(key[:0], cursor.prefix)
			if hasMore = count == s.limits.preloadStepKeys; hasMore {
				return false, nil
			}
			count++
			newest, err := cursor.readVersion()
			if err == nil {
				updates.addHead(key, head{version: newest, validFrom: newest.revision})
			}
			return true, err
		})
		if needsSlot {
			<-partialSlots
		}
		if err != nil {
			return true, err
		}
		updates.applyHeads()
		remaining.start = key
		remainingCount.Add(int64(-count))
	}
	return hasMore, nil
}

// noteFlush runs under Pebble's mutex, so it drops the flush if the queue is full.
func (s *Store) noteFlush(info pebble.FlushInfo) {
	if info.Err == nil {
		select {
		case s.flushedTables <- info.Output:
		default:
		}
	}
}

// runLocator calls cacheLocations after each flush, until the store closes.
func (s *Store) runLocator() {
	for {
		select {
		case tables := <-s.flushedTables:
			_ = s.fail(s.cacheLocations(tables)) // The failure is reported through Err.
			s.checkBlobFileCount()
		case <-s.closing:
			return
		}
	}
}

// cacheLocations tells the head cache where a flush has put the values. It
// skips tables that a compaction has already replaced.
func (s *Store) cacheLocations(tables []pebble.TableInfo) (err error) {
	current, pin, err := pinVersion(s.database, s.database.DebugCurrentVersion)
	if err != nil {
		return err
	}
	defer closeIterator(pin, &err)
	for level := range current.Levels {
		for table := range current.Levels[level].All() {
			isFlushed := slices.ContainsFunc(tables, func(flushed pebble.TableInfo) bool { return flushed.FileNum == table.TableNum })
			if isFlushed && len(table.BlobReferences) > 0 && err == nil {
				err = s.cacheTableLocations(s.formatTablePath(table.TableBacking.DiskFileNum), &table.BlobReferences)
			}
		}
	}
	return err
}

func (s *Store) cacheTableLocations(path string, references sstable.BlobReferences) (err error) {
	table, err := openTable(s.options.FS, path)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, table.Close()) }()
	rows, err := table.NewPointIter(context.Background(), sstable.IterOptions{
		Lower: []byte{tableIndex}, Upper: []byte{tableIndex + 1},
		ReaderProvider: sstable.MakeTrivialReaderProvider(table),
		BlobContext:    sstable.TableBlobContext{References: references},
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, rows.Close()) }()
	var key, lastPrefix []byte
	updates := headUpdates{cache: s.heads, apply: func(key fingerprint, flushed *head) { s.heads.complete(key, &flushed.version) }}
	defer updates.applyHeads()
	for row := rows.SeekGE([]byte{tableIndex}, 0); row != nil; row = rows.Next() {
		location := getValueLocation(row.LazyValue())
		if location == 0 {
			continue
		}
		prefix, rowHeader, err := splitRow(row.K.UserKey)
		if err != nil {
			return err
		}
		if bytes.Equal(prefix, lastPrefix) {
			continue // Only the first row of a key can be its head.
		}
		key, lastPrefix = appendKey(key[:0], prefix), append(lastPrefix[:0], prefix...)
		updates.addHead(key, head{version: version{revision: rowHeader.revision(), subrevision: rowHeader.subrevision(), location: location}})
	}
	return rows.Error()
}
