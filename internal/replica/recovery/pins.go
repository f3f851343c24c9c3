package recovery

import (
	"context"
	"time"
)

// pinCheckInterval costs an idle member two GETs a minute. A pause that outlasts
// the default log retention also outlasts it, so a check follows the resumption at once.
const pinCheckInterval = time.Minute

// runPinChecks replaces pins that were deleted by mistake, and fails if that comes too late.
func (m *Manager) runPinChecks(ctx context.Context) error {
	for {
		if err := m.config.Scheduler.Sleep(ctx, pinCheckInterval); err != nil {
			return err
		}
		if err := m.pins.Verify(ctx); err != nil {
			return err
		}
	}
}
