// Package netpoll reads and writes many TCP connections, with or without TLS,
// without blocking. On Linux an idle one holds no goroutine, and it can read them in
// batches, so that a packet wakes no thread. See journal/socket-polling.md for what that gains.
package netpoll

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"syscall"
)

const readBufferBytes = 32 << 10

var readBufferPool = sync.Pool{New: func() any { return new([readBufferBytes]byte) }}

// Conn is a stream socket, such as a *net.TCPConn.
type Conn interface {
	net.Conn
	syscall.Conn
}

// TLSTransport is the connection below a *tls.Conn that a Poller accepts. It
// blocks until then, as a handshake requires.
type TLSTransport struct {
	net.Conn
	stream    io.ReadWriter
	plaintext []byte
}

// NewTLSTransport returns the argument for tls.Server.
func NewTLSTransport(conn Conn) *TLSTransport { return &TLSTransport{Conn: conn, stream: conn} }

// UnreadPlaintext makes the Socket's input start with data, which the caller has read from the *tls.Conn.
func (t *TLSTransport) UnreadPlaintext(data []byte) { t.plaintext = data }

func (t *TLSTransport) Read(buffer []byte) (int, error) { return t.stream.Read(buffer) }

func (t *TLSTransport) Write(data []byte) (int, error) { return t.stream.Write(data) }

// Handler takes the input of a Socket. Its calls do not overlap, but may run on different goroutines.
type Handler interface {
	// ExpectInput precedes a read of the socket, during which the processor can load the Handler's state.
	ExpectInput()
	// ConsumeInput must not retain data. A result of false ends the input.
	ConsumeInput(data []byte) (isOpen bool)
	// PauseInput follows the last input for now. The Socket holds bufferedBytes for an incomplete TLS record.
	PauseInput(bufferedBytes int)
	// EndInput is the last call.
	EndInput()
}

// Socket is a connection of a Poller. It allows one writer at a time.
type Socket struct {
	raw rawSocket
	// stream is raw, or TLS over it.
	stream io.ReadWriter
	// prefix precedes the input from stream.
	prefix []byte
	// buffers is nil without TLS.
	buffers *tlsBuffers
	handler Handler
	registration
}

// Add takes over conn, which is a Conn, or a *tls.Conn on a TLSTransport
// that has completed its handshake. After an error, the caller closes conn.
func (p *Poller) Add(conn net.Conn) (*Socket, error) {
	s := new(Socket)
	s.stream = &s.raw
	if secured, usesTLS := conn.(*tls.Conn); usesTLS {
		if transport, ok := secured.NetConn().(*TLSTransport); ok {
			conn, transport.stream, s.stream, s.prefix = transport.Conn, &s.raw, secured, transport.plaintext
			s.buffers = findTLSBuffers(secured)
		}
	}
	socket, isSocket := conn.(Conn)
	if !isSocket {
		return nil, fmt.Errorf("connection has type %T, expected a socket or TLS on a TLSTransport", conn)
	}
	if err := p.register(s, socket); err != nil {
		return nil, err
	}
	return s, nil
}

// Start passes the input to handler until the connection ends. It is called once, and does not block.
func (s *Socket) Start(handler Handler) {
	s.handler = handler
	s.startReading()
}

// readAvailable holds a buffer only while there is input. Any error ends the connection.
func (s *Socket) readAvailable(mayHaveEnded bool) (isOpen bool) {
	if prefix := s.prefix; len(prefix) > 0 {
		if s.prefix = nil; !s.handler.ConsumeInput(prefix) {
			return false
		}
	}
	s.handler.ExpectInput()
	buffer := readBufferPool.Get().(*[readBufferBytes]byte)
	defer readBufferPool.Put(buffer)
	s.raw.mayHaveEnded, s.raw.isDrained = mayHaveEnded, false
	for {
		count, err := s.stream.Read(buffer[:])
		if count > 0 && !s.handler.ConsumeInput(buffer[:count]) {
			return false
		}
		if errors.Is(err, errWouldBlock) {
			s.handler.PauseInput(s.buffers.releaseUnused())
			return true
		}
		if err != nil {
			return false
		}
	}
}

// Write never waits, and does not retain data. If the kernel did not take all
// of it, Flush must precede the next Write.
func (s *Socket) Write(data []byte) (needsFlush bool, err error) {
	if _, err := s.stream.Write(data); err != nil {
		return false, err
	}
	return s.raw.hasUnsent(), nil
}

// Flush waits until the kernel has taken all output, or the connection ends.
func (s *Socket) Flush() (err error) {
	waitErr := s.retryWhenWritable(func() (isDone bool) {
		err = s.raw.sendUnsent()
		return !errors.Is(err, errWouldBlock)
	})
	return errors.Join(waitErr, err)
}

// Control calls use with the descriptor, which is invalid once the socket is closed.
func (s *Socket) Control(use func(descriptor int)) {
	s.raw.mutex.Lock()
	defer s.raw.mutex.Unlock()
	use(s.raw.descriptor)
}

// CloseWrite ends the output. Like Close, it sends no TLS alert.
func (s *Socket) CloseWrite() error { return s.raw.closeWrite() }

// Close ends the input and Flush. It is called once, and may wait for the Handler to return.
func (s *Socket) Close() { s.unregister(s.raw.takeDescriptor()) }
