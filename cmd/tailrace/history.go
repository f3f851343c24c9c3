package main

import (
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/nilvane/tailrace/internal/api/adminpb"
	"github.com/nilvane/tailrace/internal/ops/history"
	"github.com/nilvane/tailrace/internal/ops/replay"
)

func newHistoryCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "history KEY",
		Short: "List who changed a key or a prefix, and when",
		Long: "List the changes that took effect on a key or a prefix, oldest first. Members answer for the history that they hold.\n" +
			"Older changes need a replay of the log: here with --store, or on a member for an operator who gives --since or --until.",
		Args: cobra.ExactArgs(1),
	}
	access := addOperatorFlags(command, "`name[:password]` of a user; authors need the operator role, and values permission to read the keys")
	filter, output, workDirectory := addFilterFlags(command.Flags()), addOutputFlag(command.Flags()), addWorkDirectoryFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		ctx := command.Context()
		session, err := access.openSession(ctx, false)
		if err != nil {
			return err
		}
		defer session.close()
		query := history.Query{IncludesValues: *filter.showsValues}
		if query.Filter, err = filter.buildFilter(session.present, arguments); err != nil {
			return err
		}
		sources := history.Sources{Client: session.client, Bucket: session.source, Directory: *workDirectory}
		// A replay on a member can take many minutes, so the default of --since starts none.
		if session.caller.GetIsOperator() && (command.Flags().Changed("since") || command.Flags().Changed("until")) {
			sources.OlderChanges = adminpb.ChangesRequest_REPLAY
		}
		slog.Info("listing changes", "since", replay.FormatTime(query.Since))
		if session.caller.GetUser() != "" && !session.caller.IsOperator {
			slog.Info("members name the authors only to the operator role", "user", session.caller.User)
		}
		query.Visit = func(change history.Change) error {
			return output.write(command.OutOrStdout(), change, change.WriteText)
		}
		return explainCallError(history.List(ctx, sources, query))
	}
	return command
}
