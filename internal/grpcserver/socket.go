package grpcserver

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"syscall"
	"time"
)

const (
	readBufferBytes = 32 << 10
	// tlsReadBufferBytes is small because a TLS connection holds it while idle.
	tlsReadBufferBytes = 4 << 10
)

var readBufferPool = sync.Pool{New: func() any { return new([readBufferBytes]byte) }}

// socket reads and writes a TCP connection, with or without TLS. It allows one
// reader and one writer at a time.
type socket struct {
	conn net.Conn
	tcp  *net.TCPConn
	// raw is nil with TLS.
	raw syscall.RawConn

	// writeFunction is bound once, so that a write allocates no closure.
	writeFunction func(descriptor uintptr) bool
	writeData     []byte
	writtenCount  int
}

func newSocket(conn net.Conn, acknowledgementTimeout time.Duration) (*socket, error) {
	transport := conn
	secured, usesTLS := conn.(*tls.Conn)
	if usesTLS {
		transport = secured.NetConn()
	}
	tcp, isTCP := transport.(*net.TCPConn)
	if !isTCP {
		return nil, fmt.Errorf("connection has type %T, expected *net.TCPConn", transport)
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return nil, err
	}
	s := &socket{conn: conn, tcp: tcp}
	if !usesTLS {
		s.raw = raw
		s.writeFunction = func(descriptor uintptr) bool {
			s.writtenCount = writeDescriptor(descriptor, s.writeData)
			return true
		}
	}
	return s, raw.Control(func(descriptor uintptr) { configureDescriptor(descriptor, acknowledgementTimeout) })
}

// readAll passes input to consume until the connection ends or consume reports that.
func (s *socket) readAll(consume func(data []byte) (isOpen bool)) {
	if s.raw == nil {
		buffer := make([]byte, tlsReadBufferBytes)
		for {
			count, err := s.conn.Read(buffer)
			if !consume(buffer[:count]) || err != nil {
				return
			}
		}
	}
	// The function holds a buffer only while there is input. Any error ends the connection.
	_ = s.raw.Read(func(descriptor uintptr) (isDone bool) {
		buffer := readBufferPool.Get().(*[readBufferBytes]byte)
		defer readBufferPool.Put(buffer)
		for {
			count, err := readDescriptor(descriptor, buffer[:])
			if count <= 0 {
				return !errors.Is(err, syscall.EAGAIN)
			}
			if !consume(buffer[:count]) {
				return true
			}
		}
	})
}

// tryWrite returns the number of bytes that the kernel took without waiting.
// An error, like TLS, gives 0, and so is left to write.
func (s *socket) tryWrite(data []byte) int {
	s.writeData, s.writtenCount = data, 0
	if s.raw != nil {
		_ = s.raw.Write(s.writeFunction)
	}
	s.writeData = nil
	return s.writtenCount
}

func (s *socket) write(data []byte) error {
	_, err := s.conn.Write(data)
	return err
}

// closeWrite and close send no TLS alert, which could wait. HTTP/2 has its own end.
func (s *socket) closeWrite() error { return s.tcp.CloseWrite() }

func (s *socket) close() { s.tcp.Close() }
