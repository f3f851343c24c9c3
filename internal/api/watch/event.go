package watch

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"weak"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc/mem"

	"github.com/nilvane/tailrace/internal/state/mvcc"
)

// eventOverheadBytes estimates the memory of an event apart from its key and values.
const eventOverheadBytes = 256

// event is a recent change, which all of its watchers share.
type event struct {
	change mvcc.Event
	// deletion is set if change is a range event.
	deletion *rangeDeletion
	// encodeMutex lets one of many concurrent watchers compute a missing encoding.
	encodeMutex                  sync.Mutex
	encoding, encodingWithPrevKV encodingCache
}

// encodingCache refers to its encoding weakly. The encoding is shared while responses use it, and
// is then collected, so the window's size need not account for previous values of unknown size.
type encodingCache struct {
	pointer atomic.Pointer[weak.Pointer[mem.SliceBuffer]]
}

func (c *encodingCache) load() *mem.SliceBuffer {
	if pointer := c.pointer.Load(); pointer != nil {
		return pointer.Value()
	}
	return nil
}

// entry holds what a search needs to know about an event. Entries and their keys are contiguous in
// memory, because following the pointers of each event made searches mostly cache misses.
type entry struct {
	revision int64
	key      string
	event    *event
	// isRange is event.deletion != nil, without the cache miss.
	isRange bool
}

func newEntries(changes []mvcc.Event) []entry {
	var buffer strings.Builder
	for _, change := range changes {
		buffer.Write(change.Kv.Key)
	}
	keys := buffer.String()
	events := make([]event, len(changes))
	entries := make([]entry, len(changes))
	for index, change := range changes {
		events[index].change = change
		entries[index] = entry{revision: change.Kv.ModRevision, key: keys[:len(change.Kv.Key)], event: &events[index]}
		if len(change.RangeEnd) > 0 {
			events[index].deletion, entries[index].isRange = newRangeDeletion(change), true
		}
		keys = keys[len(change.Kv.Key):]
	}
	return entries
}

// estimateSize returns the approximate memory of changes in bytes.
func estimateSize(changes []mvcc.Event) (size int) {
	for _, change := range changes {
		size += eventOverheadBytes + len(change.Kv.Key) + change.Size()
	}
	return size
}

// encode returns the shared encoding of the event. As in etcd, a compacted prev_kv is omitted.
func (e *event) encode(store *mvcc.Store, withPrevKV bool) (*mem.SliceBuffer, error) {
	cache := &e.encoding
	if withPrevKV {
		cache = &e.encodingWithPrevKV
	}
	if cached := cache.load(); cached != nil {
		return cached, nil
	}
	e.encodeMutex.Lock()
	defer e.encodeMutex.Unlock()
	if cached := cache.load(); cached != nil {
		return cached, nil
	}
	var previous *mvccpb.KeyValue
	if withPrevKV {
		var err error
		if previous, err = store.ReadPrevious(e.change); err != nil && !errors.Is(err, mvcc.ErrCompacted) {
			return nil, fmt.Errorf("read prev_kv for revision %d: %w", e.change.Kv.ModRevision, err)
		}
	}
	encoded := encodeEvent(e.change.Type, e.change.Kv, previous)
	cache.pointer.Store(new(weak.Make(encoded)))
	return encoded, nil
}
