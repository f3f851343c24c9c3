package inspect

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/nilvane/tailrace/internal/base/commandline"
	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/log/logstore"
	"github.com/nilvane/tailrace/internal/log/logstore/mirror"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
	"github.com/nilvane/tailrace/internal/replica"
	"github.com/nilvane/tailrace/internal/replica/audit"
	"github.com/nilvane/tailrace/internal/replica/checkpoint"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/catalog"
)

const (
	readConcurrency = 32
	replayCacheSize = 256 << 20
)

// Verification is the result of Bucket.Verify.
type Verification struct {
	ClusterID string `json:"cluster_id"`
	// IsWhole is set if every problem is superseded.
	IsWhole bool `json:"whole"`
	// Position and Revision are as far as a member with an empty disk gets. Both are 0 if it cannot start.
	Position uint64 `json:"position"`
	Revision int64  `json:"revision"`
	// EntryCount entries were read, and every chunk of Checkpoints.
	EntryCount  int                      `json:"entries"`
	Checkpoints []checkpoint.Description `json:"checkpoints"`
	Problems    []Problem                `json:"problems"`
	// UnreadEntryCount entries at the start of the recovery window were only listed.
	UnreadEntryCount uint64 `json:"unread_entries,omitzero"`
	// UnreadCheckpointCount retained checkpoints were only listed too.
	UnreadCheckpointCount int `json:"unread_checkpoints,omitzero"`
	// MissingCopies are whole, but only in one log store of a mirror.
	MissingCopies []mirror.MissingCopies `json:"missing_copies,omitempty"`
	// Move is nil unless the cluster has moved away, or is about to.
	Move *MoveStatus `json:"move,omitempty"`
}

// verifier is one attempt to verify a bucket.
type verifier struct {
	*Bucket
	Verification
	// cacheDirectory keeps the files that earlier attempts have downloaded.
	directory, cacheDirectory string
	inventory                 checkpoint.Inventory
	// machine is restored from the newest usable checkpoint, or empty.
	machine     *state.Machine
	intactFiles fileSet
	logWindow   *retry.Window
}

// Verify reads every checkpoint and the log that a restore may need. To find the
// revision, it restores the newest usable checkpoint to directory and replays the log.
// The rest of the recovery window is checked by listings, and by reading its newest entries and checkpoints. Members may run meanwhile.
func (b *Bucket) Verify(ctx context.Context, directory string) (Verification, error) {
	verification, err := repeatWhileCollected(func() (Verification, error) {
		v := &verifier{
			Bucket: b, directory: filepath.Join(directory, "state"), cacheDirectory: filepath.Join(directory, "files"),
			Verification: Verification{ClusterID: fmt.Sprintf("%x", b.Identity.ClusterID), Problems: []Problem{}, Move: b.describeMove()}, intactFiles: fileSet{},
			logWindow: retry.NewWindow(b.Store.Scheduler),
		}
		err := v.run(ctx)
		if v.machine != nil {
			err = errors.Join(err, v.machine.Close())
		}
		return v.Verification, err
	})
	return verification, errors.Join(err, os.RemoveAll(directory))
}

func (v *verifier) run(ctx context.Context) error {
	if err := v.verifyCheckpoints(ctx); err != nil {
		return err
	}
	records, err := v.ReadRecords(ctx)
	if err != nil {
		return err
	}
	objects, err := v.listLog(ctx, v.Checkpoints)
	if err != nil {
		return err
	}
	gaps, err := v.findGaps(ctx, v.Checkpoints, records, objects)
	if err != nil {
		return err
	}
	v.Problems = append(v.Problems, gaps...)
	if v.MissingCopies, err = v.findMissingCopies(ctx, v.Checkpoints, records, objects); err != nil {
		return err
	}
	if err := v.verifyEntries(ctx, objects); err != nil {
		return err
	}
	if err := v.replayLog(ctx, objects); err != nil {
		return err
	}
	if err := v.findUnlistedCheckpoints(ctx); err != nil {
		return err
	}
	// Truncation voids an attempt until the replay has ended, so the checks that the replay does not need follow it.
	stops, err := v.findStops(ctx)
	if err != nil {
		return err
	}
	windowProblems, err := v.findWindowProblems(ctx, v.inventory)
	if err != nil {
		return err
	}
	v.Problems = slices.Concat(v.Problems, stops, windowProblems)
	if v.LogLoss != nil {
		v.Problems = append(v.Problems, Problem{Key: logformat.FormatName(v.Position + 1), Description: "and any later entries cannot be read: " + v.LogLoss.Error()})
	}
	if err := v.verifyWindowEntries(ctx); err != nil {
		return err
	}
	if err := v.verifyRetainedChunks(ctx); err != nil {
		return err
	}
	slices.SortStableFunc(v.Problems, func(a, b Problem) int { return cmp.Compare(a.Key, b.Key) })
	v.IsWhole = !slices.ContainsFunc(v.Problems, func(problem Problem) bool { return !problem.IsSuperseded })
	return nil
}

// verifyCheckpoints sets Checkpoints and machine.
func (v *verifier) verifyCheckpoints(ctx context.Context) (err error) {
	if v.inventory, err = v.Repository.TakeInventory(ctx); err != nil {
		return err
	}
	v.Checkpoints = slices.Clone(v.inventory.Verified)
	usableCount := 0
	for index, described := range slices.Backward(v.Checkpoints) {
		v.Store.Logger.Info("reading a checkpoint", "checkpoint_id", described.ID, "total_bytes", described.Bytes)
		damage := v.verifyCheckpoint(ctx, described.ID)
		if v.Checkpoints[index].IsDamaged = damage != nil; damage == nil {
			usableCount++
			continue
		} else if !errors.Is(damage, checkpoint.ErrDamaged) {
			return damage
		}
		// A checkpoint that was dropped meanwhile has missing objects too.
		switch ids, err := v.Repository.ListVerified(ctx); {
		case err != nil:
			return err
		case slices.Contains(ids, described.ID):
			v.Problems = append(v.Problems, Problem{
				Key: checkpoint.FormatVerifiedKey(described.ID), Description: "cannot be restored: " + damage.Error(), IsSuperseded: usableCount >= 2,
			})
		case usableCount == 0:
			return errCollected
		default:
			v.Checkpoints = slices.Delete(v.Checkpoints, index, index+1)
		}
	}
	if v.machine == nil {
		err = v.restoreCheckpoint(ctx, checkpoint.Manifest{})
	}
	return err
}

// findUnlistedCheckpoints compares the listing of the verified checkpoints with the catalog of the replayed state.
func (v *verifier) findUnlistedCheckpoints(ctx context.Context) error {
	ids, err := v.Repository.ListVerified(ctx)
	current := v.machine.Catalog()
	if err != nil || len(ids) > 0 && ids[0] > current.GetNewest().ID {
		return err // The catalog is out of date.
	}
	for _, usable := range []catalog.Checkpoint{current.GetFallback(), current.GetNewest()} {
		// Members list a checkpoint shortly after its verification, and only then remove the listing of its parent.
		isListingDue := len(ids) > 0 && ids[0] > usable.ID || usable.ParentID != 0 && (len(ids) == 0 || slices.Min(ids) > usable.ParentID)
		if usable.ID != 0 && isListingDue && !slices.Contains(ids, usable.ID) {
			v.Problems = append(v.Problems, Problem{Key: checkpoint.FormatVerifiedKey(usable.ID), Description: "is missing, so no member can restore that checkpoint"})
		}
	}
	return nil
}

func (v *verifier) verifyCheckpoint(ctx context.Context, id uint64) error {
	manifest, err := v.Repository.ReadManifest(ctx, id)
	if err == nil {
		err = audit.CheckCheckpointEntry(ctx, v.LogStore, manifest)
	}
	switch contradiction, isContradiction := errors.AsType[*objectstore.ContradictionError](err); {
	case isContradiction:
		return fmt.Errorf("%w: it %s", checkpoint.ErrDamaged, contradiction.Evidence)
	case err != nil:
		return err
	case v.machine == nil:
		err = v.restoreCheckpoint(ctx, manifest)
	default:
		err = v.Repository.Verify(ctx, manifest, new(atomic.Int64))
	}
	if err == nil {
		v.intactFiles.addFiles(manifest.Files)
	}
	return err
}

func (v *verifier) restoreCheckpoint(ctx context.Context, manifest checkpoint.Manifest) error {
	if err := os.RemoveAll(v.directory); err != nil {
		return err
	}
	if err := v.DownloadCheckpoint(ctx, manifest, v.directory, v.cacheDirectory); err != nil {
		return err
	}
	machine, err := state.Open(state.Options{
		ClusterID: v.Identity.ClusterID, InitialSettings: v.Identity.InitialSettings, Directory: v.directory, CacheSize: replayCacheSize,
	})
	if err != nil {
		return manifest.ClassifyOpenError(err)
	}
	if err := manifest.CheckState(machine.Position(), machine.Hash()); err != nil {
		return errors.Join(err, machine.Close())
	}
	v.machine = machine
	return nil
}

// readEntry reads a listed entry. It returns errCollected, or damage for an object that cannot be decoded.
func (v *verifier) readEntry(ctx context.Context, position uint64) (entry logformat.Entry, damage, err error) {
	object, err := v.LogStore.ReadEntry(retry.WithWindow(ctx, v.logWindow, retry.UnknownObjectBytes), position)
	if object.Kind == logstore.KindVacant || object.Kind == logstore.KindTombstone {
		return entry, nil, errCollected
	}
	return object.Entry, object.Cause, err
}

// verifyEntries decodes the entries above the older checkpoint, and compares each
// checksum with those that later entries give for it.
func (v *verifier) verifyEntries(ctx context.Context, objects []logstore.ObjectInfo) error {
	points := findRestorePoints(v.Checkpoints)
	objects = slices.DeleteFunc(slices.Clone(objects), func(object logstore.ObjectInfo) bool {
		return object.Position <= points.fallback.Position || object.Size == 0
	})
	v.Store.Logger.Info("reading the log", "entry_count", len(objects))
	entries, damages := make([]logformat.Entry, len(objects)), make([]error, len(objects))
	err := scheduler.ForEach(ctx, v.Store.Scheduler, len(objects), readConcurrency, func(ctx context.Context, index int) (err error) {
		entry, damage, err := v.readEntry(ctx, objects[index].Position)
		if errors.Is(err, errCollected) && objects[index].Position <= points.newest.Position {
			return nil
		} else if err == nil && damage == nil {
			_, damage = replica.DecodeEntry(entry)
		}
		entries[index], damages[index] = logformat.Entry{Checksum: entry.Checksum, Predecessor: entry.Predecessor}, damage
		return err
	})
	if err != nil {
		return err
	}
	checksums := map[uint64]uint32{}
	for index, object := range objects {
		if damages[index] != nil {
			v.Problems = append(v.Problems, Problem{Key: logformat.FormatName(object.Position), Position: object.Position, Description: "cannot be decoded: " + damages[index].Error()})
			continue
		}
		predecessor := entries[index].Predecessor
		if actual := checksums[predecessor.Position]; actual != 0 && predecessor.Checksum != 0 && actual != predecessor.Checksum {
			delete(checksums, predecessor.Position)
			v.Problems = append(v.Problems, Problem{
				Key: logformat.FormatName(predecessor.Position), Position: predecessor.Position,
				Description: fmt.Sprintf("has checksum %08x, but %s follows an entry with checksum %08x", actual, logformat.FormatName(object.Position), predecessor.Checksum),
			})
		}
		checksums[object.Position] = entries[index].Checksum
	}
	v.EntryCount = len(objects)
	return nil
}

// replayLog applies the listed entries up to the first hole or problem, and sets Position and Revision.
func (v *verifier) replayLog(ctx context.Context, objects []logstore.ObjectInfo) error {
	first := v.machine.Position() + 1
	last := first - 1
	for _, object := range objects {
		if object.Position == last+1 && object.Size > 0 && !slices.ContainsFunc(v.Problems, func(problem Problem) bool { return problem.Position == last+1 }) {
			last++
		}
	}
	for position := first; position <= last; position += readConcurrency {
		entries := make([]state.Entry, min(last-position+1, readConcurrency))
		if err := scheduler.ForEach(ctx, v.Store.Scheduler, len(entries), len(entries), func(ctx context.Context, index int) error {
			entry, damage, err := v.readEntry(ctx, position+uint64(index))
			if err = cmp.Or(err, damage); err == nil {
				entries[index], err = replica.DecodeEntry(entry)
			}
			return err
		}); err != nil {
			return err
		}
		if _, err := v.machine.Apply(entries); err != nil {
			return fmt.Errorf("apply the log from position %d: %w", position, err)
		}
	}
	// Without a pin, the entries are the original ones only if they are still not retired.
	if last >= first {
		if isRetired, err := v.IsRetired(ctx, first); err != nil || isRetired {
			return cmp.Or(err, errCollected)
		}
	}
	if v.Position = v.machine.Position(); v.Position != 0 || len(v.Problems) == 0 {
		v.Revision = v.machine.Revision()
	}
	return nil
}

// WriteText prints the result for a terminal.
func (v Verification) WriteText(output io.Writer) error {
	var text strings.Builder
	fmt.Fprintf(&text, "Read %d checkpoints and %d log entries of cluster %s\n", len(v.Checkpoints), v.EntryCount, v.ClusterID)
	if v.UnreadEntryCount > 0 {
		fmt.Fprintf(&text, "The oldest %d entries of the recovery window were listed, but not read\n", v.UnreadEntryCount)
	}
	if v.UnreadCheckpointCount > 0 {
		fmt.Fprintf(&text, "The oldest %d checkpoints of the recovery window were listed, but not read\n", v.UnreadCheckpointCount)
	}
	for _, problem := range v.Problems {
		fmt.Fprintf(&text, "  %s\n", commandline.EscapeText(problem.String()))
	}
	for _, copies := range v.MissingCopies {
		fmt.Fprintf(&text, "Not mirrored: %s\n", commandline.EscapeText(copies.String()))
	}
	if v.Revision == 0 {
		text.WriteString("No revision can be restored from the bucket\n")
	} else {
		fmt.Fprintf(&text, "The data is whole up to revision %d (log position %d)\n", v.Revision, v.Position)
	}
	if v.Move != nil {
		fmt.Fprintf(&text, "Move: %s\n", v.Move)
	}
	_, err := io.WriteString(output, text.String())
	return err
}
