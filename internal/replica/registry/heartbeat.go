package registry

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/nilvane/tailrace/internal/objectstore/retry"
)

// MarkStopped removes this member from the live members. Call it after Run has
// returned. The record stays, and holds the log back for a restart.
func (r *Registry) MarkStopped(ctx context.Context) error {
	if r.lastRecord.StartedAt.IsZero() {
		return nil // Run has written nothing, so the record is another process's.
	}
	return r.writeRecord(ctx, true)
}

// adoptPreviousRecord keeps the positions and TailSeenAt of the record that this process
// replaces. Its response also makes the store's time known.
func (r *Registry) adoptPreviousRecord(ctx context.Context) error {
	previous, err := ReadRecord(ctx, r.store, r.config.Member.ID)
	// An unreadable record may be the only witness of lost entries, which a ready member has ruled out.
	for errors.Is(err, retry.ErrUnreadable) && !r.getProgress().IsReady {
		if err = r.heartbeatRequested.Wait(ctx, busyInterval); err == nil {
			previous, err = ReadRecord(ctx, r.store, r.config.Member.ID)
		}
	}
	if err != nil && !errors.Is(err, retry.ErrUnreadable) {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.lastRecord.StartedAt = r.config.Clock.EstimateTime()
	if previous.belongsTo(r.config.ClusterID) {
		r.lastRecord.CommittedPosition, r.tailSeenAt = previous.CommittedPosition, cmp.Or(r.tailSeenAt, previous.TailSeenAt)
		// No member could refute a date in the future.
		if previous.HasValidChecksum() && previous.WrittenAt.Sub(r.lastRecord.StartedAt) <= maxDateError {
			if r.lastRecord.Replaced = previous.Replaced; previous.AppliedPosition > previous.Replaced.Position {
				r.lastRecord.Replaced = DatedPosition{previous.AppliedPosition, previous.WrittenAt}
			}
		}
	}
	return nil
}

func (r *Registry) runHeartbeats(ctx context.Context) error {
	isRequested := func() bool { return r.isSpaceUrgent.Load() || r.getProgress().hasOtherPhase(r.lastRecord.Progress) }
	for {
		if err := r.waitUntilDue(ctx, r.heartbeatRequested, idleHeartbeatInterval, isRequested); err != nil {
			return err
		}
		if !isRequested() {
			if err := r.checkDuplicate(ctx); err != nil {
				return err
			}
		}
		if err := r.writeRecord(ctx, false); err != nil {
			return err
		}
	}
}

// maxDateError bounds the difference between two members' estimates of the store's
// time, whose Date header has whole seconds.
const maxDateError = 2 * time.Second

// checkDuplicate reads the own record just before a heartbeat replaces it, when
// another process has had the most time to overwrite it. A late PUT of a dead
// predecessor can do that too, so the evidence is two records of one process,
// both written after this one started.
func (r *Registry) checkDuplicate(ctx context.Context) error {
	own := r.lastRecord
	stored, err := ReadRecord(ctx, r.store, own.ID)
	if errors.Is(err, retry.ErrUnreadable) {
		return nil // The heartbeat replaces it.
	}
	isForeign := stored.ID == own.ID && stored.Incarnation != own.Incarnation && stored.belongsTo(own.ClusterID)
	if err != nil || !isForeign || !stored.WrittenAt.After(own.StartedAt.Add(maxDateError)) || !stored.IsLive(r.config.Clock.EstimateTime()) {
		return err
	}
	previous := r.foreignRecord
	r.foreignRecord = stored
	isRepeated := previous.ID != 0 && previous.Incarnation == stored.Incarnation && stored.WrittenAt.After(previous.WrittenAt)
	hasStartedEarlier := cmp.Or(stored.StartedAt.Compare(own.StartedAt), cmp.Compare(stored.Incarnation, own.Incarnation)) < 0
	if isRepeated && hasStartedEarlier && r.config.OnDuplicate != nil {
		r.config.OnDuplicate(stored.Member)
	}
	return ctx.Err()
}

func (r *Registry) writeRecord(ctx context.Context, isStopped bool) error {
	record := r.lastRecord
	r.isSpaceUrgent.Store(false)
	record.IsStopped, record.Space = isStopped, r.GetSpace()
	if r.config.GetStatistics != nil {
		record.Statistics = r.config.GetStatistics()
	}
	if r.config.ListMissingLinks != nil {
		record.MissingLinks = r.config.ListMissingLinks()
	}
	key := FormatKey(record.ID)
	return r.store.Do(ctx, key, func(ctx context.Context) error {
		record.Progress, record.WrittenAt, record.ProgressedAt = r.getProgress(), r.config.Clock.EstimateTime(), r.lastRecord.ProgressedAt
		record.CommittedPosition, record.TailSeenAt = max(record.CommittedPosition, record.AppliedPosition), r.GetTailSeenAt()
		if record.Progress != r.lastRecord.Progress {
			record.ProgressedAt = record.WrittenAt
		}
		if record.AppliedPosition >= record.Replaced.Position {
			record.Replaced = DatedPosition{}
		}
		record.PositionChecksum = record.computePositionChecksum()
		body, err := json.Marshal(record)
		if err != nil {
			record.Statistics = nil // JSON has no NaN; the next attempt omits it.
			return fmt.Errorf("encode member record: %w", err)
		}
		r.mutex.Lock()
		r.lastRecord = record
		r.mutex.Unlock()
		if err = r.config.Store.Put(ctx, key, body); err == nil {
			r.observeStoredRecord()
		}
		return err
	})
}
