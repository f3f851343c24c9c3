package main

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/nilvane/tailrace/internal/api/adminpb"
	"github.com/nilvane/tailrace/internal/base/commandline"
	"github.com/nilvane/tailrace/internal/state/command"
)

func newSettingsCommand() *cobra.Command {
	subcommand := &cobra.Command{
		Use:   "settings",
		Short: "Show or change the settings of a running cluster",
		Long: "Change the settings whose flags are given, and print all of them. The settings are in\n" +
			"the log, so they apply to all members. With authentication on, this needs the root role.",
		Args: cobra.NoArgs,
	}
	connection := addClientFlags(subcommand.Flags(), []string{"127.0.0.1:2379"}, "client `URLs` of members")
	connection.requiresCurrentMember = true
	flags := addSettingsFlags(subcommand.Flags(), false)
	commandline.RefuseVariables(subcommand.Flags(), listSettingsFlags()...)
	output := addOutputFlag(subcommand.Flags())
	subcommand.RunE = func(subcommand *cobra.Command, _ []string) error {
		update, err := flags.buildUpdate()
		if err != nil {
			return err
		}
		client, err := connection.connectToResponding(subcommand.Context())
		if err != nil {
			return err
		}
		defer client.Close()
		response, err := adminpb.NewAdminClient(client.ActiveConnection()).UpdateSettings(subcommand.Context(), update)
		if err != nil {
			return err
		}
		settings := response.ApplyTo(command.Settings{})
		// A member ignores the fields that its release does not know.
		if update.ApplyTo(settings) != settings {
			return errors.New("the member is of an older release, and has ignored the settings that it does not know (upgrade all members, and raise --feature-version)")
		}
		return output.write(subcommand.OutOrStdout(), settings, func(writer io.Writer) error { return writeSettings(writer, settings) })
	}
	return subcommand
}

func writeSettings(writer io.Writer, settings command.Settings) error {
	table := tabwriter.NewWriter(writer, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "auto-compaction\t%t\nhistory-retention\t%v\nhistory-size\t%s\nquota\t%s\nfeature-version\t%d\n",
		settings.AutoCompaction, settings.HistoryRetention, formatSize(settings.HistoryBytes), formatSize(settings.QuotaBytes), settings.FeatureVersion)
	limits := settings.WorkLimits.WithDefaults()
	fmt.Fprintf(table, "max-command-keys\t%d\nmax-command-size\t%s\nmax-entry-keys\t%d\nmax-entry-size\t%s\nmax-key-size\t%s\n",
		limits.CommandKeys, formatSize(limits.CommandBytes), limits.EntryKeys, formatSize(limits.EntryBytes), formatSize(limits.KeyBytes))
	fmt.Fprintf(table, "max-txn-ops\t%d\nmax-request-bytes\t%s\n", limits.TxnOperations, formatSize(limits.RequestBytes))
	fmt.Fprintf(table, "recovery-window\t%v\n", settings.RecoveryWindow)
	if settings.ClusterName != "" {
		fmt.Fprintf(table, "cluster-name\t%s\n", settings.ClusterName)
	}
	if settings.OperatorRole != "" {
		fmt.Fprintf(table, "operator-role\t%q\n", settings.OperatorRole)
	}
	writeLimits(table, "user-rate", settings.UserRates, func(rate int64) string { return strconv.FormatInt(rate, 10) })
	writeLimits(table, "prefix-quota", settings.PrefixQuotas, formatSize)
	return table.Flush()
}

func writeLimits(writer io.Writer, flagName string, table command.LimitTable, formatLimit func(int64) string) {
	limits := table.ToMap()
	for _, name := range slices.Sorted(maps.Keys(limits)) {
		fmt.Fprintf(writer, "%s\t%q=%s\n", flagName, name, formatLimit(limits[name]))
	}
}
