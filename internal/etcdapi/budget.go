package etcdapi

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc/mem"
)

const (
	// largeResponseBytes is the size above which a read uses the responseBudget.
	// A single key stays below it, so that it never queues behind a large range.
	largeResponseBytes = maxMessageBytes
	// maxResponseBytes leaves room below gRPC's message limit of 2 GiB.
	maxResponseBytes = 1536 << 20
	// maxLargeReads limits the large responses that are built at the same time.
	maxLargeReads = 2
	// maxUnsentBytes limits the large responses that wait for the network.
	maxUnsentBytes = 256 << 20
	// unsentTimeout ends the accounting of a response that its client does not
	// read, or that gRPC dropped with its connection, so that others go on.
	unsentTimeout = 30 * time.Second
)

// responseBudget bounds the memory of large responses, whatever the number of
// concurrent requests. A response is one message, so it cannot be bounded itself.
type responseBudget struct {
	readSlots chan struct{}

	mutex       sync.Mutex
	unsentBytes int
	released    chan struct{} // closed and replaced when unsentBytes falls
}

func newResponseBudget() *responseBudget {
	return &responseBudget{readSlots: make(chan struct{}, maxLargeReads), released: make(chan struct{})}
}

// runLargeRead runs read, in arrival order, once the budget allows another response.
func (b *responseBudget) runLargeRead(ctx context.Context, read func() error) error {
	select {
	case b.readSlots <- struct{}{}:
		defer func() { <-b.readSlots }()
	case <-ctx.Done():
		return ctx.Err()
	}
	for {
		b.mutex.Lock()
		hasCapacity, released := b.unsentBytes < maxUnsentBytes, b.released
		b.mutex.Unlock()
		if hasCapacity {
			return read()
		}
		select {
		case <-released:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// newAccountedPool counts size as unsent until the pool's one buffer is
// returned, which gRPC does after it has written the last byte.
func (b *responseBudget) newAccountedPool(size int) mem.BufferPool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.unsentBytes += size
	release := func() {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.unsentBytes -= size
		close(b.released)
		b.released = make(chan struct{})
	}
	return accountedPool{release: release, timeout: time.AfterFunc(unsentTimeout, release)}
}

type accountedPool struct {
	mem.NopBufferPool
	release func()
	timeout *time.Timer
}

func (p accountedPool) Put(*[]byte) {
	if p.timeout.Stop() {
		p.release()
	}
}
