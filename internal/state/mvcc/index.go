package mvcc

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
)

// maxVersionSteps is the number of newer versions that a scan steps over
// before it seeks instead.
const maxVersionSteps = 4

// indexCursor is an iterator over index rows. prefix and header describe the
// current row and are valid until the iterator moves.
type indexCursor struct {
	iterator *pebble.Iterator
	prefix   []byte
	header   header
	seekKey  []byte
	// keyBuffer is scratch space for deletionList.isRowLive.
	keyBuffer []byte
	// source is that of iterator. The other fields serve readAhead, which has reached the row readAheadEnd.
	source        rowSource
	isScan        bool
	readAheadKeys int
	readAheadEnd  []byte
}

func (c *indexCursor) parseRow() (err error) {
	c.prefix, c.header, err = splitRow(c.iterator.Key())
	return err
}

// readVersion decodes the current row without its value.
func (c *indexCursor) readVersion() (version, error) {
	v, err := c.header.decode()
	v.location = getValueLocation(c.iterator.LazyValue())
	return v, err
}

// loadValue copies the value of the current row into v.value, reusing its capacity.
func (c *indexCursor) loadValue(blobs *blobReader, v *version) error {
	if v.hasValue() || blobs.loadValue(v) {
		return nil
	}
	if blobs.store.IsPartial() {
		if err := c.fetchValue(blobs, v); err != nil || v.hasValue() || blobs.loadValue(v) {
			return err
		}
	}
	value, err := c.iterator.ValueAndErr()
	if err != nil {
		return err
	}
	if v.value = append(v.value[:0], value...); !v.hasValue() {
		return fmt.Errorf("value at revision %d has %d bytes, expected %d", v.revision, len(value), v.valueSize)
	}
	return nil
}

// seekRevision moves to the newest row of the current key at or below
// revision or, if there is none, to the next key.
func (c *indexCursor) seekRevision(revision int64) bool {
	c.seekKey = appendSeekRevision(append(c.seekKey[:0], c.prefix...), revision)
	return c.iterator.SeekGE(c.seekKey)
}

// scanRows opens a cursor on keys. step is called on the first row, and again
// for as long as it moves the iterator to a valid row and returns true.
func scanRows(source rowSource, keys keyRange, step func(*indexCursor) (bool, error)) (err error) {
	if keys.isEmpty() {
		return nil
	}
	cursor := indexCursor{source: source, isScan: true}
	var gaps *gapScan
	bounds := keys.getIndexBounds()
	if cursor.iterator, err = source.NewIter(bounds); err != nil {
		return err
	}
	defer closeIterator(cursor.iterator, &err)
	switch source := source.(type) {
	case writerSource:
		defer source.batch.store.noteHiddenRows(cursor.iterator)
		gaps = source.batch.newGapScan(cursor.iterator, bounds)
	case *helperSource:
		defer source.noteHiddenRows(cursor.iterator)
	}
	for valid, stepCount := gaps.seekFirst(cursor.iterator), 1; valid && err == nil; stepCount++ {
		if err = cursor.parseRow(); err == nil {
			valid, err = step(&cursor)
			valid = gaps.finishStep(valid)
		}
		if err == nil && stepCount%pacedRows == 0 {
			err = paceScan(source)
		}
	}
	return err
}

// scanHeads visits each key's newest row at or below revision, tombstones
// included, until visit returns false.
func scanHeads(source rowSource, keys keyRange, revision int64, visit func(*indexCursor) (bool, error)) error {
	return scanHeadsAfter(source, keys, getLastEventID(revision), visit)
}

// scanHeadsAfter is scanHeads for the state after event through.
func scanHeadsAfter(source rowSource, keys keyRange, through eventID, visit func(*indexCursor) (bool, error)) error {
	steps := 0
	return scanRows(source, keys, func(cursor *indexCursor) (bool, error) {
		if cursor.header.getEventID().compare(through) > 0 {
			if steps++; steps < maxVersionSteps || cursor.header.revision() == through.revision {
				return cursor.iterator.Next(), nil
			}
			steps = 0
			return cursor.seekRevision(through.revision), nil
		}
		steps = 0
		proceed, err := visit(cursor)
		return proceed && err == nil && cursor.iterator.NextPrefix(), err
	})
}

// pointReader looks up single rows through one lazily opened iterator.
type pointReader struct {
	source rowSource
	blobs  *blobReader
	cursor indexCursor
}

// findVersion returns the newest version of key at or below revision, or the
// zero version.
func (p *pointReader) findVersion(key []byte, revision int64, keysOnly bool) (version, error) {
	p.cursor.seekKey = appendSeekRevision(p.resetSeekKey(key), revision)
	return p.readAtSeekKey(keysOnly)
}

// loadValue sets the value of v, whose row must exist.
func (p *pointReader) loadValue(key []byte, v *version) error {
	if v.hasValue() || p.blobs.loadValue(v) {
		return nil
	}
	p.cursor.seekKey = appendHeader(p.resetSeekKey(key), v)
	found, err := p.readAtSeekKey(false)
	if err == nil && (found.revision != v.revision || found.subrevision != v.subrevision) {
		return fmt.Errorf("row of key %q at revision %d is missing", key, v.revision)
	}
	v.value = found.value
	return err
}

func (p *pointReader) resetSeekKey(key []byte) []byte {
	if p.cursor.seekKey == nil {
		p.cursor.seekKey = make([]byte, 0, len(key)+48)
	}
	return appendRowPrefix(p.cursor.seekKey[:0], key)
}

func (p *pointReader) readAtSeekKey(keysOnly bool) (v version, err error) {
	if p.cursor.iterator == nil {
		p.cursor.source = p.source
		if p.cursor.iterator, err = p.source.NewIter(nil); err != nil {
			return v, err
		}
	}
	if !p.cursor.iterator.SeekPrefixGE(p.cursor.seekKey) {
		return v, p.cursor.iterator.Error()
	}
	if err := p.cursor.parseRow(); err != nil {
		return v, err
	}
	if v, err = p.cursor.readVersion(); err == nil && !keysOnly {
		err = p.cursor.loadValue(p.blobs, &v)
	}
	return v, err
}

func (p *pointReader) close(err *error) {
	if p.cursor.iterator != nil {
		closeIterator(p.cursor.iterator, err)
	}
}

// findVersion is pointReader.findVersion for a single lookup.
func (s *Store) findVersion(source rowSource, key []byte, revision int64, keysOnly bool) (v version, err error) {
	rows := pointReader{source: source, blobs: s.blobs}
	defer rows.close(&err)
	return rows.findVersion(key, revision, keysOnly)
}

// readRow returns a copy of the value of a row outside the index.
func readRow(source rowSource, key []byte) (value []byte, found bool, err error) {
	value, closer, err := source.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, false, nil
	} else if err != nil {
		return nil, false, err
	}
	value = bytes.Clone(value)
	// Pebble reports a failed read of the value only here.
	if err := closer.Close(); err != nil {
		return nil, false, err
	}
	return value, true, nil
}
