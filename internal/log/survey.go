package log

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
)

const (
	// checkTimeout bounds the first attempt of each request of a survey or an audit.
	checkTimeout   = 2 * time.Second
	surveyPageSize = 1000
)

// surveyRequest asks what the bucket says of the positions above committed.
type surveyRequest struct {
	committed uint64
	startedAt time.Duration
}

type surveyResult struct {
	surveyRequest
	witnesses []Witness
	// lastPosition is that of the last entry of this cluster, or 0.
	lastPosition uint64
	// gap is the lowest vacant position below an entry of this cluster, or 0.
	gap uint64
	// plainEntryCount counts the objects above gap, if the last entry names no predecessor.
	plainEntryCount int
	// readCount entries were read.
	readCount int
	// isRetired means that the segment of the position after committed is retired.
	isRetired bool
}

func (l *Log) newRetryingStore() retry.Store {
	return retry.Store{Scheduler: l.config.Scheduler, Store: l.config.Store, Clock: l.config.Clock, Logger: l.config.Logger, Timeout: checkTimeout}
}

// scanTail needs no pin, because what a witness says stays true after truncation.
func (l *Log) scanTail(ctx context.Context, request surveyRequest) error {
	result := surveyResult{surveyRequest: request}
	var positions []uint64
	var others []Witness
	group, ctx := scheduler.NewGroup(ctx, l.config.Scheduler)
	group.Go(func() (err error) {
		if positions, err = l.listPositions(ctx, request.committed); err == nil {
			err = l.readLastEntries(ctx, positions, &result)
		}
		return err
	})
	// A store that hides a pin from the collector's listing can hide the witnesses too.
	group.Go(func() (err error) {
		result.isRetired, err = l.config.Pins.ConfirmRetirement(ctx, (request.committed+1)/l.config.SegmentSize, l.config.SegmentSize)
		return err
	})
	if l.config.ListWitnesses != nil {
		group.Go(func() (err error) {
			others, err = l.config.ListWitnesses(ctx)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for _, witness := range others {
		// The log corroborates a record if it holds the very entry that the record names.
		_, isListed := slices.BinarySearch(positions, witness.Position)
		witness.IsProof = witness.IsProof || isListed && result.gap != 0
		result.witnesses = append(result.witnesses, witness)
	}
	l.enqueueInput(func(p *protocol) { p.handleSurveyResult(result) })
	return nil
}

// listPositions returns the positions above committed that hold an object other than a tombstone.
func (l *Log) listPositions(ctx context.Context, committed uint64) (positions []uint64, err error) {
	for afterKey := logformat.FormatKey(committed); ; {
		objects, err := l.listPage(ctx, committed, afterKey)
		positions = appendPositions(positions, objects)
		if err != nil || len(objects) < surveyPageSize {
			return positions, err
		}
		afterKey = objects[len(objects)-1].Key
	}
}

func appendPositions(positions []uint64, objects []objectstore.ObjectInfo) []uint64 {
	for _, object := range objects {
		if position, ok := logformat.ParseKey(object.Key); ok && object.Size > 0 {
			positions = append(positions, position)
		}
	}
	return positions
}

// readLastEntries reads entries from the highest position down, until one is
// valid and no lower one can prove more about the first gap.
func (l *Log) readLastEntries(ctx context.Context, positions []uint64, result *surveyResult) error {
	store, gaplessCount := l.newRetryingStore(), 0
	for gaplessCount < len(positions) && positions[gaplessCount] == result.committed+uint64(gaplessCount)+1 {
		gaplessCount++
	}
	gap := result.committed + uint64(gaplessCount) + 1
	for index := len(positions) - 1; index >= max(len(positions)-2*logformat.ClaimWindow, 0); index-- {
		key := logformat.FormatKey(positions[index])
		object, err := store.ReadObject(ctx, key)
		for errors.Is(err, retry.ErrUnreadable) {
			if l.Status().Committed >= positions[index] {
				return nil // Peers have supplied this entry and all below it.
			}
			object, err = store.ReadObject(ctx, key)
		}
		result.readCount++
		if err != nil && !errors.Is(err, objectstore.ErrNotFound) {
			return err
		}
		entry, err := logformat.DecodeEntry(object, l.config.ClusterID, positions[index])
		if err != nil || entry.IsStray() {
			continue // A deleted or damaged object, or one of another cluster, proves nothing.
		}
		result.witnesses = append(result.witnesses, Witness{Position: entry.GetProvenPosition(), Key: key, IsProof: true})
		result.lastPosition = max(result.lastPosition, entry.Position)
		isPlain := entry.Predecessor.Position == 0
		if entry.Position > gap && result.gap == 0 {
			if result.gap = gap; isPlain {
				result.plainEntryCount = index + 1 - gaplessCount
			}
		}
		if isPlain || entry.GetProvenPosition() >= gap || index <= gaplessCount {
			break
		}
	}
	return nil
}
