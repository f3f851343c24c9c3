package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/nilvane/tailrace/internal/ops/inspect"
)

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show members, the log, quotas, alarms, checkpoints and the request cost, from the bucket alone",
		Args:  cobra.NoArgs,
	}
	flags, output := addStoreFlags(command), addOutputFlag(command.Flags())
	var prices inspect.Prices
	command.Flags().Float64Var(&prices.Put, "put-price", 0.005, "`dollars` for 1,000 PUT or LIST requests")
	command.Flags().Float64Var(&prices.Get, "get-price", 0.0004, "`dollars` for 1,000 GET requests")
	command.Flags().Float64Var(&prices.Storage, "storage-price", 0.023, "`dollars` for storing 1 GiB for a month")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if !(prices.Put >= 0 && prices.Get >= 0 && prices.Storage >= 0) {
			return fmt.Errorf("--put-price, --get-price and --storage-price must be at least 0, not %v, %v and %v", prices.Put, prices.Get, prices.Storage)
		}
		bucket, err := flags.openBucket(command.Context())
		if err != nil {
			return err
		}
		status, err := bucket.ReadStatus(command.Context(), prices)
		if err != nil {
			return err
		}
		return output.write(command.OutOrStdout(), status, status.WriteTable)
	}
	return command
}
