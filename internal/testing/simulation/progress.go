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
	w.waitWithTimeout(ctx, recoveryTimeout, violated, description, attempt)
}

func (w *simulatedCluster) waitWithTimeout(ctx context.Context, timeout time.Duration, violated property, description string, attempt func(ctx context.Context) bool) {
	ctx, cancel := w.WithTimeout(ctx, timeout)
	defer cancel()
	for !attempt(ctx) {
		if w.Sleep(ctx, retryDelay) != nil {
			w.failf(violated, "%v without faults passed before %s", timeout, description)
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
	w.waitWithTimeout(ctx, w.computeExpiryTimeout(), propertyProgress, "all leases expired", func(context.Context) bool { return len(w.oracle.reference.leases) == 0 })
}

// computeExpiryTimeout exceeds recoveryTimeout only for the reconnect period of
// a lease, which is at most the age of its renewal unless a date was wrong.
func (w *simulatedCluster) computeExpiryTimeout() time.Duration {
	const maxReconnectPeriod = 144 * time.Second
	var age time.Duration
	if w.scenario.StoreFaults.WrongDate > 0 || w.recorder.copyCounts()["fault: store date jump"] > 0 {
		age = maxReconnectPeriod
	}
	for _, position := range w.oracle.reference.leases {
		age = max(age, w.Now()-w.checker.leases.commitTimes[position])
	}
	return max(recoveryTimeout, min(age, maxReconnectPeriod)+maxLeaseTTL*time.Second+maxGracePeriod)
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
