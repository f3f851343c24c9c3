package replay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"sync"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
	"github.com/nilvane/tailrace/internal/replica"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/command"
)

// The reader has pendingGroupCount groups of entries in flight. At 130 ms for a
// group and its confirmation, that is 3,000 entries a second, or 13 times the most that members write.
const (
	pendingGroupCount = 12
	maxGroupLength    = 32
	// targetGroupBytes shortens the groups while entries are large.
	targetGroupBytes = 4 << 20
)

// ErrTruncated reports that the cluster retired a part of the log before it was read.
var ErrTruncated = errors.New("the cluster has truncated its log")

// Record is the content of one position.
type Record struct {
	Position uint64
	// Size is that of the object.
	Size    int
	Entry   logformat.Entry
	Decoded state.Entry
	// Err says why the object is missing or cannot be decoded.
	Err error
}

// GetCommands returns the commands of the batch at index of Decoded.
func (r *Record) GetCommands(index int) ([]command.Command, error) {
	if load := r.Decoded.Batches[index].LoadCommands; load != nil {
		return load()
	}
	return r.Decoded.Batches[index].Commands, nil
}

// ListPositions returns the positions from first through last.
func ListPositions(first, last uint64) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for position := first; position <= last; position++ {
			if !yield(position) {
				return
			}
		}
	}
}

// group is a run of records that are read together, and confirmed by one request.
type group struct {
	records []Record
	err     error
	done    chan struct{}
}

// ReadLog reads and decodes ascending positions in parallel, and visits them in order until
// visit returns false. prepare, if set, sees each decoded record earlier, on any goroutine.
//
// It holds no pin, so it needs no write access and cannot hold the cluster back. A deleted position
// can be written again, but only after its segment is retired. So a record is visited only
// if its segment was still not retired after it was read. Otherwise the error is ErrTruncated.
func (s *Source) ReadLog(ctx context.Context, positions iter.Seq[uint64], prepare func(*Record), visit func(*Record) (bool, error)) error {
	var readers sync.WaitGroup
	defer readers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	nextPosition, stop := iter.Pull(positions)
	defer stop()
	var pending []*group
	window := retry.NewWindow(s.Store.Scheduler)
	for length := maxGroupLength / 4; ; pending = pending[1:] {
		for len(pending) < cmp.Or(s.Limits.PendingGroupCount, pendingGroupCount) {
			added := newGroup(nextPosition, length)
			if len(added.records) == 0 {
				break
			}
			pending = append(pending, added)
			readers.Go(func() {
				defer close(added.done)
				added.err = s.readGroup(ctx, window, added.records, prepare)
			})
		}
		if len(pending) == 0 {
			return nil
		}
		current := pending[0]
		if <-current.done; current.err != nil {
			return current.err
		}
		for index := range current.records {
			if proceed, err := visit(&current.records[index]); err != nil || !proceed {
				return err
			}
		}
		length, pending[0] = min(max(targetGroupBytes/current.getMeanBytes(), 1), 2*length, maxGroupLength), nil
	}
}

func newGroup(nextPosition func() (uint64, bool), maxLength int) *group {
	g := &group{done: make(chan struct{})}
	for len(g.records) < maxLength {
		position, exists := nextPosition()
		if !exists {
			break
		}
		g.records = append(g.records, Record{Position: position})
	}
	return g
}

// getMeanBytes returns the decompressed size of a record, which is at least 1.
func (g *group) getMeanBytes() int {
	var size int64
	for _, record := range g.records {
		for _, batch := range record.Entry.Batches {
			size += batch.GetDecodedBytes()
		}
	}
	return int(size)/len(g.records) + 1
}

func (s *Source) readGroup(ctx context.Context, window *retry.Window, records []Record, prepare func(*Record)) error {
	err := scheduler.ForEach(ctx, s.Store.Scheduler, len(records), len(records), func(ctx context.Context, index int) error {
		record := &records[index]
		object, err := s.getFinalLogStore().ReadEntry(retry.WithWindow(ctx, window, retry.UnknownObjectBytes), record.Position)
		if err != nil {
			return err
		}
		if record.Size, record.Entry, record.Err = len(object.Body), object.Entry, object.Cause; object.IsDecoded() {
			record.Decoded, record.Err = replica.DecodeEntry(record.Entry)
		}
		if record.Err == nil && prepare != nil {
			prepare(record)
		}
		return nil
	})
	if err != nil {
		return err
	}
	// The retired segments are a prefix of the log, so the first record decides for all.
	isRetired, err := s.IsRetired(ctx, records[0].Position)
	if isRetired {
		return fmt.Errorf("%w at position %d", ErrTruncated, records[0].Position)
	}
	return err
}
