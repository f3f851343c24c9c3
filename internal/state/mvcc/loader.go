package mvcc

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

// Loader fills a new store with keys that keep their own revisions.
//
// The store is compacted at a revision above every key, so no read needs an
// event for them, and the event log stays empty.
type Loader struct {
	store          *Store
	rows           *pebble.Batch
	stats          Stats
	buckets        []bucket
	lastKey        []byte
	maxModRevision int64
	rowKey         []byte
}

// Load creates a store at revision in the vacant options.Directory, with what
// fill adds, and closes it. After an error the directory is unusable.
func Load(options Options, revision int64, fill func(*Loader) error) (err error) {
	options.CacheSize = max(options.CacheSize, loadCacheSize)
	store, err := Open(options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, store.Close()) }()
	if store.Revision() != 1 {
		return fmt.Errorf("store in %s has revision %d, expected an empty store", options.Directory, store.Revision())
	}
	l := &Loader{
		store: store, rows: store.writeBuffers.rows,
		stats:   Stats{Revision: revision, CompactedRevision: revision},
		buckets: []bucket{{start: []byte{}}}, maxModRevision: revision - 1,
	}
	if err := fill(l); err != nil {
		return err
	}
	return errors.Join(
		l.rows.Set([]byte{tableBuckets}, encodeBuckets(revision, l.buckets), nil),
		l.rows.Set([]byte{tableState}, encodeState(committedState{stats: l.stats}), nil),
		store.applyRows(l.rows))
}

// AcceptKeysAtRevision lets keys have the store's own revision. The caller must then
// compact that revision away before a watch can ask for its events.
func (l *Loader) AcceptKeysAtRevision() { l.maxModRevision = l.stats.Revision }

// AddKey adds a key that is greater than all added so far.
func (l *Loader) AddKey(keyValue *mvccpb.KeyValue) error {
	key := keyValue.Key
	if bytes.Compare(key, l.lastKey) <= 0 {
		return fmt.Errorf("key %q is empty or not greater than its predecessor %q", key, l.lastKey)
	}
	if keyValue.Version < 1 || keyValue.CreateRevision < 1 || keyValue.CreateRevision > keyValue.ModRevision || keyValue.ModRevision > l.maxModRevision {
		return fmt.Errorf("key %q has version %d, create revision %d and mod revision %d, which is invalid at revision %d",
			key, keyValue.Version, keyValue.CreateRevision, keyValue.ModRevision, l.stats.Revision)
	}
	if l.buckets[len(l.buckets)-1].weight == l.store.limits.bucketWeight {
		l.buckets = append(l.buckets, bucket{start: getSeparator(l.lastKey, key)})
	}
	l.buckets[len(l.buckets)-1].add(bucketStats{count: 1, weight: 1, lastChange: keyValue.CreateRevision})
	l.rowKey = appendHeader(appendRowPrefix(l.rowKey[:0], key), &version{
		revision: keyValue.ModRevision, createRevision: keyValue.CreateRevision, number: keyValue.Version,
		lease: keyValue.Lease, valueSize: uint32(len(keyValue.Value)),
		// The keys of one revision get distinct event IDs, as if written.
		subrevision: uint32(l.stats.KeyCount),
	})
	l.lastKey = append(l.lastKey[:0], key...)
	l.stats.KeyCount++
	l.stats.LiveBytes += int64(len(key) + len(keyValue.Value))
	return l.setRow(l.rowKey, keyValue.Value)
}

// SkipRevision adds a revision without events, at which a loaded store can be compacted.
func (b *Batch) SkipRevision() { b.stats.Revision++ }

// SetMetadata writes a record of the layer above.
func (l *Loader) SetMetadata(key, value []byte) error {
	return l.setRow(formatMetadataKey(key), value)
}

func (l *Loader) setRow(key, value []byte) error {
	if err := l.rows.Set(key, value, nil); err != nil || l.rows.Len() < l.store.limits.spillBytes {
		return err
	}
	defer l.rows.Reset()
	return l.store.applyRows(l.rows)
}
