package replica

import (
	"context"
	"time"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/state/command"
)

// logIdleTime is how long the log must stand still, with all of it applied, before a member proposes a DeletionStep.
const logIdleTime = 50 * time.Millisecond

// runDeletionSteps finishes deferred deletions and the measurement of new prefix quotas on an idle cluster, where no other entry advances them.
func (r *Replica) runDeletionSteps(ctx context.Context) (err error) {
	for err == nil {
		position := r.machine.Position()
		if !r.machine.HasPendingSteps() {
			err = r.deletionPending.Wait(ctx, scheduler.NoTimeout)
		} else if err = r.config.Scheduler.Sleep(ctx, logIdleTime); err == nil && r.isReady.Load() && r.log.Status().Committed <= position {
			_, _ = r.Propose(ctx, command.Command{DeletionStep: &command.DeletionStep{}}) // The next iteration retries.
		}
	}
	return err
}
