package main

import (
	"github.com/spf13/cobra"

	"github.com/nilvane/tailrace/internal/proxy"
)

func newProxyCommand() *cobra.Command {
	config := proxy.DefaultConfig()
	command := &cobra.Command{
		Use:   "proxy",
		Short: "Serve the clients on this host, and hide dead or slow members from them",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return proxy.Run(command.Context(), config) },
	}
	config.AddFlags(command.Flags())
	return command
}
