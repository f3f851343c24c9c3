//go:build linux

package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/dev/workload"
)

const (
	// minWarmUp lets the probe start before the measurement.
	minWarmUp                 = 3 * time.Second
	probeWarmUp               = time.Second
	heapWarmUpTime            = 10 * time.Second
	defaultPreloadConcurrency = 128
	preloadTimeout            = 6 * time.Hour
	// drainTimeout bounds the generator's wait for its last responses, and the member's for its backlog.
	drainTimeout = 5 * time.Minute
)

var measurementStartPattern = regexp.MustCompile(`measurement starts at (\S+)\n`)

// benchRun is a process of `tailrace bench`.
type benchRun struct {
	name    string
	process *devcluster.Process
}

func (b *bed) startBench(name string, cores coreList, arguments ...string) (benchRun, error) {
	process, err := b.startProcess(name, "", pinCommand(cores, slices.Concat([]string{b.tool, "bench"}, arguments, b.clientFlags, b.loginFlags)...)...)
	return benchRun{name, process}, err
}

func (b *bed) getReportPath(name string) string {
	return filepath.Join(b.outputDirectory, name+".json")
}

func (b *bed) formatDataFlags() []string {
	return []string{"--keys", strconv.Itoa(b.load.KeyCount), "--value-size", strconv.Itoa(b.load.ValueSize)}
}

// preloadData writes the keys of the load and of the probe.
func (b *bed) preloadData(ctx context.Context) error {
	probe := workload.NewProbeConfig()
	for _, flags := range [][]string{
		b.formatDataFlags(),
		{"--prefix", probe.Prefix, "--keys", strconv.Itoa(probe.KeyCount), "--value-size", strconv.Itoa(probe.ValueSize)},
	} {
		preload, err := b.startBench("preload", b.generatorCores, append([]string{"preload", "--preload-concurrency", strconv.Itoa(cmp.Or(b.preloadConcurrency, defaultPreloadConcurrency))}, flags...)...)
		if err == nil {
			err = b.waitForExit(ctx, preload.name, preload.process, preloadTimeout)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// enableAuthentication gives each of the generator's clients a user.
func (b *bed) enableAuthentication(ctx context.Context) error {
	if !b.usesAuthentication {
		return nil
	}
	b.loginFlags = []string{"--password", "testbed", "--users", strconv.Itoa(b.load.ClientCount / memberCount)}
	setup, err := b.startBench("enable-auth", b.generatorCores, "enable-auth")
	if err != nil {
		return err
	}
	return b.waitForExit(ctx, setup.name, setup.process, drainTimeout)
}

func (b *bed) warmHeap(ctx context.Context) error {
	if b.heapWarmUpScale == 0 {
		return nil
	}
	generator, start, err := b.startLoad(ctx, "heap-warm-up", b.heapWarmUpScale, minWarmUp, heapWarmUpTime-minWarmUp)
	if err == nil {
		err = b.stopLoadAt(ctx, start.Add(heapWarmUpTime-minWarmUp))
	}
	if err != nil {
		return err
	}
	return b.waitForExit(ctx, generator.name, generator.process, drainTimeout)
}

// formatShareFlags selects one member's share of the load. The generator places its watches by the
// events for each of its own writes, but they also see the other members', so the event rate is divided twice.
func (b *bed) formatShareFlags() []string {
	return strings.Fields(fmt.Sprintf("--clients %d --watches %d --read-rate %g --write-rate %g --event-rate %g --skew %g",
		b.load.ClientCount/memberCount, b.load.WatchCount/memberCount, b.load.ReadRate/memberCount, b.load.WriteRate/memberCount,
		b.load.EventRate/memberCount/memberCount, b.load.Skew))
}

// startLoad starts the generator and the log-only members' writes, and returns the end of the warm-up.
func (b *bed) startLoad(ctx context.Context, name string, scale float64, warmUp, duration time.Duration) (generator benchRun, start time.Time, err error) {
	if err := b.waitForBacklog(ctx); err != nil {
		return generator, start, err
	}
	generator, err = b.startBench(name, b.generatorCores, slices.Concat(b.formatDataFlags(), b.formatShareFlags(), []string{
		"--scale", fmt.Sprint(scale), "--warm-up", warmUp.String(), "--duration", duration.String(), "--check-hashes=false",
		"--memory-limit", "8GB", "--json", b.getReportPath(name),
	}, strings.Fields(b.loadFlags))...)
	if err != nil {
		return generator, start, err
	}
	if start, err = b.waitForMeasurementStart(ctx, generator); err != nil {
		return generator, start, err
	}
	return generator, start, b.setLogOnlyScale(ctx, scale)
}

// waitForMeasurementStart returns the end of the generator's warm-up, once it has announced that.
func (b *bed) waitForMeasurementStart(ctx context.Context, generator benchRun) (time.Time, error) {
	var match [][]byte
	err := b.waitUntil(ctx, generator.name+" starts its load", drainTimeout, func() bool {
		output, _ := os.ReadFile(b.getLogPath(generator.name)) // After an error, the next poll reads it again.
		match = measurementStartPattern.FindSubmatch(output)
		return match != nil || hasExited(generator.process)
	})
	if err != nil {
		return time.Time{}, err
	}
	if match == nil {
		return time.Time{}, b.describeExit(generator.name, generator.process)
	}
	return time.Parse(time.RFC3339Nano, string(match[1]))
}

// waitForBacklog keeps one overloaded measurement from spoiling the next.
func (b *bed) waitForBacklog(ctx context.Context) error {
	const maxBacklog = 10
	return b.waitUntil(ctx, "the member has applied its backlog", drainTimeout, func() bool {
		metrics, err := b.readMetrics(ctx)
		return err == nil && metrics.getBacklog() <= maxBacklog
	})
}

func (b *bed) sleepUntil(ctx context.Context, end time.Time) error {
	err := b.waitUntil(ctx, end.String(), time.Until(end), func() bool { return time.Until(end) <= pollInterval })
	if err == nil {
		time.Sleep(time.Until(end))
	}
	return err
}

func (b *bed) stopLoadAt(ctx context.Context, end time.Time) error {
	if err := b.sleepUntil(ctx, end); err != nil {
		return err
	}
	return b.setLogOnlyScale(ctx, 0)
}

func (b *bed) setLogOnlyScale(ctx context.Context, scale float64) error {
	for index := 1; index < memberCount; index++ {
		if _, err := b.getURL(ctx, fmt.Sprintf("%s?scale=%f", formatControlURL(index), scale)); err != nil {
			return err
		}
	}
	return nil
}

// measureScale runs the load and the probe. label names their files.
func (b *bed) measureScale(ctx context.Context, label string, scale float64, noisyEntry string) (result, error) {
	if err := b.preloadNoisyClients(ctx, noisyEntry); err != nil {
		return result{}, err
	}
	// The load outlasts the probe, so that the probe's last requests meet it too.
	loadTime := b.duration + time.Second + b.profileTime
	generator, start, err := b.startLoad(ctx, "load-"+label, scale, b.warmUp, loadTime)
	if err != nil {
		return result{}, err
	}
	probe, err := b.startBench("probe-"+label, b.probeCores, "probe", "--memory-limit", "256MB", "--warm-up", probeWarmUp.String(), "--duration", b.duration.String(),
		"--start-time", start.Add(-probeWarmUp).Format(time.RFC3339Nano), "--json", b.getReportPath("probe-"+label))
	if err != nil {
		return result{}, err
	}
	noisyRuns, err := b.startNoisyClients(noisyEntry, label, start)
	if err != nil {
		return result{}, err
	}
	var samples [2]sample
	for index, offset := range []time.Duration{0, b.duration} {
		if err := b.sleepUntil(ctx, start.Add(offset)); err != nil {
			return result{}, err
		}
		if samples[index], err = b.takeSample(ctx, generator.process, fmt.Sprintf("metrics-%s-%d.txt", label, index)); err != nil {
			return result{}, err
		}
	}
	if b.profileTime > 0 {
		if err := b.saveProfile(ctx, "cpu-"+label+".pprof"); err != nil {
			return result{}, err
		}
	}
	if err := b.stopLoadAt(ctx, start.Add(loadTime)); err != nil {
		return result{}, err
	}
	probeSummary, probeErr := b.collectSummary(ctx, probe)
	loadSummary, loadErr := b.collectSummary(ctx, generator)
	if err := errors.Join(probeErr, loadErr); err != nil {
		return result{}, err
	}
	r := b.newResult(scale, samples[0], samples[1], probeSummary, loadSummary)
	err = b.collectNoisyClients(ctx, noisyEntry, noisyRuns, &r)
	return r, err
}

func (b *bed) saveProfile(ctx context.Context, fileName string) error {
	profile, err := b.getURL(ctx, fmt.Sprintf("%s/debug/pprof/profile?seconds=%.0f", b.clientURL, b.profileTime.Seconds()))
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(b.outputDirectory, fileName), profile, 0o644)
}

// collectSummary ignores the exit status of a run that wrote a report, which shows its wrong answers.
func (b *bed) collectSummary(ctx context.Context, run benchRun) (*workload.Summary, error) {
	if err := b.waitUntil(ctx, run.name+" ends", drainTimeout, func() bool { return hasExited(run.process) }); err != nil {
		return nil, err
	}
	file, err := os.Open(b.getReportPath(run.name))
	if err != nil {
		return nil, b.describeExit(run.name, run.process)
	}
	defer file.Close()
	report, err := workload.ReadReport(file, false)
	if err != nil {
		return nil, errors.Join(err, b.describeExit(run.name, run.process))
	}
	return &report.Summary, nil
}
