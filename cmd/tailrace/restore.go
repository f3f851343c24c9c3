package main

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"

	"github.com/spf13/cobra"

	"github.com/nilvane/tailrace/internal/backup"
)

func newRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore FILE",
		Short: "Create a cluster under an empty prefix from a backup",
		Long: "Create a cluster under an empty prefix from a file that `etcdctl snapshot save` got from Tailrace.\n" +
			"Its revision is above all that the old cluster issued, and older history counts as compacted.\n" +
			"Settings whose flags are omitted are those of the backup.",
		Args: cobra.ExactArgs(1),
	}
	loader := addLoadFlags(command, false)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		file, err := os.Open(arguments[0])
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
			loader.options.BumpsRevision = true
			return loader.loadContents(ctx, source)
		})
	}
	return command
}
