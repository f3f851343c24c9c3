package netpoll

import (
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/nilvane/tailrace/internal/base/wakeup"
)

// registration is the state that a Socket shares with its Poller.
type registration struct {
	poller *Poller
	// inputCount counts the events that no read has followed. Whoever raises it
	// from 0 holds the claim to read. It is positive until Start, and once the input has ended.
	inputCount atomic.Int64
	hasHangup  atomic.Bool
	writable   chan struct{}
}

// recordEvent reports whether the caller has claimed the input.
func (s *Socket) recordEvent(flags uint32) (isClaimed bool) {
	if flags&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0 {
		s.hasHangup.Store(true)
	}
	if flags != unix.EPOLLIN {
		s.wakeWriter()
	}
	return flags != unix.EPOLLOUT && s.claimInput()
}

func (s *Socket) claimInput() bool { return s.inputCount.Add(1) == 1 }

func (s *Socket) passClaim() { s.poller.workers.startReading(s) }

func (s *Socket) wakeReader() {
	if s.claimInput() {
		s.passClaim()
	}
}

func (s *Socket) wakeWriter() {
	wakeup.Notify(s.writable)
}

// handleInput reads and then releases the caller's claim.
func (s *Socket) handleInput() {
	for count := s.inputCount.Load(); count > 0; count = s.inputCount.Add(-count) {
		if !s.readAvailable(s.hasHangup.Load()) {
			s.handler.EndInput()
			return
		}
	}
}

func (s *Socket) startReading() { s.passClaim() }

func (s *Socket) retryWhenWritable(attempt func() (isDone bool)) error {
	for !attempt() {
		<-s.writable
	}
	return nil
}

// unregister wakes the reader and the writer, whose next system calls fail.
func (s *Socket) unregister(descriptor int) {
	s.poller.remove(descriptor)
	_ = unix.Close(descriptor)
	s.wakeReader()
	s.wakeWriter()
}
