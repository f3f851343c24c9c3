// Package restore chooses and opens a member's state. Open chooses between the local database
// and the checkpoints, Database replaces one with the other, and a CheckpointSource transfers the files.
package restore

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/log/logstore"
	"github.com/nilvane/tailrace/internal/replica/audit"
	"github.com/nilvane/tailrace/internal/replica/datadir"
	"github.com/nilvane/tailrace/internal/replica/registry"
	"github.com/nilvane/tailrace/internal/state"
)

const progressLogPeriod = 5 * time.Second

// ErrRequired reports that the state must be closed and opened again,
// which replaces it with a checkpoint unless the cause is an mvcc.IsShortage.
var ErrRequired = errors.New("state must be restored")

var errSuperseded = errors.New("the log above the checkpoint is truncated")

// Config configures NewDatabase.
type Config struct {
	Scheduler scheduler.Scheduler
	Logger    *slog.Logger
	Identity  cluster.Identity
	// State is completed with ClusterID, Directory, InitialSettings, Logger and OnFailure.
	State     state.Options
	LogStore  *logstore.Store
	Source    CheckpointSource
	Directory *datadir.Directory
	Applied   *datadir.AppliedEntries
	Auditor   *audit.Auditor
	// UpdateProgress changes this member's record.
	UpdateProgress func(update func(*registry.Progress))
}

// checkLogContinues returns errSuperseded if the log above position is truncated.
func checkLogContinues(ctx context.Context, store *logstore.Store, position uint64) error {
	isTruncated, err := store.IsRetired(ctx, position+1)
	if isTruncated {
		return errSuperseded
	}
	return err
}
