package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/nilvane/tailrace/internal/ops/inspect"
)

func newLogCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "log",
		Short: "Decode log entries, for debugging",
		Long: "Decode log entries, for debugging. They hold what was proposed: members may have refused a\n" +
			"command when they applied it, and they skip a batch that has expired or occurs again.",
		Args: cobra.NoArgs,
	}
	flags, output := addStoreFlags(command), addOutputFlag(command.Flags())
	var query inspect.LogQuery
	command.Flags().Uint64Var(&query.From, "from", 0, "first `position` (default: the last --count entries)")
	command.Flags().IntVar(&query.Count, "count", 20, "`number` of entries")
	command.Flags().BoolVar(&query.ShowsValues, "show-values", false, "print values, which may be secret, instead of their sizes")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if query.Count < 1 {
			return fmt.Errorf("--count must be positive, not %d", query.Count)
		}
		bucket, err := flags.openBucket(command.Context())
		if err != nil {
			return err
		}
		return bucket.ScanLog(command.Context(), query, func(entry inspect.Entry) error {
			return output.write(command.OutOrStdout(), entry, entry.WriteText)
		})
	}
	return command
}
