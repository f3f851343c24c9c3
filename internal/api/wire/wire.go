// Package wire has the protobuf encodings of the most frequent messages. The generated
// code takes three times as long, because it visits each field through a table.
package wire

import (
	"bytes"
	"encoding/binary"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/encoding/protowire"
)

const (
	// maxHeaderBytes is the size of a ResponseHeader with its tag and length.
	maxHeaderBytes = 46
	// maxRangeEnvelopeBytes is the size of a RangeResponse without its kvs.
	maxRangeEnvelopeBytes = maxHeaderBytes + 13
)

// DecodeKeyRequest reports whether data is a RangeRequest with only a key, and perhaps serializable. If so, it sets those fields of request.
func DecodeKeyRequest(data []byte, request *pb.RangeRequest) (isDecoded bool) {
	const keyTag, serializableField = 1<<3 | byte(protowire.BytesType), "\x38\x01"
	if len(data) == 0 || data[0] != keyTag {
		return false
	}
	key, length := protowire.ConsumeBytes(data[1:])
	if length < 0 {
		return false
	}
	rest := data[1+length:]
	if len(rest) > 0 && string(rest) != serializableField {
		return false
	}
	request.Reset()
	request.Key, request.Serializable = bytes.Clone(key), len(rest) > 0
	return true
}

// AppendRangeResponse appends response, if that is sure to fit in the capacity of buffer.
func AppendRangeResponse(buffer []byte, response *pb.RangeResponse) (extended []byte, fits bool) {
	freeBytes := cap(buffer) - len(buffer) - maxRangeEnvelopeBytes
	for index := 0; index < len(response.Kvs) && freeBytes >= 0; index++ {
		freeBytes -= 1 + protowire.SizeBytes(getKeyValueSize(response.Kvs[index]))
	}
	if freeBytes < 0 {
		return nil, false
	}
	if response.Header != nil {
		buffer = AppendHeader(buffer, response.Header)
	}
	for _, pair := range response.Kvs {
		buffer = appendKeyValue(appendFieldLength(buffer, 2, getKeyValueSize(pair)), pair)
	}
	return AppendVarintFields(buffer, 3, protowire.EncodeBool(response.More), uint64(response.Count)), true
}

// AppendHeader appends header as field 1 of a response.
func AppendHeader(buffer []byte, header *pb.ResponseHeader) []byte {
	buffer = appendFieldLength(buffer, 1, 0)
	offset := len(buffer)
	buffer = AppendVarintFields(buffer, 1, header.ClusterId, header.MemberId, uint64(header.Revision), header.RaftTerm)
	buffer[offset-1] = byte(len(buffer) - offset) // Below maxHeaderBytes, a length is a varint of one byte.
	return buffer
}

// AppendEvent appends one element of WatchResponse.events. previous may be nil.
func AppendEvent(buffer []byte, eventType mvccpb.Event_EventType, current, previous *mvccpb.KeyValue) []byte {
	const eventsField = 11
	currentSize, previousSize := getKeyValueSize(current), 0
	size := getVarintFieldsSize(int64(eventType)) + 1 + protowire.SizeBytes(currentSize)
	if previous != nil {
		previousSize = getKeyValueSize(previous)
		size += 1 + protowire.SizeBytes(previousSize)
	}
	buffer = appendFieldLength(slices.Grow(buffer, 1+protowire.SizeBytes(size)), eventsField, size)
	buffer = AppendVarintFields(buffer, 1, uint64(eventType))
	buffer = appendKeyValue(appendFieldLength(buffer, 2, currentSize), current)
	if previous != nil {
		buffer = appendKeyValue(appendFieldLength(buffer, 3, previousSize), previous)
	}
	return buffer
}

func appendKeyValue(buffer []byte, pair *mvccpb.KeyValue) []byte {
	buffer = appendBytesField(buffer, 1, pair.Key)
	buffer = AppendVarintFields(buffer, 2, uint64(pair.CreateRevision), uint64(pair.ModRevision), uint64(pair.Version))
	return AppendVarintFields(appendBytesField(buffer, 5, pair.Value), 6, uint64(pair.Lease))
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

// AppendVarintFields appends the non-zero values as consecutive fields from firstNumber on, which are all below 16.
func AppendVarintFields(buffer []byte, firstNumber byte, values ...uint64) []byte {
	for index, value := range values {
		if value != 0 {
			buffer = binary.AppendUvarint(append(buffer, (firstNumber+byte(index))<<3|byte(protowire.VarintType)), value)
		}
	}
	return buffer
}

// appendFieldLength requires a number below 16.
func appendFieldLength(buffer []byte, number byte, length int) []byte {
	return binary.AppendUvarint(append(buffer, number<<3|byte(protowire.BytesType)), uint64(length))
}

func appendBytesField(buffer []byte, number byte, value []byte) []byte {
	if len(value) == 0 {
		return buffer
	}
	return append(appendFieldLength(buffer, number, len(value)), value...)
}
