package main

import (
	"errors"
	"fmt"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/nilvane/tailrace/internal/objectstore/backends"
	"github.com/nilvane/tailrace/internal/objectstore/pricing"
	"github.com/nilvane/tailrace/internal/ops/storecheck"
)

const minCheckRounds, maxCheckRounds = 10, 100_000

func newCheckStoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "check-store",
		Short: "Test whether a store is safe, and estimate a cluster's write latency and cost on it",
		Long: "Race create-only PUTs, check consistency, recognise a server that does not sync, and read the lifecycle and versioning settings.\n" +
			"It writes below selftest/ under the prefix, and deletes what it wrote. The exit status is 1 for an unsafe store.\n" +
			"Run it where the members will run.",
		Args: cobra.NoArgs,
	}
	flags, output := addOptionalStoreFlags(command), addOutputFlag(command.Flags())
	logStoreURL := command.Flags().String("log-store", "", "test a bucket for the log alone, which may be a directory bucket of S3 Express One Zone, at this `URL`")
	command.MarkFlagsOneRequired("store", "log-store")
	prices, durability := addRequestPriceFlags(command.Flags()), addDurabilityFlag(command)
	roundCount := command.Flags().Int("rounds", 300, "`number` of keys for each number of racers; a round costs 11 PUTs and 8 GETs")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *roundCount < minCheckRounds || *roundCount > maxCheckRounds {
			return fmt.Errorf("--rounds must be from %d to %d, not %d", minCheckRounds, maxCheckRounds, *roundCount)
		}
		openStore, storeURL := backends.OpenStore, flags.url
		if *logStoreURL != "" { // --store may come from the environment.
			openStore, storeURL = backends.OpenLogStore, *logStoreURL
		}
		store, err := openStore(command.Context(), storeURL, flags.options)
		if err != nil {
			return err
		}
		report, err := storecheck.Run(command.Context(), store, storecheck.Options{RoundCount: *roundCount, Prices: prices.replacePrices(pricing.GetListPrices(storeURL)), Durability: *durability, Logger: slog.Default()})
		if err != nil {
			return err
		}
		if err := output.write(command.OutOrStdout(), report, report.WriteText); err != nil || report.IsSafe {
			return err
		}
		return errors.New("the store is unsafe for a cluster")
	}
	return command
}
