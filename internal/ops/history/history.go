package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/nilvane/tailrace/internal/ops/replay"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/mvcc"
)

// Query selects changes, and receives them.
type Query struct {
	replay.Filter
	// FirstRevision, unless 0, replaces Since.
	FirstRevision  int64
	IncludesValues bool
	// Visit receives the changes in order of revision.
	Visit func(Change) error
}

// ListFromBucket replays the log, in a directory below directory.
func ListFromBucket(ctx context.Context, source *replay.Source, directory string, query Query) error {
	if source.LogLoss != nil {
		return source.LogLoss
	}
	if query.FirstRevision > 1 {
		return replayChanges(ctx, source, directory, replay.Point{Revision: query.FirstRevision - 1, SelectsCheckpoint: true}, query)
	}
	visit, lastRevision := query.Visit, int64(0)
	query.Visit = func(change Change) error {
		lastRevision = change.Revision
		return visit(change)
	}
	for first := (replay.Point{Time: query.Since, AcceptsEarlierState: true}); ; {
		// The window's start moves on while a replay runs.
		err := replayChanges(ctx, source, directory, first, query)
		if !errors.Is(err, replay.ErrOutsideWindow) && !errors.Is(err, replay.ErrTruncated) {
			return err
		}
		if lastRevision != 0 {
			return fmt.Errorf("the recovery window has passed this list after revision %d (start it again with a later --since): %w", lastRevision, err)
		}
		start, startErr := source.FindWindowStart(ctx)
		if startErr != nil || !start.Time.After(query.Since) || start.Position <= first.Position || !query.Until.IsZero() && start.Time.After(query.Until) {
			return cmp.Or(startErr, err)
		}
		source.Store.Logger.Warn("omitting the changes before the recovery window", "window_start", replay.FormatTime(start.Time))
		// start.Time is only an upper bound, so it would skip the first entries.
		first = replay.Point{Position: start.Position}
	}
}

func replayChanges(ctx context.Context, source *replay.Source, directory string, first replay.Point, query Query) (err error) {
	replayed, err := source.Open(ctx, directory, first)
	if replayed != nil {
		defer func() { err = errors.Join(err, replayed.Close()) }()
	}
	if err != nil {
		return err
	}
	replayed.SetEventLimit(math.MaxInt64)
	// Only the leading entries are skipped, because a later one can have a date that was behind.
	hasStarted, last := replayed.PrecedesLowDates || first.SelectsCheckpoint, replay.Point{Time: query.Until}
	err = replayed.Advance(ctx, last, func(record *replay.Record, applied state.Applied) error {
		if hasStarted = hasStarted || replayed.GetTime().After(query.Since); !hasStarted {
			return nil
		}
		return reportEntry(replayed.Machine, &query, record, applied.Events)
	})
	if err != nil {
		return err
	}
	return replayed.CheckTime(ctx, last)
}

// reportEntry reports the events of the entry that machine has just applied.
func reportEntry(machine *state.Machine, query *Query, record *replay.Record, events []mvcc.Event) (err error) {
	var entry *attributor
	for _, event := range events {
		if event.Kv.ModRevision < query.FirstRevision || event.RangeEnd == nil && !query.Keys.Contains(event.Kv.Key) {
			continue
		}
		if entry == nil {
			origins, _ := machine.ListOrigins(event.Kv.ModRevision-1, math.MinInt64, 1)
			if entry, err = newAttributor(origins[0], record); err != nil {
				return err
			}
		}
		if event.RangeEnd == nil {
			err = entry.reportEvent(query, event.Type, event.Kv)
		} else {
			scanErr := machine.Store().ScanDeletedKeys(event, mvcc.Query{Key: query.Keys.Key, End: query.Keys.End, KeysOnly: true}, func(deleted *mvccpb.KeyValue) bool {
				err = entry.reportEvent(query, mvccpb.DELETE, &mvccpb.KeyValue{Key: deleted.Key, ModRevision: event.Kv.ModRevision})
				return err == nil
			})
			err = cmp.Or(err, scanErr)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
