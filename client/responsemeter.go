package client

import (
	"context"
	"encoding/binary"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/balancer"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/resolver"
)

const (
	frameHeaderBytes   = 9
	messagePrefixBytes = 5
	dataFrameType      = 0
	headersFrameType   = 1
	endStreamFlag      = 1
	// maxMeteredStreams bounds the entries of canceled streams, whose end the member does not send.
	maxMeteredStreams = 1024
)

// transferProgress covers the first message of each stream on one connection.
type transferProgress struct {
	receivedBytes int64
	// remainingBytes is the rest of the last message that needed several frames, and frameTime the time of its last frame.
	remainingBytes int64
	frameTime      time.Time
}

// responseMeter follows the HTTP/2 frames from a member, because gRPC reports neither the size
// of a message nor its progress. It affects only when responseGate releases the other copies.
type responseMeter struct {
	net.Conn

	mutex    sync.Mutex
	progress transferProgress
	// prefix collects the start of a frame, after which skipBytes of it remain.
	prefix    []byte
	skipBytes int
	// streams has the remaining bytes of each first message, or 0 before its first frame.
	streams map[uint32]int64
}

func (m *responseMeter) Read(buffer []byte) (int, error) {
	count, err := m.Conn.Read(buffer)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for offset := 0; offset < count; {
		if skipped := min(m.skipBytes, count-offset); skipped > 0 {
			m.skipBytes, offset = m.skipBytes-skipped, offset+skipped
			continue
		}
		if m.prefix, offset = append(m.prefix, buffer[offset]), offset+1; len(m.prefix) < frameHeaderBytes {
			continue
		}
		length := int(binary.BigEndian.Uint32(m.prefix) >> 8)
		if collected := len(m.prefix) - frameHeaderBytes; collected == min(length, messagePrefixBytes) {
			m.observeFrame(int64(length))
			m.prefix, m.skipBytes = m.prefix[:0], length-collected
		}
	}
	return count, err
}

func (m *responseMeter) observeFrame(length int64) {
	frameType, flags, streamID := m.prefix[3], m.prefix[4], binary.BigEndian.Uint32(m.prefix[5:])
	if frameType == headersFrameType && flags&endStreamFlag == 0 {
		if len(m.streams) >= maxMeteredStreams {
			clear(m.streams)
		}
		m.streams[streamID] = 0
	}
	remaining, isMetered := m.streams[streamID]
	if frameType != dataFrameType || !isMetered {
		return
	}
	isFirstFrame := remaining == 0
	if isFirstFrame && length >= messagePrefixBytes {
		remaining = messagePrefixBytes + int64(binary.BigEndian.Uint32(m.prefix[frameHeaderBytes+1:]))
	}
	remaining = max(remaining-length, 0)
	if m.streams[streamID] = remaining; remaining == 0 {
		delete(m.streams, streamID)
	}
	if m.progress.receivedBytes += length; remaining > 0 || !isFirstFrame {
		m.progress.remainingBytes, m.progress.frameTime = remaining, time.Now()
	}
}

// getProgress accepts a nil m.
func (m *responseMeter) getProgress() transferProgress {
	if m == nil {
		return transferProgress{}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.progress
}

// NewSubConn adds a responseMeter after the handshake of the caller's credentials. With a credentials.Bundle there is none.
func (c *failoverConn) NewSubConn(addresses []resolver.Address, options balancer.NewSubConnOptions) (balancer.SubConn, error) {
	var subConn balancer.SubConn
	if listener := options.StateListener; c.dialCredentials != nil && listener != nil {
		metered := &meteredCredentials{TransportCredentials: c.dialCredentials}
		options.CredsBundle = meteredBundle{metered} //nolint:staticcheck // No other option wraps the caller's credentials.
		options.StateListener = func(state balancer.SubConnState) {
			if state.ConnectivityState == connectivity.Ready {
				c.meters.Store(subConn, metered.meter.Load())
			} else {
				c.meters.Delete(subConn)
			}
			listener(state)
		}
	}
	subConn, err := c.ClientConn.NewSubConn(addresses, options) //nolint:staticcheck // Only its use with several addresses is deprecated.
	return subConn, err
}

type meteredCredentials struct {
	credentials.TransportCredentials
	meter atomic.Pointer[responseMeter]
}

func (c *meteredCredentials) ClientHandshake(ctx context.Context, authority string, rawConn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	conn, info, err := c.TransportCredentials.ClientHandshake(ctx, authority, rawConn)
	if err != nil {
		return conn, info, err
	}
	meter := &responseMeter{Conn: conn, streams: map[uint32]int64{}}
	c.meter.Store(meter)
	return meter, info, nil
}

type meteredBundle struct{ transport *meteredCredentials }

func (b meteredBundle) TransportCredentials() credentials.TransportCredentials { return b.transport }
func (meteredBundle) PerRPCCredentials() credentials.PerRPCCredentials         { return nil }
func (b meteredBundle) NewWithMode(string) (credentials.Bundle, error)         { return b, nil }
