package main

import (
	"github.com/spf13/cobra"

	"github.com/nilvane/tailrace/internal/dev/workload"
)

func newBenchNoisyCommand() *cobra.Command {
	group := &cobra.Command{Use: "noisy", Short: "Take as much of one resource as possible, beside other load and the probe"}
	for _, noisy := range workload.NoisyScenarios {
		flags := &benchFlags{config: noisy.NewConfig()}
		command := newBenchRunCommand(string(noisy.Scenario), noisy.Summary, flags)
		command.Flags().Lookup("clients").Usage = "connections (default: one for each endpoint)"
		command.Flags().IntVar(&flags.config.Concurrency, "concurrency", flags.config.Concurrency, "calls or watches that are open at once")
		group.AddCommand(command)
	}
	return group
}
