//go:build !linux

package devstore

import "time"

func startAlarm(time.Duration) (stop func()) { return func() {} }
