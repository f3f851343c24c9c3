package replica

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/nilvane/tailrace/internal/log"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/command"
)

// acknowledgements holds back the results of this member's batches until a check of cluster.json covers them.
// From command.FeatureOriginConfirmation the log delivers entries without that check, so they may come from a deleted prefix.
//
// Invariant: each held batch is above coverage.Sequence. Its callers are released under mutex, as it leaves held.
type acknowledgements struct {
	mutex    sync.Mutex
	coverage log.Coverage
	held     []heldBatch
}

type heldBatch struct {
	sequence  uint64
	results   []state.Result
	appliedAt time.Duration
}

func selectBatch(sequence uint64) func(*waitGroup) bool {
	return func(group *waitGroup) bool { return group.key == sequence }
}

// acknowledgeOutcomes follows each call of Apply.
func (r *Replica) acknowledgeOutcomes(outcomes []state.Outcome) {
	// No member passes on an unchecked entry before it has applied the raise, so each such entry follows the raise in the log.
	isChecked := r.machine.Settings().FeatureVersion < command.FeatureOriginConfirmation
	if isChecked {
		r.observeCoverage(log.Coverage{Position: r.machine.Position()})
	}
	a, now := &r.acknowledgements, r.config.Scheduler.Now()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, outcome := range outcomes {
		switch {
		case outcome.Status == state.BatchDuplicate, slices.ContainsFunc(a.held, func(batch heldBatch) bool { return batch.sequence == outcome.Sequence }):
			// The first occurrence answers the callers.
		case outcome.Status == state.BatchExpired:
			r.releaseExpiredBatch(selectBatch(outcome.Sequence))
		case isChecked || outcome.Sequence <= a.coverage.Sequence:
			r.writes.release(selectBatch(outcome.Sequence), outcome.Results, nil)
		default:
			a.held = append(a.held, heldBatch{outcome.Sequence, outcome.Results, now})
		}
	}
}

// observeCoverage answers the calls that have waited for coverage.
func (r *Replica) observeCoverage(coverage log.Coverage) {
	a := &r.acknowledgements
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.coverage = a.coverage.Merge(coverage)
	a.held = slices.DeleteFunc(a.held, func(batch heldBatch) bool {
		if batch.sequence > a.coverage.Sequence {
			return false
		}
		r.writes.release(selectBatch(batch.sequence), batch.results, nil)
		return true
	})
	r.positions.releaseThrough(a.coverage.Position)
}

// dropHeldBefore frees the results of the batches that were applied before deadline. Their callers have timed out.
func (a *acknowledgements) dropHeldBefore(deadline time.Duration) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.held = slices.DeleteFunc(a.held, func(batch heldBatch) bool { return batch.appliedAt < deadline })
}

// WaitForCoverage returns once each write that State has shown so far is known to have
// begun before any deletion of the prefix, however long that takes. It seldom waits.
func (r *Replica) WaitForCoverage(ctx context.Context) error {
	position := r.GetCommittedPosition()
	for {
		pending, err := r.startCoverageWait(position)
		if pending == nil {
			return err
		}
		r.log.RequireCoverage(position)
		if _, err = pending.Wait(ctx); !errors.Is(err, rpctypes.ErrGRPCTimeout) {
			return err
		}
	}
}

// startCoverageWait returns nil if position is covered.
func (r *Replica) startCoverageWait(position uint64) (Pending, error) {
	a := &r.acknowledgements
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if position <= a.coverage.Position {
		return nil, nil
	}
	return r.positions.join(func() (uint64, error) { return position, nil })
}
