//go:build !linux

package workload

import "time"

// preciseTimer uses the runtime's timers, which kqueue serves to the nanosecond.
type preciseTimer struct{}

func newPreciseTimer() (*preciseTimer, error) { return &preciseTimer{}, nil }

func (*preciseTimer) sleep(delay time.Duration) { time.Sleep(delay) }

func (*preciseTimer) close() {}
