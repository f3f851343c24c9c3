package log

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/log/integrity"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/log/logstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
)

const (
	// checkTimeout bounds the first attempt of each request of a tail scan or an audit.
	checkTimeout = 2 * time.Second
	// unreadableRetryDelay follows retry.ErrUnreadable, which a mirror can return without any request.
	unreadableRetryDelay = 100 * time.Millisecond
)

// scanTail needs no pin, because what a witness says stays true after truncation.
func (l *Log) scanTail(ctx context.Context, request integrity.ScanRequest) error {
	result := integrity.ScanResult{ScanRequest: request}
	var positions []uint64
	var others []integrity.Witness
	group, ctx := scheduler.NewGroup(ctx, l.config.Scheduler)
	group.Go(func() (err error) {
		if positions, err = l.listPositions(ctx, request.Committed); err != nil {
			return err
		}
		// A deleted prefix looks like a log that has not grown, although the cluster may have moved and gone on.
		checkIdentity := func() error { return l.store.WaitForIdentity(ctx, l.config.Scheduler.Now()) }
		group.Go(checkIdentity)
		if err := l.readLastEntries(ctx, positions, &result); err != nil {
			return err
		}
		if len(positions) > 0 && (result.Gap != 0 || result.LastPosition != positions[len(positions)-1]) {
			return checkIdentity() // The deletion may have come between the listing and the reads.
		}
		return nil
	})
	// A store that hides a pin from the collector's listing can hide the witnesses too.
	group.Go(func() (err error) {
		result.IsRetired, err = l.config.Pins.ConfirmRetirement(ctx, (request.Committed+1)/l.config.SegmentSize, l.config.SegmentSize)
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
		witness.IsProof = witness.IsProof || isListed && result.Gap != 0
		result.Witnesses = append(result.Witnesses, witness)
	}
	l.enqueueInput(func(p *protocol) { p.handleScanResult(result) })
	return nil
}

// listPositions repeats the listing while the store fails to confirm it, until the log has passed the doubtful position.
func (l *Log) listPositions(ctx context.Context, committed uint64) ([]uint64, error) {
	for {
		positions, err := l.store.ListTail(ctx, committed)
		if !errors.Is(err, retry.ErrUnreadable) {
			return positions, err
		}
		listedPosition := committed
		if len(positions) > 0 {
			listedPosition = positions[len(positions)-1]
		}
		if l.Status().Committed > listedPosition {
			return positions, nil
		}
		if err := l.config.Scheduler.Sleep(ctx, unreadableRetryDelay); err != nil {
			return nil, err
		}
	}
}

// readLastEntries reads entries from the highest position down, until one is
// valid and no lower one can prove more about the first gap.
func (l *Log) readLastEntries(ctx context.Context, positions []uint64, result *integrity.ScanResult) error {
	gaplessCount := 0
	for gaplessCount < len(positions) && positions[gaplessCount] == result.Committed+uint64(gaplessCount)+1 {
		gaplessCount++
	}
	gap := result.Committed + uint64(gaplessCount) + 1
	for index := len(positions) - 1; index >= max(len(positions)-2*logformat.ClaimWindow, 0); index-- {
		object, isCommitted, err := l.readUnlessCommitted(ctx, positions[index])
		if isCommitted {
			return nil // Peers or the replay have supplied this entry and all below it.
		}
		result.ReadCount++
		if err != nil {
			return err
		}
		if object.Kind != logstore.KindEntry {
			continue // A deleted or damaged object, or one of another cluster, proves nothing.
		}
		entry := object.Entry
		result.Witnesses = append(result.Witnesses, integrity.Witness{Position: entry.GetProvenPosition(), Key: logformat.FormatName(entry.Position), IsProof: true})
		result.LastPosition = max(result.LastPosition, entry.Position)
		isPlain := entry.Predecessor.Position == 0
		if entry.Position > gap && result.Gap == 0 {
			if result.Gap = gap; isPlain {
				result.PlainEntryCount = index + 1 - gaplessCount
			}
		}
		if isPlain || entry.GetProvenPosition() >= gap || index <= gaplessCount {
			break
		}
	}
	return nil
}

// readUnlessCommitted reads the object at position. It gives up on an unreadable object
// or a slow read once this member has committed position, which leaves nothing to prove.
func (l *Log) readUnlessCommitted(ctx context.Context, position uint64) (object logstore.Object, isCommitted bool, err error) {
	isNeeded := func() bool { return l.Status().Committed < position }
	readContext, cancel := l.config.Scheduler.WithExtensibleTimeout(ctx, checkTimeout, isNeeded)
	defer cancel()
	for {
		object, err = l.store.ReadEntry(readContext, position)
		isTimedOut := err != nil && readContext.Err() != nil && ctx.Err() == nil
		if !isTimedOut && !errors.Is(err, retry.ErrUnreadable) {
			return object, false, err
		}
		if isTimedOut || !isNeeded() {
			return logstore.Object{}, true, nil
		}
		if err := l.config.Scheduler.Sleep(ctx, unreadableRetryDelay); err != nil {
			return logstore.Object{}, false, err
		}
	}
}
