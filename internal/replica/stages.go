package replica

import (
	"time"

	"github.com/nilvane/tailrace/internal/log"
)

// Stages divides the time from the proposal of a batch, or from the start of a
// barrier's proof, until its outcome. Only metrics use it.
type Stages struct {
	IsBarrier bool
	// Gather is the time until a racer claimed the batch, and CatchUp the time from a
	// barrier's proof until the entries that it requires were committed.
	Gather, Store, CatchUp, Apply time.Duration
}

// MeasureStages describes a Pending of a Replica, whose Wait has just succeeded.
func MeasureStages(pending Pending) (stages Stages, isKnown bool) {
	group, isGroup := pending.(*waitGroup)
	if !isGroup || group.queue.measureStages == nil {
		return Stages{}, false
	}
	return group.queue.measureStages(group.key)
}

func (r *Replica) measureWriteStages(sequence uint64) (stages Stages, isKnown bool) {
	t, isKnown := r.log.GetBatchTimeline(sequence)
	return Stages{Gather: t.ReachedStoreAt - t.SentAt, Store: t.DeliveredAt - t.ReachedStoreAt, Apply: r.measureApplyTime(t)}, isKnown
}

func (r *Replica) measureReadStages(epoch uint64) (stages Stages, isKnown bool) {
	t, isKnown := r.log.GetBarrierTimeline(epoch)
	return Stages{IsBarrier: true, Store: t.ReachedStoreAt - t.SentAt, CatchUp: t.DeliveredAt - t.ReachedStoreAt, Apply: r.measureApplyTime(t)}, isKnown
}

func (r *Replica) measureApplyTime(timeline log.Timeline) time.Duration {
	return r.config.Scheduler.Now() - timeline.DeliveredAt
}
