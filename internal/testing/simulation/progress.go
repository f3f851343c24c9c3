package simulation

import (
	"context"
	"maps"
	"slices"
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
			if w.mustProgress() {
				w.failf(violated, "%v without faults passed before %s", timeout, description)
			}
			return
		}
	}
}

// mustProgress reports false once both log stores of a chain have failed.
func (w *simulatedCluster) mustProgress() bool { return w.chains == nil || !w.chains.hasLostSurvivor }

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
	_ = scheduler.ForEach(ctx, w, 2, 2, func(ctx context.Context, index int) error {
		if index == 0 {
			w.waitWithTimeout(ctx, w.computeTotalExpiryTimeout(), propertyProgress, "all leases expired", func(context.Context) bool { return len(w.oracle.reference.leases) == 0 })
		} else {
			w.waitForEachExpiry(ctx)
		}
		return nil
	})
}

// computeTotalExpiryTimeout bounds all expiries together, so delayed grants and renewals add nothing.
func (w *simulatedCluster) computeTotalExpiryTimeout() time.Duration {
	return max(recoveryTimeout, w.computeExpiryTimeout(maxLeaseTTL*time.Second)+maxGracePeriod)
}

func (w *simulatedCluster) waitForEachExpiry(ctx context.Context) {
	ids := slices.Sorted(maps.Keys(w.oracle.reference.leases))
	_ = scheduler.ForEach(ctx, w, len(ids), len(ids), func(ctx context.Context, index int) error {
		// A delayed renewal starts a new timeout.
		for id := ids[index]; w.oracle.reference.leases[id] != 0 && w.waitForExpiryOrRenewal(ctx, id); {
			continue
		}
		return nil
	})
	// A delayed grant may have committed meanwhile.
	w.waitWithTimeout(ctx, w.computeTotalExpiryTimeout(), propertyProgress, "all leases expired", func(context.Context) bool { return len(w.oracle.reference.leases) == 0 })
}

// waitForExpiryOrRenewal reports whether either came in time. Contention can stall the writes of
// members without peer links even without a fault, and such a stall is an interruption of their timers.
func (w *simulatedCluster) waitForExpiryOrRenewal(ctx context.Context, id int64) bool {
	const minInterruption = time.Second
	position, timeout := w.oracle.reference.leases[id], w.computeExpiryTimeout(w.checker.leases.grantedTTLs[id])
	for deadline, interruptedUntil := w.Now()+timeout, w.Now(); w.Now() < deadline && w.Sleep(ctx, retryDelay) == nil; {
		if w.oracle.reference.leases[id] != position {
			return true
		}
		for _, m := range w.members {
			if g := m.process.generation; g != nil && g.GetWriteStall() >= minInterruption {
				deadline += min(g.GetWriteStall(), w.Now()-interruptedUntil)
				interruptedUntil = w.Now()
			}
		}
	}
	if w.mustProgress() {
		w.failf(propertyProgress, "%v without faults or stalls passed before lease %d expired", timeout, id)
	}
	return false
}

// computeExpiryTimeout returns the bound of docs/leases-and-locks.md, from a time at which all members serve.
// The scenarios with a LeaseFault check the tighter bound for a lease whose renewer stays in service.
func (w *simulatedCluster) computeExpiryTimeout(ttl time.Duration) time.Duration {
	const maxRankDelay = 1600 * time.Millisecond
	periods := w.scenario.LeasePeriods
	return max(ttl+periods.Failover, periods.Reconnect) + min(ttl, maxGracePeriod) + maxRankDelay + expiryAllowance
}

// checkDurability wipes every disk, and requires the bucket alone to yield the whole state.
func (w *simulatedCluster) checkDurability(ctx context.Context) {
	w.recorder.tracef("wiping all members")
	for _, m := range w.members {
		m.wipe()
	}
	if w.chains != nil {
		w.loseLogStore()
	}
	w.members[0].start()
	w.waitUntilServing(ctx, propertyDurability, w.members[0])
}
