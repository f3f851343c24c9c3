package replica

import (
	"cmp"
	"context"
	"fmt"

	"github.com/nilvane/tailrace/internal/log"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/command"
)

// applyDelivery applies entries, and only then answers the calls that they complete.
func (r *Replica) applyDelivery(ctx context.Context, delivery log.Delivery) error {
	if err := r.recovery.RecordEntries(delivery.Entries); err != nil {
		return err
	}
	r.decoder.prefetchEntries(delivery.Entries)
	r.decoder.prefetchEntries(delivery.Upcoming)
	if r.isReady.Load() || len(delivery.Upcoming) == 0 {
		r.machine.SetEventLimit(r.maxEventBytes)
	} else {
		r.machine.SetEventLimit(0) // No watcher exists before the end of a replay, and one gap event replaces the copies.
	}
	// The log bounds a delivery by its compressed size, which says little about its memory.
	for entries := delivery.Entries; len(entries) > 0; {
		if err := r.recovery.WaitForSpace(ctx, r.isReady.Load()); err != nil {
			return err
		}
		converted, err := r.convertNextEntries(entries)
		if err != nil {
			return err
		}
		count := len(converted)
		if err := cmp.Or(r.applyEntries(entries[:count], converted), ctx.Err()); err != nil {
			return err
		}
		entries = entries[count:]
	}
	if delivery.BarrierEpoch != 0 {
		r.reads.releaseThrough(delivery.BarrierEpoch)
	}
	return nil
}

// prefetchBatch ignores the batches that arrive during a replay. They are far ahead of
// apply, which would wait for a processor behind thousands of their tasks.
func (r *Replica) prefetchBatch(batch logformat.Batch) {
	if r.isReady.Load() {
		r.decoder.prefetch(batch)
	}
}

// convertNextEntries converts as many of logEntries as one call of Apply takes.
func (r *Replica) convertNextEntries(logEntries []logformat.Entry) (entries []state.Entry, err error) {
	for size := int64(0); len(entries) < len(logEntries) && size < targetApplyBytes; {
		logEntry := logEntries[len(entries)]
		entry, err := convertEntry(logEntry, func(batch logformat.Batch) ([]command.Command, error) {
			commands, err := r.decoder.take(batch)
			size += estimateTxnBytes(commands)
			return commands, err
		})
		if err != nil {
			return nil, err
		}
		entries, size = append(entries, entry), size+getDecodedBytes(logEntry)
	}
	return entries, nil
}

func (r *Replica) applyEntries(logEntries []logformat.Entry, entries []state.Entry) error {
	// The decoder may have skipped a batch, or not have reached it. Apply would then fetch its values one by one.
	for index := range entries {
		for _, batch := range entries[index].Batches {
			r.machine.PrefetchValues(batch.Commands, batch.NeedsResults)
		}
	}
	applied, err := r.machine.Apply(entries)
	if err != nil {
		return fmt.Errorf("apply positions %d to %d: %w", entries[0].Position, entries[len(entries)-1].Position, err)
	}
	r.clocks.observeApply(applied.Outcomes)
	r.appliedWork.add(logEntries, entries, len(applied.Events))
	r.enableLogFeatures()
	r.recovery.Observe(logEntries, entries, applied.Hashes)
	if r.config.OnApplied != nil {
		r.config.OnApplied(entries, applied)
	}
	r.expirer.Observe(applied.Leases)
	r.expirer.ObserveMessages(entries)
	if r.machine.HasPendingSteps() {
		r.deletionPending.Notify()
	}
	if r.config.OnEvents != nil && len(applied.Events) > 0 {
		r.config.OnEvents(applied.Events)
	}
	now := r.config.Scheduler.Now()
	for index := range entries {
		r.leadingDate.observeTimestamp(entries[index].Timestamp, now)
	}
	r.acknowledgeOutcomes(applied.Outcomes)
	r.revisions.releaseThrough(uint64(r.machine.Revision()))
	return nil
}
