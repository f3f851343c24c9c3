//go:build linux

// Command testbed measures one member's share of a multiple of the reference
// load on a kernel network. `testbed congestion` measures the recovery of a whole
// cluster on capped links, and `testbed wipe` its restore.
// Run it as root; docs/benchmarking.md describes it.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"syscall"

	"github.com/spf13/pflag"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	var err error
	switch {
	case len(os.Args) > 1 && os.Args[1] == logOnlyCommand:
		err = runLogOnlyMember(ctx, os.Args[2:])
	case len(os.Args) > 1 && os.Args[1] == congestionCommand:
		err = runCongestionCommand(ctx, os.Args[2:])
	case len(os.Args) > 1 && os.Args[1] == wipeCommand:
		err = runWipeCommand(ctx, os.Args[2:])
	default:
		err = runCommand(ctx, os.Args[1:])
	}
	stop()
	if err != nil && !errors.Is(err, pflag.ErrHelp) {
		fmt.Fprintln(os.Stderr, "testbed:", err)
		os.Exit(1)
	}
}

func runCommand(ctx context.Context, arguments []string) error {
	o, err := parseOptions(arguments)
	if err != nil {
		return err
	}
	return runInNamespaces(ctx, &o, func(directory string) error { return runRounds(ctx, o, directory) })
}

// runInNamespaces sets the default paths of o, and calls run with a temporary directory.
func runInNamespaces(ctx context.Context, o *options, run func(directory string) error) (err error) {
	if err := enterNamespaces(); err != nil {
		return err
	}
	directory, err := os.MkdirTemp(o.directory, "tailrace-testbed-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	if o.outputDirectory == "" {
		o.outputDirectory = filepath.Join(directory, "output")
	}
	if o.tool == "" {
		o.tool = filepath.Join(directory, "tailrace")
		if err := runProgram(ctx, "go", "build", "-buildvcs=false", "-o", o.tool, "github.com/nilvane/tailrace/cmd/tailrace"); err != nil {
			return err
		}
	}
	if len(o.members) == 0 {
		o.members = []string{o.tool}
	}
	return run(directory)
}

// runRounds alternates the members. Each gets a new cluster in each round.
func runRounds(ctx context.Context, o options, directory string) error {
	var results []result
	var recoveries []recoveryResult
	var wrongAnswerCount uint64
	for round := range o.roundCount {
		for index, executable := range o.members {
			b := &bed{options: o, executable: executable, directory: filepath.Join(directory, "bed")}
			b.outputDirectory = filepath.Join(o.outputDirectory, fmt.Sprintf("round-%d-member-%d", round, index))
			err := b.run(ctx, func(r result) error {
				fmt.Print(r.format())
				results, wrongAnswerCount = append(results, r), wrongAnswerCount+r.WrongAnswerCount
				return writeJSON(filepath.Join(o.outputDirectory, "results.json"), results)
			}, func(r recoveryResult) error {
				fmt.Print(r.format())
				recoveries = append(recoveries, r)
				return writeJSON(filepath.Join(o.outputDirectory, "recoveries.json"), recoveries)
			})
			if err != nil {
				return err
			}
		}
	}
	if wrongAnswerCount > 0 {
		return fmt.Errorf("%d wrong answers", wrongAnswerCount)
	}
	return nil
}

func writeJSON(path string, value any) error {
	encoded, err := json.MarshalIndent(value, "", "  ")
	return errors.Join(err, os.WriteFile(path, encoded, 0o644))
}

// runProgram includes the program's output in its error.
func runProgram(ctx context.Context, arguments ...string) error {
	if output, err := exec.CommandContext(ctx, arguments[0], arguments[1:]...).CombinedOutput(); err != nil {
		return fmt.Errorf("%q: %w\n%s", arguments, err, output)
	}
	return nil
}
