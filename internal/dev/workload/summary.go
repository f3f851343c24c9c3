package workload

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"
)

const (
	sustainedP99Milliseconds = 150

	nameWrite = "write"
	nameRead  = "read"
	// groupUndisturbed merges the cohorts in which no client lost its connection.
	groupUndisturbed = "undisturbed"
)

var (
	writeClasses = []class{classPut, classCAS, classDelete, classLock}
	readClasses  = []class{classGet, classRange}
)

// Summary holds the figures of a run. Latencies are in milliseconds.
type Summary struct {
	Scenario         Scenario  `json:"scenario,omitempty"`
	MeasurementStart time.Time `json:"measurement_start"`
	Seconds          int       `json:"seconds"`
	IsSustained      bool      `json:"sustained"`
	// Shortfalls says why the load was not sustained.
	Shortfalls []string        `json:"shortfalls,omitempty"`
	Violations Violations      `json:"wrong_answers"`
	HashCheck  string          `json:"hash_check,omitempty"`
	Services   *ServiceFigures `json:"services,omitempty"`

	// Classes has each class, and the totals "write" and "read".
	Classes map[string]Figures `json:"classes"`
	// Groups has the same for each cohort, and for "undisturbed".
	Groups          map[string]map[string]Figures `json:"groups"`
	DisconnectCount uint64                        `json:"disconnects"`
	TimeSeries      map[string][]Point            `json:"time_series"`
	// SlowSeconds lists the seconds with a write or read error, or a p99 above the limit.
	SlowSeconds []int `json:"slow_seconds,omitempty"`

	SchedulingLagP99 float64 `json:"scheduling_lag_p99_ms"`
	SchedulingLagMax float64 `json:"scheduling_lag_max_ms"`
	// HasGeneratorLagged is set if the generator sent its requests so late that the servers saw less than the load.
	HasGeneratorLagged bool    `json:"generator_lagged"`
	GeneratorCores     float64 `json:"generator_cores"`
	// GeneratorGCSeconds lists the seconds in which a shard finished a garbage collection.
	GeneratorGCSeconds []int `json:"generator_gc_seconds,omitempty"`
	// GeneratorLagSeconds lists the seconds in which a shard sent its requests late.
	GeneratorLagSeconds []int `json:"generator_lag_seconds,omitempty"`
	// GeneratorUtilization is the share of its cores that the busiest shard used.
	GeneratorUtilization float64       `json:"generator_utilization"`
	Servers              []ServerUsage `json:"servers,omitempty"`
	ServerCores          float64       `json:"server_cores"`
	// ServerCPUPerRequest divides all server CPU time by the requests answered; events are not requests.
	ServerCPUPerRequest float64 `json:"server_cpu_per_request_us"`
}

// Figures describes one class over the whole measurement.
type Figures struct {
	Count          uint64            `json:"count"`
	Rate           float64           `json:"rate"`
	ConflictCount  uint64            `json:"conflicts"`
	ErrorCounts    map[string]uint64 `json:"errors,omitempty"`
	Mean           float64           `json:"mean_ms"`
	P50            float64           `json:"p50_ms"`
	P99            float64           `json:"p99_ms"`
	P999           float64           `json:"p999_ms"`
	Max            float64           `json:"max_ms"`
	WorstSecondP99 float64           `json:"worst_second_p99_ms"`
	LongestGap     int               `json:"longest_gap_ms"`
	// WorstWindow is the second with the most errors, and among those the highest p99.
	WorstWindow Window `json:"worst_window"`
}

// Window describes the operations of one class that completed in one second.
type Window struct {
	Second int `json:"second"`
	Point
	Max float64 `json:"max_ms"`
}

func newPoint(interval Interval) Point {
	return Point{interval.getSuccessCount(), interval.getErrorCount(), interval.Latency.getQuantile(0.5), interval.Latency.getQuantile(0.99)}
}

// Point describes one class in one second.
type Point struct {
	Count      uint64  `json:"count"`
	ErrorCount uint64  `json:"errors"`
	P50        float64 `json:"p50_ms"`
	P99        float64 `json:"p99_ms"`
}

// seriesSet accumulates series by name.
type seriesSet map[string]*Series

func (s seriesSet) addSeries(name string, series Series) {
	if s[name] == nil {
		s[name] = &Series{}
	}
	s[name].merge(series)
}

func (s seriesSet) addCohort(cohort Cohort) {
	for index, name := range classNames {
		series, ok := cohort.Series[name]
		if !ok {
			continue
		}
		s.addSeries(name, series)
		if slices.Contains(writeClasses, class(index)) {
			s.addSeries(nameWrite, series)
		} else if slices.Contains(readClasses, class(index)) {
			s.addSeries(nameRead, series)
		}
	}
}

func (s seriesSet) computeFigures(seconds int) map[string]Figures {
	result := map[string]Figures{}
	for name, series := range s {
		total := series.sumIntervals()
		figures := Figures{
			Count: total.getSuccessCount(), ConflictCount: total.ConflictCount, ErrorCounts: total.ErrorCounts,
			P50: total.Latency.getQuantile(0.5), P99: total.Latency.getQuantile(0.99),
			Mean: total.Latency.getMean(), P999: total.Latency.getQuantile(0.999), Max: total.Latency.getQuantile(1),
			LongestGap: series.getLongestGap(seconds),
		}
		for second, interval := range series.Intervals {
			point, worst := newPoint(interval), figures.WorstWindow
			figures.WorstSecondP99 = max(figures.WorstSecondP99, point.P99)
			if cmp.Or(cmp.Compare(point.ErrorCount, worst.ErrorCount), cmp.Compare(point.P99, worst.P99)) > 0 {
				figures.WorstWindow = Window{second, point, interval.Latency.getQuantile(1)}
			}
			if second < seconds {
				figures.Rate += float64(interval.getSuccessCount()) / float64(seconds)
			}
		}
		result[name] = figures
	}
	return result
}

func summarizeShards(shards []Shard) Summary {
	summary := Summary{Scenario: shards[0].Config.Scenario, MeasurementStart: shards[0].MeasurementStart, HashCheck: shards[0].HashCheck, Servers: shards[0].Servers}
	var lag Histogram
	var cohorts []Cohort
	for _, shard := range shards {
		summary.Seconds = max(summary.Seconds, shard.Seconds)
		summary.Violations.Counts = addCounts(summary.Violations.Counts, shard.Violations.Counts)
		summary.Violations.Examples = append(summary.Violations.Examples, shard.Violations.Examples...)
		cores := shard.CPUSeconds / float64(max(shard.Seconds, 1))
		summary.GeneratorCores += cores
		summary.GeneratorUtilization = max(summary.GeneratorUtilization, cores/float64(max(shard.CoreCount, 1)))
		summary.GeneratorGCSeconds = append(summary.GeneratorGCSeconds, shard.GCSeconds...)
		summary.GeneratorLagSeconds = append(summary.GeneratorLagSeconds, shard.LagSeconds...)
		if shard.Services != nil {
			summary.Services = cmp.Or(summary.Services, &ServiceFigures{})
			summary.Services.merge(*shard.Services)
		}
		lag.merge(shard.SchedulingLag)
		cohorts = append(cohorts, shard.Cohorts...)
	}
	summary.SchedulingLagP99, summary.SchedulingLagMax = lag.getQuantile(0.99), lag.getQuantile(1)
	summary.HasGeneratorLagged = summary.SchedulingLagP99 > maxLagP99Milliseconds
	slices.Sort(summary.GeneratorGCSeconds)
	summary.GeneratorLagSeconds = slices.Compact(slices.Sorted(slices.Values(summary.GeneratorLagSeconds)))
	summary.addCohorts(cohorts)

	var requestRate float64
	for _, name := range []string{nameWrite, nameRead, classNames[classStaleRead], classNames[classLease], classNames[classLarge]} {
		requestRate += summary.Classes[name].Rate
	}
	for _, server := range summary.Servers {
		summary.ServerCores += server.Cores
	}
	if requestRate > 0 {
		summary.ServerCPUPerRequest = summary.ServerCores / requestRate * 1e6
	}
	summary.Shortfalls = summary.findShortfalls()
	summary.IsSustained = len(summary.Shortfalls) == 0
	return summary
}

func (s *Summary) addCohorts(cohorts []Cohort) {
	disconnectCounts := map[string]uint64{}
	for _, cohort := range cohorts {
		disconnectCounts[cohort.Name] += cohort.DisconnectCount
	}
	s.DisconnectCount = sumCounts(disconnectCounts)
	all, groups := seriesSet{}, map[string]seriesSet{groupUndisturbed: {}}
	for _, cohort := range cohorts {
		if groups[cohort.Name] == nil {
			groups[cohort.Name] = seriesSet{}
		}
		all.addCohort(cohort)
		groups[cohort.Name].addCohort(cohort)
		if disconnectCounts[cohort.Name] == 0 {
			groups[groupUndisturbed].addCohort(cohort)
		}
	}
	s.Classes, s.Groups = all.computeFigures(s.Seconds), map[string]map[string]Figures{}
	for name, set := range groups {
		s.Groups[name] = set.computeFigures(s.Seconds)
	}

	s.TimeSeries = map[string][]Point{}
	isSlow := map[int]bool{}
	for name, series := range all {
		for second, interval := range series.Intervals[:min(s.Seconds, len(series.Intervals))] {
			point := newPoint(interval)
			s.TimeSeries[name] = append(s.TimeSeries[name], point)
			if (name == nameWrite || name == nameRead) && (point.ErrorCount > 0 || point.P99 > sustainedP99Milliseconds) {
				isSlow[second] = true
			}
		}
	}
	s.SlowSeconds = slices.Sorted(maps.Keys(isSlow))
}

func (s *Summary) findShortfalls() (shortfalls []string) {
	if count := s.CountWrongAnswers(); count > 0 {
		shortfalls = append(shortfalls, fmt.Sprintf("%d wrong answers", count))
	}
	if s.HasGeneratorLagged {
		shortfalls = append(shortfalls, fmt.Sprintf("the generator's scheduling lag has a p99 of %.0f ms, above %d ms", s.SchedulingLagP99, maxLagP99Milliseconds))
	}
	if f := s.Services; f != nil && (f.RegisteredCount < f.Count || f.LostLeaseCount+f.RefusalCount > 0) {
		shortfalls = append(shortfalls, fmt.Sprintf("%d unregistered services, %d lost leases, %d refusals", f.Count-f.RegisteredCount, f.LostLeaseCount, f.RefusalCount))
	}
	var successCount uint64
	for _, name := range classNames {
		successCount += s.Classes[name].Count
	}
	if errorCount := sumCounts(s.CountErrors()); errorCount > 0 {
		shortfalls = append(shortfalls, fmt.Sprintf("%d errors", errorCount))
	}
	if successCount == 0 {
		shortfalls = append(shortfalls, "no operation completed")
	}
	for _, name := range []string{nameWrite, nameRead} {
		if p99 := s.Classes[name].P99; p99 > sustainedP99Milliseconds {
			shortfalls = append(shortfalls, fmt.Sprintf("%s p99 is %.0f ms, above %d ms", name, p99, sustainedP99Milliseconds))
		}
	}
	return shortfalls
}

// CountErrors returns the errors of all classes, by kind.
func (s *Summary) CountErrors() (counts map[string]uint64) {
	for _, name := range classNames {
		counts = addCounts(counts, s.Classes[name].ErrorCounts)
	}
	return counts
}

// CountWrongAnswers returns the number of failed checks.
func (s *Summary) CountWrongAnswers() uint64 { return sumCounts(s.Violations.Counts) }
