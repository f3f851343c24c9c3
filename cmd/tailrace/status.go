package main

import (
	"github.com/spf13/cobra"
)

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show members, the log, quotas, alarms, checkpoints and the monthly cost, from the bucket alone",
		Args:  cobra.NoArgs,
	}
	flags, output := addStoreFlags(command), addOutputFlag(command.Flags())
	prices := addRequestPriceFlags(command.Flags())
	command.Flags().Var((*priceValue)(&prices.Storage), "storage-price", "`dollars` for storing 1 GiB for a month")
	command.Flags().Var((*priceValue)(&prices.Transfer), "transfer-price", "`dollars` for sending 1 GiB to another zone, for both ends together")
	command.RunE = func(command *cobra.Command, _ []string) error {
		bucket, err := flags.openBucket(command.Context())
		if err != nil {
			return err
		}
		status, err := bucket.ReadStatus(command.Context(), *prices)
		if err != nil {
			return err
		}
		return output.write(command.OutOrStdout(), status, status.WriteTable)
	}
	return command
}
