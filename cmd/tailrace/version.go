package main

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/nilvane/tailrace"
)

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			_, err := fmt.Fprintln(command.OutOrStdout(), formatVersion())
			return err
		},
	}
}

func formatVersion() string {
	return fmt.Sprintf("tailrace %s %s %s/%s", tailrace.Version(), runtime.Version(), runtime.GOOS, runtime.GOARCH)
}
