package transport

import (
	"bytes"

	"google.golang.org/grpc/mem"

	"github.com/nilvane/tailrace/internal/base/budget"
)

// backlog is the part of a response that waits for flow control or the socket.
type backlog struct {
	// account is charged for each buffer until all of it is sent.
	account *budget.Account
	buffers mem.BufferSlice
	// offset is the number of bytes of buffers[0] that were sent.
	offset    int
	byteCount int
	// messageLengths holds the unsent bytes of each message. A DATA frame never
	// spans two, because clients for Node.js then deliver both in one task.
	messageLengths []int
	// trailers, once set, end the stream after the last byte.
	trailers []byte
	isQueued bool
}

func (b *backlog) add(message outgoingMessage) {
	firstIndex := len(b.buffers)
	b.buffers = append(append(b.buffers, mem.SliceBuffer(bytes.Clone(message.head))), message.buffers...)
	length := len(message.head) + message.buffers.Len()
	b.account.ChargeBuffers(b.buffers[firstIndex:])
	b.messageLengths, b.byteCount = append(b.messageLengths, length), b.byteCount+length
}

// moveTo appends the next length bytes of the first message to output, and frees the buffers that they complete.
func (b *backlog) moveTo(output []byte, length int) []byte {
	b.byteCount -= length
	if b.messageLengths[0] -= length; b.messageLengths[0] == 0 {
		b.messageLengths = b.messageLengths[1:]
	}
	for length > 0 {
		data := b.buffers[0].ReadOnlyData()[b.offset:]
		count := min(length, len(data))
		output = append(output, data[:count]...)
		length, b.offset = length-count, b.offset+count
		if count == len(data) {
			b.account.ReleaseBuffers(b.buffers[:1])
			b.buffers[0].Free()
			b.buffers[0] = nil
			b.buffers, b.offset = b.buffers[1:], 0
		}
	}
	return output
}

func (b *backlog) discard() {
	b.account.ReleaseBuffers(b.buffers)
	b.buffers.Free()
	b.buffers, b.messageLengths, b.byteCount = nil, nil, 0
}
