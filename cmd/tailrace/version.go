package main

import (
	"cmp"
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"
)

// releaseVersion is set by release builds, with -ldflags "-X main.releaseVersion=...".
var releaseVersion string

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
	return fmt.Sprintf("tailrace %s %s %s/%s", getVersion(), runtime.Version(), runtime.GOOS, runtime.GOARCH)
}

func getVersion() string {
	moduleVersion := "unknown"
	if info, ok := debug.ReadBuildInfo(); ok {
		moduleVersion = info.Main.Version
	}
	return cmp.Or(releaseVersion, moduleVersion)
}
