package client

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// cleanupAttemptTimeout ends an attempt whose member is silent.
const cleanupAttemptTimeout = 5 * time.Second

// cleanups maps a cleanupKey to its *cleanup. It is shared by the process, because a caller may follow
// a failed call with a new Mutex for the same session and name, whose key the cleanup would otherwise delete.
var cleanups sync.Map

// cleanupKey includes the client, because the same key of another one may be in another namespace or cluster.
type cleanupKey struct {
	client *clientv3.Client
	key    string
}

func (c *candidate) getCleanupKey() cleanupKey {
	return cleanupKey{c.session.Client(), c.formatKey()}
}

// cleanup removes the key of a failed acquisition or release. Its member cannot, if the response was lost or the member has died.
type cleanup struct {
	cancel context.CancelFunc
	done   chan struct{}
	// candidate belongs to the goroutine until done is closed.
	candidate candidate
	isAdopted atomic.Bool
	// sparesKey is set for the cleanup of an owner, which alone knows the key to keep.
	sparesKey bool
}

// startCleanup hands the key of c to a goroutine. An owner keeps its key: the goroutine removes only one that the failed call has created again.
func (c *candidate) startCleanup() *cleanup {
	ctx, cancel := context.WithCancel(c.session.Client().Ctx())
	started, key := &cleanup{cancel: cancel, done: make(chan struct{}), candidate: *c, sparesKey: c.isOwner}, c.getCleanupKey()
	if c.isOwner {
		started.candidate.sparedRevision, started.candidate.createRevision = c.createRevision, 0
	} else {
		c.forgetKey()
	}
	started.candidate.unsettledIDs, c.cleanup = slices.Clone(started.candidate.unsettledIDs), started
	cleanups.Store(key, started)
	go func() {
		defer close(started.done)
		defer cleanups.CompareAndDelete(key, started)
		defer cancel()
		for attempt := 1; !started.tryRelease(ctx); attempt++ {
			if waitForBackoff(ctx, attempt) != nil {
				return
			}
		}
	}()
	return started
}

// waitForEnd lets a caller whose ctx has time left find its key gone.
func (c *cleanup) waitForEnd(ctx context.Context) {
	select {
	case <-c.done:
	case <-ctx.Done():
	case <-time.After(cleanupAttemptTimeout):
	}
}

// tryRelease reports a success, or a refusal that a repetition would get too.
func (c *cleanup) tryRelease(ctx context.Context) (isFinal bool) {
	ctx, cancel := context.WithTimeout(ctx, cleanupAttemptTimeout)
	defer cancel()
	return !isUnsettled(ctx, c.candidate.release(ctx))
}

// adoptCleanup stops the cleanups of the key of c, and leaves the rest of their work to c.release. It waits for that of another candidate that is an owner.
func (c *candidate) adoptCleanup(ctx context.Context) error {
	if own := c.cleanup; own != nil { // It has left cleanups if it ended with a refusal.
		c.cleanup = nil
		c.takeOver(own)
	}
	value, _ := cleanups.Load(c.getCleanupKey())
	if other, isRunning := value.(*cleanup); isRunning && other.sparesKey {
		select {
		case <-other.done:
		case <-ctx.Done():
			return ctx.Err()
		}
	} else if isRunning {
		c.takeOver(other)
	}
	return nil
}

func (c *candidate) takeOver(started *cleanup) {
	started.cancel()
	<-started.done
	remaining := started.candidate
	// An owner has kept its IDs, and is one until its cleanup finds another key.
	if started.isAdopted.Swap(true) || remaining.key == "" || started.sparesKey && remaining.createRevision == 0 {
		return
	}
	c.key, c.createRevision, c.isOwner = remaining.key, remaining.createRevision, false
	c.unsettledIDs = append(c.unsettledIDs, remaining.unsettledIDs...)
}
