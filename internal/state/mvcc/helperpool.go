package mvcc

import (
	"slices"
	"sync"
)

// helperPool runs parts of the writer's work on idle processors. The writer runs each task itself that no helper
// has begun when it needs the result, so it does not queue for a processor. The zero value has no helpers.
type helperPool struct{ slots chan struct{} }

func newHelperPool(options *Options) helperPool {
	const maxHelperCount = 4
	if options.Deterministic {
		return helperPool{}
	}
	return helperPool{make(chan struct{}, min(getScanWorkerCount(), maxHelperCount))}
}

// startTask returns a function that returns once task has run. The caller must call it.
func (p helperPool) startTask(task func()) (wait func()) {
	wait = sync.OnceFunc(task)
	if p.slots != nil {
		go func() {
			p.slots <- struct{}{}
			defer func() { <-p.slots }()
			wait()
		}()
	}
	return wait
}

// waitForTasks begins with the last one, which the helpers reach last.
func waitForTasks(waits []func()) {
	for _, wait := range slices.Backward(waits) {
		wait()
	}
}
