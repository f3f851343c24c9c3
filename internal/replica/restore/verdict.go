package restore

import (
	"context"

	"github.com/nilvane/tailrace/internal/objectstore/retry"
	"github.com/nilvane/tailrace/internal/replica/audit"
	"github.com/nilvane/tailrace/internal/replica/datadir"
)

// classifyClosedState is markTruncatedState for a state that is damaged, or that was closed for the operator.
func (d *Database) classifyClosedState(ctx context.Context) error {
	result := d.config.Directory.GetVerdict(datadir.StateName)
	position := d.truncatedPosition
	// A state beside a replaced one has never served.
	if position == 0 && result == datadir.Confirmed && !d.config.Directory.Contains(datadir.ReplacedName) {
		position = d.config.Applied.GetLastPosition()
	}
	if position == 0 || result == datadir.Diverged || !d.config.Directory.Contains(datadir.StateName) {
		return nil
	}
	if isTruncated, err := d.config.LogStore.IsRetired(ctx, position); retry.IgnoreUnreadable(err) != nil || err == nil && !isTruncated {
		return err
	}
	return d.markTruncatedState(ctx, position)
}

// markTruncatedState records the verdict on the state, which is at position and behind the truncation.
func (d *Database) markTruncatedState(ctx context.Context, position uint64) error {
	result, err := d.config.Auditor.ClassifyTruncatedState(ctx, position)
	switch {
	case err != nil:
		return err
	case result == datadir.Diverged && position == 0:
		d.config.Logger.Error("the truncated log had other entries than this member applied, so the bucket may have lost acknowledged writes; the database is empty")
		return nil
	case result == datadir.Diverged:
		d.config.Logger.Error("the truncated log had other entries than this member applied, so the bucket may have lost acknowledged writes; the database is kept after the restore",
			"position", position, "directory", d.config.Directory.GetPath(string(result)))
	case result == datadir.Unconfirmed:
		d.config.Logger.Warn("no checksum of the truncated log confirms the database, so it is kept even on a full disk (delete it unless the bucket was rolled back)",
			"position", position, "directory", d.config.Directory.GetPath(datadir.StateName), "directory_after_restore", d.config.Directory.GetPath(string(result)))
	}
	d.truncatedPosition = position
	d.config.Directory.MarkState(result)
	if result == datadir.Diverged {
		d.Close() // Any checkpoint may replace it, even a lower one.
	}
	return nil
}

// discardForeignState has the open state restored, and kept as a diverged one, if it may be from another history.
func (d *Database) discardForeignState(ctx context.Context) error {
	if d.machine == nil || d.machine.Position() == 0 {
		return nil
	}
	if isForeign, err := d.config.Auditor.IsForeignState(ctx, d.machine); err != nil || !isForeign {
		return err
	}
	d.config.Logger.Warn("restoring, because the log does not confirm the local state, which may be from a copy of this prefix", "position", d.machine.Position())
	err := d.config.Directory.RequireRestoreFrom(audit.GetReplayBaseID(d.machine.Catalog()))
	d.Close()
	d.origin.WasRestoreForced = true
	return err
}
