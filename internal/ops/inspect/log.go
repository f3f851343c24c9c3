package inspect

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sort"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/base/commandline"
	"github.com/nilvane/tailrace/internal/base/keyrange"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/log/logstore"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/ops/replay"
	"github.com/nilvane/tailrace/internal/state/command"
)

// LogQuery selects entries.
type LogQuery struct {
	// Filter selects all commands if its Keys and User are empty.
	replay.Filter
	// From is the first position. Zero selects Filter.Since or, without that, the last Count entries.
	From  uint64
	Count int
	// ShowsValues prints values instead of their sizes. Password hashes and token keys are never printed.
	ShowsValues bool
}

// Entry is a decoded log object.
type Entry struct {
	Position uint64    `json:"position"`
	Time     time.Time `json:"time,omitzero"`
	Claimant string    `json:"claimant,omitempty"`
	Bytes    int       `json:"bytes"`
	Batches  []Batch   `json:"batches"`
	// Error says why the object is missing or cannot be decoded.
	Error string `json:"error,omitempty"`
}

// Batch is a list of commands. One without commands is a read barrier's token.
type Batch struct {
	ID       string   `json:"id"`
	Commands []string `json:"commands"`
}

// ListEntries visits the selected entries in order, and ends at the tail.
func (b *Bucket) ListEntries(ctx context.Context, query LogQuery, visit func(Entry) error) error {
	if b.LogLoss != nil {
		return b.LogLoss
	}
	first, last, err := b.selectPositions(ctx, query)
	if err != nil {
		return err
	}
	remainingCount, hasStarted := query.Count, query.From != 0 || query.Since.IsZero()
	// The entry at earlierDatePosition shows that suspectDate, and the higher dates before it, may have been ahead.
	var earlierDatePosition uint64
	var suspectDate int64
	readErr := b.readRetainedLog(ctx, first, last, func(record *replay.Record) (_ bool, err error) {
		isSuspect := record.Position < earlierDatePosition && record.Entry.Timestamp >= suspectDate
		if !query.Until.IsZero() && record.Entry.Timestamp > query.Until.UnixMilli() && !isSuspect {
			suspectDate = record.Entry.Timestamp
			if earlierDatePosition, err = b.FindEarlierDate(ctx, record.Position, suspectDate, last); err != nil || earlierDatePosition == 0 {
				return false, err
			}
			b.Store.Logger.Warn("listing entries with dates after --until, because the log's date later moves back", "position", record.Position)
		}
		if hasStarted = hasStarted || record.Entry.Timestamp > query.Since.UnixMilli(); !hasStarted && !errors.Is(record.Err, replay.ErrTruncated) {
			return true, nil
		}
		entry := Entry{Position: record.Position, Bytes: record.Size, Batches: []Batch{}}
		if err := entry.describeRecord(record, query); err != nil {
			entry.Error = err.Error()
		} else if query.filtersCommands() && len(entry.Batches) == 0 {
			return true, nil
		}
		remainingCount--
		return remainingCount > 0, visit(entry)
	})
	if readErr != nil || query.From != 0 || query.Since.IsZero() && last+1-first >= uint64(query.Count) {
		return readErr
	}
	return b.checkPreviousEntry(ctx, first)
}

// checkPreviousEntry fails if the recovery window lacks the entry below position, at which a selection has therefore begun too late.
func (b *Bucket) checkPreviousEntry(ctx context.Context, position uint64) error {
	if isOccupied, err := b.LogStore.IsOccupied(ctx, position-1); err != nil || isOccupied {
		return err
	}
	start, err := b.FindWindowStart(ctx)
	if err != nil || position-1 <= start.Position {
		return err
	}
	if isRetired, err := b.IsRetired(ctx, position-1); err != nil || isRetired {
		return err
	}
	return fmt.Errorf("%s is missing, so the output may lack earlier entries (`tailrace verify` names the gap)", logformat.FormatName(position-1))
}

// readRetainedLog is ReadLog, except that one record with replay.ErrTruncated stands for the positions that a truncation has overtaken.
func (b *Bucket) readRetainedLog(ctx context.Context, next, last uint64, visit func(*replay.Record) (bool, error)) error {
	for {
		readErr := b.ReadLog(ctx, replay.ListPositions(next, last), nil, func(record *replay.Record) (bool, error) {
			next = record.Position + 1
			return visit(record)
		})
		if !errors.Is(readErr, replay.ErrTruncated) {
			return readErr
		}
		first, err := b.FindFirstPosition(ctx)
		if err != nil || first <= next {
			return errors.Join(readErr, err)
		}
		if proceed, err := visit(&replay.Record{Position: next, Err: fmt.Errorf("%w through position %d", replay.ErrTruncated, first-1)}); err != nil || !proceed {
			return err
		}
		next = first
	}
}

func (b *Bucket) selectPositions(ctx context.Context, query LogQuery) (first, last uint64, err error) {
	tail, err := b.FindTail(ctx, 0)
	if err != nil {
		return 0, 0, err
	}
	if first, err = b.FindFirstPosition(ctx); err != nil {
		return 0, 0, err
	}
	// The newest entries need no listing of the oldest, whose log stores may be unreachable.
	if start := cmp.Or(query.From, tail.Position+1-min(uint64(query.Count), tail.Position+1)); query.Since.IsZero() && start >= first && start <= tail.Position {
		if isOccupied, err := b.LogStore.IsOccupied(ctx, start); err != nil || isOccupied {
			return start, tail.Position, err
		}
	}
	// The first position of a restored cluster has no entry.
	retiredEnd := first
	first, last = tail.Position+1, tail.Position
	err = b.ScanLog(ctx, retiredEnd, func(object logstore.ObjectInfo) bool {
		first = object.Position
		return false
	})
	switch {
	case err != nil || first > last:
	case query.From != 0 && (query.From < first || query.From > last):
		err = fmt.Errorf("position %d is outside the retained log, %d to %d", query.From, first, last)
	case query.From != 0:
		first = query.From
	case query.Since.IsZero():
		first = last + 1 - min(uint64(query.Count), last+1-first)
	default:
		// Timestamps rise only up to the differences between the members' estimates.
		earliest := query.Since.Add(-objectstore.MaxClockStep)
		first, err = b.findFirstAfter(ctx, first, last, earliest)
	}
	return first, last, err
}

// findFirstAfter returns the first position from first through last with a timestamp after instant, or last+1.
func (b *Bucket) findFirstAfter(ctx context.Context, first, last uint64, instant time.Time) (uint64, error) {
	var readErr error
	found := first + uint64(sort.Search(int(last+1-first), func(offset int) (isAfter bool) {
		if readErr == nil {
			isAfter, readErr = b.isAfter(ctx, first+uint64(offset), last, instant)
		}
		return isAfter
	}))
	if readErr != nil {
		return 0, readErr
	}
	date := b.Store.Clock.EstimateTime().UnixMilli()
	if entry, isValid, err := b.ReadEntry(ctx, found); err != nil {
		return 0, err
	} else if isValid {
		date = entry.Timestamp
	}
	// The bisection may have found the end of a period in which the date was behind.
	higherPosition, err := b.FindDateDecrease(ctx, found, date)
	if err != nil || higherPosition < first {
		return found, err
	}
	return b.findFirstAfter(ctx, first, higherPosition-1, instant)
}

// isAfter compares instant with the first readable entry from position on.
func (b *Bucket) isAfter(ctx context.Context, position, last uint64, instant time.Time) (bool, error) {
	const maxAttemptCount = 8
	for position := range replay.ListPositions(position, min(position+maxAttemptCount, last)) {
		if entry, isValid, err := b.ReadEntry(ctx, position); isValid || err != nil {
			return entry.Timestamp > instant.UnixMilli(), err
		}
	}
	return true, nil
}

func (e *Entry) describeRecord(record *replay.Record, query LogQuery) error {
	if record.Err != nil {
		return record.Err
	}
	e.Time, e.Claimant = time.UnixMilli(record.Entry.Timestamp).UTC(), fmt.Sprintf("%x", record.Entry.ClaimantID)
	decodedIndex := 0
	for _, batch := range record.Entry.Batches {
		described := Batch{ID: fmt.Sprintf("%x/%d", batch.ID.Incarnation, batch.ID.Sequence), Commands: []string{}}
		if len(batch.Payload) > 0 {
			commands, err := record.GetCommands(decodedIndex)
			if decodedIndex++; err != nil {
				return err
			}
			for index := range commands {
				if query.selectsCommand(&commands[index]) {
					described.Commands = append(described.Commands, describer{query.ShowsValues}.describeCommand(&commands[index]))
				}
			}
		}
		if len(described.Commands) > 0 || !query.filtersCommands() {
			e.Batches = append(e.Batches, described)
		}
	}
	return nil
}

func (q *LogQuery) filtersCommands() bool { return q.Keys.Key != nil || q.User != "" }

func (q *LogQuery) selectsCommand(c *command.Command) bool {
	// The log does not show which keys a lease has.
	mayDeleteKey := c.LeaseRevoke != nil || c.LeaseExpire != nil && len(c.LeaseExpire.IDs) > 0 || c.Withdrawal != nil && q.Keys.Contains(c.Withdrawal.Key)
	return (q.User == "" || c.Identity.User == q.User) && (q.Keys.Key == nil || mayDeleteKey || q.mayWriteKey(c.Put, c.DeleteRange, c.Txn))
}

// mayWriteKey takes the requests of a command or an operation, of which at most one is set.
func (q *LogQuery) mayWriteKey(put *pb.PutRequest, deletion *pb.DeleteRangeRequest, txn *pb.TxnRequest) bool {
	switch {
	case put != nil:
		return q.Keys.Contains(put.Key)
	case deletion != nil:
		return q.Keys.Overlaps(keyrange.Range{Key: deletion.Key, End: deletion.RangeEnd})
	}
	mayWrite := func(operation *pb.RequestOp) bool {
		return q.mayWriteKey(operation.GetRequestPut(), operation.GetRequestDeleteRange(), operation.GetRequestTxn())
	}
	return slices.ContainsFunc(txn.GetSuccess(), mayWrite) || slices.ContainsFunc(txn.GetFailure(), mayWrite)
}

// WriteText prints one line for the entry, each batch and each command.
func (e Entry) WriteText(output io.Writer) error {
	var text strings.Builder
	if e.Error != "" {
		fmt.Fprintf(&text, "%d  error: %s\n", e.Position, commandline.EscapeText(e.Error))
	} else {
		fmt.Fprintf(&text, "%d  %s  claimant=%s  bytes=%d\n", e.Position, replay.FormatTime(e.Time), e.Claimant, e.Bytes)
	}
	for _, batch := range e.Batches {
		if len(batch.Commands) == 0 {
			fmt.Fprintf(&text, "  barrier %s\n", batch.ID)
		} else {
			fmt.Fprintf(&text, "  batch %s\n    %s\n", batch.ID, strings.Join(batch.Commands, "\n    "))
		}
	}
	_, err := io.WriteString(output, text.String())
	return err
}
