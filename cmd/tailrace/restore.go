package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/nilvane/tailrace/internal/replica/datadir"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/backup"
)

// sourceCacheSize suffices for a database that is only scanned.
const sourceCacheSize = 64 << 20

func newRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore [FILE]",
		Short: "Create a cluster under an empty prefix from a bucket, a backup or a member's data directory",
		Long: "Create a cluster under an empty prefix from the bucket at --from, from a file that `etcdctl snapshot save` got from Tailrace,\n" +
			"or from --from-data-dir. The source is only read, and its cluster may be running.\n" +
			"Its revision is above all that the old cluster issued, and older history counts as compacted.\n" +
			"Settings whose flags are omitted are those of the source, except that the feature version is the newest.",
		Args: cobra.MaximumNArgs(1),
	}
	loader := addLoadFlags(command, false)
	loader.options.BumpsRevision = true
	dataDirectory := command.Flags().String("from-data-dir", "", "data `directory` of a stopped member to restore instead of a file; its database is only read")
	bucket := addBucketSourceFlags(command.Flags())
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		hasBucket := bucket.store.url != ""
		switch {
		case hasBucket && len(arguments) == 0 && *dataDirectory == "":
			return loader.run(func(ctx context.Context) error { return restoreBucket(ctx, loader, bucket) })
		case hasBucket || (len(arguments) == 0) == (*dataDirectory == ""):
			return errors.New("give either a backup file, --from or --from-data-dir")
		case bucket.point.isSet() || bucket.acceptsGap:
			return errors.New("--at, --revision and --accept-gap need --from")
		case len(arguments) == 0:
			return restoreDataDirectory(loader, *dataDirectory)
		}
		return restoreBackup(loader, arguments[0])
	}
	return command
}

func restoreBackup(loader *loader, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	return loader.run(func(ctx context.Context) error {
		slog.Info("verifying the backup", "bytes", info.Size())
		source, err := backup.Open(io.NewSectionReader(file, 0, info.Size()))
		if err != nil {
			return fmt.Errorf("%s: %w", file.Name(), err)
		}
		return loader.loadContents(ctx, source)
	})
}

func restoreDataDirectory(loader *loader, path string) error {
	stopped, err := datadir.OpenStoppedState(state.Options{Directory: path, FS: sourceFS{vfs.Default}, CacheSize: sourceCacheSize, Logger: slog.Default()})
	if err != nil {
		return fmt.Errorf("--from-data-dir: %w", err)
	}
	defer stopped.Close()
	source, err := stopped.Export(auth.Identity{User: auth.RootName})
	if err != nil {
		return fmt.Errorf("--from-data-dir: %w", err)
	}
	defer source.Close()
	slog.Info("reading the member's database", "position", stopped.Position(), "revision", stopped.Revision())
	return loader.run(func(ctx context.Context) error { return loader.loadContents(ctx, source) })
}
