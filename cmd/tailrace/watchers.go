package main

import (
	"cmp"
	"strings"

	"github.com/spf13/cobra"

	"github.com/nilvane/tailrace/internal/ops/gather"
	"github.com/nilvane/tailrace/internal/ops/watchers"
)

func newWatchersCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "watchers [KEY]",
		Short: "List who watches a key or a prefix",
		Long:  "List the open watches of all members that would get an event of KEY, by range, user and host. Without KEY, list all.",
		Args:  cobra.MaximumNArgs(1),
	}
	flags := command.Flags()
	connection, output := addClientFlags(flags, []string{defaultEndpoint}, "client `URLs` of members, which list the others"), addOutputFlag(flags)
	flags.Lookup("user").Usage = operatorUserUsage
	isPrefix, limit := addPrefixFlag(flags), flags.Uint32("limit", 1000, "`number` of rows")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		keys, err := buildKeyRange(strings.Join(arguments, ""), *isPrefix || len(arguments) == 0)
		if err := cmp.Or(err, checkRowLimit("limit", *limit, maxListedRows)); err != nil {
			return err
		}
		client, err := connection.connect(command.Context())
		if err != nil {
			return err
		}
		defer client.Close()
		cluster := gather.NewCluster(client, connection.usesTLS())
		defer cluster.Close()
		report, err := watchers.Collect(command.Context(), cluster, keys, *limit)
		if err != nil {
			return explainCallError(err)
		}
		return output.write(command.OutOrStdout(), report, report.WriteTable)
	}
	return command
}
