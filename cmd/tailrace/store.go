package main

import (
	"errors"
	"fmt"
	"net"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/dev/devstore"
	"github.com/nilvane/tailrace/internal/dev/latency"
)

func newStoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "store",
		Short: "Run the development store alone, for S3, Azure and GCS clients, with latency and fault injection",
		Args:  cobra.NoArgs,
	}
	var options devstore.Options
	flags := command.Flags()
	flags.StringVar(&options.Directory, "data-dir", "tailrace-data/store", "`directory` for the objects")
	flags.StringVar(&options.Address, "listen", "127.0.0.1:9000", "`HOST:PORT` to listen on")
	bucket := flags.String("bucket", devcluster.Bucket, "`name` of a bucket to create if it is missing")
	allowInsecure := flags.Bool("allow-insecure", false, "listen on an address other than loopback, although the server checks no credentials")
	behaviour := addStoreBehaviourFlags(flags, "none", 0)

	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if options.Faults, err = behaviour.buildFaults(); err != nil {
			return err
		}
		options.DisableSync = behaviour.disableSync
		address, err := net.ResolveTCPAddr("tcp", options.Address)
		if err != nil {
			return fmt.Errorf("--listen: %w", err)
		}
		if !address.IP.IsLoopback() && !*allowInsecure {
			return fmt.Errorf("--listen %s is not a loopback address and the server checks no credentials: pass --allow-insecure on a trusted network", options.Address)
		}
		options.Buckets = []string{*bucket}
		server, err := devstore.Start(options)
		if err != nil {
			return err
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "Serving s3://%s at %s\n", *bucket, server.Endpoint())
		if err == nil {
			<-command.Context().Done()
		}
		return errors.Join(err, server.Close())
	}
	return command
}

// storeBehaviourFlags holds the flags that `store` and `dev` share.
type storeBehaviourFlags struct {
	faults          devstore.Faults
	latency         string
	logLatency      string
	unknownOutcomes []string
	disableSync     bool
}

func addStoreBehaviourFlags(flags *pflag.FlagSet, defaultLatency string, defaultUnknownRate float64) *storeBehaviourFlags {
	b := &storeBehaviourFlags{}
	flags.StringVar(&b.latency, "latency", defaultLatency, "`distribution` of request latency: none, fixed:30ms, uniform:20ms-80ms or lognormal:p50=70ms,p99=140ms")
	flags.StringVar(&b.logLatency, "log-latency", "fixed:5ms", "`distribution` of request latency in the directory buckets of dev --log-stores")
	flags.StringVar((*string)(&b.faults.Placement), "latency-placement", string(devstore.PlacementSplit), "`placement` of the latency relative to the commit: before, after or split")
	flags.StringVar((*string)(&b.faults.Preset), "preset", "", fmt.Sprintf("`name` of a real store's behaviour, which replaces the latency and its placement: one of %v", latency.Presets))
	flags.Float64Var(&b.faults.UnknownRate, "unknown-rate", defaultUnknownRate, "`probability` that a PUT or DELETE has an unknown outcome")
	flags.StringSliceVar(&b.unknownOutcomes, "unknown-outcomes", nil, fmt.Sprintf("`kinds` of unknown outcome to inject, from %v (default: all)", devstore.UnknownOutcomes))
	flags.DurationVar(&b.faults.MaxLateDelay, "max-late-delay", devstore.DefaultMaxLateDelay, "longest `time` from a failed response to its late commit")
	flags.Float64Var(&b.faults.ConflictRate, "conflict-rate", 0, "`probability` of status 409 for a create-only PUT")
	flags.Float64Var(&b.faults.ThrottleRate, "throttle-rate", 0, "`probability` of status 503 for any request")
	flags.BoolVar(&b.disableSync, "no-fsync", false, "skip fsync in the store; a power loss can then lose acknowledged writes")
	return b
}

func (b *storeBehaviourFlags) buildFaults() (faults devstore.Faults, err error) {
	faults = b.faults
	if faults.Latency, err = latency.Parse(b.latency); err != nil {
		return devstore.Faults{}, err
	}
	for _, outcome := range b.unknownOutcomes {
		faults.UnknownOutcomes = append(faults.UnknownOutcomes, devstore.UnknownOutcome(outcome))
	}
	logFaults := faults
	if logFaults.Latency, err = latency.Parse(b.logLatency); err != nil {
		return devstore.Faults{}, err
	}
	logFaults.Preset, faults.Buckets = "", map[string]*devstore.Faults{}
	for _, bucket := range devcluster.LogBuckets {
		faults.Buckets[bucket] = &logFaults
	}
	return faults, faults.Validate()
}
