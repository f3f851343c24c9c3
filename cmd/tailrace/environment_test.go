package main

import (
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/base/commandline"
)

// isNeutralFlag reports a flag that says where a cluster is, what its store can do, or how to print.
func isNeutralFlag(name string) bool {
	return slices.ContainsFunc([]string{"from", "s3-", "azure-", "gcs-"}, func(prefix string) bool { return strings.HasPrefix(name, prefix) }) || slices.Contains([]string{
		"store", "endpoints", "cacert", "cert", "key", "user", "password", "dial-timeout", "work-dir", "write-out", "show-values", "assume-durable-store", "allow-unconditional-put",
	}, name)
}

func TestSharedVariablesSelectNoChange(t *testing.T) {
	commandCounts := map[string]int{}
	for _, command := range newRootCommand().Commands() {
		command.LocalFlags().VisitAll(func(flag *pflag.Flag) { commandCounts[flag.Name]++ })
	}
	for _, arguments := range [][]string{{"settings"}, {"revert", "key"}, {"move"}, {"export"}, {"rotate-keys"}, {"log-stores", "s3://bucket/log"}} {
		command, _, err := newRootCommand().Find(arguments)
		require.NoError(t, err)
		command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
			if commandCounts[flag.Name] == 1 || isNeutralFlag(flag.Name) {
				return
			}
			t.Run(arguments[0]+"/"+flag.Name, func(t *testing.T) {
				variable, root := commandline.FormatVariableName(flag.Name), newRootCommand()
				t.Setenv(variable, "1")
				for _, command := range root.Commands() {
					command.RunE = func(*cobra.Command, []string) error { return nil }
				}
				root.SetArgs(arguments)
				root.SetOut(io.Discard)
				require.ErrorContains(t, root.Execute(), variable+" may be meant for another command")
			})
		})
	}
}
