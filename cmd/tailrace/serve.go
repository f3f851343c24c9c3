package main

import (
	"github.com/spf13/cobra"

	"github.com/nilvane/tailrace"
	"github.com/nilvane/tailrace/internal/base/commandline"
)

func newServeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "serve",
		Short: "Run one member",
		Long:  "Run one member. It needs only the bucket: it restores its state and finds its peers from there.",
		Args:  cobra.NoArgs,
	}
	commandline.MarkService(command)
	flags := addStoreFlags(command)
	config := tailrace.DefaultConfig()
	config.AddFlags(command.Flags())
	command.SetFlagErrorFunc(explainSettingsFlag)
	command.RunE = func(command *cobra.Command, _ []string) error {
		config.Store = tailrace.Store{URL: flags.url, Endpoint: flags.options.S3.Endpoint, Encryption: flags.options.S3.Encryption, KMSKeyID: flags.options.S3.KMSKeyID}
		config.Store.Azure.Endpoint, config.Store.GCS.Endpoint = flags.options.Azure.Endpoint, flags.options.GCS.Endpoint
		if err := tailrace.TuneRuntime(command.Context(), config); err != nil {
			return err
		}
		return tailrace.Run(command.Context(), config)
	}
	return command
}
