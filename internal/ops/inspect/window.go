package inspect

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/nilvane/tailrace/internal/base/commandline"
	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/log/logstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
	"github.com/nilvane/tailrace/internal/ops/replay"
	"github.com/nilvane/tailrace/internal/replica/checkpoint"
)

// This file covers the log below the oldest verified checkpoint, and the retained checkpoints.

const (
	// sampleCount pages estimate the size of that log.
	sampleCount = 16
	pageLength  = 1000
	// maxWindowReadCount bounds the entries that Verify reads there, because a day of full load would take hours.
	maxWindowReadCount = 20_000
	// maxWindowReadBytes bounds the chunks that it reads there, for the same reason.
	maxWindowReadBytes = 4 << 30
)

// RecoveryStatus describes the recovery window.
type RecoveryStatus struct {
	// OldestAt is zero if nothing can be restored. OldestRevision is 0 if it is unknown.
	OldestAt            time.Time `json:"oldest_at,omitzero"`
	OldestRevision      int64     `json:"oldest_revision,omitzero"`
	RetainedCheckpoints int       `json:"retained_checkpoints"`
	// Bytes and DollarsPerMonth are for storing the log and all checkpoints.
	Bytes           int64   `json:"bytes"`
	DollarsPerMonth float64 `json:"dollars_per_month"`
	// OmittedLogStores have entries of the window, and are emptied or unreachable.
	OmittedLogStores []string `json:"omitted_log_stores,omitempty"`
	// MissingThrough, unless it is 0, is the last position of a gap with which the window's log begins.
	MissingThrough uint64 `json:"missing_through,omitzero"`
}

// writeRecovery starts its row with a line break.
func (s Status) writeRecovery(table io.Writer) {
	start := "nothing"
	if oldest := s.Recovery.OldestAt; !oldest.IsZero() {
		start = fmt.Sprintf("from %s (%s)", replay.FormatTime(oldest), s.formatAge(oldest))
	}
	if s.Recovery.OldestRevision != 0 {
		start += fmt.Sprint(", revision ", s.Recovery.OldestRevision)
	}
	fmt.Fprintf(table, "\nRecoverable\t%s; the log and %d checkpoints take %s: about $%.2f a month",
		start, s.Recovery.RetainedCheckpoints+len(s.Checkpoints), humanize.IBytes(uint64(s.Recovery.Bytes)), s.Recovery.DollarsPerMonth)
	if urls := s.Recovery.OmittedLogStores; len(urls) > 0 {
		fmt.Fprintf(table, "; INCOMPLETE: the entries in %s are deleted or unreachable", commandline.EscapeText(strings.Join(urls, " and ")))
	} else if s.Recovery.MissingThrough != 0 {
		fmt.Fprintf(table, "; INCOMPLETE: the entries through position %d are missing", s.Recovery.MissingThrough)
	}
}

// listRuns divides the positions from first up to end into runs of length, and lists the first page of each in parallel.
func (b *Bucket) listRuns(ctx context.Context, first, end, length uint64, visit func(index int, run gap, objects []logstore.ObjectInfo)) error {
	return scheduler.ForEach(ctx, b.Store.Scheduler, countRuns(first, end, length), readConcurrency, func(ctx context.Context, index int) error {
		run := gap{first: first + uint64(index)*length, last: min(first+uint64(index+1)*length, end) - 1}
		var objects []logstore.ObjectInfo
		err := b.ScanLog(ctx, run.first, func(object logstore.ObjectInfo) bool {
			if object.Position <= run.last {
				objects = append(objects, object)
			}
			return object.Position < run.last && len(objects) < pageLength
		})
		visit(index, run, objects)
		return err
	})
}

func countRuns(first, end, length uint64) int {
	return int((end - min(first, end) + length - 1) / length)
}

// describeWindow sets status.Recovery, and starts status.Log with the entries that listLog omits.
func (b *Bucket) describeWindow(ctx context.Context, status *Status, inventory checkpoint.Inventory) error {
	start, err := b.FindWindowStart(ctx)
	if err != nil {
		return err
	}
	status.Recovery = RecoveryStatus{OldestAt: start.Time.UTC(), OldestRevision: start.Revision, RetainedCheckpoints: len(inventory.RetainedIDs), Bytes: inventory.Bytes}
	first, err := b.FindFirstPosition(ctx)
	if err != nil {
		return err
	}
	end := getListedStart(inventory.Verified)
	var samples [sampleCount]LogStatus
	err = b.listRuns(ctx, first, end, max((end-min(first, end))/sampleCount+1, pageLength), func(index int, run gap, objects []logstore.ObjectInfo) {
		if len(objects) == 0 {
			return
		}
		sample := LogStatus{FirstPosition: objects[0].Position, OldestAt: objects[0].LastModified, EntryCount: len(objects)}
		for _, object := range objects {
			sample.Bytes += object.Size
		}
		if len(objects) == pageLength {
			sample.EntryCount = int(run.last - run.first + 1)
			sample.Bytes = sample.Bytes * int64(sample.EntryCount) / pageLength
		}
		samples[index] = sample
	})
	status.Recovery.OmittedLogStores = b.LogStore.ListOmittedURLs()
	for _, sample := range samples {
		if status.Log.FirstPosition == 0 {
			status.Log.FirstPosition, status.Log.OldestAt = sample.FirstPosition, sample.OldestAt
		}
		status.Log.EntryCount, status.Log.Bytes = status.Log.EntryCount+sample.EntryCount, status.Log.Bytes+sample.Bytes
	}
	lastMissing := cmp.Or(status.Log.FirstPosition, end) - 1
	if err != nil || start.Time.IsZero() || lastMissing <= start.Position {
		return err
	}
	// A truncation may have overtaken the listing.
	isRetired, err := b.IsRetired(ctx, start.Position+1)
	if !isRetired {
		status.Recovery.MissingThrough = lastMissing
	}
	return err
}

// findWindowProblems returns the objects that only earlier states need, and that listings lack.
func (b *Bucket) findWindowProblems(ctx context.Context, inventory checkpoint.Inventory) (problems []Problem, err error) {
	damages, err := b.Repository.CheckRetained(ctx, inventory)
	if err != nil {
		return nil, err
	}
	for _, id := range slices.Sorted(maps.Keys(damages)) {
		problems = append(problems, newRetainedProblem(id, damages[id]))
	}
	gaps, err := b.findWindowGaps(ctx, getListedStart(inventory.Verified))
	for _, missing := range gaps {
		problems = append(problems, Problem{Key: logformat.FormatName(missing.first), Position: missing.first, Description: missing.describe(), IsSuperseded: true})
	}
	return problems, err
}

// findWindowGaps returns the gaps below position end, all of which a checkpoint shows as committed.
func (b *Bucket) findWindowGaps(ctx context.Context, end uint64) (gaps []gap, err error) {
	first, err := b.FindFirstPosition(ctx)
	if err != nil {
		return nil, err
	}
	b.Store.Logger.Info("listing the log of the recovery window", "entry_count", end-min(first, end))
	gapsByRun := make([][]gap, countRuns(first, end, pageLength))
	if err := b.listRuns(ctx, first, end, pageLength, func(index int, run gap, objects []logstore.ObjectInfo) {
		gapsByRun[index] = listGaps(objects, run.first, run.last)
	}); err != nil {
		return nil, err
	}
	// No replay needs an entry up to the window's start, which may have advanced meanwhile.
	start, err := b.FindWindowStart(ctx)
	if start.Time.IsZero() {
		return nil, err
	}
	for _, missing := range slices.Concat(gapsByRun...) {
		if missing.first = max(missing.first, start.Position+1); len(gaps) > 0 && gaps[len(gaps)-1].last+1 == missing.first {
			gaps[len(gaps)-1].last = missing.last
		} else if missing.first <= missing.last {
			gaps = append(gaps, missing)
		}
	}
	return gaps, err
}

// verifyWindowEntries decodes the newest entries that only earlier states need.
func (v *verifier) verifyWindowEntries(ctx context.Context) error {
	start, err := v.FindWindowStart(ctx)
	last := findRestorePoints(v.Checkpoints).fallback.Position
	if err != nil || start.Time.IsZero() || last <= start.Position {
		return err
	}
	damages := make([]error, min(last-start.Position, cmp.Or(v.WindowReadCount, maxWindowReadCount)))
	v.UnreadEntryCount = last - start.Position - uint64(len(damages))
	err = scheduler.ForEach(ctx, v.Store.Scheduler, len(damages), readConcurrency, func(ctx context.Context, index int) error {
		position := last - uint64(index)
		_, damage, err := v.readEntry(ctx, position)
		if errors.Is(err, errCollected) {
			return nil // findWindowGaps reports the missing entries.
		} else if damage == nil {
			return err
		}
		isRetired, err := v.IsRetired(ctx, position)
		if !isRetired {
			damages[index] = damage
		}
		return err
	})
	for index, damage := range damages {
		if position := last - uint64(index); damage != nil {
			v.Problems = append(v.Problems, Problem{Key: logformat.FormatName(position), Position: position, Description: "cannot be decoded: " + damage.Error(), IsSuperseded: true})
		}
	}
	return err
}

func newRetainedProblem(id uint64, damage error) Problem {
	return Problem{Key: checkpoint.FormatRetainedKey(id), Description: "cannot be restored: " + damage.Error(), IsSuperseded: true}
}

// fileSet holds files, which checkpoints share.
type fileSet map[fileID]bool

type fileID struct {
	ownerID uint64
	name    string
}

func (s fileSet) hasFile(file checkpoint.File) bool { return s[fileID{file.OwnerID, file.Name}] }

func (s fileSet) addFiles(files []checkpoint.File) {
	for _, file := range files {
		s[fileID{file.OwnerID, file.Name}] = true
	}
}

// verifyRetainedChunks reads the files of the newest retained checkpoints that no intact verified one has.
func (v *verifier) verifyRetainedChunks(ctx context.Context) error {
	var readBytes int64
	for index, id := range v.inventory.RetainedIDs {
		if readBytes >= maxWindowReadBytes {
			v.UnreadCheckpointCount = len(v.inventory.RetainedIDs) - index
			break
		}
		if slices.ContainsFunc(v.Problems, func(problem Problem) bool { return problem.Key == checkpoint.FormatRetainedKey(id) }) {
			continue
		}
		manifest, damage := v.Repository.ReadRetainedManifest(ctx, id)
		if damage == nil {
			manifest.Files = slices.DeleteFunc(manifest.Files, v.intactFiles.hasFile)
			readBytes += manifest.GetSize()
			damage = v.Repository.Verify(ctx, manifest, new(atomic.Int64))
		}
		if damage == nil {
			v.intactFiles.addFiles(manifest.Files)
			continue
		} else if !errors.Is(damage, checkpoint.ErrDamaged) && !errors.Is(damage, retry.ErrUnreadable) {
			return damage
		}
		// A checkpoint that was released meanwhile has missing objects too.
		if ids, err := v.Repository.ListRetained(ctx); err != nil {
			return err
		} else if slices.Contains(ids, id) {
			v.Problems = append(v.Problems, newRetainedProblem(id, damage))
		}
	}
	return nil
}
