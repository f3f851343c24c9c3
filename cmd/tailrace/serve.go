package main

import (
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/nilvane/tailrace/internal/member"
)

func newServeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "serve",
		Short: "Run one member",
		Long:  "Run one member. It needs only the bucket: it restores its state and finds its peers from there.",
		Args:  cobra.NoArgs,
	}
	flags := addStoreFlags(command)
	config := member.DefaultConfig(getVersion())
	config.AddFlags(command.Flags())
	command.RunE = func(command *cobra.Command, _ []string) error {
		store, err := flags.openStore(command.Context())
		if err != nil {
			return err
		}
		memory, err := config.DivideMemory()
		if err != nil {
			return err
		}
		go member.TuneGarbageCollector(command.Context(), memory)
		return member.Run(command.Context(), config, store, slog.Default())
	}
	return command
}
