//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/dev/devstore"
	"github.com/nilvane/tailrace/internal/dev/workload"
)

const (
	wipeCommand = "wipe"
	wipeWarmUp  = 8 * time.Second
	// The preload has links of preloadMbps.
	preloadMbps   = 20_000
	secondsPerRow = 10
)

var (
	milestonePattern  = regexp.MustCompile(`time=(\S+) level=INFO msg="(restored a checkpoint|serving clients|all data is local|uploaded a checkpoint)"(.*)`)
	checkpointPattern = regexp.MustCompile(`msg="uploaded a checkpoint"`)
)

// runWipeCommand wipes all members at once under the reference load, and prints their milestones and the clients' latencies.
func runWipeCommand(ctx context.Context, arguments []string) error {
	b := &cappedBed{bed: bed{options: options{load: workload.NewReferenceConfig(), generatorCores: "0-31"}}}
	dataSize, linkMbps, scale := byteSize(1e9), 0.0, 0.0
	var wipeOffset time.Duration
	flags := pflag.NewFlagSet("testbed wipe", pflag.ContinueOnError)
	flags.SortFlags = false
	flags.StringVar(&b.tool, "tool", "", "tailrace `binary` (default: build this source tree)")
	flags.IntVar(&b.clusterSize, "cluster-size", memberCount, "number of members")
	flags.IntVar(&b.processorCount, "processors", 6, "GOMAXPROCS of each member")
	flags.Var(&dataSize, "data-size", "total size of the values")
	flags.Float64Var(&linkMbps, "link-mbps", 1045, "cap on each direction of a member's link to its peers and the store")
	flags.Float64Var(&scale, "scale", 1, "multiple of the reference load")
	flags.DurationVar(&wipeOffset, "wipe-at", 10*time.Second, "length of the load before the wipe")
	flags.DurationVar(&b.duration, "duration", 2*time.Minute, "length of the load after the wipe")
	flags.Var(&b.generatorCores, "generator-cores", "cores of the generator")
	flags.StringVar(&b.initFlags, "init-flags", "", "further `flags` of tailrace init, separated by spaces")
	flags.StringVar(&b.memberFlags, "member-flags", "", "further `flags` of tailrace serve")
	flags.StringVar(&b.loadFlags, "load-flags", "", "further `flags` of tailrace bench")
	flags.StringVar(&b.options.directory, "dir", "", "`directory` on the disk that holds the members' data (default: the store's tmpfs)")
	flags.StringVar(&b.storeDirectory, "store-dir", "", storeDirectoryUsage)
	flags.StringVar(&b.outputDirectory, "output-dir", "", "`directory` in which to keep logs and the generator's report")
	if err := flags.Parse(arguments); err != nil {
		return err
	}
	if flags.NArg() > 0 || b.clusterSize < 1 || b.clusterSize > maxClusterSize || b.processorCount < 1 || !(min(linkMbps, scale) > 0) {
		return fmt.Errorf("expected only flags, a --cluster-size of 1 to %d, and positive --processors, --link-mbps and --scale", maxClusterSize)
	}
	b.load.KeyCount, b.linkMbps = int(dataSize)/b.load.ValueSize, preloadMbps
	b.clientFlags = []string{"--endpoints", strings.ReplaceAll(strings.Join(b.listClientURLs(0, b.clusterSize), ","), "http://", "")}
	return runInNamespaces(ctx, &b.options, func(directory string) (err error) {
		b.executable, b.directory = b.tool, filepath.Join(directory, "bed")
		b.keepsDataOnDisk = b.options.directory != ""
		defer func() { err = errors.Join(err, b.runCleanups()) }()
		for _, step := range []func(context.Context) error{
			b.createDirectories, b.createCappedNetwork, b.startStore, b.initializeStore,
			func(ctx context.Context) error { return b.startLoadedMembers(ctx, linkMbps) },
			func(ctx context.Context) error { return b.measureWipe(ctx, scale, wipeOffset) },
		} {
			if err := step(ctx); err != nil {
				return err
			}
		}
		return nil
	})
}

// startLoadedMembers does not wait for the downloads from a reused store, so the members' copies need not fit in memory.
func (b *cappedBed) startLoadedMembers(ctx context.Context, linkMbps float64) error {
	capLinks := func(ctx context.Context) error { return b.capLinks(ctx, linkMbps) }
	steps := []func(context.Context) error{b.startMembers, b.preloadData, b.waitForCheckpoints, capLinks}
	if b.isStoreReused {
		steps = []func(context.Context) error{capLinks, b.startMembers}
	}
	for _, step := range steps {
		if err := step(ctx); err != nil {
			return err
		}
	}
	return nil
}

// readMemberLogs omits a log that cannot be read.
func (b *cappedBed) readMemberLogs() (logs []string) {
	for index := range b.clusterSize {
		output, _ := os.ReadFile(b.getLogPath(devcluster.FormatMemberName(index)))
		logs = append(logs, string(output))
	}
	return logs
}

// waitForCheckpoints returns once the checkpoints have caught up with the preload.
func (b *cappedBed) waitForCheckpoints(ctx context.Context) error {
	const quietTime = 35 * time.Second
	countCheckpoints := func() int { return len(checkpointPattern.FindAllString(strings.Join(b.readMemberLogs(), ""), -1)) }
	startCount, startTime := countCheckpoints(), time.Now()
	return b.waitUntil(ctx, "a checkpoint has begun after the preload", drainTimeout, func() bool {
		count := countCheckpoints()
		return count >= startCount+2 || count > startCount && time.Since(startTime) > 2*quietTime
	})
}

func (b *cappedBed) measureWipe(ctx context.Context, scale float64, wipeOffset time.Duration) error {
	generator, err := b.startBench("load", b.generatorCores, slices.Concat(b.formatDataFlags(), []string{
		"--scale", fmt.Sprint(scale), "--warm-up", wipeWarmUp.String(), "--duration", (wipeOffset + b.duration).String(),
		"--memory-limit", "12GB", "--json", b.getReportPath("load"),
	}, strings.Fields(b.loadFlags))...)
	if err != nil {
		return err
	}
	start, err := b.waitForMeasurementStart(ctx, generator)
	if err == nil {
		err = b.sleepUntil(ctx, start.Add(wipeOffset))
	}
	if err != nil {
		return err
	}
	b.killMembers()
	for index := range b.clusterSize {
		if err := os.RemoveAll(b.getDataDirectory(index)); err != nil {
			return err
		}
	}
	restartTime := time.Now()
	var sampler errgroup.Group
	var getRates []int64
	sampler.Go(func() (err error) {
		getRates, err = b.sampleGetRates(ctx, start.Add(wipeOffset+b.duration))
		return err
	})
	if err := errors.Join(b.startMembers(ctx), sampler.Wait()); err != nil {
		return err
	}
	summary, err := b.collectSummary(ctx, generator)
	if err != nil {
		return err
	}
	b.printMilestones(restartTime)
	printLatencies(summary, restartTime.Sub(start))
	for _, name := range slices.Sorted(maps.Keys(summary.Classes)) {
		if figures := summary.Classes[name]; len(figures.ErrorCounts) > 0 {
			fmt.Printf("%s: %d answers, errors %v\n", name, figures.Count, figures.ErrorCounts)
		}
	}
	fmt.Printf("GETs a second at the store, the most of each %d s:", secondsPerRow)
	for rates := range slices.Chunk(getRates, secondsPerRow) {
		fmt.Print(" ", slices.Max(rates))
	}
	fmt.Printf("\nwrong answers, lost leases included: %+v; hash check: %s\n", summary.Violations, summary.HashCheck)
	return nil
}

// sampleGetRates returns the GETs that the store receives in each second until end.
func (b *cappedBed) sampleGetRates(ctx context.Context, end time.Time) (rates []int64, err error) {
	var lastCount int64
	for lastTime := (time.Time{}); time.Now().Before(end); time.Sleep(time.Second) {
		var stats devstore.Stats
		if err := b.getJSON(ctx, storeEndpoint+"/_control/stats", &stats); err != nil {
			return nil, err
		}
		count := stats.CountRequests("get")
		if !lastTime.IsZero() {
			rates = append(rates, int64(float64(count-lastCount)/time.Since(lastTime).Seconds()))
		}
		lastCount, lastTime = count, time.Now()
	}
	return rates, nil
}

func (b *cappedBed) printMilestones(restartTime time.Time) {
	for index, output := range b.readMemberLogs() {
		fmt.Print(devcluster.FormatMemberName(index))
		for _, match := range milestonePattern.FindAllStringSubmatch(output, -1) {
			if loggedAt, err := time.Parse(time.RFC3339Nano, match[1]); err == nil && loggedAt.After(restartTime) {
				fmt.Printf("; %.1f s %s", loggedAt.Sub(restartTime).Seconds(), match[2])
				if checkpointPattern.MatchString(match[0]) {
					fmt.Print(match[3])
				}
			}
		}
		fmt.Println()
	}
}

// printLatencies prints, for each interval, the median of its seconds' p99 and the share of errors.
func printLatencies(summary *workload.Summary, restartOffset time.Duration) {
	for first := 0; first < summary.Seconds; first += secondsPerRow {
		fmt.Printf("from %4.0f s", float64(first)-restartOffset.Seconds())
		for _, name := range []string{"write", "read", "lease"} {
			points := summary.TimeSeries[name]
			var latencies []float64
			var count, errorCount uint64
			for _, point := range points[min(first, len(points)):min(first+secondsPerRow, len(points))] {
				latencies, count, errorCount = append(latencies, point.P99), count+point.Count, errorCount+point.ErrorCount
			}
			if slices.Sort(latencies); len(latencies) > 0 {
				fmt.Printf("; %s %d/s, %d errors/s, p99 %.0f ms", name, count/secondsPerRow, errorCount/secondsPerRow, latencies[len(latencies)/2])
			}
		}
		fmt.Println()
	}
}
