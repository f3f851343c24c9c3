package simscheduler

import (
	"context"
	"slices"
)

type cancelableKey struct{}

// cancelableContext wakes its waiters directly. The standard library's contexts
// signal through channels and goroutines, whose order no seed controls.
type cancelableContext struct {
	context.Context
	simulation *Simulation
	parent     *cancelableContext
	children   []*cancelableContext
	waiters    waitQueue
	timer      timer
	err        error
	done       chan struct{} // Created on demand.
}

func (p *Process) newCancelable(ctx context.Context) *cancelableContext {
	child := &cancelableContext{Context: ctx, simulation: p.simulation, parent: findCancelable(ctx), err: ctx.Err()}
	child.timer = timer{process: p, heapIndex: notInHeap}
	if child.parent != nil && child.err == nil {
		child.parent.children = append(child.parent.children, child)
	}
	return child
}

// findCancelable returns the context whose end is the end of ctx, or nil if
// ctx never ends.
func findCancelable(ctx context.Context) *cancelableContext {
	if cancelable, ok := ctx.(*cancelableContext); ok {
		return cancelable
	}
	if ctx.Done() == nil {
		return nil
	}
	cancelable, ok := ctx.Value(cancelableKey{}).(*cancelableContext)
	if !ok || cancelable.Done() != ctx.Done() {
		panic("simscheduler: a cancelable context must come from Scheduler.WithCancel or Scheduler.WithTimeout")
	}
	return cancelable
}

func (c *cancelableContext) Err() error { return c.err }

func (c *cancelableContext) Done() <-chan struct{} {
	if c.done == nil {
		c.done = make(chan struct{})
		if c.err != nil {
			close(c.done)
		}
	}
	return c.done
}

func (c *cancelableContext) Value(key any) any {
	if key == (cancelableKey{}) {
		return c
	}
	return c.Context.Value(key)
}

func (c *cancelableContext) cancel() { c.end(context.Canceled) }

func (c *cancelableContext) end(err error) {
	if c.err != nil {
		return
	}
	c.err = err
	if c.done != nil {
		close(c.done)
	}
	c.simulation.stopTimer(&c.timer)
	c.waiters.wakeAll()
	for len(c.children) > 0 {
		c.children[0].end(err)
	}
	if c.parent != nil {
		index := slices.Index(c.parent.children, c)
		c.parent.children = slices.Delete(c.parent.children, index, index+1)
	}
}
