package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"syscall"

	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/replica/checkpoint"
	"github.com/nilvane/tailrace/internal/replica/datadir"
	"github.com/nilvane/tailrace/internal/replica/registry"
)

func isDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// deleteReplaceableStates is for a disk without room for two databases.
func (d *Database) deleteReplaceableStates(ctx context.Context, manifest checkpoint.Manifest) error {
	if path, isFound := d.config.Directory.FindProtectedDatabase(); isFound {
		if d.config.Directory.GetVerdict(datadir.StateName) != datadir.Confirmed {
			d.Close() // The operator may move it.
		}
		return fmt.Errorf("the disk has no room for checkpoint %d beside %s, which the log does not confirm and which may be the only copy of acknowledged writes "+
			"(enlarge the disk until more than %d MiB are free, move that directory to another disk, or delete it if the bucket was not rolled back)",
			manifest.ID, path, manifest.GetSize()>>20+1)
	}
	if err := d.verifyReplacement(ctx, manifest); err != nil {
		return err
	}
	d.Close()
	return d.config.Directory.DeleteStates()
}

// verifyReplacement precedes the deletion of a database in favour of a checkpoint. It reads
// all of the checkpoint, and lists the log from there to the last applied entry.
func (d *Database) verifyReplacement(ctx context.Context, manifest checkpoint.Manifest) error {
	d.config.Logger.Warn("the disk has no room for a second database; verifying the checkpoint before the local state is deleted", "checkpoint_id", manifest.ID)
	if err := d.config.Source.VerifyContent(ctx, manifest); err != nil {
		return err
	}
	missingPosition, err := d.config.Auditor.FindMissingPosition(ctx, manifest.Position, d.config.Applied.GetLastPosition())
	if err := cmp.Or(err, checkLogContinues(ctx, d.config.LogStore, manifest.Position)); err != nil {
		return err
	}
	if missingPosition != 0 {
		d.config.UpdateProgress(func(progress *registry.Progress) { progress.DamagedPosition = missingPosition })
		return fmt.Errorf("keeping the local state, because %s above checkpoint %d is missing", logformat.FormatName(missingPosition), manifest.ID)
	}
	return nil
}

// FreeReplacedState deletes a confirmed replaced database if cause is a full disk, which it could
// keep full for ever, and if the log reaches the last applied entry.
func (d *Database) FreeReplacedState(ctx context.Context, cause error) {
	d.reportKeptDatabases(cause)
	if !isDiskFull(cause) || !d.config.Directory.Contains(datadir.ReplacedName) || d.config.Directory.GetVerdict(datadir.ReplacedName) != datadir.Confirmed {
		return
	}
	missingPosition, err := d.config.Auditor.FindUnrestorablePosition(ctx)
	if err == nil && missingPosition == 0 {
		err = d.config.Directory.ReleaseReplaced()
	}
	if err != nil {
		d.config.Logger.Warn("cannot free the space of an earlier database", "error", err)
	}
}

// reportKeptDatabases tells the operator what to remove if cause is a full disk.
func (d *Database) reportKeptDatabases(cause error) {
	if !isDiskFull(cause) {
		return
	}
	if advice := datadir.DescribeKeptDatabases(d.config.Directory.FS(), d.config.Directory.Path()); advice != "" {
		d.config.Logger.Error("the disk is full, and holds an earlier database", "advice", advice)
	}
}
