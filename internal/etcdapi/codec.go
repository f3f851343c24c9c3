package etcdapi

import (
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	"github.com/nilvane/tailrace/internal/command"
)

// maxMessageDepth bounds the decoder's stack. Each nested transaction adds two
// levels, and a valid request nests at most MaxTxnOperations of them.
const maxMessageDepth = 2*command.MaxTxnOperations + 8

// encodedMessage is a protobuf message that is already encoded. Sending it
// transfers one reference to each of its buffers.
type encodedMessage mem.BufferSlice

// codec is the protobuf codec with support for encodedMessage, a limit on
// nesting, and memory accounting of large responses.
type codec struct {
	responses *responseBudget
}

func (codec) Name() string { return "proto" }

func (c codec) Marshal(value any) (mem.BufferSlice, error) {
	if encoded, ok := value.(encodedMessage); ok {
		return mem.BufferSlice(encoded), nil
	}
	message := value.(proto.Message)
	size := proto.Size(message)
	options := proto.MarshalOptions{UseCachedSize: true}
	if mem.IsBelowBufferPoolingThreshold(size) {
		encoded, err := options.MarshalAppend(make([]byte, 0, size), message)
		return mem.BufferSlice{mem.SliceBuffer(encoded)}, err
	}
	pool := c.responses.selectPool(size)
	buffer := pool.Get(size)
	if _, err := options.MarshalAppend((*buffer)[:0], message); err != nil {
		pool.Put(buffer)
		return nil, err
	}
	return mem.BufferSlice{mem.NewBuffer(buffer, pool)}, nil
}

func (codec) Unmarshal(data mem.BufferSlice, value any) error {
	buffer := data.MaterializeToBuffer(mem.DefaultBufferPool())
	defer buffer.Free()
	// Unknown fields would otherwise reach the log without a size check.
	options := proto.UnmarshalOptions{DiscardUnknown: true, RecursionLimit: maxMessageDepth}
	return options.Unmarshal(buffer.ReadOnlyData(), value.(proto.Message))
}
