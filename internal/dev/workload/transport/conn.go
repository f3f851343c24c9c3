// Package transport is the gRPC client of the load generator. A caller writes
// its own request to the socket, and one goroutine reads each connection, so a
// call needs no timer, context or writer goroutine. On the wire it resembles
// grpc-go, so that the server does the same work. It has no name resolution,
// reconnection, retries or compression. See journal/load-generator.md.
package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"net"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const (
	// receiveWindow applies to the connection and to each stream.
	receiveWindow = 4 << 20
	// windowUpdateSize is the number of consumed bytes from which a window is replenished.
	windowUpdateSize = receiveWindow / 4

	// These are HTTP/2's initial values.
	initialSendWindow = 65535
	maxFrameSize      = 16 << 10
	headerTableSize   = 4096

	maxStreamID = math.MaxInt32
	// maxRetainedSize bounds the buffers that are kept for reuse.
	maxRetainedSize = 256 << 10
	// writeTimeout ends a connection whose server has stopped reading.
	writeTimeout = 10 * time.Second
	// timeoutResolution lets one scan of the calls expire many of them.
	timeoutResolution = 10 * time.Millisecond
)

// ErrNotProcessed is the Unavailable status of a call that the server is known not to have processed.
var ErrNotProcessed = status.Error(codes.Unavailable, "the connection accepts no more calls")

var errTimeout = status.Error(codes.DeadlineExceeded, context.DeadlineExceeded.Error())

// Conn is one HTTP/2 connection. Its methods are safe for concurrent use.
type Conn struct {
	socket            net.Conn
	scheme, authority string
	ready, done       chan struct{}

	mutex sync.Mutex
	// changed wakes the callers that wait for a send window or for room under maxStreamCount.
	changed        sync.Cond
	streams        map[uint32]*Stream
	nextStreamID   uint32
	maxStreamCount uint32
	// sendWindow is the connection's, and streamSendWindow that of a new stream.
	sendWindow, streamSendWindow int
	isDone, isClosed             bool

	// framer writes to output. A caller that finds isFlushing set leaves output to the one that set it.
	framer      *http2.Framer
	output      bytes.Buffer
	isFlushing  bool
	encoder     *hpack.Encoder
	headerBlock bytes.Buffer
	// flushed and writeDeadline belong to the caller that set isFlushing.
	flushed       bytes.Buffer
	writeDeadline time.Time

	// timer expires calls at timerDeadline, which is zero while it is stopped.
	timer         *time.Timer
	timerDeadline time.Time
}

// Dial returns a connection once the server has sent its settings. tlsConfig may be nil.
func Dial(ctx context.Context, address string, tlsConfig *tls.Config) (*Conn, error) {
	scheme, dial := "http", (&net.Dialer{}).DialContext
	if tlsConfig != nil {
		tlsConfig = tlsConfig.Clone()
		tlsConfig.NextProtos = []string{http2.NextProtoTLS}
		scheme, dial = "https", (&tls.Dialer{Config: tlsConfig}).DialContext
	}
	socket, err := dial(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	c := newConn(socket, scheme, address)
	select {
	case <-c.ready:
		return c, nil
	case <-c.done:
		err = errors.New("the connection ended")
	case <-ctx.Done():
		err = ctx.Err()
	}
	c.Close()
	return nil, fmt.Errorf("wait for the HTTP/2 settings of %s: %w", address, err)
}

func newConn(socket net.Conn, scheme, authority string) *Conn {
	c := &Conn{
		socket: socket, scheme: scheme, authority: authority, ready: make(chan struct{}), done: make(chan struct{}),
		streams: map[uint32]*Stream{}, nextStreamID: 1, maxStreamCount: math.MaxUint32,
		sendWindow: initialSendWindow, streamSendWindow: initialSendWindow,
	}
	c.mutex.Lock()
	c.changed.L = &c.mutex
	c.framer, c.encoder = http2.NewFramer(&c.output, nil), hpack.NewEncoder(&c.headerBlock)
	c.timer = time.AfterFunc(math.MaxInt64, c.expireCalls)
	// Here and elsewhere, the framer cannot fail: it writes valid frames to memory.
	c.output.WriteString(http2.ClientPreface)
	_ = c.framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: receiveWindow})
	_ = c.framer.WriteWindowUpdate(0, receiveWindow-initialSendWindow)
	go newReader(c).readFrames()
	c.flushAndUnlock()
	return c
}

// Done is closed once the connection accepts no more calls.
func (c *Conn) Done() <-chan struct{} { return c.done }

// IsDraining reports whether the connection accepts no more calls, but may complete those in flight.
func (c *Conn) IsDraining() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.isDone && !c.isClosed
}

// Close fails the calls in flight with Unavailable. It is idempotent.
func (c *Conn) Close() { c.closeWithError(net.ErrClosed) }

func (c *Conn) closeWithError(cause error) {
	c.mutex.Lock()
	c.isClosed = true
	c.stopAccepting()
	c.timer.Stop()
	for _, stream := range c.streams {
		c.endStream(stream, status.Errorf(codes.Unavailable, "connection to %s ended: %v", c.authority, cause))
	}
	c.mutex.Unlock()
	_ = c.socket.Close()
}

// stopAccepting needs the mutex.
func (c *Conn) stopAccepting() {
	if !c.isDone {
		c.isDone = true
		close(c.done)
		c.changed.Broadcast()
	}
}

// flushAndUnlock writes output to the socket without holding the mutex.
func (c *Conn) flushAndUnlock() {
	if c.isFlushing {
		c.mutex.Unlock()
		return
	}
	var err error
	for c.isFlushing = true; c.output.Len() > 0 && err == nil; c.mutex.Lock() {
		c.output, c.flushed = c.flushed, c.output
		c.mutex.Unlock()
		if time.Until(c.writeDeadline) < writeTimeout {
			c.writeDeadline = time.Now().Add(2 * writeTimeout)
			_ = c.socket.SetWriteDeadline(c.writeDeadline) // If the socket is closed, Write fails too.
		}
		_, err = c.socket.Write(c.flushed.Bytes())
		if c.flushed.Reset(); c.flushed.Cap() > maxRetainedSize {
			c.flushed = bytes.Buffer{}
		}
	}
	c.isFlushing = false
	c.mutex.Unlock()
	if err != nil {
		c.closeWithError(err)
	}
}

// flushInBackground needs the mutex. It is for callers that must not wait for the socket.
func (c *Conn) flushInBackground() {
	if !c.isFlushing && c.output.Len() > 0 {
		go func() {
			c.mutex.Lock()
			c.flushAndUnlock()
		}()
	}
}

// scheduleExpiry needs the mutex. Calls have nearly equal timeouts, so it seldom moves the timer.
func (c *Conn) scheduleExpiry(deadline time.Time) {
	if c.timerDeadline.IsZero() || deadline.Before(c.timerDeadline) {
		c.timerDeadline = deadline
		c.timer.Reset(time.Until(deadline) + timeoutResolution)
	}
}

func (c *Conn) expireCalls() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	c.timerDeadline = time.Time{}
	for _, stream := range c.streams {
		if stream.isUnary && now.Before(stream.deadline) {
			c.scheduleExpiry(stream.deadline)
		} else if stream.isUnary {
			c.resetStream(stream, errTimeout)
		}
	}
	c.changed.Broadcast()
}
