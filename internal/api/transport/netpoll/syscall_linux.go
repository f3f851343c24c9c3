package netpoll

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// These calls never block, so they do not tell the scheduler, which would wake
// its monitor thread and hand the processor to another thread.

func receive(descriptor int, buffer []byte) (int, error) {
	return transfer(unix.SYS_RECVFROM, descriptor, buffer, 0)
}

func send(descriptor int, data []byte) (int, error) {
	return transfer(unix.SYS_SENDTO, descriptor, data, unix.MSG_NOSIGNAL)
}

func transfer(number uintptr, descriptor int, data []byte, flags int) (int, error) {
	count, _, errno := unix.RawSyscall6(number, uintptr(descriptor), uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)), uintptr(flags), 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}

// takeEvents returns the start of buffer. Without a timeout, only invalid arguments are errors.
func takeEvents(descriptor int, buffer []unix.EpollEvent) []unix.EpollEvent {
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(descriptor), uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)), 0, 0, 0)
	if errno != 0 {
		return nil
	}
	return buffer[:count]
}
