// Package clientport accepts client connections and separates HTTP/2 from
// HTTP/1.1, so that both share one port while gRPC runs on its own transport.
package clientport

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/nilvane/tailrace/internal/api/transport/netpoll"
	"github.com/nilvane/tailrace/internal/base/budget"
	"github.com/nilvane/tailrace/internal/base/renewalpath"
)

const (
	// classifyTimeout limits the TLS handshake or the wait for the first bytes.
	classifyTimeout = 10 * time.Second
	acceptBackoff   = 100 * time.Millisecond
	protocolHTTP1   = "http/1.1"
	protocolHTTP2   = "h2"
	// prefaceStart begins the HTTP/2 preface and no HTTP/1.1 method.
	prefaceStart = "PRI"
)

// tcpKeepAlive sends several probes within the transport's timeout for acknowledgements. With Go's
// interval of 15 s one lost probe ends a connection, and the kernel sends those of many connections in bursts.
var tcpKeepAlive = net.KeepAliveConfig{Enable: true, Idle: 15 * time.Second, Interval: time.Second, Count: 120}

var errNoSlot = errors.New("the limit on connections is reached")

// Router sends each accepted connection to the HTTP queue or the gRPC queue.
type Router struct {
	logger  *slog.Logger
	clients *budget.Clients
	path    *renewalpath.Monitor
	// routed maps each net.Conn in a queue to its *budget.Client.
	routed    sync.Map
	httpQueue *queue
	grpcQueue atomic.Pointer[queue]
	ctx       context.Context
	cancel    context.CancelFunc
	tasks     sync.WaitGroup
}

// NewRouter returns a Router without ports. clients limits its connections, and path follows each until TakeClient.
func NewRouter(logger *slog.Logger, clients *budget.Clients, path *renewalpath.Monitor) *Router {
	ctx, cancel := context.WithCancel(context.Background())
	return &Router{logger: logger, clients: clients, path: path, httpQueue: newQueue(), ctx: ctx, cancel: cancel}
}

// TakeClient returns, once, the budget of a connection from one of the
// Router's listeners. The caller closes it with the connection.
func (r *Router) TakeClient(conn net.Conn) *budget.Client {
	stored, _ := r.routed.LoadAndDelete(conn)
	client := stored.(*budget.Client)
	client.Span.Release(1)
	return client
}

// HTTPListener yields the HTTP/1.1 connections of all ports.
func (r *Router) HTTPListener() net.Listener { return r.httpQueue }

// NewGRPCListener yields the gRPC connections of all ports from now on. While
// no such listener is open they are closed, so that clients' balancers select
// another member.
func (r *Router) NewGRPCListener() net.Listener {
	if held := r.grpcQueue.Load(); held != nil && held.holdTimer != nil && held.holdTimer.Stop() {
		return held
	}
	listener := newQueue()
	r.grpcQueue.Store(listener)
	return listener
}

// HoldGRPCConnections makes new gRPC connections wait for the next listener, if that opens within timeout.
func (r *Router) HoldGRPCConnections(timeout time.Duration) {
	held := newQueue()
	held.holdTimer = time.AfterFunc(timeout, func() { held.Close() })
	r.grpcQueue.Store(held)
}

// Listen opens a port, with TLS unless certificates is nil.
func (r *Router) Listen(address string, certificates *Certificates) (*net.TCPAddr, error) {
	listener, err := (&net.ListenConfig{KeepAliveConfig: tcpKeepAlive}).Listen(r.ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	r.startAccepting(listener, certificates)
	return listener.Addr().(*net.TCPAddr), nil
}

// ListenUnix is Listen for a Unix socket.
func (r *Router) ListenUnix(path string, certificates *Certificates) error {
	listener, err := ListenUnix(path)
	if err == nil {
		r.startAccepting(listener, certificates)
	}
	return err
}

func (r *Router) startAccepting(listener net.Listener, certificates *Certificates) {
	var config *tls.Config
	if certificates != nil {
		// Without a gRPC listener, health checks need HTTP/1.1.
		config = certificates.newListenerConfig(func() bool { return r.grpcQueue.Load().isOpen() })
	}
	certified := &certifiedClients{certificates: certificates}
	if certificates != nil && certificates.options.TrustedCAFile != "" {
		r.tasks.Go(func() { certified.runRechecks(r.ctx) })
	}
	r.tasks.Go(func() {
		<-r.ctx.Done()
		listener.Close()
	})
	r.tasks.Go(func() { r.acceptConnections(listener, config, certified) })
}

// Close closes the ports. Connections that were routed stay open.
func (r *Router) Close() {
	r.cancel()
	r.httpQueue.Close()
	r.tasks.Wait()
}

func (r *Router) acceptConnections(listener net.Listener, config *tls.Config, certified *certifiedClients) {
	for {
		conn, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		span := r.path.StartConnection()
		if err != nil {
			span.End()
			r.logger.Warn("accepting a client connection failed", "error", err)
			time.Sleep(acceptBackoff)
			continue
		}
		if local, isLocal := conn.(*net.UnixConn); isLocal {
			conn = localConn{local}
		}
		client := r.clients.Admit(conn.RemoteAddr().(*net.TCPAddr).AddrPort().Addr(), func() {
			span.Refuse()
			conn.Close()
		})
		if client == nil {
			span.End()
			conn.Close()
			continue
		}
		client.Span = span
		r.tasks.Go(func() {
			if !r.routeConnection(conn.(netpoll.Conn), client, config, certified) {
				span.End()
				conn.Close()
				client.Close()
			}
		})
	}
}

func (r *Router) routeConnection(raw netpoll.Conn, client *budget.Client, config *tls.Config, certified *certifiedClients) (isRouted bool) {
	defer context.AfterFunc(r.ctx, func() { raw.Close() })()
	conn, isGRPC, err := classifyConnection(budget.WithClient(r.ctx, client), raw, config)
	if err != nil {
		// The errors of the member's own steps have already counted as refusals.
		client.Span.SetOutcome(renewalpath.Abandoned)
		// A TCP health check connects and closes, which is no failure. Nor is the limit on connections.
		if !errors.Is(err, io.EOF) && !errors.Is(err, net.ErrClosed) && !errors.Is(err, errNoSlot) && r.ctx.Err() == nil {
			r.logger.Warn("rejected a client connection", "remote", raw.RemoteAddr().String(), "error", err)
		}
		return false
	}
	target, admit := r.httpQueue, client.AdmitHTTP
	if isGRPC {
		target, admit = r.grpcQueue.Load(), func() bool { return client.AdmitGRPC(r.ctx) }
	}
	if !target.isOpen() || !admit() {
		return false
	}
	certified.addClient(client, conn)
	r.routed.Store(conn, client)
	if isRouted = target.offer(r.ctx, conn); !isRouted {
		r.routed.Delete(conn)
	}
	return isRouted
}

func classifyConnection(ctx context.Context, raw netpoll.Conn, config *tls.Config) (conn net.Conn, isGRPC bool, err error) {
	if err := raw.SetDeadline(time.Now().Add(classifyTimeout)); err != nil {
		return nil, false, err
	}
	handshaking := &handshakingConn{raw, budget.GetClient(ctx).Span}
	if config == nil {
		conn = raw
		handshaking.waitForClient(func() { isGRPC, err = peekPreface(raw) })
	} else {
		conn, isGRPC, err = classifyTLS(ctx, netpoll.NewTLSTransport(handshaking), config)
	}
	handshaking.span = nil
	if err != nil {
		return nil, false, err
	}
	return conn, isGRPC, raw.SetDeadline(time.Time{})
}

// handshakingConn keeps the time that a new connection waits for its client from counting as a delay.
type handshakingConn struct {
	netpoll.Conn
	// span is nil after the handshake.
	span *renewalpath.Span
}

func (c *handshakingConn) waitForClient(wait func()) {
	c.span.Release(1)
	defer c.span.Hold()
	wait()
}

func (c *handshakingConn) Read(buffer []byte) (count int, err error) {
	c.waitForClient(func() { count, err = c.Conn.Read(buffer) })
	return count, err
}

// classifyTLS does not trust a negotiated HTTP/2, because HAProxy's health checks then send HTTP/1 all the same.
func classifyTLS(ctx context.Context, transport *netpoll.TLSTransport, config *tls.Config) (conn net.Conn, isGRPC bool, err error) {
	secured := tls.Server(transport, config)
	if err := secured.HandshakeContext(ctx); err != nil || secured.ConnectionState().NegotiatedProtocol != protocolHTTP2 {
		return secured, false, err
	}
	start := make([]byte, len(prefaceStart))
	if _, err := io.ReadFull(secured, start); err != nil {
		return nil, false, err
	}
	if string(start) != prefaceStart {
		return &prefixedConn{secured, io.MultiReader(bytes.NewReader(start), secured)}, false, nil
	}
	transport.UnreadPlaintext(start)
	return secured, true, nil
}

// prefixedConn repeats the bytes that classifyTLS has read.
type prefixedConn struct {
	*tls.Conn
	reader io.Reader
}

func (c *prefixedConn) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }

// peekPreface leaves the bytes in the socket, because the gRPC server uses the
// descriptor directly.
func peekPreface(conn netpoll.Conn) (bool, error) {
	socket, err := conn.SyscallConn()
	if err != nil {
		return false, err
	}
	var start [len(prefaceStart)]byte
	var length int
	var peekErr error
	err = socket.Read(func(descriptor uintptr) (done bool) {
		length, _, peekErr = syscall.Recvfrom(int(descriptor), start[:], syscall.MSG_PEEK)
		if peekErr != nil {
			return !errors.Is(peekErr, syscall.EAGAIN)
		}
		return length == 0 || length == len(start)
	})
	if err := errors.Join(err, peekErr); err != nil {
		return false, fmt.Errorf("read the first bytes: %w", err)
	}
	if length == 0 {
		return false, io.EOF
	}
	return string(start[:]) == prefaceStart, nil
}
