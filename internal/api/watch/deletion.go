package watch

import (
	"fmt"
	"sync"
	"weak"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc/mem"

	"github.com/nilvane/tailrace/internal/state/mvcc"
)

// encodingOverheadBytes is the memory of an encoded event apart from its bytes.
const encodingOverheadBytes = 64

// rangeDeletion is a range event. Its DELETE events are read from the store on
// the goroutines of the streams that need them, so no other watcher waits.
type rangeDeletion struct {
	change mvcc.Event
	keys   keyRange
	// caches maps an expansionKey to its *expansionCache.
	caches sync.Map
}

type expansionKey struct {
	keys       keyRange
	withPrevKV bool
}

// expansion holds the encoded events of a range event within one watched range.
type expansion struct {
	events mem.BufferSlice
	// isTooLarge is set, instead of events, if they exceed Options.MaxWholeBytes.
	isTooLarge bool
}

// expansionCache shares an expansion for as long as a response uses it.
type expansionCache struct {
	mutex   sync.Mutex
	pointer weak.Pointer[expansion]
}

func newRangeDeletion(change mvcc.Event) *rangeDeletion {
	return &rangeDeletion{change: change, keys: newKeyRange(change.Kv.Key, change.RangeEnd)}
}

// expand returns mvcc.ErrCompacted if the deleted keys have been removed.
func (d *rangeDeletion) expand(hub *Hub, key expansionKey) (*expansion, error) {
	if key.keys.isSingleKey() {
		return d.readEvents(hub, key)
	}
	stored, _ := d.caches.LoadOrStore(key, new(expansionCache))
	cache := stored.(*expansionCache)
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if cached := cache.pointer.Value(); cached != nil {
		return cached, nil
	}
	expanded, err := d.readEvents(hub, key)
	cache.pointer = weak.Make(expanded)
	return expanded, err
}

func (d *rangeDeletion) readEvents(hub *Hub, key expansionKey) (*expansion, error) {
	expanded := new(expansion)
	tombstone := &mvccpb.KeyValue{ModRevision: d.change.Kv.ModRevision}
	query := mvcc.Query{Key: []byte(key.keys.start), End: []byte(key.keys.end), KeysOnly: !key.withPrevKV}
	size := 0
	err := hub.store.ScanDeletedKeys(d.change, query, func(deleted *mvccpb.KeyValue) bool {
		if size >= hub.options.MaxWholeBytes {
			*expanded = expansion{isTooLarge: true}
			return false
		}
		if tombstone.Key = deleted.Key; !key.withPrevKV {
			deleted = nil
		}
		encoded := encodeEvent(mvccpb.Event_DELETE, tombstone, deleted)
		expanded.events = append(expanded.events, encoded)
		size += encoded.Len() + encodingOverheadBytes
		return true
	})
	if err != nil {
		return nil, fmt.Errorf("read the keys deleted at revision %d: %w", tombstone.ModRevision, err)
	}
	return expanded, nil
}
