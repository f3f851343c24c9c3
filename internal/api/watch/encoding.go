package watch

import (
	"slices"
	"sync"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

const (
	scratchBytes      = 12 << 10
	scratchEventCount = 64
	// eventFieldBytes exceeds the encoded size of an event without its key, value and prev_kv.
	eventFieldBytes = 80
)

// appendEvent appends message as one element of the protobuf field WatchResponse.events.
func appendEvent(buffer []byte, message *mvccpb.Event) ([]byte, error) {
	const eventsField = 11
	size := proto.Size(message)
	buffer = slices.Grow(buffer, protowire.SizeTag(eventsField)+protowire.SizeBytes(size))
	buffer = protowire.AppendVarint(protowire.AppendTag(buffer, eventsField, protowire.BytesType), uint64(size))
	return proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(buffer, message)
}

func encodeEvent(message *mvccpb.Event) (*mem.SliceBuffer, error) {
	encoded, err := appendEvent(nil, message)
	return new(mem.SliceBuffer(encoded)), err
}

var scratchPool = sync.Pool{New: func() any { return new(eventScratch) }}

// eventScratch holds the first events of one response. Encoding those for each
// watcher costs less than the garbage of shared encodings does.
type eventScratch struct {
	message           mvccpb.Event
	count, usedLength int
	events            [scratchEventCount]scratchEvent
	bytes             [scratchBytes]byte
}

// scratchEvent is an encoding that is valid until its eventScratch is released.
type scratchEvent struct{ mem.SliceBuffer }

func (s *eventScratch) canHold(pair *mvccpb.KeyValue) bool {
	return s.count < scratchEventCount && s.usedLength+eventFieldBytes+len(pair.Key)+len(pair.Value) <= scratchBytes
}

func (s *eventScratch) encode(eventType mvccpb.Event_EventType, pair *mvccpb.KeyValue) (encoded *scratchEvent, err error) {
	s.message.Type, s.message.Kv = eventType, pair
	encoded = &s.events[s.count]
	encoded.SliceBuffer, err = appendEvent(s.bytes[s.usedLength:s.usedLength], &s.message)
	s.count, s.usedLength, s.message.Kv = s.count+1, s.usedLength+encoded.Len(), nil
	return encoded, err
}

func (s *eventScratch) release() {
	s.count, s.usedLength = 0, 0
	scratchPool.Put(s)
}
