package client

import (
	"context"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// cleanupAttemptTimeout ends an attempt whose member is silent.
const cleanupAttemptTimeout = 5 * time.Second

// cleanups maps a cleanupKey to its *cleanup. It is shared by the process, because a caller may follow
// a failed call with a new Mutex for the same session and name, whose key the cleanup would otherwise delete.
var cleanups sync.Map

// cleanupKey includes the client, because the same key of another one may be in another namespace.
type cleanupKey struct {
	client *clientv3.Client
	key    string
}

// cleanup removes the key of a failed acquisition or release. Its member cannot, if the response was lost or the member has died.
type cleanup struct {
	cancel context.CancelFunc
	done   chan struct{}
	// candidate belongs to the goroutine until done is closed.
	candidate candidate
}

// startCleanup hands the key of c to a goroutine.
func (c *candidate) startCleanup() *cleanup {
	ctx, cancel := context.WithCancel(c.session.Client().Ctx())
	started, key := &cleanup{cancel: cancel, done: make(chan struct{}), candidate: *c}, cleanupKey{c.session.Client(), c.key}
	cleanups.Store(key, started)
	c.forgetKey()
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

// adoptCleanup stops the cleanup of the key of c, if one runs, and leaves the rest of its work to c.release.
func (c *candidate) adoptCleanup() {
	value, isRunning := cleanups.LoadAndDelete(cleanupKey{c.session.Client(), c.formatKey()})
	if !isRunning {
		return
	}
	running := value.(*cleanup)
	running.cancel()
	<-running.done
	if remaining := running.candidate; remaining.key != "" {
		c.key, c.createRevision, c.isOwner = remaining.key, remaining.createRevision, false
		c.unsettledIDs = append(c.unsettledIDs, remaining.unsettledIDs...)
	}
}
