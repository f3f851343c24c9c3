//go:build !linux

package netpoll

import (
	"net"
	"syscall"
)

// Poller leaves its sockets to Go's own poller, and so reads no batches.
type Poller struct{}

// NewPoller returns a Poller that ignores its argument.
func NewPoller(func() bool) (*Poller, error) { return new(Poller), nil }

// Close stops the Poller. Call it after closing every Socket.
func (*Poller) Close() {}

type registration struct {
	tcp    *net.TCPConn
	waiter syscall.RawConn
}

func (*Poller) register(s *Socket, tcp *net.TCPConn) (err error) {
	s.tcp = tcp
	if s.waiter, err = tcp.SyscallConn(); err != nil {
		return err
	}
	return s.waiter.Control(func(descriptor uintptr) { s.raw.descriptor = int(descriptor) })
}

func (s *Socket) unregister(int) { s.tcp.Close() }

func (s *Socket) readUntilEnd() {
	_ = s.waiter.Read(func(uintptr) bool { return !s.readAvailable(true) }) // It fails only after Close.
}

func (s *Socket) retryWhenWritable(attempt func() (isDone bool)) error {
	return s.waiter.Write(func(uintptr) bool { return attempt() })
}

func receive(descriptor int, buffer []byte) (int, error) { return syscall.Read(descriptor, buffer) }

func send(descriptor int, data []byte) (int, error) { return syscall.Write(descriptor, data) }
