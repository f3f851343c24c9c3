package scheduler

import (
	"context"
	"errors"
	"sync"
	"time"
)

// WithExtensibleTimeout implements Scheduler.
func (System) WithExtensibleTimeout(parent context.Context, timeout time.Duration, isExtended func() bool) (context.Context, context.CancelFunc) {
	inner, cancel := context.WithCancelCause(parent)
	var mutex sync.Mutex
	var timer *time.Timer
	mutex.Lock()
	defer mutex.Unlock()
	timer = time.AfterFunc(timeout, func() {
		mutex.Lock()
		defer mutex.Unlock()
		if inner.Err() == nil && isExtended() {
			timer.Reset(timeout)
		} else {
			cancel(context.DeadlineExceeded)
		}
	})
	return extensibleContext{parent, inner}, func() {
		cancel(context.Canceled)
		timer.Stop()
	}
}

// extensibleContext ends with inner. Its values are the parent's, because a child
// context that found inner among them would report a timeout as context.Canceled.
type extensibleContext struct {
	context.Context
	inner context.Context
}

func (c extensibleContext) Done() <-chan struct{} { return c.inner.Done() }

func (c extensibleContext) Err() error {
	err := c.inner.Err()
	if err != nil && errors.Is(context.Cause(c.inner), context.DeadlineExceeded) {
		return context.DeadlineExceeded
	}
	return err
}

// AfterFunc saves package context a goroutine for each child context.
func (c extensibleContext) AfterFunc(callback func()) (stop func() bool) {
	return context.AfterFunc(c.inner, callback)
}
