package api

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/nilvane/tailrace/internal/api/admission"
)

// maxCallsPerClient counts the calls of one client that run or wait for a slot.
const maxCallsPerClient = 8

// callSlots limits the calls that run for seconds or minutes. No client can hold all slots.
type callSlots struct {
	all            *semaphore.Weighted
	slotsPerClient int64

	mutex   sync.Mutex
	clients map[admission.Client]*clientSlots
}

type clientSlots struct {
	own       *semaphore.Weighted
	callCount int
}

func newCallSlots(slotCount, slotsPerClient int64) *callSlots {
	return &callSlots{all: semaphore.NewWeighted(slotCount), slotsPerClient: slotsPerClient, clients: map[admission.Client]*clientSlots{}}
}

// runInSlot waits for a slot, in order of arrival. Once run has called yieldSlot, it counts only toward its own client's limit.
func (c *callSlots) runInSlot(ctx context.Context, client admission.Client, run func(yieldSlot func()) error) error {
	slots, callCount := c.countCall(client, 1)
	defer c.countCall(client, -1)
	if callCount > maxCallsPerClient {
		return errTooManyRequests
	}
	if err := slots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer slots.Release(1)
	if err := c.all.Acquire(ctx, 1); err != nil {
		return err
	}
	yieldSlot := sync.OnceFunc(func() { c.all.Release(1) })
	defer yieldSlot()
	return run(yieldSlot)
}

func (c *callSlots) countCall(client admission.Client, change int) (own *semaphore.Weighted, callCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	slots := c.clients[client]
	if slots == nil {
		slots = &clientSlots{own: semaphore.NewWeighted(c.slotsPerClient)}
		c.clients[client] = slots
	}
	if slots.callCount += change; slots.callCount == 0 {
		delete(c.clients, client)
	}
	return slots.own, slots.callCount
}
