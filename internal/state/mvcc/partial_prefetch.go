package mvcc

import (
	"bytes"
	"errors"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// This file lets the readers of a partial database wait for many values at once, instead of one after another.

const (
	// The keys that a scan fetches ahead double from minReadAheadKeys, because its limit is unknown here.
	minReadAheadKeys = 10
	maxReadAheadKeys = 160
	// maxPrefetchedKeys bounds PrefetchValues for one range.
	maxPrefetchedKeys = 256
	// logEntryBytes is a generous size of one event in the event log.
	logEntryBytes = 96
)

// dryRunSource makes a read start the fetches of its remote values, and use zeros in their place. Its result must be discarded.
type dryRunSource struct{ rowSource }

// fetchValue makes the value of v, the version of the current row, local.
func (c *indexCursor) fetchValue(blobs *blobReader, v *version) error {
	extent, isRemote := blobs.findRemoteExtent(v.location)
	if !isRemote {
		return nil
	}
	partial, priority := blobs.store.options.Partial, getFetchPriority(c.source)
	partial.StartFetch(extent, priority)
	if _, isDryRun := c.source.(dryRunSource); isDryRun {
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

// fetchChunk makes the current row of the event log local, and fetches the next ones with it.
func fetchChunk(source rowSource, iterator *pebble.Iterator) error {
	const readAheadBlocks = 8
	blobs := findBlobReader(source)
	if blobs == nil {
		return nil // openedFile fetches for Open.
	}
	extent, isRemote := blobs.findRemoteExtent(getValueLocation(iterator.LazyValue()))
	if !isRemote {
		return nil
	}
	extent.End += readAheadBlocks * (extent.End - extent.Start)
	return blobs.store.options.Partial.Fetch(extent, getFetchPriority(source))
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

// PrefetchValues starts the fetches that a read of the first limit keys of query will need, or of all if limit is 0.
func (v *View) PrefetchValues(query Query, limit int64, priority FetchPriority) {
	revision, err := v.resolveRevision(query.Revision)
	if err != nil {
		return
	}
	if limit <= 0 || limit > maxPrefetchedKeys {
		limit = maxPrefetchedKeys
	}
	// The failure is reported through Err.
	_ = v.store.fail(v.scanVersions(query.Key, query.End, revision, true, func(_ []byte, found version) (bool, error) {
		v.store.blobs.startFetch(found.location, priority)
		limit--
		return limit > 0, nil
	}))
}

// prefetchPrevious starts the fetches for ReadPrevious, once a watcher has needed a remote value.
func (s *Store) prefetchPrevious(events []Event) {
	if s.needsPreviousValues.Load() && s.IsPartial() {
		for index := range events {
			s.blobs.startFetch(events[index].previous.location, FetchForClient)
		}
	}
}

// prefetchEvents starts the fetches for e.readEvents.
func (e eventReader) prefetchEvents() {
	if e.store.IsPartial() {
		e.rows.source = dryRunSource{e.source}
		_ = e.readEvents() // The real read meets the error again.
	}
}

// fetchRecords makes local the rows that Open and the writer read one by one: all outside the index,
// except for the old part of the event log, which goes to the front of the download.
func (s *Store) fetchRecords() error {
	if !s.IsPartial() {
		return nil
	}
	before, beforeErr := s.listRemoteExtents(0, tableEvents, math.MaxInt)
	newEvents, newErr := s.listRemoteExtents(tableEvents, tableIndex, s.limits.maxUnsavedEvents*logEntryBytes)
	after, afterErr := s.listRemoteExtents(tableIndex+1, math.MaxUint8, math.MaxInt)
	if err := errors.Join(beforeErr, newErr, afterErr); err != nil {
		return err
	}
	required := slices.Concat(before, newEvents, after)
	for _, extent := range required {
		s.options.Partial.StartFetch(extent, FetchForWriter)
	}
	for _, extent := range required {
		if err := s.options.Partial.Fetch(extent, FetchForWriter); err != nil {
			return err
		}
	}
	oldEvents, err := s.listRemoteExtents(tableEvents, tableIndex, math.MaxInt)
	for _, extent := range slices.Backward(oldEvents) {
		s.options.Partial.StartFetch(extent, FetchInBackground)
	}
	return err
}

// listRemoteExtents covers the last maxBytes of values of the tables in [firstTable, endTable), from the last row on.
// It returns one extent for each file, because a file has its values in the order of their rows.
func (s *Store) listRemoteExtents(firstTable, endTable byte, maxBytes int) (extents []Extent, err error) {
	rows, err := s.database.NewIter(&pebble.IterOptions{LowerBound: []byte{firstTable}, UpperBound: []byte{endTable}})
	if err != nil {
		return nil, err
	}
	defer closeIterator(rows, &err)
	indexesByName := map[string]int{}
	for valid := rows.Last(); valid && maxBytes > 0; valid = rows.Prev() {
		value := rows.LazyValue()
		maxBytes -= value.Len()
		extent, isRemote := s.blobs.findRemoteExtent(getValueLocation(value))
		if !isRemote {
			continue
		}
		if index, exists := indexesByName[extent.Name]; exists {
			extents[index].Start, extents[index].End = min(extents[index].Start, extent.Start), max(extents[index].End, extent.End)
		} else {
			indexesByName[extent.Name], extents = len(extents), append(extents, extent)
		}
	}
	return extents, nil
}
