package main

import (
	"context"
	"fmt"
	"log/slog"
	"os/signal"
	"slices"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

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
	command.Flags().StringVar(&source.options.S3.Encryption, "from-s3-encryption", "", "--s3-encryption for --from; \"\" requests none (default: that of --store, unless another --from-* flag is set)")
	command.Flags().StringVar(&source.options.S3.KMSKeyID, "from-s3-kms-key-id", "", "--s3-kms-key-id for --from (default: that of --store, unless another --from-* flag is set)")
	command.Flags().Lookup("from").Usage = "the cluster's present bucket and prefix, as a `URL` like that of --store (required)"
	command.Flags().Lookup("store").Usage = "the empty prefix to move to, as a `URL`: s3://BUCKET/PREFIX, az://ACCOUNT/CONTAINER/PREFIX or gs://BUCKET/PREFIX (required)"
	cobra.CheckErr(command.MarkFlagRequired("from"))
	isConfirmed := command.Flags().Bool("yes", false, "move the cluster, which cannot be undone")
	acceptsGap := command.Flags().Bool("accept-gap", false, "if earlier log stores of --from are unreachable, move without their part of the recovery window")
	workDirectory := addWorkDirectoryFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		ctx, output := command.Context(), command.OutOrStdout()
		if !signal.Ignored(syscall.SIGHUP) {
			// A lost terminal must not end the command after the seal.
			var stop context.CancelFunc
			ctx, stop = signal.NotifyContext(ctx, syscall.SIGHUP)
			defer stop()
		}
		config := move.Config{Durability: *durability, Logger: slog.Default(), OpenSourceLog: source.newLogOpener(), OpenTargetLog: target.newLogOpener()}
		config.AcceptsGap, config.WorkDirectory = *acceptsGap, *workDirectory
		source.inheritEndpoints(command.Flags(), target.options)
		inheritEncryption(command.Flags(), &source.options, target.options)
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
		if err := plan.Run(ctx); err != nil {
			return err
		}
		return plan.WriteResult(ctx, output)
	}
	return command
}

// inheritEncryption applies the defaults of the encryption flags for --from. A key is of no use on another server, or in another region or account.
func inheritEncryption(flags *pflag.FlagSet, source *backends.Options, target backends.Options) {
	if !slices.ContainsFunc([]string{"from-s3-encryption", "from-s3-kms-key-id", "from-s3-endpoint", "from-region", "from-profile"}, flags.Changed) {
		source.S3.Encryption, source.S3.KMSKeyID = target.S3.Encryption, target.S3.KMSKeyID
	}
}
