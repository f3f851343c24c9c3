package watch

import (
	"slices"
	"sync"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
)

const (
	scratchBytes      = 12 << 10
	scratchEventCount = 64
	// eventFieldBytes exceeds the encoded size of an event without its key, value and prev_kv.
	eventFieldBytes = 80
)

// appendEvent appends one element of the protobuf field WatchResponse.events. previous may be nil.
// It runs for every event of every watcher, and proto.Marshal takes longer.
func appendEvent(buffer []byte, eventType mvccpb.Event_EventType, current, previous *mvccpb.KeyValue) []byte {
	const eventsField = 11
	currentSize, previousSize := getKeyValueSize(current), 0
	size := getVarintFieldsSize(int64(eventType)) + 1 + protowire.SizeBytes(currentSize)
	if previous != nil {
		previousSize = getKeyValueSize(previous)
		size += 1 + protowire.SizeBytes(previousSize)
	}
	buffer = appendFieldLength(slices.Grow(buffer, 1+protowire.SizeBytes(size)), eventsField, size)
	buffer = appendVarintFields(buffer, 1, uint64(eventType))
	buffer = appendKeyValue(appendFieldLength(buffer, 2, currentSize), current)
	if previous != nil {
		buffer = appendKeyValue(appendFieldLength(buffer, 3, previousSize), previous)
	}
	return buffer
}

func appendKeyValue(buffer []byte, pair *mvccpb.KeyValue) []byte {
	buffer = appendBytesField(buffer, 1, pair.Key)
	buffer = appendVarintFields(buffer, 2, uint64(pair.CreateRevision), uint64(pair.ModRevision), uint64(pair.Version))
	return appendVarintFields(appendBytesField(buffer, 5, pair.Value), 6, uint64(pair.Lease))
}

// getKeyValueSize returns the size of what appendKeyValue appends. Every tag has one byte.
func getKeyValueSize(pair *mvccpb.KeyValue) int {
	size := getVarintFieldsSize(pair.CreateRevision, pair.ModRevision, pair.Version, pair.Lease)
	for _, length := range [...]int{len(pair.Key), len(pair.Value)} {
		if length > 0 {
			size += 1 + protowire.SizeBytes(length)
		}
	}
	return size
}

func getVarintFieldsSize(values ...int64) (size int) {
	for _, value := range values {
		if value != 0 {
			size += 1 + protowire.SizeVarint(uint64(value))
		}
	}
	return size
}

func appendFieldLength(buffer []byte, number protowire.Number, length int) []byte {
	return protowire.AppendVarint(protowire.AppendTag(buffer, number, protowire.BytesType), uint64(length))
}

func appendBytesField(buffer []byte, number protowire.Number, value []byte) []byte {
	if len(value) == 0 {
		return buffer
	}
	return append(appendFieldLength(buffer, number, len(value)), value...)
}

func encodeEvent(eventType mvccpb.Event_EventType, current, previous *mvccpb.KeyValue) *mem.SliceBuffer {
	return new(mem.SliceBuffer(appendEvent(nil, eventType, current, previous)))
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
	encoded.SliceBuffer = appendEvent(s.bytes[s.usedLength:s.usedLength], eventType, pair, nil)
	s.count, s.usedLength = s.count+1, s.usedLength+encoded.Len()
	return encoded
}

func (s *eventScratch) release() {
	s.count, s.usedLength = 0, 0
	scratchPool.Put(s)
}
