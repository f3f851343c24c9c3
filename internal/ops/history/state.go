package history

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/ops/replay"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/mvcc"
)

// This file answers on a member, without a checkpoint. Its database has the changes, its memory says
// which command made each one, and only the entries with those commands are read from the bucket.

const (
	// One read of the database covers at most pageRevisionCount revisions and about pageBytes.
	pageRevisionCount, pageBytes = 16 << 10, 256 << 10
	// chunkBytes is the size of the changes whose entries are read together. Reading ahead also outruns compaction.
	chunkBytes          = 4 << 20
	changeOverheadBytes = 256
)

// ErrNotHeld reports that only a replay can answer. It precedes every change.
var ErrNotHeld = errors.New("the member does not hold this history")

// FindRevision returns the revision that was current at instant. machine is a member's state.
func FindRevision(ctx context.Context, source *replay.Source, machine *state.Machine, instant time.Time) (int64, error) {
	// Apply records an entry's origins before it publishes the revision, so the list covers this one.
	revision := machine.Revision()
	entries, isComplete := machine.ListOrigins(0, instant.UnixMilli(), 1)
	switch {
	case !isComplete:
		return 0, fmt.Errorf("%w: it does not know the revision of %s", ErrNotHeld, replay.FormatTime(instant))
	case len(entries) == 0:
		return revision, source.CheckDateAfterLog(ctx, instant.UnixMilli())
	}
	return entries[0].BaseRevision, source.CheckDate(ctx, instant, entries[0].Position, entries[0].Date)
}

// StateQuery is a Query of a member's state.
type StateQuery struct {
	Query
	// OmitsAuthors leaves Change.Command, User and Address empty, and reads no entry.
	OmitsAuthors bool
	// ReportOmission, unless nil, replaces ErrNotHeld for changes that are too old. It receives the last omitted revision.
	ReportOmission func(revision int64)
}

// pendingChange lacks its author.
type pendingChange struct {
	Change
	origins *state.Origins
}

// stateListing is one call of ListFromState.
type stateListing struct {
	source      *replay.Source
	machine     *state.Machine
	query       StateQuery
	hasReported bool
}

// ListFromState lists the changes up to the present revision of machine, which is a member's state.
func ListFromState(ctx context.Context, source *replay.Source, machine *state.Machine, query StateQuery) (err error) {
	l := &stateListing{source: source, machine: machine, query: query}
	lastRevision, baseRevision, mayOmit := machine.Revision(), query.FirstRevision-1, query.ReportOmission != nil
	if !query.Until.IsZero() {
		if lastRevision, err = FindRevision(ctx, source, machine, query.Until); err != nil {
			return err
		}
	}
	if query.FirstRevision == 0 {
		if baseRevision, err = FindRevision(ctx, source, machine, query.Since); mayOmit && (errors.Is(err, ErrNotHeld) || errors.Is(err, replay.ErrAmbiguousTime)) {
			baseRevision = 1 // No command precedes revision 1.
		} else if err != nil {
			return err
		}
	}
	for {
		if start := l.getStartRevision(); mayOmit && baseRevision < start {
			baseRevision = start
			query.ReportOmission(start)
		}
		switch err := l.listRevisions(ctx, baseRevision+1, lastRevision); {
		case !errors.Is(err, mvcc.ErrCompacted) && !errors.Is(err, replay.ErrTruncated):
			return err
		case l.hasReported:
			return fmt.Errorf("the member has dropped the remaining history during the listing: %s", err.Error())
		case !mayOmit || baseRevision >= l.getStartRevision():
			return fmt.Errorf("%w: %s", ErrNotHeld, err.Error())
		}
	}
}

// getStartRevision returns the revision above which the member has all changes. The compacted revision itself may lack its deletions.
func (l *stateListing) getStartRevision() int64 {
	return max(l.machine.Store().CompactedRevision(), l.machine.GetOriginsStart())
}

func (l *stateListing) listRevisions(ctx context.Context, first, last int64) error {
	page := mvcc.EventQuery{Key: l.query.Keys.Key, End: l.query.Keys.End, FromRevision: first, ByteLimit: pageBytes, SplitBytes: pageBytes}
	var chunk []pendingChange
	var origins *state.Origins
	for byteCount := 0; page.FromRevision <= last; {
		page.ToRevision = min(page.FromRevision+pageRevisionCount, last)
		result, err := l.machine.ReadEventsPaced(ctx, page)
		if err != nil {
			return err
		} else if page.FromRevision <= l.getStartRevision() {
			return mvcc.ErrCompacted
		}
		for _, event := range result.Events {
			if origins == nil || event.Kv.ModRevision > origins.LastRevision {
				if origins = l.findOrigins(event.Kv); origins == nil {
					return mvcc.ErrCompacted
				}
			}
			change := l.query.newChange(origins, event.Type, event.Kv)
			chunk, byteCount = append(chunk, pendingChange{change, origins}), byteCount+len(change.Key)+len(change.Value)+changeOverheadBytes
		}
		if page.FromRevision, page.After = result.NextRevision, result.Cursor; byteCount >= chunkBytes || page.FromRevision > last {
			if err := l.reportChunk(ctx, chunk); err != nil {
				return err
			}
			chunk, byteCount = nil, 0
		}
	}
	return nil
}

// findOrigins returns nil if the member has forgotten them.
func (l *stateListing) findOrigins(keyValue *mvccpb.KeyValue) *state.Origins {
	entries, _ := l.machine.ListOrigins(keyValue.ModRevision-1, math.MinInt64, 1)
	if len(entries) == 0 || entries[0].BaseRevision >= keyValue.ModRevision {
		return nil
	}
	return &entries[0]
}

func (l *stateListing) reportChunk(ctx context.Context, chunk []pendingChange) (err error) {
	for firstPosition := uint64(0); len(chunk) > 0 && err == nil; {
		if l.query.OmitsAuthors || chunk[0].origins.Position < firstPosition {
			chunk, err = l.reportEntry(chunk, nil)
			continue
		}
		positions := make([]uint64, len(chunk))
		for index := range chunk {
			positions[index] = chunk[index].origins.Position
		}
		err = l.source.ReadLog(ctx, slices.Values(slices.Compact(positions)), nil, func(record *replay.Record) (_ bool, err error) {
			if record.Err != nil {
				return false, fmt.Errorf("read %s: %w", logformat.FormatName(record.Position), record.Err)
			}
			chunk, err = l.reportEntry(chunk, record)
			return true, err
		})
		// Only its entry has the user of a change.
		if errors.Is(err, replay.ErrTruncated) && l.query.User == "" {
			firstPosition, err = l.source.FindFirstPosition(ctx)
		}
	}
	return err
}

// reportEntry reports the changes that share an entry with the first, and returns the others.
func (l *stateListing) reportEntry(chunk []pendingChange, record *replay.Record) ([]pendingChange, error) {
	l.hasReported = true
	position := chunk[0].origins.Position
	entry, err := newAttributor(*chunk[0].origins, record)
	for ; err == nil && len(chunk) > 0 && chunk[0].origins.Position == position; chunk = chunk[1:] {
		err = entry.reportChange(&l.query.Query, chunk[0].Change)
	}
	return chunk, err
}
