package proxy

import (
	"github.com/spf13/cobra"

	"github.com/nilvane/tailrace/internal/base/commandline"
)

// NewCommand returns the command that runs a proxy.
func NewCommand() *cobra.Command {
	config := DefaultConfig()
	command := &cobra.Command{
		Use:   "proxy",
		Short: "Serve the clients on this host, and hide dead or slow members from them",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return Run(command.Context(), config) },
	}
	commandline.MarkService(command)
	config.AddFlags(command.Flags())
	return command
}
