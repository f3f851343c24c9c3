package main

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/nilvane/tailrace/internal/ops/locks"
)

// maxListedRows bounds the memory of a list, which is printed as one table.
const maxListedRows = 1_000_000

func checkRowLimit(flagName string, limit, maxLimit uint32) error {
	if limit < 1 || limit > maxLimit {
		return fmt.Errorf("--%s must be from 1 to %d, not %d", flagName, maxLimit, limit)
	}
	return nil
}

func newLocksCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "locks [PREFIX]",
		Short: "List the holders and waiters of locks and elections",
		Long: "List the holder and the waiters of each lock and election whose name starts with PREFIX, with their user, address,\n" +
			"age and lease. To release a stuck lock, stop its holder, or run `etcdctl lease revoke LEASE`.",
		Args: cobra.MaximumNArgs(1),
	}
	flags := command.Flags()
	connection, output := addClientFlags(flags, []string{defaultEndpoint}, "client `URLs` of members"), addOutputFlag(flags)
	connection.requiresCurrentMember = true
	flags.Lookup("user").Usage = "`name[:password]` of a user with the operator role, or of one who may read PREFIX and then sees no users or addresses"
	limit := flags.Uint32("limit", 1000, "`number` of locks")
	waiterLimit := flags.Uint32("waiters", 10, "`number` of waiters to list for each lock, up to 1000")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if err := cmp.Or(checkRowLimit("limit", *limit, maxListedRows), checkRowLimit("waiters", *waiterLimit, 1000)); err != nil {
			return err
		}
		client, err := connection.connectToResponding(command.Context())
		if err != nil {
			return err
		}
		defer client.Close()
		report, err := locks.Collect(command.Context(), client, []byte(strings.Join(arguments, "")), *limit, *waiterLimit)
		if err != nil {
			return explainCallError(err)
		}
		return output.write(command.OutOrStdout(), report, report.WriteTable)
	}
	return command
}
