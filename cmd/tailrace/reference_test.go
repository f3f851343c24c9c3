package main

import (
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"
)

const (
	referencePath   = "../../docs/configuration.md"
	referenceMarker = "<!-- Generated from here on by `go test ./cmd/tailrace -update`. -->\n"
)

var updatesReference = flag.Bool("update", false, "rewrite the flag reference in "+referencePath)

func formatFlagTable(title string, flags *pflag.FlagSet) string {
	var table strings.Builder
	fmt.Fprintf(&table, "\n## %s\n\n| Flag | Default | Meaning |\n|---|---|---|\n", title)
	flags.VisitAll(func(flag *pflag.Flag) {
		_, usage := pflag.UnquoteUsage(flag)
		defaultValue := strings.Trim(flag.DefValue, "[]")
		// As in --help, zero values are omitted.
		if slices.Contains([]string{"", "0", "0s", "false"}, defaultValue) {
			defaultValue = ""
		} else {
			defaultValue = "`" + defaultValue + "`"
		}
		fmt.Fprintf(&table, "| `--%s` | %s | %s |\n", flag.Name, defaultValue, usage)
	})
	return table.String()
}

func TestFlagReferenceIsCurrent(t *testing.T) {
	page, err := os.ReadFile(referencePath)
	require.NoError(t, err)
	introduction, _, hasMarker := strings.Cut(string(page), referenceMarker)
	require.True(t, hasMarker)

	root := newRootCommand()
	expected := introduction + referenceMarker + formatFlagTable("Every command", root.PersistentFlags())
	for _, name := range []string{
		"serve", "init", "settings", "status", "verify", "log", "history", "revert", "restore", "import",
		"export", "top", "locks", "watchers", "rotate-keys", "check-store", "proxy",
	} {
		command, _, err := root.Find([]string{name})
		require.NoError(t, err)
		expected += formatFlagTable("tailrace "+command.Use, command.LocalFlags())
	}
	if *updatesReference {
		require.NoError(t, os.WriteFile(referencePath, []byte(expected), 0o644))
		return
	}
	require.Equal(t, expected, string(page), "run `go test ./cmd/tailrace -update`")
}
