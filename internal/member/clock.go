package member

import (
	"context"
	"time"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/objectstore"
)

const (
	// dateConfirmationTime is how long the store's date must stay ahead of the host's at a start.
	dateConfirmationTime = 15 * time.Second
	dateSampleInterval   = 100 * time.Millisecond
)

// confirmStoreDate keeps a member that starts during a jump of the store's date from
// writing that date to the log. A host whose own clock is behind only starts later.
func (m *member) confirmStoreDate(ctx context.Context) error {
	for startTime := time.Now(); time.Since(startTime) < dateConfirmationTime; {
		if time.Until(m.store.EstimateTime()) <= objectstore.MaxClockStep {
			return nil
		}
		if err := (scheduler.System{}).Sleep(ctx, dateSampleInterval); err != nil {
			return err
		}
		_, _ = cluster.Load(ctx, m.store) // Only the date of the response matters.
	}
	m.logger.Warn("the store's date is ahead of this host's clock, and this member follows the store",
		"lead", time.Until(m.store.EstimateTime()).Round(time.Second))
	return nil
}
