package devstore

import (
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// alarms holds the unused timer descriptors. A finalizer closes those that it drops.
var alarms sync.Pool

// startAlarm wakes the Go scheduler after duration, until stop is called. An idle scheduler otherwise waits in epoll
// for whole milliseconds, so its timers are up to 1 ms late, which adds a tenth to the latency of a fast store.
func startAlarm(duration time.Duration) (stop func()) {
	alarm, _ := alarms.Get().(*os.File)
	if alarm == nil {
		descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
		if err != nil {
			return func() {} // The timer is only less precise.
		}
		alarm = os.NewFile(uintptr(descriptor), "alarm") // This adds it to the scheduler's epoll instance.
	}
	if connection, err := alarm.SyscallConn(); err == nil {
		_ = connection.Control(func(descriptor uintptr) {
			_ = unix.TimerfdSettime(int(descriptor), 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(duration.Nanoseconds())}, nil)
		})
	}
	return func() { alarms.Put(alarm) }
}
