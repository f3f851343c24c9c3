//go:build linux

package main

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/nilvane/tailrace/internal/dev/workload"
)

// noNoise is the entry of --noisy that measures the load alone.
const noNoise = "none"

// noisyResult is what one noisy client achieved.
type noisyResult struct {
	Command string `json:"command"`
	// Rates has the operations per second of each class.
	Rates      map[string]float64 `json:"rates"`
	ErrorCount uint64             `json:"errors"`
}

// splitNoisyEntry returns the arguments of `tailrace bench noisy` for each client of one entry of --noisy.
func splitNoisyEntry(entry string) (commands [][]string) {
	for command := range strings.SplitSeq(entry, "+") {
		if arguments := strings.Fields(command); len(arguments) > 0 && command != noNoise {
			commands = append(commands, arguments)
		}
	}
	return commands
}

// preloadNoisyClients writes their keys, so that each can start on time.
func (b *bed) preloadNoisyClients(ctx context.Context, entry string) error {
	for _, arguments := range splitNoisyEntry(entry) {
		index := slices.IndexFunc(workload.NoisyScenarios, func(s workload.NoisyScenario) bool { return string(s.Scenario) == arguments[0] })
		if index < 0 {
			return fmt.Errorf("--noisy names %q, which is no subcommand of tailrace bench noisy", arguments[0])
		}
		config := workload.NoisyScenarios[index].NewConfig()
		preload, err := b.startBench("preload", b.generatorCores,
			"preload", "--preload-concurrency", "128", "--prefix", config.Prefix, "--keys", strconv.Itoa(config.KeyCount), "--value-size", strconv.Itoa(config.ValueSize))
		if err == nil {
			err = b.waitForExit(ctx, preload.name, preload.process, preloadTimeout)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// startNoisyClients makes them begin with the measurement, so that the probe meets their onset too.
func (b *bed) startNoisyClients(entry, label string, start time.Time) (runs []benchRun, err error) {
	for index, arguments := range splitNoisyEntry(entry) {
		name := fmt.Sprintf("noisy-%s-%d", label, index)
		run, err := b.startBench(name, b.noisyCores, slices.Concat([]string{"noisy"}, arguments, []string{
			"--start-time", start.Format(time.RFC3339Nano), "--duration", (b.duration + b.profileTime).String(), "--memory-limit", "500MB", "--json", b.getReportPath(name),
		})...)
		if err != nil {
			return nil, err
		}
		runs = append(runs, run)
	}
	return runs, nil
}

func (b *bed) collectNoisyClients(ctx context.Context, entry string, runs []benchRun, r *result) error {
	for index, arguments := range splitNoisyEntry(entry) {
		summary, err := b.collectSummary(ctx, runs[index])
		if err != nil {
			return err
		}
		noisy := noisyResult{Command: strings.Join(arguments, " "), Rates: map[string]float64{}}
		for name, figures := range summary.Classes {
			if name != "write" && name != "read" {
				noisy.Rates[name] = figures.Rate
			}
		}
		for _, count := range summary.CountErrors() {
			noisy.ErrorCount += count
		}
		r.Noisy, r.WrongAnswerCount = append(r.Noisy, noisy), r.WrongAnswerCount+summary.CountWrongAnswers()
	}
	return nil
}

func formatNoisyClients(results []noisyResult) (text string) {
	for _, noisy := range results {
		text += "  beside " + noisy.Command + ":"
		for _, name := range slices.Sorted(maps.Keys(noisy.Rates)) {
			text += fmt.Sprintf(" %s %.0f/s,", name, noisy.Rates[name])
		}
		text += fmt.Sprintf(" %d errors\n", noisy.ErrorCount)
	}
	return text
}
