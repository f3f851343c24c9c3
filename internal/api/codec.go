package api

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	"github.com/nilvane/tailrace/internal/api/wire"
	"github.com/nilvane/tailrace/internal/state/command"
)

// maxMessageDepth bounds the decoder's stack. Each nested transaction adds two
// levels, and a valid request nests at most MaxTxnOperations of them.
const maxMessageDepth = 2*command.MaxTxnOperations + 8

// maxPooledResponseBytes is the last size of mem.DefaultBufferPool below 1 MiB.
const maxPooledResponseBytes = 32 << 10

// codec is the protobuf codec with support for watchMessage and a limit on nesting.
type codec struct{}

func (codec) AppendSmall(buffer []byte, value any) ([]byte, bool) {
	if message, ok := value.(*watchMessage); ok {
		return message.response.AppendSmall(buffer, &message.header)
	}
	if response, ok := value.(*pb.RangeResponse); ok {
		return wire.AppendRangeResponse(buffer, response)
	}
	message := value.(proto.Message)
	if proto.Size(message) > cap(buffer)-len(buffer) {
		return nil, false
	}
	buffer, err := proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(buffer, message)
	return buffer, err == nil // Marshal reports the error.
}

func (codec) Marshal(value any) (mem.BufferSlice, error) {
	if message, ok := value.(*watchMessage); ok {
		return message.response.Encode(&message.header), nil
	}
	message := value.(proto.Message)
	size := proto.Size(message)
	options := proto.MarshalOptions{UseCachedSize: true}
	if mem.IsBelowBufferPoolingThreshold(size) {
		encoded, err := options.MarshalAppend(make([]byte, 0, size), message)
		return mem.BufferSlice{mem.SliceBuffer(encoded)}, err
	}
	pool := mem.DefaultBufferPool()
	if size > maxPooledResponseBytes {
		pool = mem.NopBufferPool{} // A pooled buffer could be many times the size that the budget counts.
	}
	buffer := pool.Get(size)
	if _, err := options.MarshalAppend((*buffer)[:0], message); err != nil {
		pool.Put(buffer)
		return nil, err
	}
	return mem.BufferSlice{mem.NewBuffer(buffer, pool)}, nil
}

func (codec) Decode(data []byte, value any) error {
	if request, ok := value.(*pb.RangeRequest); ok && wire.DecodeKeyRequest(data, request) {
		return nil
	}
	// Unknown fields would otherwise reach the log without a size check.
	options := proto.UnmarshalOptions{DiscardUnknown: true, RecursionLimit: maxMessageDepth}
	return options.Unmarshal(data, value.(proto.Message))
}
