package grpcserver

import (
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// configureDescriptor makes the kernel end a connection whose client is gone or
// has stopped reading. Without the option, that only takes longer.
func configureDescriptor(descriptor uintptr, acknowledgementTimeout time.Duration) {
	_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(acknowledgementTimeout.Milliseconds()))
}

// The descriptors never block, so these calls do not tell the scheduler, which
// would wake its monitor thread and hand the processor to another thread.

func readDescriptor(descriptor uintptr, buffer []byte) (int, error) {
	count, _, errno := syscall.RawSyscall(syscall.SYS_READ, descriptor, uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)))
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}

func writeDescriptor(descriptor uintptr, data []byte) int {
	count, _, errno := syscall.RawSyscall(syscall.SYS_WRITE, descriptor, uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)))
	if errno != 0 {
		return 0
	}
	return int(count)
}
