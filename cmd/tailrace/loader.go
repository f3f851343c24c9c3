package main

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/backends"
	"github.com/nilvane/tailrace/internal/ops/migrate"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/command"
)

// loader holds what `restore` and `import` share.
type loader struct {
	command       *cobra.Command
	store         *storeFlags
	settings      *settingsFlags
	durability    *cluster.DurabilityPolicy
	segmentSize   *uint64
	logStoreURLs  *[]string
	workDirectory *string

	options   migrate.Options
	location  objectstore.Location
	startedAt time.Time
}

func addLoadFlags(command *cobra.Command, showsDefaultSettings bool) *loader {
	l := &loader{
		command: command, store: addStoreFlags(command), settings: addSettingsFlags(command.Flags(), showsDefaultSettings),
		durability:    addDurabilityFlag(command),
		segmentSize:   addSegmentSizeFlag(command),
		logStoreURLs:  addLogStoreFlag(command),
		workDirectory: addWorkDirectoryFlag(command),
	}
	command.Flags().Int64Var(&l.options.StartRevision, "start-revision", 0, "first `revision`, which must be above all that clients have seen; import needs --ignore-later-writes (default: by the clock)")
	return l
}

// addWorkDirectoryFlag also turns a closed output pipe into an error, because SIGPIPE would leave the temporary files.
func addWorkDirectoryFlag(command *cobra.Command) *string {
	command.PreRun = func(*cobra.Command, []string) { signal.Ignore(syscall.SIGPIPE) }
	return command.Flags().String("work-dir", ".", "`directory` for temporary files, which are as large as the data")
}

// run checks the flags and the prefix, and then calls load with a temporary
// directory in l.options.
func (l *loader) run(load func(ctx context.Context) error) (err error) {
	ctx := l.command.Context()
	l.startedAt, l.options.Logger = time.Now(), slog.Default()
	if _, err := l.settings.buildUpdate(); err != nil {
		return err
	}
	if l.options.Identity, err = cluster.NewIdentity(*l.segmentSize); err != nil {
		return err
	}
	store, err := l.store.openStore(ctx)
	if err != nil {
		return err
	}
	l.options.Store, l.location = store, store.Location()
	if err := cluster.CheckVacant(ctx, store); err != nil {
		return fmt.Errorf("%s: %w", l.location, err)
	}
	if err := cluster.CheckStore(ctx, store, *l.durability, slog.Default()); err != nil {
		return err
	}
	if l.options.LogStores, err = backends.OpenLogStores(ctx, *l.logStoreURLs, l.store.options); err != nil {
		return err
	}
	for _, logStore := range l.options.LogStores {
		if err := cluster.CheckVacant(ctx, logStore); err != nil {
			return fmt.Errorf("log store %s: %w", logStore.Location(), err)
		}
	}
	if err := cluster.CheckLogStores(ctx, store, l.options.LogStores, *l.durability, slog.Default()); err != nil {
		return err
	}
	if l.options.Directory, err = os.MkdirTemp(*l.workDirectory, "tailrace-load-"); err != nil {
		return fmt.Errorf("--work-dir: %w", err)
	}
	defer os.RemoveAll(l.options.Directory)
	return load(ctx)
}

// loadContents creates the cluster and prints what it holds.
func (l *loader) loadContents(ctx context.Context, source state.Contents) error {
	summary := source.GetSummary()
	if err := l.selectSettings(summary.Settings); err != nil {
		return err
	}
	revision, err := migrate.Load(ctx, l.options, source)
	if err != nil {
		return err
	}
	return l.printSummary(summary, revision)
}

// selectSettings gives the new cluster the source's settings at the newest feature version, as changed by the flags.
func (l *loader) selectSettings(sourceSettings command.Settings) error {
	update, err := l.settings.buildUpdate()
	if err != nil {
		return err
	}
	settings := sourceSettings
	settings.FeatureVersion = command.FeatureVersion
	l.options.Identity.InitialSettings = update.ApplyTo(settings)
	return command.ValidateSettings(l.options.Identity.InitialSettings)
}

func (l *loader) printSummary(summary state.Summary, revision int64) error {
	userCount, roleCount := summary.Auth.CountAccounts()
	_, err := fmt.Fprintf(l.command.OutOrStdout(),
		"Loaded and compared %d keys, %d leases, %d users and %d roles of revision %d in %v (authentication enabled: %t)\n"+
			"Initialised cluster %x at %s with revision %d\n",
		summary.KeyCount, len(summary.LeaseTTLs), userCount, roleCount, summary.Revision, time.Since(l.startedAt).Round(time.Millisecond),
		summary.Auth.IsEnabled(), l.options.Identity.ClusterID, l.location, revision)
	return err
}
