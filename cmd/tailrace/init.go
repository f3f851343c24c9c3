package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/objectstore/backends"
)

func newInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "init",
		Short: "Create a cluster under an empty prefix of an existing bucket",
		Args:  cobra.NoArgs,
	}
	flags, durability := addStoreFlags(command), addDurabilityFlag(command)
	segmentSize, logStoreURLs := addSegmentSizeFlag(command), addLogStoreFlag(command)
	settings := addSettingsFlags(command.Flags(), true)
	allowsExisting := command.Flags().Bool("allow-existing", false, "succeed without a change if the prefix has a cluster that was created with this --cluster-name")
	command.RunE = func(command *cobra.Command, _ []string) error {
		ctx := command.Context()
		identity, err := cluster.NewIdentity(*segmentSize)
		if err != nil {
			return err
		}
		if identity.InitialSettings, err = settings.buildInitialSettings(); err != nil {
			return err
		}
		store, err := flags.openStore(ctx)
		if err != nil {
			return err
		}
		if *allowsExisting {
			existing, err := cluster.Load(ctx, store)
			if err == nil {
				return reportExistingCluster(ctx, command.OutOrStdout(), store, existing, identity.InitialSettings.ClusterName)
			} else if !errors.Is(err, cluster.ErrNotInitialized) {
				return fmt.Errorf("%s: %w", store.Location(), err)
			}
		}
		logStores, err := backends.OpenLogStores(ctx, *logStoreURLs, flags.options)
		if err != nil {
			return err
		}
		if err := cluster.CheckLogStores(ctx, store, logStores, *durability, slog.Default()); err != nil {
			return err
		}
		if err := cluster.CheckStore(ctx, store, *durability, slog.Default()); err != nil {
			return err
		}
		if err := cluster.InitializeWithLogStores(ctx, store, logStores, &identity); err != nil {
			return fmt.Errorf("%s: %w", store.Location(), err)
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "Initialised cluster %x at %s\n", identity.ClusterID, store.Location())
		return err
	}
	return command
}

// reportExistingCluster compares the names, so that a mistyped --store does not select another cluster.
func reportExistingCluster(ctx context.Context, output io.Writer, store objectstore.Backend, existing cluster.Identity, expectedName string) error {
	location := store.Location()
	if name := existing.InitialSettings.ClusterName; name != expectedName {
		return fmt.Errorf("%s: %w: it was created with --cluster-name %q, not %q", location, cluster.ErrAlreadyInitialized, name, expectedName)
	}
	move, err := cluster.LoadMove(ctx, store)
	if err != nil {
		return fmt.Errorf("%s: %w", location, err)
	}
	text := fmt.Sprintf("Cluster %x already exists at %s\n", existing.ClusterID, location)
	// Members follow a seal, and a failure would keep a deployment from changing their --store.
	if move.ClusterID == existing.ClusterID {
		text += fmt.Sprintf("It has moved to %q, or is about to. Change --store before you delete this prefix, or this command creates another cluster in it.\n", move.TargetURL)
	}
	_, err = io.WriteString(output, text)
	return err
}

func addSegmentSizeFlag(command *cobra.Command) *uint64 {
	return command.Flags().Uint64("segment-size", cluster.DefaultSegmentSize, "log `positions` per unit of truncation; cannot be changed later")
}
