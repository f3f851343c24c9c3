package main

import (
	"fmt"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/nilvane/tailrace/internal/objectstore/backends"
	"github.com/nilvane/tailrace/internal/ops/move"
)

func newMoveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "move",
		Short: "Move a running cluster to an empty prefix, in any bucket or at another provider",
		Long: "Copy the cluster at --from to --store while it serves, seal its old log, and copy the rest. Without --yes, only test the target.\n" +
			"The cluster keeps its ID, revisions, history, leases, users and recovery window. The old prefix never takes a write again.\n" +
			"Members that can reach the target with their own settings continue there, and the others stop.\n" +
			"If the command is interrupted, repeat it.",
		Args: cobra.NoArgs,
	}
	target, durability := addStoreFlags(command), addDurabilityFlag(command)
	logStoreURLs := addLogStoreFlag(command)
	var source storeFlags
	source.addSourceFlags(command.Flags())
	command.Flags().Lookup("from").Usage = "the cluster's present bucket and prefix, as a `URL` like that of --store (required)"
	command.Flags().Lookup("store").Usage = "the empty prefix to move to, as a `URL`: s3://BUCKET/PREFIX, az://ACCOUNT/CONTAINER/PREFIX or gs://BUCKET/PREFIX (required)"
	cobra.CheckErr(command.MarkFlagRequired("from"))
	isConfirmed := command.Flags().Bool("yes", false, "move the cluster, which cannot be undone")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		ctx, output := command.Context(), command.OutOrStdout()
		config := move.Config{Durability: *durability, Logger: slog.Default(), OpenSourceLog: source.newLogOpener(), OpenTargetLog: target.newLogOpener()}
		source.inheritEndpoints(command.Flags(), target.options)
		if config.Source, err = source.openStore(ctx); err != nil {
			return fmt.Errorf("--from: %w", err)
		}
		if config.Target, err = target.openStore(ctx); err != nil {
			return err
		}
		if config.LogStores, err = backends.OpenLogStores(ctx, *logStoreURLs, target.options); err != nil {
			return err
		}
		plan, err := move.NewPlan(ctx, config)
		if err != nil {
			return err
		}
		if plan.Source.Move.ID == 0 {
			if err := plan.WritePreview(ctx, output); err != nil {
				return err
			}
		} else if !plan.IsComplete() {
			fmt.Fprintln(output, "This move has begun, and must be completed.")
		}
		if !*isConfirmed && !plan.IsComplete() {
			_, err := fmt.Fprintln(output, "Nothing was changed. Add --yes to move the cluster.")
			return err
		}
		sealPosition, err := plan.Run(ctx)
		if err != nil {
			return err
		}
		_, err = fmt.Fprintf(output, "Moved cluster %x to %s at log position %d.\nChange --store to %[2]s for every member and tool before you delete %[4]s.\n",
			plan.Source.Identity.ClusterID, config.Target.Location(), sealPosition, config.Source.Location())
		return err
	}
	return command
}
