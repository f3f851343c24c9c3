package proxy

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"strings"
	"sync"
	"time"

	"github.com/nilvane/tailrace/internal/api/clientport"
)

const (
	// handshakeTimeout limits the wait for the first bytes of a connection.
	handshakeTimeout    = 30 * time.Second
	acceptRetryInterval = 100 * time.Millisecond
	// http2Prefix starts the preface of HTTP/2, and no HTTP/1 method.
	http2Prefix = "PRI"
)

// port is one of --listen-client-urls and --listen-stale-read-urls.
type port struct {
	net.Listener
	url string
}

func openPort(text string) (port, error) {
	if path, isUnix := strings.CutPrefix(text, "unix://"); isUnix && path != "" {
		listener, err := clientport.ListenUnix(path)
		return port{listener, text}, err
	}
	// The proxy has no TLS and no access control of its own.
	parsed, err := parseEndpoint(text, true)
	if err != nil || parsed.usesTLS || !parsed.isLoopback() {
		return port{}, fmt.Errorf("%q is neither http://HOST:PORT with a loopback HOST nor unix://PATH", text)
	}
	listener, err := net.Listen("tcp", parsed.address)
	if err != nil {
		return port{}, err
	}
	return port{listener, "http://" + listener.Addr().String()}, nil
}

// caller describes the connection of a client. It is that connection's remote address,
// which both servers pass to their handlers.
type caller struct {
	net.Addr
	// number lets members give each connection its own share.
	number    uint64
	listenURL string
	// isReadOnly is set at one of --listen-stale-read-urls.
	isReadOnly bool
}

// callerConn is a connection whose first bytes were read to select its server.
type callerConn struct {
	net.Conn
	prefix *bytes.Reader
	caller *caller
}

func (c *callerConn) Read(buffer []byte) (int, error) {
	if c.prefix.Len() > 0 {
		return c.prefix.Read(buffer)
	}
	return c.Conn.Read(buffer)
}

func (c *callerConn) RemoteAddr() net.Addr { return c.caller }

// connectionQueue is the net.Listener of the gRPC server or of the HTTP server.
type connectionQueue struct {
	address   net.Addr
	conns     chan net.Conn
	closed    chan struct{}
	closeOnce sync.Once
}

func newConnectionQueue(address net.Addr) *connectionQueue {
	return &connectionQueue{address: address, conns: make(chan net.Conn), closed: make(chan struct{})}
}

func (q *connectionQueue) Accept() (net.Conn, error) {
	select {
	case conn := <-q.conns:
		return conn, nil
	case <-q.closed:
		return nil, net.ErrClosed
	}
}

func (q *connectionQueue) Close() error {
	q.closeOnce.Do(func() { close(q.closed) })
	return nil
}

func (q *connectionQueue) Addr() net.Addr { return q.address }

// acceptConnections returns once ctx has ended and source is closed.
func (p *proxy) acceptConnections(ctx context.Context, source port, isReadOnly bool, grpcQueue, httpQueue *connectionQueue) {
	for {
		conn, err := source.Accept()
		if err != nil && ctx.Err() != nil {
			return
		}
		if err != nil {
			slog.WarnContext(ctx, "failed to accept a connection", "url", source.url, "error", err)
			time.Sleep(acceptRetryInterval)
			continue
		}
		go routeConnection(conn, &caller{conn.LocalAddr(), p.callerCount.Add(1), source.url, isReadOnly}, grpcQueue, httpQueue)
	}
}

func routeConnection(conn net.Conn, origin *caller, grpcQueue, httpQueue *connectionQueue) {
	prefix := make([]byte, len(http2Prefix))
	_ = conn.SetReadDeadline(time.Now().Add(handshakeTimeout)) // It fails only on a closed connection, as the read then does.
	if _, err := io.ReadFull(conn, prefix); err != nil {
		conn.Close()
		return
	}
	_ = conn.SetReadDeadline(time.Time{})
	queue := httpQueue
	if string(prefix) == http2Prefix {
		queue = grpcQueue
	}
	select {
	case queue.conns <- &callerConn{conn, bytes.NewReader(prefix), origin}:
	case <-queue.closed:
		conn.Close()
	}
}
