package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"github.com/spf13/cobra"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/nilvane/tailrace/internal/ops/history"
	"github.com/nilvane/tailrace/internal/ops/replay"
)

func newHistoryCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "history KEY",
		Short: "List who changed a key or a prefix, and when",
		Long: "List the changes that took effect on a key or a prefix, oldest first.\n" +
			"It downloads a checkpoint and replays the log. With --endpoints, history that the members still hold needs neither.",
		Args: cobra.ExactArgs(1),
	}
	store, filter, output := addStoreFlags(command), addFilterFlags(command.Flags()), addOutputFlag(command.Flags())
	connection := addClientFlags(command.Flags(), nil, "client `URLs` of members, which answer for recent history")
	workDirectory := addWorkDirectoryFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		ctx := command.Context()
		source, err := store.openSource(ctx)
		if err != nil {
			return err
		}
		query := history.Query{IncludesValues: *filter.showsValues}
		if query.Filter, err = filter.buildFilter(source, arguments); err != nil {
			return err
		}
		var client *clientv3.Client
		if len(connection.config.Endpoints) > 0 {
			if client, err = connectToSource(ctx, connection, source); err != nil {
				return err
			}
			defer client.Close()
		}
		slog.Info("listing changes", "since", replay.FormatTime(query.Since))
		query.Visit = func(change history.Change) error {
			return output.write(command.OutOrStdout(), change, change.WriteText)
		}
		return history.List(ctx, source, client, *workDirectory, query)
	}
	return command
}

// connectToSource refuses members of another cluster than that of source.
func connectToSource(ctx context.Context, connection *clientFlags, source *replay.Source) (*clientv3.Client, error) {
	client, err := connection.connectToResponding(ctx)
	if err != nil {
		return nil, err
	}
	response, err := client.MemberList(ctx)
	if err == nil && response.Header.ClusterId != source.Identity.ClusterID {
		err = fmt.Errorf("--endpoints reach cluster %x, but --store holds cluster %x", response.Header.ClusterId, source.Identity.ClusterID)
	}
	if err != nil {
		return nil, errors.Join(err, client.Close())
	}
	return client, nil
}
