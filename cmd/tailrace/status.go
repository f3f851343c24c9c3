package main

import (
	"github.com/spf13/cobra"

	"github.com/nilvane/tailrace/internal/ops/inspect"
)

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show members, the log, quotas, alarms, checkpoints and the monthly cost, from the bucket alone",
		Args:  cobra.NoArgs,
	}
	flags, output := addStoreFlags(command), addOutputFlag(command.Flags())
	prices := addRequestPriceFlags(command.Flags())
	prices.addFlag("storage-price", "storing 1 GiB for a month", func(prices *inspect.Prices) *float64 { return &prices.Storage })
	prices.addFlag("transfer-price", "sending 1 GiB to another zone, for both ends together", func(prices *inspect.Prices) *float64 { return &prices.Transfer })
	command.RunE = func(command *cobra.Command, _ []string) error {
		bucket, err := flags.openBucket(command.Context())
		if err != nil {
			return err
		}
		status, err := bucket.ReadStatus(command.Context(), prices.getPrices(flags.url))
		if err != nil {
			return err
		}
		return output.write(command.OutOrStdout(), status, status.WriteTable)
	}
	return command
}
