package simulation

import (
	"context"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/state/command"
)

// recoveryTimeout bounds each step of the recovery after the faults have ended.
const recoveryTimeout = 60 * time.Second

// waitUntil reports a violation unless attempt succeeds within recoveryTimeout.
func (w *simulatedCluster) waitUntil(ctx context.Context, violated property, description string, attempt func(ctx context.Context) bool) {
	ctx, cancel := w.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	for !attempt(ctx) {
		if w.Sleep(ctx, retryDelay) != nil {
			w.failf(violated, "%v without faults passed before %s", recoveryTimeout, description)
			return
		}
	}
}

// waitUntilServing requires m to answer a write and a read.
func (w *simulatedCluster) waitUntilServing(ctx context.Context, violated property, m *member) {
	c := newClient(w, -1)
	w.waitUntil(ctx, violated, m.record.Name+" answered a write and a read", func(ctx context.Context) bool {
		proposal := command.Command{Put: c.newPut([]byte("key-0"))}
		c.nameOperation(&proposal)
		return m.process.call(ctx, c.newWrite(proposal)) && m.process.call(ctx, c.newRead(&pb.RangeRequest{}, 0))
	})
}

// checkProgress requires every member to serve again and every abandoned lease to expire.
func (w *simulatedCluster) checkProgress(ctx context.Context) {
	startTime := w.Now()
	_ = scheduler.ForEach(ctx, w, len(w.members), len(w.members), func(ctx context.Context, index int) error {
		w.waitUntilServing(ctx, propertyProgress, w.members[index])
		return nil
	})
	for _, threshold := range []time.Duration{2 * time.Second, 10 * time.Second, 20 * time.Second} {
		if w.Now()-startTime > threshold {
			w.recorder.addCount("recovery: slower than "+threshold.String(), 1)
		}
	}
	w.waitUntil(ctx, propertyProgress, "all leases expired", func(context.Context) bool { return len(w.oracle.reference.leases) == 0 })
}

// checkDurability wipes every disk, and requires the bucket alone to yield the whole state.
func (w *simulatedCluster) checkDurability(ctx context.Context) {
	w.recorder.tracef("wiping all members")
	for _, m := range w.members {
		m.wipe()
	}
	w.members[0].start()
	w.waitUntilServing(ctx, propertyDurability, w.members[0])
}
