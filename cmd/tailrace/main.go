// Command tailrace runs and operates a Tailrace cluster.
package main

import (
	"github.com/spf13/cobra"

	"github.com/nilvane/tailrace/internal/base/commandline"
	"github.com/nilvane/tailrace/internal/proxy"
)

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "tailrace",
		Short: "A key-value store with the etcd v3 API whose state lives in object storage",
		Long: "Tailrace is a key-value store with the etcd v3 API whose state lives in object storage.\n\n" +
			"Every flag has an environment variable: --data-dir is TAILRACE_DATA_DIR.",
		Version: formatVersion(),
	}
	commandline.ConfigureRoot(root)
	root.AddCommand(
		newDevCommand(), newInitCommand(), newServeCommand(), proxy.NewCommand(),
		newTopCommand(), newLocksCommand(), newWatchersCommand(), newRotateKeysCommand(), newLogStoresCommand(), newSettingsCommand(), newCheckStoreCommand(), newExportCommand(),
		newBenchCommand(), newStoreCommand(), newVersionCommand(),
	)
	move := newMoveCommand()
	commandline.RefuseVariables(move.Flags(), "yes", "log-store", "accept-gap")
	root.AddCommand(limitStoreRetries(
		newStatusCommand(), newVerifyCommand(), newLogCommand(), newHistoryCommand(), newRevertCommand(), newRestoreCommand(), newImportCommand(), move,
	)...)
	return root
}

func main() { commandline.ExecuteRoot(newRootCommand()) }
