package main

import (
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/nilvane/tailrace/internal/api/usage"
	"github.com/nilvane/tailrace/internal/ops/gather"
	"github.com/nilvane/tailrace/internal/ops/top"
)

// clearScreen moves the cursor to the top, and erases what follows.
const clearScreen = "\x1b[H\x1b[J"

func newTopCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "top",
		Short: "Show the users, hosts and key prefixes that cause the most load",
		Long: "Show the users, hosts and key prefixes that have caused the most load in the last 2 to 3 seconds, on all\n" +
			"members together. With --since, show their peaks of up to the last hour, which name a client that has stopped.",
		Args: cobra.NoArgs,
	}
	flags := command.Flags()
	connection, output := addClientFlags(flags, []string{"127.0.0.1:2379"}, "client `URLs` of members, which list the others"), addOutputFlag(flags)
	flags.Lookup("user").Usage = operatorUserUsage
	var options top.Options
	flags.DurationVar(&options.Since, "since", 0, "show the highest rates over 10 s in this much recent `time`, up to 1h, instead of the present ones")
	flags.IntVar(&options.RowCount, "limit", 10, "`number` of rows in each table, up to 100")
	flags.IntVar(&options.PrefixDepth, "depth", usage.DefaultPrefixDepth, "`number` of directories by which keys are grouped")
	flags.StringVar(&options.SortBy, "sort-by", top.SortByShare, "`column` to sort by: share, calls, writes, reads, bytes, events, throttled or refused")
	interval := flags.Duration("interval", time.Second, "`time` between reports")
	count := flags.Int("count", 0, "`number` of reports (default: until interrupted on a terminal without --since, and otherwise one)")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *interval <= 0 || *count < 0 {
			return fmt.Errorf("--interval must be positive and --count at least 0, not %v and %d", *interval, *count)
		}
		if err := options.Validate(); err != nil {
			return err
		}
		file, isFile := command.OutOrStdout().(*os.File)
		isTerminal := isFile && term.IsTerminal(int(file.Fd()))
		if *count == 0 && (!isTerminal || options.Since != 0) {
			*count = 1
		}
		ctx := command.Context()
		client, err := connection.connect(ctx)
		if err != nil {
			return err
		}
		defer client.Close()
		cluster := gather.NewCluster(client, connection.usesTLS())
		defer cluster.Close()
		for reportCount, ticks := 1, time.Tick(*interval); ; reportCount++ {
			report, err := top.Collect(ctx, cluster, options)
			if ctx.Err() != nil {
				return nil
			} else if err != nil {
				return explainCallError(err)
			}
			if err := output.write(command.OutOrStdout(), report, func(writer io.Writer) error {
				if isTerminal && *count != 1 {
					fmt.Fprint(writer, clearScreen)
				}
				return report.WriteTable(writer)
			}); err != nil || reportCount == *count {
				return err
			}
			select {
			case <-ctx.Done():
				return nil
			case <-ticks:
			}
		}
	}
	return command
}
