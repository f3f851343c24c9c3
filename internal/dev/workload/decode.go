package workload

import (
	"errors"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/encoding/protowire"
)

// Reads and events are nearly all that the generator receives. The decoders in
// this file reuse their memory, so that collections, which stall the load, are
// rare. They set only the fields that the checks use.

var errMalformedResponse = errors.New("malformed protobuf message")

// visitFields passes each varint and length-delimited field of data to visit, by its tag. It
// reports false if data is malformed or visit does.
func visitFields(data []byte, visit func(tag, number uint64, bytes []byte) bool) bool {
	for len(data) > 0 {
		field, kind, tagSize := protowire.ConsumeTag(data)
		if tagSize < 0 {
			return false
		}
		var number uint64
		var bytes []byte
		var size int
		switch data = data[tagSize:]; kind {
		case protowire.VarintType:
			number, size = protowire.ConsumeVarint(data)
		case protowire.BytesType:
			bytes, size = protowire.ConsumeBytes(data)
		default:
			size = protowire.ConsumeFieldValue(field, kind, data)
		}
		if size < 0 || !visit(protowire.EncodeTag(field, kind), number, bytes) {
			return false
		}
		data = data[size:]
	}
	return true
}

// A tag is a field's number times 8, plus one of these.
const (
	varintTag = uint64(protowire.VarintType)
	bytesTag  = uint64(protowire.BytesType)
)

// extendReusing adds one element to messages, reusing one that an earlier response left beyond its length.
func extendReusing[Message any](messages *[]*Message) *Message {
	if count := len(*messages); count < cap(*messages) && (*messages)[:count+1][count] != nil {
		*messages = (*messages)[:count+1]
	} else {
		*messages = append(*messages, new(Message))
	}
	return (*messages)[len(*messages)-1]
}

func decodeHeader(data []byte, header *pb.ResponseHeader) bool {
	return visitFields(data, func(tag, number uint64, _ []byte) bool {
		if tag == 3<<3|varintTag {
			header.Revision = int64(number)
		}
		return true
	})
}

func resetPair(pair *mvccpb.KeyValue) *mvccpb.KeyValue {
	pair.Key, pair.ModRevision, pair.Value = nil, 0, nil
	return pair
}

func decodePair(data []byte, pair *mvccpb.KeyValue) bool {
	return visitFields(data, func(tag, number uint64, bytes []byte) bool {
		switch tag {
		case 1<<3 | bytesTag:
			pair.Key = bytes
		case 3<<3 | varintTag:
			pair.ModRevision = int64(number)
		case 5<<3 | bytesTag:
			pair.Value = bytes
		}
		return true
	})
}

// rangeCall is a request with its response, which is valid until the call is released.
type rangeCall struct {
	pb.RangeResponse
	request pb.RangeRequest
	header  pb.ResponseHeader
	encoded []byte
}

var rangeCalls = sync.Pool{New: func() any { return &rangeCall{} }}

func (c *rangeCall) release() { rangeCalls.Put(c) }

// Decode implements transport.Decoder.
func (c *rangeCall) Decode(data []byte) error {
	c.encoded = append(c.encoded[:0], data...)
	c.Header, c.header.Revision, c.Kvs, c.Count = &c.header, 0, c.Kvs[:0], 0
	if !visitFields(c.encoded, func(tag, number uint64, bytes []byte) bool {
		switch tag {
		case 1<<3 | bytesTag:
			return decodeHeader(bytes, c.Header)
		case 2<<3 | bytesTag:
			return decodePair(bytes, resetPair(extendReusing(&c.Kvs)))
		case 4<<3 | varintTag:
			c.Count = int64(number)
		}
		return true
	}) {
		return errMalformedResponse
	}
	return nil
}

// watchResponse refers to the data that it was decoded from.
type watchResponse struct {
	pb.WatchResponse
	header pb.ResponseHeader
}

func (r *watchResponse) Decode(data []byte) error {
	r.Header, r.header.Revision, r.Events = &r.header, 0, r.Events[:0]
	r.WatchId, r.Created, r.Canceled, r.CompactRevision = 0, false, false, 0
	if !visitFields(data, func(tag, number uint64, bytes []byte) bool {
		switch tag {
		case 1<<3 | bytesTag:
			return decodeHeader(bytes, r.Header)
		case 2<<3 | varintTag:
			r.WatchId = int64(number)
		case 3<<3 | varintTag:
			r.Created = number != 0
		case 4<<3 | varintTag:
			r.Canceled = number != 0
		case 5<<3 | varintTag:
			r.CompactRevision = int64(number)
		case 11<<3 | bytesTag:
			return decodeEvent(bytes, extendReusing(&r.Events))
		}
		return true
	}) {
		return errMalformedResponse
	}
	return nil
}

func decodeEvent(data []byte, event *mvccpb.Event) bool {
	if event.Type = mvccpb.Event_PUT; event.Kv == nil {
		event.Kv = &mvccpb.KeyValue{}
	}
	resetPair(event.Kv)
	return visitFields(data, func(tag, number uint64, bytes []byte) bool {
		switch tag {
		case 1<<3 | varintTag:
			event.Type = mvccpb.Event_EventType(number)
		case 2<<3 | bytesTag:
			return decodePair(bytes, event.Kv)
		}
		return true
	})
}
