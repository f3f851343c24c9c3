package main

import (
	"context"
	"fmt"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/backends"
)

func addLogStoreFlag(command *cobra.Command) *[]string {
	return command.Flags().StringSlice("log-store", nil,
		"`URL` of an empty prefix for the log, which may be in a directory bucket of S3 Express One Zone; a second one, in another zone, mirrors it (default: the log is in --store)")
}

func (f *storeFlags) openLogStore(ctx context.Context, storeURL string) (objectstore.Backend, error) {
	return backends.OpenLogStore(ctx, storeURL, f.options)
}

func newLogStoresCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "log-stores URL [URL]",
		Short: "Replace, add or remove a log store of a running cluster",
		Long: "Continue the log in the given log stores, each of which is empty or already the cluster's. Members must reach them with their own settings.\n" +
			"The cluster serves meanwhile. Keep a replaced log store until `tailrace status` no longer needs it, and for the recovery window.\n" +
			"A cluster that keeps its log in --store gets log stores from `tailrace move --log-store`.",
		Args: cobra.RangeArgs(1, cluster.MaxLogStoreCount),
	}
	flags, durability := addStoreFlags(command), addDurabilityFlag(command)
	policy := (*cluster.OverwritePolicy)(command.Flags().Bool("allow-unconditional-put", false,
		"accept a --store that does not enforce If-Match; a delayed PUT can then overwrite a later cluster under the same prefix"))
	command.RunE = func(command *cobra.Command, storeURLs []string) error {
		ctx := command.Context()
		store, err := flags.openStore(ctx)
		if err != nil {
			return err
		}
		logStores, err := backends.OpenLogStores(ctx, storeURLs, flags.options)
		if err != nil {
			return err
		}
		source, err := flags.openSource(ctx)
		if err != nil {
			return err
		}
		if err := source.CheckUnsealed(); err != nil {
			return fmt.Errorf("%s: %w", store.Location(), err)
		}
		chains, err := source.LogStore.ListChains(ctx)
		if err != nil {
			return err
		}
		if err := cluster.CheckLogStores(ctx, store, logStores, *durability, slog.Default()); err != nil {
			return err
		}
		if err := cluster.ReplaceLogStores(ctx, store, source.Identity, chains, logStores, *policy); err != nil {
			return fmt.Errorf("%s: %w", store.Location(), err)
		}
		_, err = fmt.Fprintln(command.OutOrStdout(), "Members will continue the log in these log stores; `tailrace status` shows when they have.")
		return err
	}
	return command
}
