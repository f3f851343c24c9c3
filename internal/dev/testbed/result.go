//go:build linux

package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/nilvane/tailrace/internal/dev/workload"
)

const (
	// minDeliveredShare allows for the variance of Poisson arrivals, and for attempts on a held lock, which send no release.
	minDeliveredShare = 0.95
	// maxP99Milliseconds is the probe's limit for a sustained load.
	maxP99Milliseconds = 150
)

// delivery compares a rate per second with that of the reference load.
type delivery struct {
	Rate     float64 `json:"rate"`
	Expected float64 `json:"expected"`
}

// result describes one member binary at one scale.
type result struct {
	Member string  `json:"member"`
	Scale  float64 `json:"scale"`
	// Probe has the classes write, read and stale-read.
	Probe map[string]workload.Figures `json:"probe"`
	// Stages has the classes write and read.
	Stages map[string][]stage `json:"stages"`

	Reads         delivery `json:"reads"`
	Writes        delivery `json:"writes"`
	LogOnlyWrites delivery `json:"log_only_writes"`
	// Events has no strict expectation, because the generator places its watches at random.
	Events           delivery          `json:"events"`
	ErrorCounts      map[string]uint64 `json:"errors,omitempty"`
	WrongAnswerCount uint64            `json:"wrong_answers"`
	SchedulingLagP99 float64           `json:"scheduling_lag_p99_ms"`

	Cores         cpuFigures `json:"cores"`
	ResidentBytes float64    `json:"resident_bytes"`
	DiskReadRate  float64    `json:"disk_read_bytes_per_second"`
	DiskReadIOPS  float64    `json:"disk_reads_per_second"`
	DiskWriteRate float64    `json:"disk_write_bytes_per_second"`
	StoredBytes   int64      `json:"store_stored_bytes"`
	// Backlog is in log positions, at the start and at the end.
	Backlog [2]float64 `json:"backlog"`
	PutRate float64    `json:"store_puts_per_second"`
	GetRate float64    `json:"store_gets_per_second"`

	Noisy []noisyResult `json:"noisy,omitempty"`

	// Shortfalls is empty if the member sustained the load.
	Shortfalls []string `json:"shortfalls,omitempty"`
}

func (b *bed) newResult(scale float64, first, last sample, probe, load *workload.Summary) result {
	getRate := func(get func(sample) float64) float64 {
		return (get(last) - get(first)) / last.time.Sub(first.time).Seconds()
	}
	share := scale / memberCount
	r := result{
		Member: b.executable, Scale: scale, Probe: map[string]workload.Figures{},
		Stages:        map[string][]stage{"write": computeStages("write", first.metrics, last.metrics), "read": computeStages("read", first.metrics, last.metrics)},
		Reads:         delivery{load.Classes["read"].Rate, b.load.ReadRate * share},
		Writes:        delivery{load.Classes["write"].Rate, b.load.WriteRate * share},
		Events:        delivery{load.Classes["watch"].Rate, b.load.EventRate * share},
		LogOnlyWrites: delivery{getRate(func(s sample) float64 { return float64(s.logOnly.Appended) }), b.load.WriteRate * (scale - share)},
		ErrorCounts:   map[string]uint64{}, WrongAnswerCount: probe.CountWrongAnswers() + load.CountWrongAnswers(), SchedulingLagP99: load.SchedulingLagP99,
		Cores: cpuFigures{
			Member:    getRate(func(s sample) float64 { return s.cpuSeconds.Member }),
			Stolen:    getRate(func(s sample) float64 { return s.cpuSeconds.Stolen }),
			Generator: getRate(func(s sample) float64 { return s.cpuSeconds.Generator }),
			LogOnly:   getRate(func(s sample) float64 { return s.cpuSeconds.LogOnly }),
			Store:     getRate(func(s sample) float64 { return s.cpuSeconds.Store }),
		},
		ResidentBytes: last.metrics["process_resident_memory_bytes"],
		DiskReadRate:  getRate(func(s sample) float64 { return s.io["read_bytes"] }),
		DiskReadIOPS:  getRate(func(s sample) float64 { return s.diskReadCount }),
		DiskWriteRate: getRate(func(s sample) float64 { return s.io["write_bytes"] }),
		StoredBytes:   last.store.StoredBytes,
		Backlog:       [2]float64{first.metrics.getBacklog(), last.metrics.getBacklog()},
		PutRate:       getRate(func(s sample) float64 { return float64(s.store.CountRequests("put", "create")) }),
		GetRate:       getRate(func(s sample) float64 { return float64(s.store.CountRequests("get")) }),
	}
	for _, name := range []string{"write", "read", "stale-read"} {
		r.Probe[name] = probe.Classes[name]
	}
	for _, summary := range []*workload.Summary{probe, load} {
		for kind, count := range summary.CountErrors() {
			r.ErrorCounts[kind] += count
		}
		r.Shortfalls = append(r.Shortfalls, summary.Violations.Examples[:min(len(summary.Violations.Examples), 1)]...)
	}
	if count := last.logOnly.Refused - first.logOnly.Refused; count > 0 {
		r.ErrorCounts["refused by a log-only member"] = uint64(count)
	}
	if load.HasGeneratorLagged {
		r.Shortfalls = append(r.Shortfalls, "the generator lagged, so the probe's figures are too good")
	}
	if size := min(first.metrics[groupSizeMetric], last.metrics[groupSizeMetric]); size != memberCount {
		r.Shortfalls = append(r.Shortfalls, fmt.Sprintf("the member's group had %.0f of %d members", size, memberCount))
	}
	r.Shortfalls = append(r.Shortfalls, r.findShortfalls()...)
	return r
}

func (r *result) findShortfalls() (shortfalls []string) {
	for _, name := range []string{"write", "read"} {
		if r.Probe[name].P99 > maxP99Milliseconds {
			shortfalls = append(shortfalls, fmt.Sprintf("%s p99 above %d ms", name, maxP99Milliseconds))
		}
	}
	if slices.ContainsFunc([]delivery{r.Reads, r.Writes, r.LogOnlyWrites}, func(d delivery) bool { return d.Rate < minDeliveredShare*d.Expected }) {
		shortfalls = append(shortfalls, fmt.Sprintf("a rate is below %.0f%%", 100*minDeliveredShare))
	}
	for _, kind := range slices.Sorted(maps.Keys(r.ErrorCounts)) {
		shortfalls = append(shortfalls, fmt.Sprintf("%d x %q", r.ErrorCounts[kind], kind))
	}
	return shortfalls
}

func (d delivery) String() string { return fmt.Sprintf("%.0f (%.0f%%)", d.Rate, 100*d.Rate/d.Expected) }

func (r *result) format() string {
	formatLatency := func(name string) string {
		f := r.Probe[name]
		return fmt.Sprintf("%s %.1f / %.1f / %.1f / %.1f", name, f.P50, f.P99, f.P999, f.Max)
	}
	verdict := "sustained"
	if len(r.Shortfalls) > 0 {
		verdict = "NOT sustained (" + strings.Join(r.Shortfalls, "; ") + ")"
	}
	return fmt.Sprintf("%s at %gx: %s\n", r.Member, r.Scale, verdict) + formatNoisyClients(r.Noisy) +
		fmt.Sprintf("  probe, p50 / p99 / p99.9 / max in ms: %s; %s; %s\n", formatLatency("write"), formatLatency("read"), formatLatency("stale-read")) +
		formatStages("write", r.Stages["write"], r.Probe["write"].Mean) + formatStages("read", r.Stages["read"], r.Probe["read"].Mean) +
		fmt.Sprintf("  per second: reads %v, writes %v, log-only writes %v, events %v; store %.0f PUT, %.0f GET\n", r.Reads, r.Writes, r.LogOnlyWrites, r.Events, r.PutRate, r.GetRate) +
		fmt.Sprintf("  member: %.2f cores, %.2f stolen; %.1f GB resident; disk %.0f MB/s read in %.0f IOPS, %.0f written; backlog %.0f, then %.0f\n",
			r.Cores.Member, r.Cores.Stolen, r.ResidentBytes/1e9, r.DiskReadRate/1e6, r.DiskReadIOPS, r.DiskWriteRate/1e6, r.Backlog[0], r.Backlog[1]) +
		fmt.Sprintf("  generator: %.2f cores, lag p99 %.1f ms, %d wrong answers; log-only members %.2f cores; store %.2f cores, %.1f GB\n",
			r.Cores.Generator, r.SchedulingLagP99, r.WrongAnswerCount, r.Cores.LogOnly, r.Cores.Store, float64(r.StoredBytes)/1e9)
}
