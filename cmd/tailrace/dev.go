package main

import (
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/nilvane/tailrace/internal/dev/devcluster"
)

const devStoreFlagPrefix = "store-"

func newDevCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "dev [flags] [-- serve flags]",
		Short: "Run a local store and a cluster, each member as its own process",
		Long: "Run a local S3 server and a cluster on it, each member as its own process.\n" +
			"Data is kept across restarts. A process that dies is restarted after 2 seconds.",
		Args: func(command *cobra.Command, arguments []string) error {
			if len(arguments) > 0 && command.ArgsLenAtDash() != 0 {
				return fmt.Errorf("unexpected argument %q (flags for `tailrace serve` follow --)", arguments[0])
			}
			return nil
		},
	}
	var options devcluster.Options
	flags := command.Flags()
	flags.IntVar(&options.MemberCount, "members", 7, "`number` of members, spread over 3 zones")
	flags.StringVar(&options.Directory, "data-dir", "tailrace-data", "`directory` for the store, the members and their logs")
	flags.IntVar(&options.ClientPort, "client-port", 2379, "client `port` of member 0; member i listens on this port + i")
	flags.IntVar(&options.StorePort, "store-port", 0, "`port` of the store (default: a free one)")
	flags.IntVar(&options.LogStoreCount, "log-stores", 0, "`number` of directory buckets for the log of a new cluster: 2 mirrors it, and 0 keeps it with the other objects")
	settings := addSettingsFlags(flags, true)
	settings.values.RecoveryWindow, flags.Lookup("recovery-window").DefValue = devcluster.RecoveryWindow, devcluster.RecoveryWindow.String()

	// Each behaviour flag of `tailrace store` appears here with a prefix.
	storeFlagSet := pflag.NewFlagSet("store", pflag.ContinueOnError)
	behaviour := addStoreBehaviourFlags(storeFlagSet, "uniform:20ms-80ms", 0.001)
	storeFlagSet.VisitAll(func(flag *pflag.Flag) {
		prefixed := *flag
		prefixed.Name = devStoreFlagPrefix + flag.Name
		flags.AddFlag(&prefixed)
	})

	command.RunE = func(command *cobra.Command, serveFlags []string) (err error) {
		if _, err := behaviour.buildFaults(); err != nil {
			return err
		}
		if options.Settings, err = settings.buildInitialSettings(); err != nil {
			return err
		}
		storeFlagSet.VisitAll(func(flag *pflag.Flag) {
			value := flag.Value.String()
			if list, isList := flag.Value.(pflag.SliceValue); isList {
				value = strings.Join(list.GetSlice(), ",")
			}
			options.StoreFlags = append(options.StoreFlags, "--"+flag.Name+"="+value)
		})
		if options.Executable, err = os.Executable(); err != nil {
			return err
		}
		options.ServeFlags, options.Output = serveFlags, command.OutOrStdout()
		return devcluster.Run(command.Context(), options)
	}
	return command
}
