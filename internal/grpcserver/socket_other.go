//go:build !linux

package grpcserver

import (
	"syscall"
	"time"
)

// configureDescriptor does nothing, because only Linux has TCP_USER_TIMEOUT.
func configureDescriptor(uintptr, time.Duration) {}

func readDescriptor(descriptor uintptr, buffer []byte) (int, error) {
	return syscall.Read(int(descriptor), buffer)
}

func writeDescriptor(descriptor uintptr, data []byte) int {
	count, _ := syscall.Write(int(descriptor), data)
	return max(count, 0)
}
