package main

import (
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/nilvane/tailrace/internal/dev/workload"
)

func newBenchCommand() *cobra.Command {
	flags := &benchFlags{config: workload.NewReferenceConfig()}
	command := newBenchRunCommand("bench", "Generate the reference load through the etcd API and check every answer", flags)
	flags.addMixFlags(command.Flags())
	command.AddCommand(
		newBenchPreloadCommand(),
		newBenchMergeCommand(),
		newBenchEnableAuthCommand(),
		newBenchProbeCommand(),
		newBenchNoisyCommand(),
		newBenchRunCommand("services", "Register services through the stock client, and count lost leases", &benchFlags{config: workload.NewServicesConfig()}),
		newBenchScenarioCommand(workload.ScenarioSequential, "Alternate writes and reads, one at a time", 1, 1000, 1000),
		newBenchScenarioCommand(workload.ScenarioLargeValues, "Alternate writes and reads of 1 MB values", 4, 100, 100),
		newBenchScenarioCommand(workload.ScenarioPaging, "Page through a prefix, 1,000 keys at a time", 1, 2_000_000, 100),
		newBenchScenarioCommand(workload.ScenarioUnlimitedRanges, "Read a whole prefix on every client at once", 100, 20_000, 1000),
		newBenchScenarioCommand(workload.ScenarioDeletePrefix, "Delete a prefix with one request", 1, 1_000_000, 100),
	)
	return command
}

func newBenchProbeCommand() *cobra.Command {
	flags := &benchFlags{config: workload.NewProbeConfig()}
	command := newBenchRunCommand("probe", "Measure latency with a light open-loop load, beside other load", flags)
	flags.addProbeFlags(command.Flags())
	return command
}

// newBenchScenarioCommand uses a prefix of its own, so that it can run beside the reference load.
func newBenchScenarioCommand(scenario workload.Scenario, summary string, clientCount, keyCount, valueSize int) *cobra.Command {
	config := workload.NewReferenceConfig()
	config.Scenario, config.Prefix = scenario, "/bench-"+string(scenario)+"/"
	config.ClientCount, config.KeyCount, config.ValueSize = clientCount, keyCount, valueSize
	config.WatchCount, config.LeaseCount, config.WriteRate, config.CheckHashes = 0, 0, 0, false
	config.WarmUp, config.Duration = 0, 20*time.Second
	if scenario != workload.ScenarioSequential && scenario != workload.ScenarioLargeValues { // These end by themselves.
		config.Duration, config.RequestTimeout = 30*time.Minute, 5*time.Minute
	}
	return newBenchRunCommand(string(scenario), summary, &benchFlags{config: config})
}

func newBenchRunCommand(name, summary string, flags *benchFlags) *cobra.Command {
	command := &cobra.Command{Use: name, Short: summary, Args: cobra.NoArgs}
	flags.addConnectionFlags(command.Flags())
	flags.addShardFlags(command.Flags())
	flags.addRunFlags(command.Flags())
	if flags.config.Scenario == workload.ScenarioServices {
		flags.addServiceFlags(command.Flags())
	} else {
		flags.addClientFlags(command.Flags())
	}
	reportPath := addReportFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		config, err := flags.buildConfig(command.Flags())
		if err != nil {
			return err
		}
		if config.ShardCount > 1 && config.StartTime.IsZero() {
			return errors.New("--shard needs --start-time, the same on every shard")
		}
		memoryLimit, err := parseSize("memory-limit", flags.memoryLimit)
		if err != nil {
			return err
		}
		// A collection scans every connection's stacks and stalls the load, so only the limit starts one.
		debug.SetMemoryLimit(memoryLimit)
		debug.SetGCPercent(-1)
		return emitReport(command, *reportPath, func() (*workload.Report, error) {
			return workload.Run(command.Context(), config, command.ErrOrStderr())
		})
	}
	return command
}

func newBenchPreloadCommand() *cobra.Command {
	flags := &benchFlags{config: workload.NewReferenceConfig()}
	command := &cobra.Command{
		Use: "preload", Short: "Write the data set, or resume writing it", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			config, err := flags.buildConfig(command.Flags())
			if err != nil {
				return err
			}
			return workload.Preload(command.Context(), config, command.ErrOrStderr())
		},
	}
	flags.addConnectionFlags(command.Flags())
	flags.addShardFlags(command.Flags())
	flags.addDataFlags(command.Flags())
	return command
}

func newBenchEnableAuthCommand() *cobra.Command {
	flags := &benchFlags{config: workload.NewReferenceConfig(), shard: "0/1"}
	command := &cobra.Command{Use: "enable-auth", Short: "Create root and the users of a run, and enable authentication", Args: cobra.NoArgs}
	flags.addConnectionFlags(command.Flags())
	keyPrefix := command.Flags().String("prefix", "/bench", "the users may read and write the keys that start with this")
	command.RunE = func(command *cobra.Command, _ []string) error {
		config, err := flags.buildConfig(command.Flags())
		if err != nil {
			return err
		}
		return workload.EnableAuthentication(command.Context(), config, *keyPrefix, command.ErrOrStderr())
	}
	return command
}

func newBenchMergeCommand() *cobra.Command {
	command := &cobra.Command{Use: "merge REPORT...", Short: "Combine the reports of the shards of one run", Args: cobra.MinimumNArgs(1)}
	reportPath := addReportFlag(command)
	command.RunE = func(command *cobra.Command, paths []string) error {
		var reports []*workload.Report
		for _, path := range paths {
			report, err := readReportFile(path)
			if err != nil {
				return fmt.Errorf("read report %q: %w", path, err)
			}
			reports = append(reports, report)
		}
		return emitReport(command, *reportPath, func() (*workload.Report, error) { return workload.MergeReports(reports) })
	}
	return command
}

func addReportFlag(command *cobra.Command) *string {
	return command.Flags().String("json", "", "write the report to this `file`, with gzip if it ends in .gz")
}

func readReportFile(path string) (*workload.Report, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return workload.ReadReport(file, strings.HasSuffix(path, ".gz"))
}

// emitReport prints and saves the report, and fails if it has a wrong answer.
// It opens path first, so that a bad path cannot waste a run, and truncates it
// last, so that a failed run keeps an earlier report.
func emitReport(command *cobra.Command, path string, buildReport func() (*workload.Report, error)) error {
	var file *os.File
	if path != "" {
		var err error
		if file, err = os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o644); err != nil {
			return err
		}
		defer file.Close()
	}
	report, err := buildReport()
	if err != nil {
		return err
	}
	fmt.Fprint(command.OutOrStdout(), report.Summary.FormatTable())
	if file != nil {
		if err := errors.Join(file.Truncate(0), report.WriteJSON(file, strings.HasSuffix(path, ".gz")), file.Close()); err != nil {
			return fmt.Errorf("write report %q: %w", path, err)
		}
	}
	if count := report.Summary.CountWrongAnswers(); count > 0 {
		return fmt.Errorf("%d wrong answers", count)
	}
	return nil
}
