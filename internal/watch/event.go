package watch

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"weak"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc/mem"

	"github.com/nilvane/tailrace/internal/mvcc"
)

// eventOverheadBytes estimates the memory of an event apart from its key and values.
const eventOverheadBytes = 256

// event is a recent change, which all of its watchers share.
type event struct {
	change mvcc.Event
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

// wrapEvents allocates the events for changes in one block.
func wrapEvents(changes []mvcc.Event) []*event {
	block := make([]event, len(changes))
	events := make([]*event, len(changes))
	for index, change := range changes {
		block[index].change = change
		events[index] = &block[index]
	}
	return events
}

// estimateSize returns the approximate memory of changes in bytes.
func estimateSize(changes []mvcc.Event) (size int) {
	for _, change := range changes {
		size += eventOverheadBytes + change.Size()
	}
	return size
}

func (e *event) revision() int64 { return e.change.Kv.ModRevision }

func (e *event) key() []byte { return e.change.Kv.Key }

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
	message := &mvccpb.Event{Type: e.change.Type, Kv: e.change.Kv}
	if withPrevKV {
		var err error
		if message.PrevKv, err = store.ReadPrevious(e.change); err != nil && !errors.Is(err, mvcc.ErrCompacted) {
			return nil, fmt.Errorf("read prev_kv for revision %d: %w", e.revision(), err)
		}
	}
	encoded := encodeEvent(message)
	cache.pointer.Store(new(weak.Make(encoded)))
	return encoded, nil
}

// encodeEvent returns message as one element of the protobuf field WatchResponse.events.
func encodeEvent(message *mvccpb.Event) *mem.SliceBuffer {
	return new(marshal(&pb.WatchResponse{Events: []*mvccpb.Event{message}}))
}
