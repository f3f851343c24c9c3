package replay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/state"
)

// checksumCount exceeds the distance of an entry from the predecessor that it names.
const checksumCount = 256

// GapError reports a committed entry that is missing or cannot be decoded.
type GapError struct {
	// Either Position is that of the entry, or ReportKey is that of a stop report.
	Position  uint64
	ReportKey string
	// Description completes the sentence that starts with that object's key.
	Description string
	// Revision and Time are those of the state before the gap.
	Revision int64
	Time     time.Time
}

func (e *GapError) Error() string {
	return fmt.Sprintf("%s %s; the last whole revision is %d, of %s", cmp.Or(e.ReportKey, logformat.FormatName(e.Position)), e.Description, e.Revision, FormatTime(e.Time))
}

// State is a private copy of a cluster's state, in a temporary directory.
type State struct {
	*state.Machine
	// PrecedesLowDates is set if Open has gone back to before entries that may be later than its time, although their dates are not.
	PrecedesLowDates bool

	source    *Source
	directory string
	// checksums has the last applied entries, indexed by position modulo its length.
	checksums [checksumCount]logformat.Predecessor
	// nextDate is that of the entry before which the time of the last Advance has stopped it, or 0.
	nextDate int64
	// tailPosition is the end of the log as the last Advance has listed it.
	tailPosition uint64
	dates        dateTracker
	// conflict is nil if all clocks put the last entry before the time of the last Advance.
	// hasSeenConflict is set if they disagreed on any of its entries.
	conflict        *clockConflict
	hasSeenConflict bool
	// unreadableErr is set if Open has skipped a newer checkpoint because of retry.ErrUnreadable.
	unreadableErr error
}

// Close deletes the state.
func (s *State) Close() error { return errors.Join(s.Machine.Close(), os.RemoveAll(s.directory)) }

// GetTime returns the date of the last applied entry, or about that of the last one with a command.
func (s *State) GetTime() time.Time { return time.UnixMilli(min(s.Date(), s.GetDateBounds().Latest)) }

// Advance applies the log up to point, and passes each applied entry to observe, if that is set. It includes every write
// up to point that was acknowledged before the call. A revision can end within an entry, so no other call may follow one with it.
func (s *State) Advance(ctx context.Context, point Point, observe func(*Record, state.Applied) error) error {
	lastRevision := point.Revision
	if point.includesNextRevision {
		lastRevision++
	}
	if lastRevision == s.Revision() || point.SelectsCheckpoint || point.Position != 0 && point.Position == s.Position() {
		return nil
	}
	tail, err := s.source.FindTail(ctx, s.Position())
	if err != nil {
		return err
	}
	// A vacant position is the end of the log only if it was not truncated.
	if isRetired, err := s.source.IsRetired(ctx, tail.Position+1); err != nil || isRetired {
		return cmp.Or(err, ErrTruncated)
	}
	s.SetRevisionLimit(lastRevision)
	defer reportProgress(func() {
		s.source.Store.Logger.Info("replaying the log", "position", s.Position(), "revision", s.Revision(), "log_time", FormatTime(s.GetTime()), "target", point.String())
	})()
	s.nextDate, s.tailPosition, s.conflict, s.hasSeenConflict = 0, tail.Position, nil, false
	s.compareClocks(point, 0)
	err = s.source.ReadLog(ctx, ListPositions(s.Position()+1, cmp.Or(point.Position, tail.Position)), s.prefetchKeys, func(record *Record) (bool, error) {
		if record.Err != nil {
			return false, s.classifyUnreadable(record, tail)
		}
		revision := s.Revision()
		switch bounds, err := s.PredictDateBounds(&record.Decoded); {
		case err != nil:
			return false, err
		case point.isBelow(0, bounds.Earliest):
			s.nextDate = bounds.Earliest
			return false, nil
		case point.AcceptsEarlierState && point.isBelow(0, bounds.Latest):
			s.PrecedesLowDates, s.hasSeenConflict = true, true
			s.source.warnOfEarlierState(revision)
			return false, nil
		}
		applied, err := s.applyRecord(record)
		s.compareClocks(point, revision)
		if err == nil && observe != nil {
			err = observe(record, applied)
		}
		return s.Revision() != lastRevision, err
	})
	switch {
	case (errors.As(err, new(*GapError)) || errors.As(err, new(unusableEntryError))) && point.includesNextRevision && s.Revision() == point.Revision:
		s.source.Store.Logger.Warn("taking the users, roles and settings from before an entry that cannot be replayed", "error", err)
	case err != nil:
		return err
	case s.Revision() < point.Revision:
		return fmt.Errorf("%v does not exist yet: the log ends at revision %d", point, s.Revision())
	case s.nextDate != 0 && !s.hasSeenConflict:
		return s.checkNextDate(ctx, point, s.nextDate, tail)
	}
	return nil
}

// unusableEntryError is an error of applyRecord that the entry causes, and not the local disk.
type unusableEntryError struct{ error }

func (s *State) prefetchKeys(record *Record) {
	for _, batch := range record.Decoded.Batches {
		s.Prefetch(batch.Commands)
	}
}

// classifyUnreadable returns nil if record is the end of the log.
func (s *State) classifyUnreadable(record *Record, tail Tail) error {
	gap := &GapError{Position: record.Position, Description: "cannot be decoded: " + record.Err.Error(), Revision: s.Revision(), Time: s.GetTime()}
	if errors.Is(record.Err, objectstore.ErrNotFound) {
		if record.Position > tail.Committed.Position {
			s.source.Store.Logger.Warn("the replay ends at a vacant position below later entries; that is normal under load or after a crash, "+
				"but a replica may lack acknowledged writes there", "key", logformat.FormatName(record.Position), "last_position", tail.Position)
			return nil
		}
		gap.Description = fmt.Sprintf("is missing, but %s shows that position %d is committed", tail.Committed.Key, tail.Committed.Position)
	}
	return gap
}

// applyRecord turns a panic into an error, because a replay is the way out after an entry that crashes the members.
func (s *State) applyRecord(record *Record) (applied state.Applied, err error) {
	named := record.Entry.Predecessor
	if known := s.checksums[named.Position%checksumCount]; named.Checksum != 0 && known.Position == named.Position && known != named {
		return applied, unusableEntryError{fmt.Errorf("%s has checksum %08x, but %s follows an entry with checksum %08x (see `tailrace verify`)",
			logformat.FormatName(named.Position), known.Checksum, logformat.FormatName(record.Position), named.Checksum)}
	}
	s.checksums[record.Position%checksumCount] = logformat.Predecessor{Position: record.Position, Checksum: record.Entry.Checksum}
	revision := s.Revision()
	defer func() {
		if cause := recover(); cause != nil {
			err = unusableEntryError{fmt.Errorf("%s crashes apply (%v); --revision %d selects the state before it", logformat.FormatName(record.Position), cause, revision)}
		}
	}()
	s.RetainHistoryFrom(revision)
	applied, err = s.Apply([]state.Entry{record.Decoded})
	s.dates.addEntry(record.Entry, s.Revision())
	return applied, err
}
