package storehttp

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"time"
)

// suspectConnectionTimeout is how long a request on a pooled connection may go unanswered
// before the connections that were idle beside it are closed. A false alarm costs only handshakes.
const suspectConnectionTimeout = 500 * time.Millisecond

// connectionTracker is an HTTP client that discards idle connections which may be dead. A NAT gateway or a load
// balancer drops all of them at once without a reset, and net/http would spend one request's timeout on each.
type connectionTracker struct {
	client Doer
	dials  dialLimiter

	mutex       sync.Mutex
	connections map[*trackedConnection]struct{}
	isClosed    bool
}

type trackedConnection struct {
	bufferedConnection
	tracker *connectionTracker
	// onFirstByte is nil once it has been called. Only Read uses it.
	onFirstByte func()
	// The tracker's mutex guards these. requestCount can be 2, because net/http may report a reuse before the release.
	requestCount int
	lastUseTime  time.Time
}

func newConnectionTracker(build BuildFunc) *connectionTracker {
	tracker := &connectionTracker{connections: map[*trackedConnection]struct{}{}}
	tracker.client = build(func(transport *http.Transport) {
		ConfigureTransport(transport)
		dial := transport.DialContext
		transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			dialTime, err := tracker.dials.waitForSlot()
			if err != nil {
				return nil, err
			}
			dialed, err := dial(ctx, network, address)
			if err != nil {
				return nil, err
			}
			connection := &trackedConnection{bufferedConnection: bufferedConnection{Conn: dialed}, tracker: tracker, lastUseTime: time.Now()}
			connection.onFirstByte = func() { tracker.dials.observeFirstByte(dialTime) }
			tracker.mutex.Lock()
			defer tracker.mutex.Unlock()
			if tracker.isClosed { // net/http continues a dial after its request is canceled.
				_ = dialed.Close()
				return nil, net.ErrClosed
			}
			tracker.connections[connection] = struct{}{}
			return connection, nil
		}
	})
	return tracker
}

func (t *connectionTracker) Do(request *http.Request) (*http.Response, error) {
	var current atomic.Pointer[trackedConnection]
	var wasIdle atomic.Bool
	var sentAt atomic.Pointer[time.Time]
	trace := &httptrace.ClientTrace{
		GotConn: func(info httptrace.GotConnInfo) {
			sentAt.Store(new(time.Now()))
			current.Store(unwrapConnection(info.Conn))
			wasIdle.Store(info.WasIdle)
			current.Load().addRequests(1)
			if needsSingleWrite(request) {
				current.Load().startBuffering(request.ContentLength)
			}
		},
		WroteRequest: func(httptrace.WroteRequestInfo) { current.Load().flushBuffer() },
		PutIdleConn:  func(error) { current.Load().addRequests(-1) },
	}
	startTime := time.Now()
	timer := time.AfterFunc(suspectConnectionTimeout, func() {
		if wasIdle.Load() {
			t.closeIdleConnections(startTime)
		}
	})
	defer timer.Stop()
	response, err := t.client.Do(paceBody(request.WithContext(httptrace.WithClientTrace(request.Context(), trace))))
	if sentAt := sentAt.Load(); err == nil && sentAt != nil {
		t.dials.observeResponse(*sentAt)
	}
	return response, err
}

// closeIdleConnections closes the connections that have been idle since before cutoff.
func (t *connectionTracker) closeIdleConnections(cutoff time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for connection := range t.connections {
		if connection.requestCount == 0 && connection.lastUseTime.Before(cutoff) {
			_ = connection.Conn.Close() // The pending read of net/http fails, which removes it from both pools.
		}
	}
}

func (t *connectionTracker) closeConnections() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isClosed = true
	for connection := range t.connections {
		_ = connection.Conn.Close()
	}
}

func unwrapConnection(connection net.Conn) *trackedConnection {
	if encrypted, isTLS := connection.(*tls.Conn); isTLS {
		return unwrapConnection(encrypted.NetConn())
	}
	return connection.(*trackedConnection)
}

func (c *trackedConnection) addRequests(count int) {
	c.tracker.mutex.Lock()
	defer c.tracker.mutex.Unlock()
	c.requestCount += count
	c.lastUseTime = time.Now()
}

func (c *trackedConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if count > 0 && c.onFirstByte != nil {
		c.onFirstByte()
		c.onFirstByte = nil
	}
	return count, err
}

func (c *trackedConnection) Close() error {
	c.tracker.mutex.Lock()
	delete(c.tracker.connections, c)
	c.tracker.mutex.Unlock()
	return c.Conn.Close()
}
