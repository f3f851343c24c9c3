//go:build linux

package main

import (
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/pflag"
	"golang.org/x/sys/unix"

	"github.com/nilvane/tailrace/internal/dev/latency"
	"github.com/nilvane/tailrace/internal/dev/workload"
	"github.com/nilvane/tailrace/internal/log"
)

// memberCount is the size of the reference cluster: the measured member and the log-only ones.
const memberCount = 7

const storeDirectoryUsage = "`directory` that keeps the store's objects, so that a later run restores them instead of a preload (default: a new tmpfs)"

// options holds the flags, which parseOptions describes.
type options struct {
	members                          []string
	tool, directory, outputDirectory string
	storeDirectory                   string
	roundCount, preloadConcurrency   int
	scales                           []float64
	duration, warmUp, profileTime    time.Duration
	heapWarmUpScale                  float64
	faults                           []string
	downtime                         time.Duration

	featureVersion, putBudget         int
	storeLatency, latencyPlacement    string
	unknownRate                       float64
	usesTLS, usesAuthentication       bool
	initFlags, memberFlags, loadFlags string
	// load is the whole cluster's at 1x.
	load workload.Config

	memoryLimit, diskRate byteSize
	diskIOPS              int

	memberCores, probeCores, storeCores, logOnlyCores, generatorCores, preloadCores coreList

	readsSteps   bool
	noisyEntries []string
	// noisyCores is unused without a noisy client.
	noisyCores coreList
}

func parseOptions(arguments []string) (options, error) {
	o := options{
		load:        workload.NewReferenceConfig(),
		memberCores: "0-7", probeCores: "8", storeCores: "9-11", logOnlyCores: "12-23", generatorCores: "24-31", noisyCores: "18-23",
	}
	dataSize := byteSize(1e9)
	flags := pflag.NewFlagSet("testbed", pflag.ContinueOnError)
	flags.SortFlags = false
	flags.StringSliceVar(&o.members, "member", nil, "tailrace `binaries` to measure in turn (default: --tool)")
	flags.StringVar(&o.tool, "tool", "", "tailrace `binary` for the store, the generator and the probe (default: build this source tree)")
	flags.IntVar(&o.roundCount, "rounds", 1, "times that each --member is measured, on a new cluster each time")
	flags.Float64SliceVar(&o.scales, "scales", []float64{1}, "multiples of the reference load, measured in turn on one cluster")
	flags.DurationVar(&o.duration, "duration", 20*time.Second, "length of each measurement")
	flags.DurationVar(&o.warmUp, "warm-up", 5*time.Second, "unmeasured load before each measurement")
	flags.Float64Var(&o.heapWarmUpScale, "heap-warm-up-scale", 4, "scale of 10 s of unmeasured load that makes the member's heap resident; 0 skips it")
	flags.StringSliceVar(&o.faults, "faults", nil, "`faults` after which to time the member's start: "+strings.Join(faultNames, ", "))
	flags.DurationVar(&o.downtime, "downtime", time.Minute, "time for which the fault restart keeps the member down")
	flags.IntVar(&o.featureVersion, "feature-version", 0, "feature `version` of the cluster (default: that of each --member)")
	flags.StringVar(&o.storeLatency, "store-latency", "uniform:20ms-80ms", "`distribution` of the store's latency, as for tailrace store")
	flags.StringVar(&o.latencyPlacement, "store-latency-placement", "before", "where the latency falls relative to the commit: before, after or split")
	flags.Float64Var(&o.unknownRate, "store-unknown-rate", 0.001, "probability that a PUT has an unknown outcome")
	flags.IntVar(&o.putBudget, "put-budget", log.DefaultPutBudget, "--put-budget of all members")
	flags.Var(&dataSize, "data-size", "total size of the values")
	flags.IntVar(&o.preloadConcurrency, "preload-concurrency", defaultPreloadConcurrency, "transactions in flight during the preload")
	flags.IntVar(&o.load.ValueSize, "value-size", o.load.ValueSize, "mean value size in bytes")
	flags.Float64Var(&o.load.Skew, "skew", o.load.Skew, "Zipf exponent of key popularity; 0 is uniform")
	flags.BoolVar(&o.usesTLS, "tls", false, "use TLS between the clients and the member")
	flags.BoolVar(&o.usesAuthentication, "auth", false, "enable authentication, with a user for each client")
	flags.Var(&o.memoryLimit, "memory-limit", "cap on the member's memory, page cache included")
	flags.Var(&o.diskRate, "disk-rate", "cap on the bytes per second that the member reads, and on those that it writes")
	flags.IntVar(&o.diskIOPS, "disk-iops", 0, "cap on the member's disk reads per second, and on its writes")
	flags.StringVar(&o.initFlags, "init-flags", "", "further `flags` of tailrace init, separated by spaces")
	flags.StringVar(&o.memberFlags, "member-flags", "", "further `flags` of the measured member's tailrace serve")
	flags.StringVar(&o.loadFlags, "load-flags", "", "further `flags` of the generator's tailrace bench")
	flags.StringSliceVar(&o.noisyEntries, "noisy", []string{noNoise}, "`subcommands` of tailrace bench noisy beside which each scale is measured in turn; + joins those that run together")
	flags.BoolVar(&o.readsSteps, "steps", false, "after the preload, read steps from standard input instead of measuring --scales")
	flags.Var(&o.noisyCores, "noisy-cores", "cores of the noisy clients")
	flags.Var(&o.memberCores, "member-cores", "cores of the measured member")
	flags.Var(&o.preloadCores, "preload-cores", "preload with the member on these cores and without caps, and then restart it")
	flags.Var(&o.probeCores, "probe-cores", "cores of the probe")
	flags.Var(&o.storeCores, "store-cores", "cores of the store")
	flags.Var(&o.logOnlyCores, "log-only-cores", "cores that the log-only members share")
	flags.Var(&o.generatorCores, "generator-cores", "cores of the generator")
	flags.StringVar(&o.directory, "dir", os.TempDir(), "`directory` on the disk that holds the member's data")
	flags.StringVar(&o.storeDirectory, "store-dir", "", storeDirectoryUsage)
	flags.StringVar(&o.outputDirectory, "output-dir", "", "`directory` in which to keep logs, reports, metrics and results.json")
	flags.DurationVar(&o.profileTime, "profile", 0, "profile the member's CPU for this long after each measurement, under the same load; needs --output-dir")
	if err := flags.Parse(arguments); err != nil {
		return o, err
	}
	if flags.NArg() > 0 {
		return o, fmt.Errorf("unexpected argument %q", flags.Arg(0))
	}
	o.load.KeyCount, o.load.Duration = int(dataSize)/max(o.load.ValueSize, 1), o.duration
	return o, o.validate()
}

func (o *options) validate() error {
	_, latencyErr := latency.Parse(o.storeLatency)
	problems := []error{o.load.Validate(), latencyErr}
	require := func(condition bool, format string, arguments ...any) {
		if !condition {
			problems = append(problems, fmt.Errorf(format, arguments...))
		}
	}
	require(o.roundCount > 0, "--rounds is %d, expected at least 1", o.roundCount)
	require(!slices.ContainsFunc(o.scales, func(scale float64) bool { return !(scale > 0) }), "--scales is %v, expected numbers above 0", o.scales)
	for _, fault := range o.faults {
		require(slices.Contains(faultNames, fault), "--faults has %q, expected any of %q", fault, faultNames)
	}
	require(o.warmUp >= minWarmUp, "--warm-up is %v, expected at least %v", o.warmUp, minWarmUp)
	require(o.diskIOPS >= 0 && o.heapWarmUpScale >= 0, "--disk-iops and --heap-warm-up-scale must not be negative")
	require(o.profileTime >= 0 && o.profileTime%time.Second == 0, "--profile is %v, expected whole seconds", o.profileTime)
	require(o.profileTime == 0 || o.outputDirectory != "", "--profile needs --output-dir")
	for _, executable := range append(slices.Clip(o.members), o.tool) {
		_, err := exec.LookPath(executable)
		require(err == nil || executable == "", "%w", err)
	}
	var available unix.CPUSet
	problems = append(problems, unix.SchedGetaffinity(0, &available))
	for _, list := range []coreList{o.memberCores, o.probeCores, o.storeCores, o.logOnlyCores, o.generatorCores, o.preloadCores} {
		cores, _ := list.expand() // Set has accepted it.
		require(!slices.ContainsFunc(cores, func(core int) bool { return !available.IsSet(core) }),
			"cores %s are not all among the %d of this machine; set the --*-cores flags", list, available.Count())
	}
	return errors.Join(problems...)
}

// byteSize is a flag for a number of bytes.
type byteSize uint64

func (s *byteSize) Type() string { return "size" }

func (s *byteSize) String() string { return strconv.FormatUint(uint64(*s), 10) }

func (s *byteSize) Set(text string) error {
	size, err := humanize.ParseBytes(text)
	if err != nil || size > math.MaxInt64 {
		return errors.New("expected a size such as 512MiB or 20GB")
	}
	*s = byteSize(size)
	return nil
}

// coreList is a flag in the syntax of taskset, such as 0-3,8.
type coreList string

func (l *coreList) Type() string { return "list" }

func (l *coreList) String() string { return string(*l) }

func (l *coreList) Set(text string) error {
	*l = coreList(text)
	_, err := l.expand()
	return err
}

func (l *coreList) expand() (cores []int, err error) {
	for part := range strings.SplitSeq(string(*l), ",") {
		firstText, lastText, isRange := strings.Cut(part, "-")
		if !isRange {
			lastText = firstText
		}
		first, firstErr := strconv.ParseUint(firstText, 10, 10)
		last, lastErr := strconv.ParseUint(lastText, 10, 10)
		if firstErr != nil || lastErr != nil || first > last {
			return nil, errors.New("expected cores below 1024, such as 0-3,8")
		}
		for core := first; core <= last; core++ {
			cores = append(cores, int(core))
		}
	}
	return cores, nil
}
