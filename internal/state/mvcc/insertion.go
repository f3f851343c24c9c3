package mvcc

import (
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// insertion applies the last rows of a Commit, or those of a full buffer, to Pebble, on another goroutine.
// Commit publishes its revision without waiting for it, because the head cache
// answers most reads, those of the next batch included.
//
// Any other use of Pebble that depends on those rows, or must follow them, waits
// for the insertion first. So at most one is in progress.
type insertion struct {
	// ticket is the head cache's ticket before it recorded any of the rows.
	ticket uint64
	// wait returns a snapshot that ends with the rows of a Commit. It inserts them itself if
	// no other goroutine has begun to.
	wait func() (*pebble.Snapshot, error)
}

// noInsertion is the last insertion while a store opens.
var noInsertion = &insertion{wait: func() (*pebble.Snapshot, error) { return nil, nil }}

// startInsertion starts the insertion that the next publish uses.
func (s *Store) startInsertion(rows *pebble.Batch) { s.insertInBackground(rows, true) }

// insertInBackground must follow the end of the previous insertion, and precede the
// update of the heads. It resets rows once they are inserted.
func (s *Store) insertInBackground(rows *pebble.Batch, needsSnapshot bool) {
	started := &insertion{ticket: s.heads.takeTicket(), wait: sync.OnceValues(func() (*pebble.Snapshot, error) {
		if !rows.Empty() {
			defer rows.Reset()
			if err := s.insertRows(rows); err != nil {
				return nil, s.fail(err)
			}
		}
		if !needsSnapshot {
			return nil, nil
		}
		return s.database.NewSnapshot(), nil
	})}
	s.lastInsertion.Store(started)
	if !s.options.Deterministic {
		go started.wait() //nolint:errcheck // The failure is reported through Err.
	}
}

// waitForInsertion returns once Pebble has the rows of every published revision
// and of every update of the head cache so far.
func (s *Store) waitForInsertion() error {
	_, err := s.lastInsertion.Load().wait()
	return err
}

// rowSource is the part of pebble.Reader that reads use.
type rowSource interface {
	Get(key []byte) ([]byte, io.Closer, error)
	NewIter(options *pebble.IterOptions) (*pebble.Iterator, error)
}

// waitingSource is a rowSource that waits for an insertion before each read.
type waitingSource struct {
	insertion *insertion
	// rows is nil to read the snapshot of the insertion.
	rows  rowSource
	blobs *blobReader
}

func (s *Store) newWaitingSource(rows rowSource) *waitingSource {
	return &waitingSource{insertion: s.lastInsertion.Load(), rows: rows, blobs: s.blobs}
}

func (w *waitingSource) waitForRows() (rowSource, error) {
	inserted, err := w.insertion.wait()
	if w.rows != nil {
		return w.rows, err
	}
	return inserted, err
}

func (w *waitingSource) Get(key []byte) ([]byte, io.Closer, error) {
	rows, err := w.waitForRows()
	if err != nil {
		return nil, nil, err
	}
	return rows.Get(key)
}

func (w *waitingSource) NewIter(options *pebble.IterOptions) (*pebble.Iterator, error) {
	rows, err := w.waitForRows()
	if err != nil {
		return nil, err
	}
	return rows.NewIter(options)
}
