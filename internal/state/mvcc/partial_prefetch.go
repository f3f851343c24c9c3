package mvcc

import (
	"bytes"
	"errors"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

// This file lets the readers of a partial database wait for many values at once, instead of one after another.

const (
	// The keys that a scan fetches ahead double from minReadAheadKeys, because its limit is unknown here.
	minReadAheadKeys = 10
	maxReadAheadKeys = 160
	// The bytes that a scan of the event log fetches at once double from minLogReadAheadBytes.
	minLogReadAheadBytes       = 64 << 10
	maxClientLogReadAheadBytes = 1 << 20
	maxWriterLogReadAheadBytes = 32 << 20
)

// dryRunSource makes a read start the fetches of its remote values, and use zeros in their place.
// Its result must be discarded if it has added to remote.
type dryRunSource struct {
	rowSource
	remote *FetchList
}

// fetchValue makes the value of v, the version of the current row, local.
func (c *indexCursor) fetchValue(blobs *blobReader, v *version) error {
	extent, isRemote := blobs.findRemoteExtent(v.location)
	if !isRemote {
		return nil
	}
	partial, priority := blobs.store.options.Partial, getFetchPriority(c.source)
	partial.StartFetch(extent, priority)
	if source, isDryRun := c.source.(dryRunSource); isDryRun {
		source.remote.addExtent(blobs.store, extent)
		v.value = make([]byte, v.valueSize)
		return nil
	}
	if c.isScan && bytes.Compare(c.iterator.Key(), c.readAheadEnd) > 0 {
		if err := c.readAhead(blobs, max(priority, FetchAhead)); err != nil {
			return err
		}
	}
	return partial.Fetch(extent, priority)
}

// readAhead starts the fetches for the newest versions of the next keys of a scan.
func (c *indexCursor) readAhead(blobs *blobReader, priority FetchPriority) (err error) {
	ahead, err := c.iterator.Clone(pebble.CloneOptions{})
	if err != nil {
		return err
	}
	defer closeIterator(ahead, &err)
	c.readAheadKeys = min(max(2*c.readAheadKeys, minReadAheadKeys), maxReadAheadKeys)
	for valid, count := ahead.SeekGE(c.iterator.Key()), 0; valid && count < c.readAheadKeys; valid, count = ahead.NextPrefix(), count+1 {
		blobs.startFetch(getValueLocation(ahead.LazyValue()), priority)
		c.readAheadEnd = append(c.readAheadEnd[:0], ahead.Key()...)
	}
	return nil
}

// chunkFetcher serves one scan of the event log.
type chunkFetcher struct {
	source         rowSource
	readAheadBytes int
}

// fetchChunk makes the current row local, and fetches the next ones with it, from whichever files hold them.
func (f *chunkFetcher) fetchChunk(iterator *pebble.Iterator) (err error) {
	blobs := findBlobReader(f.source)
	if blobs == nil {
		return nil // fetchRecords has fetched for Open.
	}
	if _, isRemote := blobs.findRemoteExtent(getValueLocation(iterator.LazyValue())); !isRemote {
		return nil
	}
	ahead, err := iterator.Clone(pebble.CloneOptions{})
	if err != nil {
		return err
	}
	defer closeIterator(ahead, &err)
	priority, maxBytes := getFetchPriority(f.source), maxClientLogReadAheadBytes
	if priority == FetchForWriter {
		maxBytes = maxWriterLogReadAheadBytes
	}
	f.readAheadBytes = min(max(2*f.readAheadBytes, minLogReadAheadBytes), maxBytes)
	ahead.SeekGE(iterator.Key())
	return blobs.store.fetchExtents(blobs.listRemoteExtents(ahead, f.readAheadBytes), priority)
}

// fetchExtents waits for all of extents together.
func (s *Store) fetchExtents(extents []Extent, priority FetchPriority) error {
	for _, extent := range extents {
		s.options.Partial.StartFetch(extent, priority)
	}
	for _, extent := range extents {
		if err := s.options.Partial.Fetch(extent, priority); err != nil {
			return err
		}
	}
	return nil
}

func findBlobReader(source rowSource) *blobReader {
	switch source := source.(type) {
	case *waitingSource:
		return source.blobs
	case *pacedSource:
		return findBlobReader(source.rowSource)
	case writerSource:
		return findBlobReader(source.rowSource)
	}
	return nil
}

// FetchList holds the blocks of some values that are not local.
type FetchList struct {
	store    *Store
	extents  []Extent
	isListed map[Extent]bool
}

// AddValues adds to list the values that a read of query needs, until visit returns false.
func (v *View) AddValues(list *FetchList, query Query, visit func(valueSize int64) bool) {
	revision, err := v.resolveRevision(query.Revision)
	if err != nil {
		return
	}
	// The failure is reported through Err.
	_ = v.store.fail(v.scanVersions(query.Key, query.End, revision, true, func(key []byte, found version) (_ bool, err error) {
		if found.location == 0 && len(query.End) == 0 && !found.hasValue() && found.revision <= v.store.openedRevision {
			found, err = v.store.findVersion(v.source, key, revision, true) // The head cache may lack the location.
		}
		if extent, isRemote := v.store.blobs.findRemoteExtent(found.location); isRemote {
			list.addExtent(v.store, extent)
		}
		return visit(int64(found.valueSize)), err
	}))
}

// AddEventsAfter adds to list the part of the event log that Batch.Compact fetches for revision.
func (v *View) AddEventsAfter(list *FetchList, revision int64) {
	if revision <= v.stats.CompactedRevision || revision >= v.stats.Revision {
		return
	}
	rows, err := v.source.NewIter(&pebble.IterOptions{LowerBound: formatChunkKey(revision+1, 0), UpperBound: []byte{tableEvents + 1}})
	if err == nil {
		rows.First()
		for _, extent := range v.store.blobs.listRemoteExtents(rows, minLogReadAheadBytes) {
			list.addExtent(v.store, extent)
		}
		closeIterator(rows, &err)
	}
	_ = v.store.fail(err) // The failure is reported through Err.
}

func (l *FetchList) addExtent(store *Store, extent Extent) {
	if l.isListed == nil {
		l.store, l.isListed = store, map[Extent]bool{}
	}
	if !l.isListed[extent] {
		l.extents, l.isListed[extent] = append(l.extents, extent), true
	}
}

// Len returns the number of extents.
func (l *FetchList) Len() int { return len(l.extents) }

// StartFetches does not block.
func (l *FetchList) StartFetches(priority FetchPriority) {
	for _, extent := range l.extents {
		l.store.options.Partial.StartFetch(extent, priority)
	}
}

// FetchValues returns nil once all values are local, and otherwise the error of PartialFiles.Fetch.
func (l *FetchList) FetchValues(priority FetchPriority) error {
	if l.Len() == 0 {
		return nil
	}
	return l.store.fetchExtents(l.extents, priority)
}

// PrefetchVersions implements Reader.
func (r *reader) PrefetchVersions(keyValues []*mvccpb.KeyValue) {
	if !r.store.IsPartial() {
		return
	}
	rows, priority := pointReader{source: r.source, blobs: r.store.blobs}, max(getFetchPriority(r.source), FetchAhead)
	var err error
	for index := 0; index < len(keyValues) && err == nil; index++ {
		var found version
		found, err = rows.findVersion(keyValues[index].Key, keyValues[index].ModRevision, true)
		r.store.blobs.startFetch(found.location, priority)
	}
	rows.close(&err) // The read of the values meets the error again.
}

// prefetchPrevious starts the fetches for ReadPrevious, once a watcher has needed a remote value.
func (s *Store) prefetchPrevious(events []Event) {
	if s.needsPreviousValues.Load() && s.IsPartial() {
		for index := range events {
			s.blobs.startFetch(events[index].previous.location, FetchForClient)
		}
	}
}

// fetchRecords makes local the rows that Open and the writer read one by one: all outside the index, except
// for the part of the event log that the saved count tree includes, which goes to the front of the download.
func (s *Store) fetchRecords() error {
	if !s.IsPartial() {
		return nil
	}
	before, beforeErr := s.listExtentsBetween([]byte{0}, []byte{tableEvents})
	after, afterErr := s.listExtentsBetween([]byte{tableIndex + 1}, []byte{math.MaxUint8})
	between, betweenErr := s.listExtentsBetween([]byte{tableEvents + 1}, []byte{tableIndex})
	if err := errors.Join(beforeErr, afterErr, betweenErr); err != nil {
		return err
	}
	for _, extent := range slices.Concat(before, between, after) {
		s.options.Partial.StartFetch(extent, FetchForWriter)
	}
	var savedRevision int64
	err := s.fetchExtents(before, FetchForWriter)
	if err == nil {
		savedRevision, _, err = readSavedBuckets(s.database)
	}
	if err != nil {
		return err
	}
	firstUnsaved := formatChunkKey(savedRevision+1, 0)
	newEvents, newErr := s.listExtentsBetween(firstUnsaved, []byte{tableEvents + 1})
	oldEvents, oldErr := s.listExtentsBetween([]byte{tableEvents}, firstUnsaved)
	for _, extent := range oldEvents {
		s.options.Partial.StartFetch(extent, FetchInBackground)
	}
	if err := errors.Join(newErr, oldErr); err != nil {
		return err
	}
	return s.fetchExtents(slices.Concat(between, after, newEvents), FetchForWriter)
}

// listExtentsBetween is listRemoteExtents for all rows in [start, end).
func (s *Store) listExtentsBetween(start, end []byte) (extents []Extent, err error) {
	rows, err := s.database.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	if err != nil {
		return nil, err
	}
	defer closeIterator(rows, &err)
	rows.First()
	return s.blobs.listRemoteExtents(rows, math.MaxInt), nil
}

// listRemoteExtents covers maxBytes of values, from the current row on. It returns
// one extent for each file, because a file has its values in the order of their rows.
func (r *blobReader) listRemoteExtents(rows *pebble.Iterator, maxBytes int) (extents []Extent) {
	indexesByName := map[string]int{}
	for valid := rows.Valid(); valid && maxBytes > 0; valid = rows.Next() {
		value := rows.LazyValue()
		maxBytes -= value.Len()
		extent, isRemote := r.findRemoteExtent(getValueLocation(value))
		if !isRemote {
			continue
		}
		if index, exists := indexesByName[extent.Name]; exists {
			extents[index].Start, extents[index].End = min(extents[index].Start, extent.Start), max(extents[index].End, extent.End)
		} else {
			indexesByName[extent.Name], extents = len(extents), append(extents, extent)
		}
	}
	return extents
}
