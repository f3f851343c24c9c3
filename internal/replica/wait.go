package replica

import (
	"context"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/state"
)

// Pending is the outcome of a batch or a barrier. Calls that share an outcome
// get equal values, so one goroutine can wait for all of them.
type Pending interface {
	// Wait returns the results of a batch's commands, and none for a barrier. It
	// times out after requestTimeout.
	Wait(ctx context.Context) ([]state.Result, error)
}

// waitGroup is the calls that wait for the same key. They share one latch and
// one deadline, so a call needs no timer or channel of its own.
type waitGroup struct {
	queue     *waitQueue
	createdAt time.Duration
	key       uint64
	done      scheduler.Latch
	// results and err are set before done opens.
	results []state.Result
	err     error
}

func (g *waitGroup) Wait(ctx context.Context) ([]state.Result, error) {
	if err := g.done.Wait(ctx); err != nil {
		return nil, err
	}
	return g.results, g.err
}

// waitQueue holds waiting calls, in groups that are ordered by creation.
type waitQueue struct {
	scheduler scheduler.Scheduler
	// measureStages may be nil.
	measureStages func(key uint64) (Stages, bool)

	mutex     sync.Mutex
	groups    []*waitGroup
	isStopped bool
}

func newWaitQueue(scheduler scheduler.Scheduler) *waitQueue {
	return &waitQueue{scheduler: scheduler}
}

// join calls start and returns the group of the key that it yields. It holds
// the lock meanwhile, so the key cannot be released before the group exists.
func (q *waitQueue) join(start func() (key uint64, err error)) (Pending, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isStopped {
		return nil, rpctypes.ErrGRPCStopped
	}
	now := q.scheduler.Now() // A pause after start must count toward the group's age.
	key, err := start()
	if err != nil {
		return nil, err
	}
	// Calls alternate between the open batches of the log's two priorities.
	for _, group := range q.groups[max(len(q.groups)-2, 0):] {
		if group.key == key && now-group.createdAt <= timeoutCheckInterval {
			return group, nil
		}
	}
	q.groups = append(q.groups, &waitGroup{queue: q, createdAt: now, key: key, done: q.scheduler.NewLatch()})
	return q.groups[len(q.groups)-1], nil
}

// release ends the wait of the groups that isSelected.
func (q *waitQueue) release(isSelected func(*waitGroup) bool, results []state.Result, err error) {
	var released []*waitGroup
	q.mutex.Lock()
	q.groups = slices.DeleteFunc(q.groups, func(group *waitGroup) bool {
		if !isSelected(group) {
			return false
		}
		released = append(released, group)
		return true
	})
	q.mutex.Unlock()
	for _, group := range released {
		group.results, group.err = results, err
		group.done.Open()
	}
}

func (q *waitQueue) releaseThrough(key uint64) {
	q.release(func(group *waitGroup) bool { return group.key <= key }, nil, nil)
}

// stop fails all present and future calls.
func (q *waitQueue) stop() {
	q.mutex.Lock()
	q.isStopped = true
	q.mutex.Unlock()
	q.release(func(*waitGroup) bool { return true }, nil, rpctypes.ErrGRPCStopped)
}
