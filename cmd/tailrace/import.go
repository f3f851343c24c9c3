package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/nilvane/tailrace/internal/ops/etcdsnapshot"
	"github.com/nilvane/tailrace/internal/ops/migrate"
	"github.com/nilvane/tailrace/internal/state"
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
			"The source is a file from `etcdctl snapshot save`, or the running etcd at --endpoints.",
		Args: cobra.MaximumNArgs(1),
	}
	i := importer{
		loader:     addLoadFlags(command, true),
		connection: addClientFlags(command.Flags(), nil, "client `URLs` of a running etcd"),
		ignoresLaterWrites: command.Flags().Bool("ignore-later-writes", false,
			"accept that etcd has writes after the snapshot: lose them, and start above their revisions"),
	}
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		if (len(arguments) == 0) == (len(i.connection.config.Endpoints) == 0) {
			return errors.New("give either a snapshot file or --endpoints")
		}
		i.options.BumpsRevision = *i.ignoresLaterWrites
		if len(arguments) == 0 {
			return i.run(i.importRunningEtcd)
		}
		return i.run(func(ctx context.Context) error { return useSnapshot(ctx, arguments[0], i.loadContents) })
	}
	return command
}

func useSnapshot(ctx context.Context, path string, use func(context.Context, state.Contents) error) error {
	slog.Info("verifying and indexing the snapshot")
	snapshot, err := etcdsnapshot.Open(path)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	defer snapshot.Close()
	return use(ctx, snapshot)
}

func (i importer) importRunningEtcd(ctx context.Context) error {
	client, err := i.connection.connect(ctx)
	if err != nil {
		return err
	}
	defer client.Close()
	etcd, path := migrate.Etcd{Client: client, Logger: slog.Default()}, filepath.Join(i.options.Directory, "etcd.db")
	if err := etcd.SaveSnapshot(ctx, path); err != nil {
		return err
	}
	return useSnapshot(ctx, path, func(ctx context.Context, snapshot state.Contents) error {
		revision := snapshot.GetSummary().Revision
		checkRevision := func() error {
			if *i.ignoresLaterWrites {
				return nil
			}
			return etcd.CheckRevision(ctx, revision)
		}
		if err := checkRevision(); err != nil {
			return err
		}
		i.options.Verify = func(ctx context.Context, loaded state.Contents) error {
			if err := etcd.CompareKeys(ctx, loaded, revision); err != nil {
				return err
			}
			return checkRevision()
		}
		return i.loadContents(ctx, snapshot)
	})
}
