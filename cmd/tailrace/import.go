package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/nilvane/tailrace/internal/ops/etcdsnapshot"
	"github.com/nilvane/tailrace/internal/ops/migrate"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/command"
)

type importer struct {
	*loader
	connection         *clientFlags
	ignoresLaterWrites *bool
}

func newImportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "import [SNAPSHOT]",
		Short: "Create a cluster under an empty prefix from etcd's data",
		Long: "Create a cluster under an empty prefix with the keys, revisions, leases, users and roles of etcd.\n" +
			"The source is the running etcd at --endpoints, or a file from `etcdctl snapshot save`,\n" +
			"which needs --no-later-writes or --ignore-later-writes.",
		Args: cobra.MaximumNArgs(1),
	}
	i := importer{
		loader:     addLoadFlags(command, true),
		connection: addClientFlags(command.Flags(), nil, "client `URLs` of a running etcd"),
		ignoresLaterWrites: command.Flags().Bool("ignore-later-writes", false,
			"accept that etcd has writes after the snapshot: lose them, and start above their revisions"),
	}
	follows := command.Flags().Bool("follow", false, "keep up with the running etcd at --endpoints, with its history, until SIGUSR1 requests the cut-over")
	isFinal := command.Flags().Bool("no-later-writes", false, "confirm that etcd accepted no write after the file was saved, and continue at its revision")
	var fileOptions etcdsnapshot.Options
	command.Flags().BoolVar(&fileOptions.SkipsHashCheck, "skip-hash-check", false, "accept a file without a checksum, such as the db file of a stopped etcd member")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		i.options.BumpsRevision = *i.ignoresLaterWrites
		switch hasFile := len(arguments) > 0; {
		case hasFile == (len(i.connection.config.Endpoints) > 0):
			return errors.New("give either a snapshot file or --endpoints")
		case *follows && (hasFile || *i.ignoresLaterWrites):
			return errors.New("--follow needs --endpoints, and excludes --ignore-later-writes")
		case i.options.StartRevision != 0 && !*i.ignoresLaterWrites:
			return errors.New("--start-revision needs --ignore-later-writes")
		case fileOptions.SkipsHashCheck && !hasFile:
			return errors.New("--skip-hash-check needs a file")
		case *isFinal && !hasFile:
			return errors.New("--no-later-writes needs a file")
		case hasFile && *isFinal == *i.ignoresLaterWrites:
			return errors.New("a file does not show whether etcd accepted writes after it was saved: " +
				"give either --no-later-writes if it accepted none, or --ignore-later-writes, which loses them and issues none of their revisions again")
		case hasFile:
			slog.Info("a file has only the keys of etcd's v3 API, and none of the v2 API")
			return i.run(func(ctx context.Context) error { return useSnapshot(ctx, arguments[0], fileOptions, i.loadContents) })
		case *follows:
			return i.followRunningEtcd()
		}
		return i.run(i.importRunningEtcd)
	}
	return command
}

func useSnapshot(ctx context.Context, path string, options etcdsnapshot.Options, use func(context.Context, state.Contents) error) error {
	slog.Info("verifying and indexing the snapshot")
	snapshot, err := etcdsnapshot.Open(path, options)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	defer snapshot.Close()
	return use(ctx, snapshot)
}

func (i importer) importRunningEtcd(ctx context.Context) error {
	etcd, err := i.connection.connectEtcd(ctx)
	if err != nil {
		return err
	}
	defer etcd.Client.Close()
	i.connection.reportV2Keys(ctx)
	path := filepath.Join(i.options.Directory, "etcd.db")
	if err := etcd.SaveSnapshot(ctx, path); err != nil {
		return err
	}
	return useSnapshot(ctx, path, etcdsnapshot.Options{}, func(ctx context.Context, snapshot state.Contents) error {
		summary := snapshot.GetSummary()
		i.options.Verify = func(ctx context.Context, loaded state.Contents) error {
			if err := etcd.CompareKeys(ctx, loaded, summary.Revision); err != nil || *i.ignoresLaterWrites {
				return err
			}
			return i.options.CheckSource(ctx) // A failure here still leaves the prefix empty.
		}
		if !*i.ignoresLaterWrites {
			if err := etcd.CheckUnchanged(ctx, summary); err != nil {
				return err
			}
			i.options.CheckSource = func(ctx context.Context) error {
				if err := etcd.CheckUnreportedAuth(ctx, summary.Auth, i.options.Directory); err != nil {
					return fmt.Errorf("confirm that etcd has not changed: %w", err)
				}
				return etcd.CheckUnchanged(ctx, summary)
			}
		}
		return i.loadContents(ctx, snapshot)
	})
}

func (i importer) followRunningEtcd() error {
	cutOverRequests := make(chan os.Signal, 1)
	signal.Notify(cutOverRequests, syscall.SIGUSR1)
	i.connection.hasNoCallTimeout = true
	return i.run(func(ctx context.Context) error {
		etcd, err := i.connection.connectEtcd(ctx)
		if err != nil {
			return err
		}
		defer etcd.Client.Close()
		i.connection.reportV2Keys(ctx)
		if err := i.selectSettings(command.DefaultSettings()); err != nil {
			return err
		}
		summary, revision, err := migrate.Follow(ctx, migrate.FollowOptions{
			Options: i.options, Source: etcd, CutOverRequests: cutOverRequests,
			OnCaughtUp: func() {
				fmt.Fprintf(i.command.OutOrStdout(), "Caught up with etcd. To cut over, stop its writers and run: kill -USR1 %d\n", os.Getpid())
			},
		})
		if err != nil {
			return err
		}
		return i.printSummary(summary, revision)
	})
}
