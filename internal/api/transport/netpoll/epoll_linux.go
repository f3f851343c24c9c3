package netpoll

import (
	"errors"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

const maxEventCount = 4096

// eventSet is an epoll instance whose events wake a thread only during
// waitForEvents. Go's poller would be woken by each of them, so it watches a
// second instance, which holds the first as a one-shot entry.
type eventSet struct {
	descriptor int
	outer      *os.File
	waiter     syscall.RawConn
	isArmed    bool
	buffer     [maxEventCount]unix.EpollEvent
}

func newEventSet() (*eventSet, error) {
	inner, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	outer, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, errors.Join(err, unix.Close(inner))
	}
	setupErr := errors.Join(unix.SetNonblock(outer, true), unix.EpollCtl(outer, unix.EPOLL_CTL_ADD, inner, &unix.EpollEvent{Events: unix.EPOLLONESHOT}))
	set := &eventSet{descriptor: inner, outer: os.NewFile(uintptr(outer), "epoll")}
	set.waiter, err = set.outer.SyscallConn()
	if err = errors.Join(setupErr, err); err != nil {
		set.close()
		return nil, err
	}
	return set, nil
}

func (e *eventSet) add(descriptor int) error {
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(descriptor)}
	return unix.EpollCtl(e.descriptor, unix.EPOLL_CTL_ADD, descriptor, &event)
}

// waitForEvents returns none only after close. Its result is valid until the next call.
func (e *eventSet) waitForEvents() (events []unix.EpollEvent) {
	_ = e.waiter.Read(func(outer uintptr) (isDone bool) {
		e.isArmed = e.isArmed && len(takeEvents(int(outer), e.buffer[:1])) == 0
		if events = takeEvents(e.descriptor, e.buffer[:]); len(events) == 0 {
			// Changing an entry allocates nothing, so it cannot fail.
			_ = unix.EpollCtl(int(outer), unix.EPOLL_CTL_MOD, e.descriptor, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT})
			e.isArmed = true
		}
		return len(events) > 0
	})
	return events
}

func (e *eventSet) close() {
	e.outer.Close() // It waits for the function in waitForEvents.
	_ = unix.Close(e.descriptor)
}
