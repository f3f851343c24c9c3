package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/nilvane/tailrace/internal/base/commandline"
	"github.com/nilvane/tailrace/internal/ops/migrate"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/backup"
)

func newExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export",
		Short: "Copy the keys and leases of a cluster into an empty etcd",
		Long: "Copy the keys and leases of a cluster into an empty etcd, and verify them there.\n" +
			"Stop the cluster's writers first. Revisions, history, users and roles are not kept.",
		Args: cobra.NoArgs,
	}
	flags := command.Flags()
	sourceFlags := addClientFlags(flags, []string{"127.0.0.1:2379"}, "client `URLs` of the cluster")
	destinationFlags := addPrefixedClientFlags(flags, "to-", nil, "client `URLs` of the empty etcd (required)")
	destinationFlags.config.DialOptions = append(destinationFlags.config.DialOptions, migrate.WithoutStreamLogins())
	cobra.CheckErr(command.MarkFlagRequired("to-endpoints"))
	workDirectory := addWorkDirectoryFlag(command)
	ignoresLaterWrites := flags.Bool("ignore-later-writes", false, "accept that the cluster has writes after the copy, which etcd will lack")

	commandline.RefuseVariables(command.Flags(), "ignore-later-writes")
	command.RunE = func(command *cobra.Command, _ []string) error {
		ctx, startTime := command.Context(), time.Now()
		source, err := sourceFlags.connectEtcd(ctx)
		if err != nil {
			return err
		}
		defer source.Client.Close()
		destination, err := destinationFlags.connectEtcd(ctx)
		if err != nil {
			return err
		}
		defer destination.Client.Close()
		if err := destination.CheckEmpty(ctx); err != nil {
			return fmt.Errorf("--to-endpoints: %w", err)
		}
		return useBackup(ctx, source, *workDirectory, func(contents state.Contents) error {
			summary := contents.GetSummary()
			checkRevision := func() error {
				if *ignoresLaterWrites {
					return nil
				}
				return source.CheckUnchanged(ctx, state.Summary{Revision: summary.Revision, LeaseTTLs: summary.LeaseTTLs})
			}
			if err := checkRevision(); err != nil {
				return err
			}
			if err := destination.WriteContents(ctx, contents, *workDirectory, checkRevision); err != nil {
				return fmt.Errorf("%w\nThe destination is incomplete: delete its keys before another export", err)
			}
			userCount, roleCount := summary.Auth.CountAccounts()
			_, err := fmt.Fprintf(command.OutOrStdout(), "Exported and compared %d keys and %d leases of revision %d in %v\n"+
				"Not kept: revisions and versions (restart every client), history, %d users, %d roles, settings and request IDs\n",
				summary.KeyCount, len(summary.LeaseTTLs), summary.Revision, time.Since(startTime).Round(time.Millisecond), userCount, roleCount)
			return err
		})
	}
	return command
}

// useBackup downloads a backup, which has the keys and leases of one instant, and passes it to use.
func useBackup(ctx context.Context, source migrate.Etcd, workDirectory string, use func(state.Contents) error) error {
	directory, err := os.MkdirTemp(workDirectory, "tailrace-export-")
	if err != nil {
		return fmt.Errorf("--work-dir: %w", err)
	}
	defer os.RemoveAll(directory)
	path := filepath.Join(directory, "backup")
	if err := source.SaveSnapshot(ctx, path); err != nil {
		return err
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if !backup.HasMagic(file) {
		return errors.New("--endpoints is not a Tailrace cluster (the destination belongs in --to-endpoints)")
	}
	slog.Info("verifying the backup", "bytes", info.Size())
	contents, err := backup.Open(io.NewSectionReader(file, 0, info.Size()))
	if err != nil {
		return err
	}
	return use(contents)
}
