package client

import (
	"context"
	"encoding/binary"
	"net"
	"slices"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc/credentials"
)

// The framing of HTTP/2 (RFC 9113, section 4.1), and the prefix of a gRPC message.
const (
	frameHeaderBytes   = 9
	messagePrefixBytes = 5
	dataFrameType      = 0
	headersFrameType   = 1
	endStreamFlag      = 1
)

// responseMeter follows the HTTP/2 frames from a member, because gRPC reports neither the size of a
// message nor its progress. It changes no byte, and affects only which copies responseGate lets run.
type responseMeter struct {
	net.Conn
	// clientBytes is the sum of dataBytes over all connections of the client.
	clientBytes *atomic.Int64

	mutex     sync.Mutex
	dataBytes int64
	// frameStart collects the header and the first payload bytes of a frame, of whose payload unreadBytes remain.
	frameStart  []byte
	unreadBytes int
	// responses are unfinished, and either have readers or began in the last Read.
	responses []*meteredResponse
}

// meteredResponse is the first message of a stream. The mutex of its meter guards it.
type meteredResponse struct {
	streamID uint32
	// totalBytes is 0 before the first DATA frame.
	totalBytes, receivedBytes int64
	isNew                     bool
	readers                   []context.Context
}

func (r *meteredResponse) isComplete() bool {
	return r.totalBytes > 0 && r.receivedBytes >= r.totalBytes
}

func (m *responseMeter) Read(buffer []byte) (int, error) {
	count, err := m.Conn.Read(buffer)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.responses = slices.DeleteFunc(m.responses, func(r *meteredResponse) bool {
		r.isNew = false
		return !slices.ContainsFunc(r.readers, func(reader context.Context) bool { return reader.Err() == nil })
	})
	earlierBytes := m.dataBytes
	for input := buffer[:count]; len(input) > 0; {
		input = m.consumeFrame(input)
	}
	m.clientBytes.Add(m.dataBytes - earlierBytes)
	return count, err
}

// consumeFrame returns the part of input that follows the current frame.
func (m *responseMeter) consumeFrame(input []byte) []byte {
	if missing := frameHeaderBytes - len(m.frameStart); missing > 0 {
		if m.frameStart = append(m.frameStart, input[:min(missing, len(input))]...); len(input) < missing {
			return nil
		}
		input, m.unreadBytes = input[missing:], m.getPayloadLength()
	}
	count := min(m.unreadBytes, len(input))
	m.frameStart = append(m.frameStart, input[:min(count, frameHeaderBytes+messagePrefixBytes-len(m.frameStart))]...)
	if m.frameStart[3] == dataFrameType {
		m.dataBytes += int64(count)
	}
	if m.unreadBytes -= count; m.unreadBytes == 0 {
		m.observeFrame()
		m.frameStart = m.frameStart[:0]
	}
	return input[count:]
}

func (m *responseMeter) getPayloadLength() int {
	return int(binary.BigEndian.Uint32(m.frameStart) >> 8)
}

func (m *responseMeter) observeFrame() {
	frameType, flags, streamID, payload := m.frameStart[3], m.frameStart[4], binary.BigEndian.Uint32(m.frameStart[5:]), m.frameStart[frameHeaderBytes:]
	if frameType == headersFrameType && flags&endStreamFlag == 0 {
		m.responses = append(m.responses, &meteredResponse{streamID: streamID, isNew: true})
	}
	index := slices.IndexFunc(m.responses, func(r *meteredResponse) bool { return r.streamID == streamID })
	if frameType != dataFrameType || index < 0 {
		return
	}
	response := m.responses[index]
	if response.receivedBytes == 0 && len(payload) == messagePrefixBytes {
		response.totalBytes = messagePrefixBytes + int64(binary.BigEndian.Uint32(payload[1:]))
	}
	if response.receivedBytes += int64(m.getPayloadLength()); response.isComplete() {
		m.responses = slices.Delete(m.responses, index, index+1)
	}
}

// trackNewResponses follows the unfinished responses that began in the last Read, until ctx ends. gRPC reports
// a header before it reads again, but without the stream ID, so the reported response is complete or among these.
func (m *responseMeter) trackNewResponses(ctx context.Context) (tracked []*meteredResponse) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, response := range m.responses {
		if response.isNew {
			response.readers, tracked = append(response.readers, ctx), append(tracked, response)
		}
	}
	return tracked
}

// transferProgress has the received bytes of one response, of its connection, and of the client.
type transferProgress struct {
	responseBytes, connectionBytes, clientBytes int64
	// remainingBytes is 0 if the response is complete, or its size is unknown.
	remainingBytes int64
}

// getProgress describes the largest of tracked, which is usually the only one.
func (m *responseMeter) getProgress(tracked []*meteredResponse) transferProgress {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var largest meteredResponse
	for _, response := range tracked {
		if response.totalBytes > largest.totalBytes {
			largest = *response
		}
	}
	return transferProgress{largest.receivedBytes, m.dataBytes, m.clientBytes.Load(), max(largest.totalBytes-largest.receivedBytes, 0)}
}

type meteredCredentials struct {
	credentials.TransportCredentials
	clientBytes *atomic.Int64
	lastMeter   atomic.Pointer[responseMeter]
}

func (c *meteredCredentials) ClientHandshake(ctx context.Context, authority string, rawConn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	conn, info, err := c.TransportCredentials.ClientHandshake(ctx, authority, rawConn)
	if err != nil {
		return conn, info, err
	}
	meter := &responseMeter{Conn: conn, clientBytes: c.clientBytes}
	c.lastMeter.Store(meter)
	return meter, info, nil
}

type meteredBundle struct {
	transport credentials.TransportCredentials
	perCall   credentials.PerRPCCredentials
}

func (b meteredBundle) TransportCredentials() credentials.TransportCredentials { return b.transport }
func (b meteredBundle) PerRPCCredentials() credentials.PerRPCCredentials       { return b.perCall }
func (b meteredBundle) NewWithMode(string) (credentials.Bundle, error)         { return b, nil }
