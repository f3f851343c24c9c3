package replica

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/nilvane/tailrace/internal/log"
)

func (f expiryFixture) isWaiting(pending Pending) bool {
	return slices.ContainsFunc(f.replica.writes.groups, func(group *waitGroup) bool { return group == pending })
}

func TestAppliedBatchIsAcknowledgedOnlyWithinCoverage(t *testing.T) {
	runExpiryTest(t, "proof first", func(f expiryFixture) {
		pending, batch := f.startPut()
		f.replica.observeCoverage(log.Coverage{Sequence: batch.Sequence})
		assert.True(f.t, f.isWaiting(pending))
		f.applyEntry(0, batch)
		assert.False(f.t, f.isWaiting(pending))
	})
	// ErrBatchExpired would have the caller propose a write again that has taken effect.
	runExpiryTest(t, "expired occurrence before the proof", func(f expiryFixture) {
		f.correctDate(time.Hour)
		pending, batch := f.startPut()
		f.applyEntry(0, batch)
		f.applyEntry(time.Hour)
		f.applyEntry(0, batch)
		f.replica.observeCoverage(log.Coverage{Sequence: batch.Sequence - 1, Position: f.replica.machine.Position()})
		assert.True(f.t, f.isWaiting(pending))
		f.replica.observeCoverage(log.Coverage{Sequence: batch.Sequence})
		results, err := pending.Wait(f.ctx)
		assert.NoError(f.t, err)
		assert.Len(f.t, results, 1)
	})
}

func TestCoverageWaitEndsAtItsPosition(t *testing.T) {
	runExpiryTest(t, "position 2", func(f expiryFixture) {
		pending, err := f.replica.startCoverageWait(2)
		assert.NoError(f.t, err)
		ctx, cancel := f.WithTimeout(f.ctx, time.Second)
		defer cancel()
		f.replica.observeCoverage(log.Coverage{Sequence: 2, Position: 1})
		_, err = pending.Wait(ctx)
		assert.ErrorIs(f.t, err, context.DeadlineExceeded)
		f.replica.observeCoverage(log.Coverage{Position: 2})
		_, err = pending.Wait(f.ctx)
		assert.NoError(f.t, err)
	})
}
