// Command tailrace runs and operates a Tailrace cluster.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "tailrace",
		Short: "A key-value store with the etcd v3 API whose state lives in object storage",
		Long: "Tailrace is a key-value store with the etcd v3 API whose state lives in object storage.\n\n" +
			"Every flag has an environment variable: --data-dir is TAILRACE_DATA_DIR.",
		Version:           formatVersion(),
		SilenceUsage:      true,
		SilenceErrors:     true,
		PersistentPreRunE: func(command *cobra.Command, _ []string) error { return configureCommand(command) },
	}
	root.SetVersionTemplate("{{.Version}}\n")
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return fmt.Errorf("%w (see `%s --help`)", err, command.CommandPath())
	})
	addLogFlags(root.PersistentFlags())
	root.AddCommand(
		newDevCommand(), newInitCommand(), newServeCommand(), newProxyCommand(), newStatusCommand(), newVerifyCommand(), newSettingsCommand(), newLogCommand(),
		newRestoreCommand(), newImportCommand(), newBenchCommand(), newStoreCommand(), newVersionCommand(),
	)
	return root
}

func main() {
	// The first signal cancels the command's context; the second ends the process.
	ctx, restoreSignals := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, restoreSignals)
	if err := newRootCommand().ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "tailrace:", err)
		os.Exit(1)
	}
}
