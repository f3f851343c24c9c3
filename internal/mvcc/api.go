// Package mvcc is a multi-version key-value store on Pebble.
package mvcc

import "go.etcd.io/etcd/api/v3/mvccpb"

// DefaultCacheSize is the default of Options.CacheSize.
const DefaultCacheSize = 2 << 30

type version struct{}

// Store has one writer and any number of readers.
type Store struct{}

// View is a consistent Reader of the last committed batch, for one goroutine. It is cheap. Close it.
type View struct{ Reader }

// Batch is the writer: a Reader that sees its own writes. There is no rollback.
type Batch struct{ Reader }

func Open(options Options) (*Store, error)                          { panic("pending") }
func (s *Store) Close() error                                       { panic("pending") } // flushes; waits for open views
func (s *Store) Err() error                                         { panic("pending") } // the first ErrStorage, or nil
func (s *Store) Stats() Stats                                       { panic("pending") }
func (s *Store) Revision() int64                                    { panic("pending") }
func (s *Store) CompactedRevision() int64                           { panic("pending") }
func (s *Store) DiskBytes() int64                                   { panic("pending") }
func (s *Store) NewView() (*View, error)                            { panic("pending") }
func (s *Store) NewBatch() (*Batch, error)                          { panic("pending") } // one at a time; end it with Commit or Close
func (s *Store) Prefetch(key []byte)                                { panic("pending") }
func (s *Store) Flush() error                                       { panic("pending") }
func (s *Store) Checkpoint(directory string) error                  { panic("pending") }
func (s *Store) ReadEvents(query EventQuery) (EventResult, error)   { panic("pending") }      // ErrCompacted if FromRevision < CompactedRevision
func (s *Store) ReadPrevious(event Event) (*mvccpb.KeyValue, error) { panic(event.previous) } // nil for a creation; ErrCompacted if already removed

func (v *View) Close()                                { panic("pending") }
func (v *View) HashKV(revision int64) (uint32, error) { panic("pending") }
func (v *View) ComputeDigest() (uint64, error)        { panic("pending") } // keys, retained history, stats, metadata

// Put keeps key and value: the caller must not modify them. It returns the previous version (nil if none), without its value unless withPreviousValue.
func (b *Batch) Put(key, value []byte, lease int64, withPreviousValue bool) (*mvccpb.KeyValue, error) {
	panic("pending")
}

// DeleteRange calls visit (may be nil; may write metadata) with each deleted version in key order, and returns their number.
func (b *Batch) DeleteRange(key, end []byte, withValues bool, visit func(*mvccpb.KeyValue)) (int64, error) {
	panic("pending")
}

// EndTransaction makes the next change start a new revision, and returns the current revision. Stats().Revision rises at a transaction's first change.
func (b *Batch) EndTransaction() int64         { panic("pending") }
func (b *Batch) Compact(revision int64) error  { panic("pending") } // ErrCompacted, ErrFutureRevision
func (b *Batch) SetMetadata(key, value []byte) { panic("pending") } // copies both
func (b *Batch) DeleteMetadata(key []byte)     { panic("pending") }
func (b *Batch) Commit() ([]Event, error)      { panic("pending") }
func (b *Batch) Close()                        { panic("pending") } // defer it; no-op after Commit; abandoning a batch that changed keys fails the store
