package scheduler

import (
	"context"
	"sync"
	"sync/atomic"
)

// Group is errgroup.Group on a Scheduler: the first error cancels its context.
type Group struct {
	scheduler Scheduler
	cancel    context.CancelFunc
	finished  Signal

	mutex        sync.Mutex
	runningCount int
	firstError   error
}

// NewGroup returns an empty group and the context for its tasks.
func NewGroup(ctx context.Context, scheduler Scheduler) (*Group, context.Context) {
	ctx, cancel := scheduler.WithCancel(ctx)
	return &Group{scheduler: scheduler, cancel: cancel, finished: scheduler.NewSignal()}, ctx
}

// Go starts task in the group.
func (g *Group) Go(task func() error) {
	g.mutex.Lock()
	g.runningCount++
	g.mutex.Unlock()
	g.scheduler.Go(func() {
		err := task()
		g.mutex.Lock()
		g.runningCount--
		if g.firstError == nil {
			g.firstError = err
		}
		g.mutex.Unlock()
		if err != nil {
			g.cancel()
		}
		g.finished.Notify()
	})
}

// Wait blocks until every task has returned, and returns the first error.
func (g *Group) Wait() error {
	defer g.cancel()
	for {
		g.mutex.Lock()
		runningCount, err := g.runningCount, g.firstError
		g.mutex.Unlock()
		if runningCount == 0 {
			return err
		}
		_ = g.finished.Wait(context.Background(), NoTimeout) // The context never ends.
	}
}

// ForEach calls task for each index in [0, count), in at most concurrency
// tasks at a time, and stops at the first error.
func ForEach(ctx context.Context, scheduler Scheduler, count, concurrency int, task func(ctx context.Context, index int) error) error {
	group, ctx := NewGroup(ctx, scheduler)
	var nextIndex atomic.Int64
	for range min(count, concurrency) {
		group.Go(func() error {
			for index := int(nextIndex.Add(1) - 1); index < count; index = int(nextIndex.Add(1) - 1) {
				if err := ctx.Err(); err != nil {
					return err
				}
				if err := task(ctx, index); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}
