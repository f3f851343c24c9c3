package faults

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/nilvane/tailrace/internal/api/concurrencypb"
	"github.com/nilvane/tailrace/internal/testing/historycheck"
)

const (
	// abandonedLeaseTTL outlasts any run, so that no expiry hides a key that was left behind.
	abandonedLeaseTTL = 7 * 24 * time.Hour
	// cleanupTimeout is how long members get, after the workload, to remove the keys of failed calls.
	cleanupTimeout = 30 * time.Second
)

// abandonmentRun fails Lock calls under one lease, each time on a new name.
type abandonmentRun struct {
	*Recorder
	namePrefix                    string
	blockingLease, abandonedLease clientv3.LeaseID
	// interruptionCounts rises for a member that may have stopped, and so lost its calls.
	interruptionCounts map[*session]*atomic.Int64
	// trials has, for each key, the counts of the members before they got its calls.
	trials     map[string]map[*session]int64
	trialCount int
}

func (r *Recorder) startAbandonments(namePrefix string) {
	run := &abandonmentRun{Recorder: r, namePrefix: namePrefix, interruptionCounts: map[*session]*atomic.Int64{}, trials: map[string]map[*session]int64{}}
	for _, member := range r.members {
		count := new(atomic.Int64)
		run.interruptionCounts[member] = count
		r.observers.repeat(retryInterval, func(ctx context.Context) {
			// Nobody campaigns, so the stream only ends.
			if stream, err := member.getElectionClient().Observe(ctx, &concurrencypb.LeaderRequest{Name: []byte(namePrefix)}); err == nil {
				_, _ = stream.Recv()
			}
			count.Add(1)
		})
	}
	r.workload.repeat(retryInterval, run.runTrial)
	r.finishSteps = append(r.finishSteps, run.recordAbandonments)
}

// runTrial releases the lock just after the last call has failed, so that the release races with the cleanup.
func (r *abandonmentRun) runTrial(ctx context.Context) {
	r.trialCount++
	calls := lockCalls{name: fmt.Sprint(r.namePrefix, r.trialCount)}
	var blocker historycheck.Ownership
	if r.callRandomMember(ctx, time.Second, func(ctx context.Context, member *session) (err error) {
		for _, lease := range []*clientv3.LeaseID{&r.blockingLease, &r.abandonedLease} {
			if *lease == clientv3.NoLease {
				granted, err := member.Grant(ctx, int64(abandonedLeaseTTL/time.Second))
				if err != nil {
					return err
				}
				*lease = granted.ID
			}
		}
		blocker, err = calls.acquire(ctx, member, int64(r.blockingLease))
		return err
	}) != nil {
		return
	}
	counts, isKnownToFail := map[*session]int64{}, true
	for range 1 + rand.N(3) {
		_ = r.callRandomMember(ctx, rand.N(maxShortTimeout), func(callCtx context.Context, member *session) error {
			if _, found := counts[member]; !found {
				counts[member] = r.interruptionCounts[member].Load()
			}
			_, lockErr := calls.acquire(callCtx, member, int64(r.abandonedLease))
			// This follows the cancellation on the same connection, so the member then knows of it.
			readCtx, cancel := context.WithTimeout(ctx, time.Second)
			defer cancel()
			_, err := member.Get(readCtx, calls.name, clientv3.WithSerializable())
			isKnownToFail = isKnownToFail && lockErr != nil && err == nil
			return err
		})
	}
	_ = r.callRandomMember(ctx, time.Second, func(ctx context.Context, member *session) error { return calls.release(ctx, member, blocker) })
	if isKnownToFail {
		r.trials[fmt.Sprintf("%s/%x", calls.name, r.abandonedLease)] = counts
	}
}

func (r *abandonmentRun) recordAbandonments(ctx context.Context) error {
	var remaining *clientv3.GetResponse
	for deadline := time.Now().Add(cleanupTimeout); ; {
		if err := retryUntilSuccess(ctx, func(ctx context.Context) (err error) {
			remaining, err = drawElement(r.members).Get(ctx, r.namePrefix, clientv3.WithPrefix())
			return err
		}); err != nil {
			return fmt.Errorf("read the abandoned candidates: %w", err)
		}
		isPending := false
		for _, keyValue := range remaining.Kvs {
			if r.wasInterrupted(r.trials[string(keyValue.Key)]) {
				delete(r.trials, string(keyValue.Key))
			}
			isPending = isPending || r.trials[string(keyValue.Key)] != nil
		}
		if !isPending || time.Now().After(deadline) || !sleep(ctx, retryInterval) {
			break
		}
	}
	r.updateHistory(func(h *historycheck.History) {
		for _, key := range slices.Sorted(maps.Keys(r.trials)) {
			h.Locks.Abandonments = append(h.Locks.Abandonments, historycheck.Abandonment{Key: key, Revision: remaining.Header.Revision})
		}
	})
	return nil
}

func (r *abandonmentRun) wasInterrupted(counts map[*session]int64) bool {
	for member, count := range counts {
		if r.interruptionCounts[member].Load() != count {
			return true
		}
	}
	return false
}
