package recovery

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/nilvane/tailrace/internal/replica/registry"
)

const backlogCheckInterval = 5 * time.Second

var errFarBehind = errors.New("this member is so far behind that a restore is faster than a replay")

// runBacklogChecks ends the replay of a member that resumes from a long pause or partition. Without a recovery
// window, truncation would make it restore. With one, it could replay a day of the log instead.
//
// It runs only once the member has served, so a member whose restore fails replays undisturbed.
func (m *Manager) runBacklogChecks(ctx context.Context) error {
	for m.config.Scheduler.Sleep(ctx, backlogCheckInterval) == nil {
		position := m.machine.Position()
		if m.config.Clock.EstimateTime().Sub(time.UnixMilli(m.machine.Date())) < m.config.LogRetention {
			continue
		}
		// An idle cluster's state is old too. A record only prompts the look at the checkpoints.
		if !slices.ContainsFunc(m.config.Registry.GetRecords(), func(record registry.Record) bool { return record.AppliedPosition > position+minimumRestoreLag }) {
			continue
		}
		if isFaster, err := m.isRestoreFaster(ctx, position); err != nil {
			return err
		} else if isFaster {
			return errFarBehind
		}
	}
	return ctx.Err()
}
