//go:build !linux

package netpoll

import (
	"syscall"
	"time"
)

// Poller leaves its sockets to Go's own poller, and so reads no batches.
type Poller struct{}

// NewPoller returns a Poller that ignores its argument.
func NewPoller(func() time.Duration) (*Poller, error) { return new(Poller), nil }

// Close stops the Poller. Call it after closing every Socket.
func (*Poller) Close() {}

type registration struct {
	conn   Conn
	waiter syscall.RawConn
}

func (*Poller) register(s *Socket, conn Conn) (err error) {
	s.conn = conn
	if s.waiter, err = conn.SyscallConn(); err != nil {
		return err
	}
	return s.waiter.Control(func(descriptor uintptr) { s.raw.descriptor = int(descriptor) })
}

func (s *Socket) unregister(int) { s.conn.Close() }

func (s *Socket) startReading() {
	go func() {
		_ = s.waiter.Read(func(uintptr) bool { return !s.readAvailable(true) }) // It fails only after Close.
		s.handler.EndInput()
	}()
}

func (s *Socket) retryWhenWritable(attempt func() (isDone bool)) error {
	return s.waiter.Write(func(uintptr) bool { return attempt() })
}

func receive(descriptor int, buffer []byte) (int, error) { return syscall.Read(descriptor, buffer) }

func send(descriptor int, data []byte) (int, error) { return syscall.Write(descriptor, data) }
