package watch

import (
	"context"
	"time"

	"github.com/nilvane/tailrace/internal/base/wakeup"
)

// minCompactionReportInterval bounds the messages that frequent compactions cause.
const minCompactionReportInterval = time.Second

// compactionPeriod lasts until the streams with ReportsCompaction are told of a later compaction.
type compactionPeriod struct {
	compactedRevision int64
	startTime         time.Time
	ctx               context.Context
	cancel            context.CancelFunc
}

func (h *Hub) startCompactionPeriod(now time.Time) {
	period := &compactionPeriod{compactedRevision: h.store.CompactedRevision(), startTime: now}
	period.ctx, period.cancel = context.WithCancel(context.Background())
	h.compactionPeriod.Store(period)
}

// ReportCompaction sends progress to the streams with ReportsCompaction after each compaction, so that their
// idle watches can resume on any member. One goroutine calls it periodically, because a compaction has no event.
func (h *Hub) ReportCompaction(now time.Time) {
	if period := h.compactionPeriod.Load(); period.compactedRevision != h.store.CompactedRevision() && now.Sub(period.startTime) >= minCompactionReportInterval {
		h.startCompactionPeriod(now)
		period.cancel()
	}
}

// followCompactionPeriod acts as a progress request once the stream's period has ended.
func (s *stream) followCompactionPeriod() {
	period := s.hub.compactionPeriod.Load()
	if !s.connection.ReportsCompaction || period == s.compactionPeriod {
		return
	}
	if s.compactionPeriod != nil && len(s.watchers) > 0 {
		s.progress.requestCount, s.progress.minRevision = max(s.progress.requestCount, 1), s.hub.store.Revision()
	}
	s.compactionPeriod, s.stopCompactionWakeup = period, context.AfterFunc(period.ctx, func() { wakeup.Notify(s.wakeup) })
}
