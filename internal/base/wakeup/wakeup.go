// Package wakeup wakes a goroutine, through a channel of capacity 1 or at an interval.
package wakeup

// Notify never blocks. Notifications that the receiver has not yet taken count as one.
func Notify(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}
