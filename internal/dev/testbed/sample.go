//go:build linux

package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/dev/devstore"
)

const (
	httpTimeout = time.Minute
	// ticksPerSecond is the unit of CPU times in /proc on every Linux platform.
	ticksPerSecond = 100

	groupSizeMetric = "tailrace_log_group_members"
)

// values maps the names in Prometheus text or a /proc file to their numbers.
type values map[string]float64

// parseValues skips the lines that are not a name followed by a number.
func parseValues(text string) values {
	parsed := values{}
	for line := range strings.Lines(text) {
		if fields := strings.Fields(line); len(fields) >= 2 {
			if value, err := strconv.ParseFloat(fields[1], 64); err == nil {
				parsed[strings.TrimSuffix(fields[0], ":")] = value
			}
		}
	}
	return parsed
}

// getBacklog returns the positions that are in use, but that the member has not applied.
func (v values) getBacklog() float64 {
	return v["tailrace_log_frontier_position"] - v["tailrace_log_applied_position"]
}

// sample holds the counters at one time.
type sample struct {
	time time.Time
	// metrics and io are the measured member's.
	metrics, io values
	// diskReadCount is that of the whole disk, or 0 if the member's directory is not on one.
	diskReadCount float64
	store         devstore.Stats
	logOnly       writeCounts
	cpuSeconds    cpuFigures
}

// cpuFigures holds a figure for each kind of process.
type cpuFigures struct {
	Member float64 `json:"member"`
	// Stolen is the time in which a hypervisor ran something else on the member's cores.
	Stolen    float64 `json:"stolen"`
	Generator float64 `json:"generator"`
	LogOnly   float64 `json:"log_only"`
	Store     float64 `json:"store"`
}

func (b *bed) getURL(ctx context.Context, url string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, httpTimeout+b.profileTime)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	response, err := b.httpClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("GET %s: %s", url, response.Status)
	}
	return io.ReadAll(response.Body)
}

func (b *bed) getJSON(ctx context.Context, url string, value any) error {
	encoded, err := b.getURL(ctx, url)
	if err != nil {
		return err
	}
	return json.Unmarshal(encoded, value)
}

func (b *bed) readMetrics(ctx context.Context) (values, error) {
	text, err := b.getURL(ctx, metricsURL+"/metrics")
	return parseValues(string(text)), err
}

// takeSample also saves the member's metrics as fileName. It reads them last, because an overloaded member answers late.
func (b *bed) takeSample(ctx context.Context, generator *devcluster.Process, fileName string) (sample, error) {
	s := sample{time: time.Now()}
	var problems []error
	readFile := func(format string, arguments ...any) string {
		content, err := os.ReadFile(fmt.Sprintf(format, arguments...))
		problems = append(problems, err)
		return string(content)
	}
	readCPUSeconds := func(process *devcluster.Process) float64 {
		return parseProcessCPU(readFile("/proc/%d/stat", process.PID()))
	}
	memberCores, _ := b.memberCores.expand() // Set has accepted it.
	s.cpuSeconds = cpuFigures{
		Member: readCPUSeconds(b.member), Stolen: parseStolenCPU(readFile("/proc/stat"), memberCores),
		Generator: readCPUSeconds(generator), Store: readCPUSeconds(b.store),
	}
	s.io = parseValues(readFile("/proc/%d/io", b.member.PID()))
	if disk, err := findDisk(b.directory); err == nil {
		_, err = fmt.Sscan(readFile("/sys/dev/block/%s/stat", disk), &s.diskReadCount)
		problems = append(problems, err)
	}
	for index, process := range b.logOnly {
		var counts writeCounts
		problems = append(problems, b.getJSON(ctx, formatControlURL(index+1), &counts))
		s.logOnly = writeCounts{s.logOnly.Appended + counts.Appended, s.logOnly.Refused + counts.Refused}
		s.cpuSeconds.LogOnly += readCPUSeconds(process)
	}
	problems = append(problems, b.getJSON(ctx, storeEndpoint+"/_control/stats", &s.store))
	text, err := b.getURL(ctx, metricsURL+"/metrics")
	s.metrics = parseValues(string(text))
	return s, errors.Join(append(problems, err, os.WriteFile(filepath.Join(b.outputDirectory, fileName), text, 0o644))...)
}

// sumTicks adds the fields at indexes, in seconds. A missing field counts as 0.
func sumTicks(fields []string, indexes ...int) (seconds float64) {
	for _, index := range indexes {
		if index < len(fields) {
			ticks, _ := strconv.ParseUint(fields[index], 10, 64)
			seconds += float64(ticks) / ticksPerSecond
		}
	}
	return seconds
}

// parseProcessCPU returns utime plus stime of /proc/PID/stat, whose second field may contain spaces.
func parseProcessCPU(stat string) float64 {
	return sumTicks(strings.Fields(stat[strings.LastIndexByte(stat, ')')+1:]), 11, 12)
}

// parseStolenCPU returns the steal time of cores in /proc/stat.
func parseStolenCPU(stat string, cores []int) (seconds float64) {
	for line := range strings.Lines(stat) {
		name, times, _ := strings.Cut(line, " ")
		if core, err := strconv.Atoi(strings.TrimPrefix(name, "cpu")); err == nil && slices.Contains(cores, core) {
			seconds += sumTicks(strings.Fields(times), 7)
		}
	}
	return seconds
}
