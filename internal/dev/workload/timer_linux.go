package workload

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// preciseTimer sleeps on a timerfd. An idle Go process rounds its own timers
// up to a millisecond, which a probe would report as latency.
type preciseTimer struct {
	descriptor int
	file       *os.File
}

func newPreciseTimer() (*preciseTimer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	return &preciseTimer{descriptor, os.NewFile(uintptr(descriptor), "timerfd")}, nil
}

func (t *preciseTimer) sleep(delay time.Duration) {
	if delay > 0 { // Both calls fail only on invalid arguments.
		_ = unix.TimerfdSettime(t.descriptor, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(delay))}, nil)
		_, _ = t.file.Read(make([]byte, 8))
	}
}

func (t *preciseTimer) close() { _ = t.file.Close() }
