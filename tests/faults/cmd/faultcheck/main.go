// Command faultcheck records a history on a running cluster, or reads one from
// a file, and checks it. Faults of members and networks come from outside.
package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"go.etcd.io/etcd/client/pkg/v3/transport"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/dev/devstore"
	"github.com/nilvane/tailrace/internal/testing/historycheck"
	"github.com/nilvane/tailrace/tests/faults"
)

const maxStoreFaultDuration = 15 * time.Second

type recordOptions struct {
	faults.Config
	workloads          []string
	duration           time.Duration
	recoveryTimeout    time.Duration
	outputPath         string
	caPath             string
	store              devstore.ControlClient
	storeFaultInterval time.Duration
	accessKeys         []string
}

func main() {
	root := &cobra.Command{Use: "faultcheck", Short: "Check what clients send and receive against Tailrace's guarantees", SilenceUsage: true}
	root.AddCommand(newRecordCommand(), newCheckCommand())
	if root.Execute() != nil {
		os.Exit(1)
	}
}

func newCheckCommand() *cobra.Command {
	var restarts []string
	command := &cobra.Command{
		Use: "check FILE", Short: "Check a recorded history", Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error {
			recorded, err := historycheck.ReadFile(arguments[0])
			if err != nil {
				return err
			}
			for _, restart := range restarts {
				endpoint, timestamp, _ := strings.Cut(restart, "=")
				restartTime, err := time.Parse(time.RFC3339, timestamp)
				if err != nil {
					return fmt.Errorf("--restarts %s: %w", restart, err)
				}
				recorded.Restarts = append(recorded.Restarts, historycheck.Restart{Endpoint: endpoint, Time: restartTime.Sub(recorded.StartTime)})
			}
			return checkHistory(recorded)
		},
	}
	command.Flags().StringSliceVar(&restarts, "restarts", nil, "comma-separated `ENDPOINT=TIME`: an RFC 3339 time, by the recorder's clock, at which no process served the endpoint")
	return command
}

func newRecordCommand() *cobra.Command {
	var options recordOptions
	command := &cobra.Command{
		Use: "record", Short: "Record a history on a new key prefix, and check it", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return recordHistory(command.Context(), options) },
	}
	flags := command.Flags()
	flags.StringSliceVar(&options.Endpoints, "endpoints", nil, "comma-separated host:port of each member (at least two)")
	flags.StringVar(&options.ProxyEndpoint, "proxy-endpoint", "", "`URL` of a tailrace proxy of the members, to record through it too")
	flags.StringSliceVar(&options.workloads, "workloads", []string{string(historycheck.Keys), string(historycheck.Locks)},
		"keys with any of locks and range-deletions; or access alone, which enables authentication for good")
	flags.IntVar(&options.RangeKeyCount, "range-keys", 50_000, "number of keys that range-deletions fills and deletes")
	flags.StringVar(&options.RootPassword, "root-password", "", "password of the user root, which access adds")
	flags.StringVar(&options.User, "user", "", "`name` of a user with the role root, for a cluster with authentication")
	flags.StringVar(&options.Password, "password", "", "password of --user")
	flags.StringVar(&options.caPath, "cacert", "", "use TLS to the members, and trust the CAs in this PEM `file`")
	flags.DurationVar(&options.duration, "duration", time.Minute, "length of the workload; SIGINT or SIGTERM ends it early")
	flags.DurationVar(&options.recoveryTimeout, "recovery-timeout", 2*time.Minute, "time for all members to serve, before and after the workload")
	flags.IntVar(&options.RequestRate, "rate", 500, "arrivals per second")
	flags.IntVar(&options.KeyCount, "keys", 32, "number of keys")
	flags.DurationVar(&options.HashInterval, "hash-interval", time.Minute, "time between hash comparisons, which read all data")
	flags.DurationVar(&options.CompactionInterval, "compact-interval", 0, "time between compactions of the whole cluster's history (default: none)")
	flags.StringVar(&options.outputPath, "output", "history.json.gz", "`file` for the history")
	flags.StringVar(&options.store.Endpoint, "store-endpoint", "", "`URL` of the development store, to inject outages and request failures into it")
	flags.DurationVar(&options.storeFaultInterval, "store-fault-interval", 30*time.Second, "time between store faults")
	flags.StringSliceVar(&options.accessKeys, "access-keys", nil, "access keys of the members, to cut single members off from the store")
	return command
}

func recordHistory(ctx context.Context, options recordOptions) error {
	for _, workload := range options.workloads {
		options.Workloads = append(options.Workloads, historycheck.Workload(workload))
	}
	if options.caPath != "" {
		var err error
		if options.TLS, err = (transport.TLSInfo{TrustedCAFile: options.caPath}).ClientConfig(); err != nil {
			return fmt.Errorf("--cacert %s: %w", options.caPath, err)
		}
	}
	startCtx, cancelStart := context.WithTimeout(ctx, options.recoveryTimeout)
	defer cancelStart()
	recorder, err := faults.StartRecorder(startCtx, options.Config)
	if err != nil {
		return err
	}
	slog.Info("recording")
	signalCtx, stopSignals := signal.NotifyContext(ctx, os.Interrupt, syscall.SIGTERM)
	workloadCtx, cancelWorkload := context.WithTimeout(signalCtx, options.duration)
	defer cancelWorkload()
	if options.store.Endpoint != "" {
		injectStoreFaults(workloadCtx, recorder, options)
	}
	<-workloadCtx.Done()
	stopSignals()
	finishCtx, cancelFinish := context.WithTimeout(ctx, options.recoveryTimeout)
	defer cancelFinish()
	recorded, err := recorder.Finish(finishCtx)
	return errors.Join(err, recorded.WriteFile(options.outputPath), checkHistory(recorded))
}

// injectStoreFaults takes turns between total outages, request failures and outages of single members.
func injectStoreFaults(ctx context.Context, recorder *faults.Recorder, options recordOptions) {
	waitFor := func(duration time.Duration) error { return scheduler.System{}.Sleep(ctx, duration) }
	cutMembers := func(settings *devstore.Faults) {
		settings.Outages = map[string]devstore.Failure{}
		for _, accessKey := range options.accessKeys {
			if rand.N(2) == 0 {
				settings.Outages[accessKey] = faults.DrawFailure()
			}
		}
	}
	for round := 0; waitFor(options.storeFaultInterval) == nil; round++ {
		duration := time.Second + rand.N(maxStoreFaultDuration)
		waitForEnd := func() error { return waitFor(duration) }
		var name string
		var err error
		switch round % 3 {
		case 0:
			name, err = "total outage", recorder.RunStoreOutage(ctx, options.store, duration)
		case 1:
			name, err = "request failures", faults.RunWithStoreFaults(ctx, options.store, faults.AddRequestFailures, waitForEnd)
		default:
			name, err = "member outages", faults.RunWithStoreFaults(ctx, options.store, cutMembers, waitForEnd)
		}
		slog.Info("ended a store fault", "fault", name, "duration", duration, "error", err)
	}
}

func checkHistory(recorded *historycheck.History) error {
	report := historycheck.Check(recorded)
	fmt.Print(report)
	return report.Err()
}
