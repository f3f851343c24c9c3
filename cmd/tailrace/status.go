package main

import (
	"context"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/nilvane/tailrace/internal/objectstore/pricing"
	"github.com/nilvane/tailrace/internal/ops/inspect"
)

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show members, the log, quotas, alarms, checkpoints and the monthly cost",
		Long: "Show members, the log, quotas, alarms, checkpoints and the monthly cost. A member answers, and names those that it\n" +
			"cannot reach. With --store the bucket alone does, if there are no --endpoints or they fail.",
		Args: cobra.NoArgs,
	}
	access, output := addOperatorFlags(command, operatorUserUsage), addOutputFlag(command.Flags())
	prices := addRequestPriceFlags(command.Flags())
	prices.addFlag("storage-price", "storing 1 GiB for a month", func(prices *pricing.Prices) *float64 { return &prices.Storage })
	prices.addFlag("transfer-price", "sending 1 GiB to another zone, for both ends together", func(prices *pricing.Prices) *float64 { return &prices.Transfer })
	command.RunE = func(command *cobra.Command, _ []string) error {
		status, err := readStatus(command.Context(), access)
		if err != nil {
			return err
		}
		status.SetPrices(prices.replacePrices(status.Prices))
		return output.write(command.OutOrStdout(), status, status.WriteTable)
	}
	return command
}

func readStatus(ctx context.Context, access operatorFlags) (inspect.Status, error) {
	if access.usesMembers() {
		status, err := requestStatus(ctx, access)
		if err == nil || access.store.url == "" || ctx.Err() != nil {
			return status, err
		}
		slog.Warn("reading the bucket instead of asking the members", "reason", err)
	}
	access.store.skipsUnreachable = true // An operator needs the status most during an outage.
	bucket, err := access.store.openBucket(ctx)
	if err != nil {
		return inspect.Status{}, err
	}
	return bucket.ReadStatus(ctx, pricing.GetListPrices(access.store.url))
}

func requestStatus(ctx context.Context, access operatorFlags) (inspect.Status, error) {
	session, err := access.openSession(ctx, true)
	if err != nil {
		return inspect.Status{}, err
	}
	defer session.close()
	status, err := inspect.FetchStatus(ctx, session.client.ActiveConnection())
	return status, explainCallError(err)
}
