package transport

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"io"
	"math"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
)

// prefixBytes precede each message: a compression flag and the length.
const prefixBytes = 5

var scratchPool = sync.Pool{New: func() any { return new([maxFrameBytes]byte) }}

// getMessageLength returns the length of the first message in input with its
// prefix, or prefixBytes if the prefix is incomplete.
func getMessageLength(input []byte, maxBytes int) (int, error) {
	if len(input) < prefixBytes {
		return prefixBytes, nil
	}
	length := int64(binary.BigEndian.Uint32(input[1:]))
	if err := checkMessageSize(length, int64(maxBytes)); err != nil {
		return 0, err
	}
	return prefixBytes + int(length), nil
}

func checkMessageSize(length, maxBytes int64) error {
	if length > maxBytes {
		// Clients match this text.
		return status.Errorf(codes.ResourceExhausted, "grpc: received message larger than max (%d vs. %d)", length, maxBytes)
	}
	return nil
}

// decodeMessage decodes one whole message with its prefix.
func (c *Call) decodeMessage(encoded []byte, message any) (err error) {
	config := &c.conn.server.config
	flag, payload := encoded[0], encoded[prefixBytes:]
	if flag == 1 && c.usesGzip {
		if payload, err = decompress(payload, c.getMaxMessageBytes()); err != nil {
			return err
		}
		if !c.chargeDecompressed(len(payload)) {
			return c.conn.getRequestRefusal(c)
		}
	} else if flag != 0 {
		return status.Errorf(codes.Internal, "grpc: compression flag %d does not match grpc-encoding", flag)
	}
	if config.EstimateDecodedBytes != nil {
		if err := c.chargeDecoded(config.EstimateDecodedBytes(payload, message)); err != nil {
			return err
		}
	}
	if err := config.Codec.Decode(payload, message); err != nil {
		return status.Errorf(codes.Internal, "grpc: error unmarshalling request: %v", err)
	}
	return nil
}

// chargeDecoded adds byteCount to the charge for the request.
func (c *Call) chargeDecoded(byteCount int) error {
	if byteCount == 0 {
		return nil
	}
	if limitBytes := c.conn.client.Requests.GetCapacity() / 2; int64(byteCount) > limitBytes {
		return status.Errorf(codes.ResourceExhausted,
			"tailrace: the decoded request takes %d bytes, more than this member's limit of %d; split it, or raise --memory-mib", byteCount, limitBytes)
	}
	c.conn.mutex.Lock()
	defer c.conn.mutex.Unlock()
	if !c.conn.chargeInput(c, int(c.memory.input.GetSize())+byteCount) {
		return c.conn.getRequestRefusal(c)
	}
	return nil
}

func (c *Call) chargeDecompressed(length int) bool {
	c.conn.mutex.Lock()
	defer c.conn.mutex.Unlock()
	return c.conn.chargeRequest(c, max(length, cap(c.input)))
}

func decompress(compressed []byte, maxBytes int) (payload []byte, err error) {
	reader, err := gzip.NewReader(bytes.NewReader(compressed))
	if err == nil {
		payload, err = io.ReadAll(io.LimitReader(reader, int64(maxBytes)+1))
	}
	if err != nil {
		return nil, status.Errorf(codes.Internal, "grpc: decompress the request: %v", err)
	}
	if len(payload) > maxBytes {
		return nil, status.Errorf(codes.ResourceExhausted, "grpc: the decompressed request exceeds %d bytes", maxBytes)
	}
	return payload, nil
}

// MessagePart is a piece of a stream's response that is too large to hold in
// memory at once. SendMsg takes the pieces of one message in order.
type MessagePart interface {
	// GetMessageLength returns the length of the whole message if this is its first
	// piece, 0 for a later piece, and -1 if this is a whole message.
	GetMessageLength() int
}

// outgoingMessage is an encoded response.
type outgoingMessage struct {
	scratch *[maxFrameBytes]byte
	// head is in scratch. It holds the prefix and, unless there are buffers, the payload.
	head    []byte
	buffers mem.BufferSlice
}

// encodeMessage returns a message that connection.writeMessage must release.
func encodeMessage(codec Codec, message any) (outgoingMessage, error) {
	encoded := outgoingMessage{scratch: scratchPool.Get().(*[maxFrameBytes]byte)}
	var fits bool
	if encoded.head, fits = codec.AppendSmall(encoded.scratch[:prefixBytes], message); !fits {
		buffers, err := codec.Marshal(message)
		if err != nil {
			return outgoingMessage{}, status.Errorf(codes.Internal, "grpc: encode the response: %v", err)
		}
		if length := buffers.Len(); length > math.MaxInt32 {
			buffers.Free()
			return outgoingMessage{}, status.Errorf(codes.ResourceExhausted, "grpc: the response of %d bytes exceeds 2 GiB", length)
		}
		encoded.head, encoded.buffers = encoded.scratch[:prefixBytes], buffers
	}
	encoded.head[0] = 0
	length := len(encoded.head) - prefixBytes + encoded.buffers.Len()
	if part, ok := message.(MessagePart); ok && part.GetMessageLength() >= 0 {
		if length = part.GetMessageLength(); length == 0 {
			encoded.head = encoded.head[prefixBytes:]
			return encoded, nil
		}
	}
	binary.BigEndian.PutUint32(encoded.head[1:], uint32(length))
	return encoded, nil
}
