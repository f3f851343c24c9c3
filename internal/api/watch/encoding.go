package watch

import (
	"sync"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc/mem"

	"github.com/nilvane/tailrace/internal/api/wire"
)

const (
	scratchBytes      = 12 << 10
	scratchEventCount = 64
	// eventFieldBytes exceeds the encoded size of an event without its key, value and prev_kv.
	eventFieldBytes = 80
)

func encodeEvent(eventType mvccpb.Event_EventType, current, previous *mvccpb.KeyValue) *mem.SliceBuffer {
	return new(mem.SliceBuffer(wire.AppendEvent(nil, eventType, current, previous)))
}

var scratchPool = sync.Pool{New: func() any { return new(eventScratch) }}

// eventScratch holds the first events of one response. Encoding those for each
// watcher costs less than the garbage of shared encodings does.
type eventScratch struct {
	count, usedLength int
	events            [scratchEventCount]scratchEvent
	bytes             [scratchBytes]byte
}

// scratchEvent is an encoding that is valid until its eventScratch is released.
type scratchEvent struct{ mem.SliceBuffer }

func (s *eventScratch) canHold(pair *mvccpb.KeyValue) bool {
	return s.count < scratchEventCount && s.usedLength+eventFieldBytes+len(pair.Key)+len(pair.Value) <= scratchBytes
}

func (s *eventScratch) encode(eventType mvccpb.Event_EventType, pair *mvccpb.KeyValue) *scratchEvent {
	encoded := &s.events[s.count]
	encoded.SliceBuffer = wire.AppendEvent(s.bytes[s.usedLength:s.usedLength], eventType, pair, nil)
	s.count, s.usedLength = s.count+1, s.usedLength+encoded.Len()
	return encoded
}

func (s *eventScratch) release() {
	s.count, s.usedLength = 0, 0
	scratchPool.Put(s)
}
