// Package wakeup signals a goroutine that waits on a channel of capacity 1.
package wakeup

// Notify never blocks. Notifications that the receiver has not yet taken count as one.
func Notify(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}
