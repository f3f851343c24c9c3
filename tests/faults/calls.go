package faults

import (
	"context"
	"sync"
	"time"

	"github.com/google/uuid"

	"github.com/nilvane/tailrace/client"
)

// firstAttemptTimeout is short, so that a paused member delays a write only briefly.
const firstAttemptTimeout = 500 * time.Millisecond

func (r *Recorder) callRandomMember(ctx context.Context, timeout time.Duration, call func(context.Context, *session) error) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return call(ctx, drawElement(r.members))
}

// sendUntilAcknowledged repeats a write under one request ID. It outlasts the
// workload, so that no outcome stays unknown, and fails only when the observers stop.
func (r *Recorder) sendUntilAcknowledged(send func(context.Context, *session) error) error {
	ctx := client.WithRequestID(r.observers.ctx, uuid.NewString())
	for timeout := firstAttemptTimeout; ; timeout = min(timeout*5/4, requestTimeout) {
		if err := r.callRandomMember(ctx, timeout, send); err == nil || !sleep(ctx, retryInterval) {
			return err
		}
	}
}

// runConcurrently returns once task has run for each element, at most concurrency at a time.
func runConcurrently[Element any](elements []Element, concurrency int, task func(Element)) {
	var tasks sync.WaitGroup
	slots := make(chan struct{}, concurrency)
	for _, element := range elements {
		slots <- struct{}{}
		tasks.Go(func() {
			defer func() { <-slots }()
			task(element)
		})
	}
	tasks.Wait()
}

// callRandomContender is callRandomMember for contenders, which with a proxy also use the clients that fail over.
func (r *Recorder) callRandomContender(ctx context.Context, timeout time.Duration, call func(context.Context, *session) error) error {
	return r.callRandomMember(ctx, timeout, func(ctx context.Context, member *session) error {
		if r.config.ProxyEndpoint != "" {
			member = drawElement(r.sessions)
		}
		return call(ctx, member)
	})
}
