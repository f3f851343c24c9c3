package move

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/nilvane/tailrace/internal/base/scheduler"
)

const progressInterval = 2 * time.Second

// progress counts what this command has copied. It is safe for concurrent use.
type progress struct {
	objectCount, byteCount atomic.Int64
	remainingEntryCount    atomic.Uint64
}

func (p *progress) addObject(byteCount int) {
	p.objectCount.Add(1)
	p.byteCount.Add(int64(byteCount))
}

// runReports logs the counts until ctx ends.
func (p *progress) runReports(ctx context.Context, logger *slog.Logger) {
	for (scheduler.System{}).Sleep(ctx, progressInterval) == nil {
		logger.Info("copying", "copied_objects", p.objectCount.Load(), "copied_mib", p.byteCount.Load()>>20, "remaining_entries", p.remainingEntryCount.Load())
	}
}
