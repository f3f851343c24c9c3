// Package transport is the gRPC client of the load generator. A caller writes
// its own request to the socket, and a Handler takes responses on the goroutine that
// reads them, so a call needs no timer, context or goroutine. On the wire it resembles
// grpc-go, so that the server does the same work. It has no name resolution,
// reconnection, retries or compression. See journal/load-generator.md.
package transport

import (
	"context"
	"math"
	"net"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/internal/api/transport/netpoll"
	"github.com/nilvane/tailrace/internal/api/transport/streamtable"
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
	// timeoutResolution lets one scan of the calls expire many of them.
	timeoutResolution = 10 * time.Millisecond
)

// ErrNotProcessed is the Unavailable status of a call that the server is known not to have processed.
var ErrNotProcessed = status.Error(codes.Unavailable, "the connection accepts no more calls")

var errTimeout = status.Error(codes.DeadlineExceeded, context.DeadlineExceeded.Error())

// Conn is one HTTP/2 connection. Its methods are safe for concurrent use.
type Conn struct {
	socket            *netpoll.Socket
	scheme, authority string
	ready, done       chan struct{}

	mutex sync.Mutex
	// changed wakes the callers that wait for a send window or for room under maxStreamCount.
	changed        sync.Cond
	streams        streamtable.Table[Stream]
	nextStreamID   uint32
	maxStreamCount uint32
	// sendWindow is the connection's, and streamSendWindow that of a new stream.
	sendWindow, streamSendWindow int
	isDone, isClosed             bool

	// writer is nil unless there is output.
	writer  *frameWriter
	encoder headerEncoder
	// blockedWriteCount is positive while flushBlockedWrites runs.
	blockedWriteCount int

	// timer expires calls at timerDeadline, which is zero while it is stopped.
	timer         *time.Timer
	timerDeadline time.Time
}

func newConn(socket *netpoll.Socket, scheme, authority string) *Conn {
	c := &Conn{
		socket: socket, scheme: scheme, authority: authority, ready: make(chan struct{}), done: make(chan struct{}),
		nextStreamID: 1, maxStreamCount: math.MaxUint32,
		sendWindow: initialSendWindow, streamSendWindow: initialSendWindow, encoder: headerEncoder{tableBytes: headerTableSize},
	}
	c.mutex.Lock()
	defer c.flushAndUnlock()
	c.changed.L = &c.mutex
	c.timer = time.AfterFunc(math.MaxInt64, c.expireCalls)
	w := c.getWriter()
	w.output.WriteString(http2.ClientPreface)
	_ = w.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: receiveWindow})
	_ = w.WriteWindowUpdate(0, receiveWindow-initialSendWindow)
	socket.Start(newReader(c))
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
func (c *Conn) Close() { c.lockAndClose(net.ErrClosed) }

func (c *Conn) lockAndClose(cause error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.closeWithError(cause)
}

// closeWithError needs the mutex.
func (c *Conn) closeWithError(cause error) {
	if c.isClosed {
		return
	}
	c.isClosed = true
	c.stopAccepting()
	c.timer.Stop()
	for stream := range c.streams.All {
		c.endStream(stream, status.Errorf(codes.Unavailable, "connection to %s ended: %v", c.authority, cause))
	}
	go c.socket.Close() // It may wait for the reader, which may need the mutex.
}

// stopAccepting needs the mutex.
func (c *Conn) stopAccepting() {
	if !c.isDone {
		c.isDone = true
		close(c.done)
		c.changed.Broadcast()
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
	defer c.flushAndUnlock()
	now := time.Now()
	c.timerDeadline = time.Time{}
	for stream := range c.streams.All {
		if stream.isUnary && now.Before(stream.deadline) {
			c.scheduleExpiry(stream.deadline)
		} else if stream.isUnary {
			c.resetStream(stream, errTimeout)
		}
	}
	c.changed.Broadcast()
}
