package mvcc

import (
	"errors"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

var (
	// ErrCompacted reports a revision below the compacted revision.
	ErrCompacted = rpctypes.ErrGRPCCompacted
	// ErrFutureRevision reports a revision above the current revision.
	ErrFutureRevision = rpctypes.ErrGRPCFutureRev
	// ErrClosed reports a call after Store.Close.
	ErrClosed = errors.New("mvcc: store is closed")
	// ErrStorage wraps every disk error and every corruption. The store stays
	// failed: its owner closes it and, unless IsShortage, deletes the directory and restores it.
	ErrStorage = errors.New("mvcc: local storage failed")
	// ErrUnknownFormat reports a directory that another format version wrote.
	ErrUnknownFormat = errors.New("mvcc: unknown storage format version")
)

// Options configures Open.
type Options struct {
	Directory string
	// FS defaults to the operating system's file system.
	FS vfs.FS
	// CacheSize is the total size of the caches in bytes. Zero selects
	// DefaultCacheSize, or a minimal size if Deterministic is set.
	CacheSize int64
	// Deterministic runs all maintenance inside Commit and Flush, so that the
	// files depend only on the sequence of calls. It is for simulation.
	Deterministic bool
	// ReadOnly opens an existing directory, such as a checkpoint, for reading.
	ReadOnly bool
	// IsTransient disables compactions in a store that is closed at once, because Pebble's Open and Close wait for them.
	IsTransient bool
	// DefersPreload leaves the processors to a replay: the head cache is filled only after StartPreload or many lookups.
	DefersPreload bool
	// Partial is required if Directory has the file PartialMarkerName.
	Partial PartialFiles
	// Logger defaults to a logger that discards its output.
	Logger *slog.Logger
	// OnFailure, if set, receives the first ErrStorage, on any goroutine. It
	// must not block or call the store.
	OnFailure func(error)
}

// Stats holds figures that depend only on the sequence of writes, not on batch
// boundaries or physical compaction, so they are equal on all members.
type Stats struct {
	// Revision is 1 in an empty store.
	Revision int64
	// CompactedRevision is the oldest readable revision, or -1, as in etcd,
	// before the first compaction.
	CompactedRevision int64
	KeyCount          int64
	// LiveBytes is the size of the current keys and values. In this and the next
	// two figures, a key of a deferred deletion is current until AdvanceDeletions reaches it.
	LiveBytes int64
	// HistoryBytes is the size of the versions superseded after
	// CompactedRevision, with a fixed overhead for each.
	HistoryBytes int64
	// TotalHistoryBytes is HistoryBytes as if nothing was ever compacted.
	// Compacting at revision R leaves HistoryBytes equal to its growth since R.
	TotalHistoryBytes int64
}

// Query selects keys at one revision.
type Query struct {
	// Key and End follow etcd: an empty End selects Key alone, "\x00" selects
	// every key from Key on, and any other End is an exclusive bound.
	Key, End []byte
	// Revision of zero or less selects the reader's own revision.
	Revision int64
	// KeysOnly omits values and does not read them.
	KeysOnly bool
}

// Reader is the read interface that View and Batch share. Each returned
// KeyValue is a new struct that the caller may keep and change, but the bytes
// of its Key and Value may be shared and must not be modified.
type Reader interface {
	// Stats returns the figures as of this reader.
	Stats() Stats
	// CheckRevision returns ErrCompacted or ErrFutureRevision if a read at
	// revision would.
	CheckRevision(revision int64) error
	// Get returns the current version of key, or nil if key does not exist.
	Get(key []byte, keysOnly bool) (*mvccpb.KeyValue, error)
	// GetInto is Get, except that the result is valid only until the next use of buffer.
	GetInto(buffer *ReadBuffer, key []byte, keysOnly bool) (*mvccpb.KeyValue, error)
	// Scan visits keys in ascending order, in bounded memory, until visit
	// returns false. visit must not write to the batch.
	Scan(query Query, visit func(*mvccpb.KeyValue) bool) error
	// Count counts keys in sublinear time.
	Count(query Query) (int64, error)
	// ScanAndCount is Scan followed by Count. If few keys follow the last visited
	// one, it seeks only once.
	ScanAndCount(query Query, visit func(*mvccpb.KeyValue) bool) (int64, error)
	// PrefetchVersions starts the fetches that a partial store needs for the values of keyValues. It changes no result.
	PrefetchVersions(keyValues []*mvccpb.KeyValue)
	// IsDeletionPending is true for at least the keys that a deferred deletion
	// has deleted and AdvanceDeletions has not visited.
	IsDeletionPending(key []byte) bool
	// GetMetadata returns a copy of a record of the layer above.
	GetMetadata(key []byte) (value []byte, found bool, err error)
	// ScanMetadata visits the records in [start, end) in ascending order until
	// visit returns false. A nil end is unbounded. The arguments of visit are
	// valid only during the call. visit may write to the batch; the scan does
	// not see those writes.
	ScanMetadata(start, end []byte, visit func(key, value []byte) bool) error
}

// Event is a committed change. Store.ReadPrevious returns its prev_kv.
type Event struct {
	Type mvccpb.Event_EventType
	// Kv holds only Key and ModRevision in a DELETE event.
	Kv *mvccpb.KeyValue
	// RangeEnd is set in a range event, which stands for the DELETE events of a
	// deferred deletion of all or some keys from Kv.Key to RangeEnd. Store.ScanDeletedKeys lists them.
	RangeEnd []byte
	// IsGap is set in an event that stands for all events through Kv.ModRevision
	// that Batch.LimitEvents dropped. Store.ReadEvents returns them.
	IsGap bool
	// previous is the version that the event superseded. It is not live in a creation.
	// In a range event it holds only the subrevision and the lease of the tombstone.
	previous version
}

// Size returns the bytes of keys and values that the event keeps in memory.
func (e Event) Size() int {
	return len(e.Kv.Key) + len(e.RangeEnd) + len(e.Kv.Value) + len(e.previous.value)
}

// EventQuery selects events from history.
type EventQuery struct {
	// Key and End are as in Query.
	Key, End []byte
	// FromRevision and ToRevision are inclusive. A ToRevision of zero, or above
	// the current revision, selects the current revision.
	FromRevision, ToRevision int64
	// ByteLimit, if positive, ends the result with the revision in which its
	// size reaches the limit. It splits no revision.
	ByteLimit int
	// SplitBytes, if positive, ends the result within a revision once its memory
	// reaches the limit. The result then has a Cursor.
	SplitBytes int
	// After, unless nil, is the Cursor of a result whose NextRevision was FromRevision.
	After *EventCursor
	// WithPrevious fills PrevKv, except in events at the compacted revision.
	WithPrevious bool
	// ReportsRemoteValues makes a partial store return a RemoteValuesError instead of waiting for values.
	ReportsRemoteValues bool
}

// EventResult holds every selected event below NextRevision, in order.
type EventResult struct {
	Events       []*mvccpb.Event
	NextRevision int64
	// Cursor is set if Events also holds the first events of NextRevision.
	Cursor *EventCursor
}
