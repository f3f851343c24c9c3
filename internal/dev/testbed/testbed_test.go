//go:build linux

package main

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nilvane/tailrace/internal/dev/workload"
	"github.com/nilvane/tailrace/internal/testing/testtool"
)

// formatCoreFlags gives every process all the cores that this one may use.
func formatCoreFlags(t *testing.T) (flags []string) {
	var available unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(0, &available))
	var cores []string
	for core := 0; len(cores) < available.Count(); core++ {
		if available.IsSet(core) {
			cores = append(cores, fmt.Sprint(core))
		}
	}
	for _, name := range []string{"member", "probe", "store", "log-only", "generator"} {
		flags = append(flags, "--"+name+"-cores", strings.Join(cores, ","))
	}
	return flags
}

func TestBedMeasuresMemberAndCleansUp(t *testing.T) {
	t.Parallel()
	if output, err := exec.Command("unshare", "--net", "--mount", "ip", "link", "add", "type", "veth").CombinedOutput(); err != nil {
		testtool.SkipOutsideCI(t, "the test bed needs root, unshare and ip: %v: %s", err, output)
	}
	executable, directory, outputDirectory := filepath.Join(t.TempDir(), "testbed"), t.TempDir(), t.TempDir()
	require.NoError(t, runProgram(t.Context(), "go", "build", "-buildvcs=false", "-o", executable, "."))
	output, err := exec.CommandContext(t.Context(), executable, append(formatCoreFlags(t),
		"--tool", testtool.BuildTailrace(t), "--dir", directory, "--output-dir", outputDirectory, "--tls", "--put-budget", "50",
		"--scales", "0.05", "--data-size", "1MB", "--duration", "3s", "--heap-warm-up-scale", "0",
		"--load-flags", "--clients 10 --watches 100 --memory-limit 200MB --request-timeout 30s")...).CombinedOutput()
	require.NoError(t, err, "%s", output)
	assert.Contains(t, string(output), "at 0.05x: ")

	encoded, err := os.ReadFile(filepath.Join(outputDirectory, "results.json"))
	require.NoError(t, err)
	var results []result
	require.NoError(t, json.Unmarshal(encoded, &results))
	require.Len(t, results, 1)
	r := results[0]
	assert.Zero(t, r.WrongAnswerCount)
	for name, value := range map[string]float64{
		"probe": r.Probe["write"].P50, "reads": r.Reads.Rate, "log-only writes": r.LogOnlyWrites.Rate, "events": r.Events.Rate,
		"member cores": r.Cores.Member, "store PUTs": r.PutRate,
	} {
		assert.Positive(t, value, name)
	}
	for request, stages := range r.Stages {
		require.Len(t, stages, 6, request)
		var sum float64
		for _, s := range stages {
			assert.GreaterOrEqual(t, s.Milliseconds, 0.0, "%s %s", request, s.Name)
			sum += s.Milliseconds
		}
		assert.Greater(t, sum, 20.0, "a %s includes a store request, which takes at least 20 ms", request)
	}
	remaining, err := os.ReadDir(directory)
	require.NoError(t, err)
	assert.Empty(t, remaining)
}

func TestResultNamesEachShortfall(t *testing.T) {
	b := &bed{options: options{load: workload.NewReferenceConfig()}}
	findShortfalls := func(change func(last *sample, probe, load *workload.Summary)) string {
		first := sample{time: time.Now(), metrics: values{groupSizeMetric: memberCount}}
		last := sample{time: first.time.Add(2 * time.Second), metrics: values{groupSizeMetric: memberCount}, logOnly: writeCounts{Appended: 2 * 54_000}}
		probe := &workload.Summary{Classes: map[string]workload.Figures{"write": {P99: 150}}}
		load := &workload.Summary{Classes: map[string]workload.Figures{"read": {Rate: 60_000}, "write": {Rate: 9000}}}
		change(&last, probe, load)
		return strings.Join(b.newResult(7, first, last, probe, load).Shortfalls, "; ")
	}
	assert.Empty(t, findShortfalls(func(*sample, *workload.Summary, *workload.Summary) {}))
	for expected, change := range map[string]func(last *sample, probe, load *workload.Summary){
		"read p99 above":   func(_ *sample, probe, _ *workload.Summary) { probe.Classes["read"] = workload.Figures{P99: 151} },
		"generator lagged": func(_ *sample, _, load *workload.Summary) { load.HasGeneratorLagged = true },
		"a rate is below":  func(last *sample, _, _ *workload.Summary) { last.logOnly.Appended /= 2 },
		"3 x \"refused":    func(last *sample, _, _ *workload.Summary) { last.logOnly.Refused = 3 },
		"6 of 7 members":   func(last *sample, _, _ *workload.Summary) { last.metrics[groupSizeMetric] = 6 },
		"2 x \"timeout\"": func(_ *sample, _, load *workload.Summary) {
			load.Classes["lease"] = workload.Figures{ErrorCounts: map[string]uint64{"timeout": 2}}
		},
		"lost-key": func(_ *sample, _, load *workload.Summary) { load.Violations.Examples = []string{"lost-key"} },
	} {
		assert.Contains(t, findShortfalls(change), expected)
	}
}

func TestBadOptionsAreRefused(t *testing.T) {
	_, err := parseOptions(formatCoreFlags(t))
	require.NoError(t, err)
	for arguments, expected := range map[string]string{
		"--member-cores 7-0": "expected cores", "--probe-cores 1023": "cores 1023 are not all", "--scales 1,0": "--scales is",
		"--data-size much": "expected a size", "--member ./absent": "./absent", "--profile 5s": "needs --output-dir",
		"--store-latency slow": "slow", "--value-size 1": "value-size is 1", "8": "unexpected argument", "--faults pause": "--faults has",
	} {
		_, err := parseOptions(append(formatCoreFlags(t), strings.Fields(arguments)...))
		assert.ErrorContains(t, err, expected, arguments)
	}
}

func TestStartIsReadFromMemberLog(t *testing.T) {
	const startLog = `time=2027-01-08T12:00:01.000Z level=INFO msg="catching up" name=member-0 position=7 revision=1000
time=2027-01-08T12:00:02.000Z level=INFO msg="replaying the log" position=90
time=2027-01-08T12:00:03.000Z level=INFO msg="serving clients" urls=[http://a] position=99 revision=181000 startup_time=3s
`
	b, r := &bed{options: options{load: workload.NewReferenceConfig()}}, recoveryResult{}
	require.NoError(t, b.describeStart(t.Context(), startLog, &r))
	assert.Equal(t, recoveryResult{ReplayTime: 2, ReplayedWrites: 180_000, ReplayScale: 10}, r)
	assert.ErrorContains(t, b.describeStart(t.Context(), "", &r), "does not show its replay")
}

func TestCPUTimesAreParsed(t *testing.T) {
	assert.InDelta(t, 3.5, parseProcessCPU("42 (a b) c) S 1 42 42 0 -1 4194560 9 0 0 0 250 100 7 7 20 0"), 1e-9)
	const stat = "cpu  1 2 3 4 5 6 7 900 0 0\ncpu0 1 2 3 4 5 6 7 100 0 0\ncpu1 1 2 3 4 5 6 7 300 0 0\ncpu2 1 2 3 4 5 6 7 500 0 0\nctxt 5\n"
	assert.InDelta(t, 6.0, parseStolenCPU(stat, []int{0, 2}), 1e-9)
}

func FuzzParsers(f *testing.F) {
	f.Add("0-3,8")
	f.Add("cpu0 1 2 3\nread_bytes: 7\n(x) S 1")
	f.Fuzz(func(t *testing.T, text string) {
		parseValues(text)
		assert.GreaterOrEqual(t, parseProcessCPU(text)+parseStolenCPU(text, []int{0}), 0.0)
		cores, err := new(coreList(text)).expand()
		assert.Equal(t, err == nil, len(cores) > 0)
	})
}

func TestCongestionCommandMeasuresCappedCluster(t *testing.T) {
	t.Parallel()
	if output, err := exec.Command("unshare", "--net", "--mount", "sh", "-ec",
		"ip link add type bridge; tc qdisc add dev lo root tbf rate 1mbit burst 9k latency 9ms").CombinedOutput(); err != nil {
		testtool.SkipOutsideCI(t, "the test bed needs root, unshare, ip and tc: %v: %s", err, output)
	}
	executable, outputDirectory := filepath.Join(t.TempDir(), "testbed"), t.TempDir()
	require.NoError(t, runProgram(t.Context(), "go", "build", "-buildvcs=false", "-o", executable, "."))
	output, err := exec.CommandContext(t.Context(), executable, congestionCommand, "--tool", testtool.BuildTailrace(t), "--output-dir", outputDirectory,
		"--cluster-size", "1", "--clients", "2", "--link-mbps", "8", "--log-rate", "100kB", "--triggers", "burst", "--burst-factor", "50", "--duration", "1s").CombinedOutput()
	require.NoError(t, err, "%s", output)

	encoded, err := os.ReadFile(filepath.Join(outputDirectory, "results.json"))
	require.NoError(t, err)
	var results []congestionResult
	require.NoError(t, json.Unmarshal(encoded, &results))
	require.Len(t, results, 1)
	assert.Positive(t, results[0].CommitRate)
	assert.Less(t, results[0].CommitRate, 1.2e6, "of 5 MB/s, the link carries 1 MB/s")
	assert.GreaterOrEqual(t, results[0].NormalWriteP99, int64(20), "a write includes a store request")
}

func TestBadCongestionOptionsAreRefused(t *testing.T) {
	for arguments, expected := range map[string]string{
		"--cluster-size 0": "--cluster-size is 0", "--link-mbps NaN": "must be positive", "--duration 0s": "at least 1s",
		"--client java": "--client is", "--triggers burst,pause": "--triggers is", "8": "unexpected argument",
	} {
		_, _, err := parseCongestionOptions(strings.Fields(arguments))
		assert.ErrorContains(t, err, expected, arguments)
	}
}
