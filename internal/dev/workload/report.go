package workload

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"
)

const reportVersion = 1

// Report is a summary with the mergeable measurements that it was computed from.
type Report struct {
	Version int     `json:"version"`
	Summary Summary `json:"summary"`
	Shards  []Shard `json:"shards"`
}

// Shard holds the measurements of one generator process.
type Shard struct {
	Config           Config          `json:"config"`
	MeasurementStart time.Time       `json:"measurement_start"`
	Seconds          int             `json:"seconds"`
	Cohorts          []Cohort        `json:"cohorts"`
	Violations       Violations      `json:"violations"`
	SchedulingLag    Histogram       `json:"scheduling_lag"`
	LagSeconds       []int           `json:"lag_seconds,omitempty"`
	GCSeconds        []int           `json:"gc_seconds,omitempty"`
	CPUSeconds       float64         `json:"cpu_seconds"`
	CoreCount        int             `json:"core_count"`
	Servers          []ServerUsage   `json:"servers,omitempty"`
	HashCheck        string          `json:"hash_check,omitempty"`
	Services         *ServiceFigures `json:"services,omitempty"`
}

// Cohort holds the series, by class, of the clients with one primary endpoint.
type Cohort struct {
	Name            string            `json:"name"`
	DisconnectCount uint64            `json:"disconnect_count"`
	Series          map[string]Series `json:"series"`
}

// Series has one interval for each second, and one for what completed after the end.
type Series struct {
	Intervals []Interval `json:"intervals"`
	// Activity has one bit for each millisecond with an acknowledgement.
	Activity []uint32 `json:"activity"`
}

// Interval holds the operations that completed in one second.
type Interval struct {
	Latency       Histogram         `json:"latency,omitzero"`
	UntimedCount  uint64            `json:"untimed,omitempty"`
	ConflictCount uint64            `json:"conflicts,omitempty"`
	ErrorCounts   map[string]uint64 `json:"errors,omitempty"`
}

func (i *Interval) merge(other Interval) {
	i.Latency.merge(other.Latency)
	i.UntimedCount += other.UntimedCount
	i.ConflictCount += other.ConflictCount
	i.ErrorCounts = addCounts(i.ErrorCounts, other.ErrorCounts)
}

func (i *Interval) getSuccessCount() uint64 { return i.Latency.getCount() + i.UntimedCount }

func (i *Interval) getErrorCount() uint64 { return sumCounts(i.ErrorCounts) }

func (s *Series) merge(other Series) {
	s.Intervals = append(s.Intervals, make([]Interval, max(len(other.Intervals)-len(s.Intervals), 0))...)
	for index, interval := range other.Intervals {
		s.Intervals[index].merge(interval)
	}
	s.Activity = append(s.Activity, make([]uint32, max(len(other.Activity)-len(s.Activity), 0))...)
	for index, word := range other.Activity {
		s.Activity[index] |= word
	}
}

func (s *Series) sumIntervals() (total Interval) {
	for _, interval := range s.Intervals {
		total.merge(interval)
	}
	return total
}

// getLongestGap returns the most consecutive milliseconds without an acknowledgement.
func (s *Series) getLongestGap(seconds int) (longest int) {
	gap := 0
	for millisecond := range min(seconds*1000, len(s.Activity)*32) {
		if gap++; s.Activity[millisecond/32]>>(millisecond%32)&1 != 0 {
			gap = 0
		}
		longest = max(longest, gap)
	}
	return longest
}

func addCounts(total, counts map[string]uint64) map[string]uint64 {
	for kind, count := range counts {
		if total == nil {
			total = map[string]uint64{}
		}
		total[kind] += count
	}
	return total
}

func sumCounts(counts map[string]uint64) (total uint64) {
	for _, count := range counts {
		total += count
	}
	return total
}

func newReport(shards []Shard) *Report {
	return &Report{Version: reportVersion, Summary: summarizeShards(shards), Shards: shards}
}

// MergeReports combines the reports of all shards of one run.
func MergeReports(reports []*Report) (*Report, error) {
	var shards []Shard
	for _, report := range reports {
		shards = append(shards, report.Shards...)
	}
	if len(shards) == 0 {
		return nil, errors.New("the reports contain no shard")
	}
	slices.SortFunc(shards, func(a, b Shard) int { return a.Config.ShardIndex - b.Config.ShardIndex })
	first := shards[0].Config
	for index, shard := range shards {
		config := shard.Config
		if config.ShardIndex != index || config.ShardCount != len(shards) {
			return nil, fmt.Errorf("found shard %d/%d, expected %d/%d: pass each shard's report once", config.ShardIndex, config.ShardCount, index, len(shards))
		}
		if !config.StartTime.Equal(first.StartTime) || config.WarmUp != first.WarmUp || config.Duration != first.Duration {
			return nil, fmt.Errorf("shard %d differs from shard 0 in start-time, warm-up or duration", index)
		}
	}
	return newReport(shards), nil
}

// WriteJSON writes the report, with gzip if isCompressed.
func (r *Report) WriteJSON(output io.Writer, isCompressed bool) error {
	if !isCompressed {
		return json.NewEncoder(output).Encode(r)
	}
	compressor := gzip.NewWriter(output)
	return errors.Join(r.WriteJSON(compressor, false), compressor.Close())
}

// ReadReport reads what WriteJSON wrote.
func ReadReport(input io.Reader, isCompressed bool) (*Report, error) {
	if isCompressed {
		decompressor, err := gzip.NewReader(input)
		if err != nil {
			return nil, err
		}
		input = decompressor
	}
	var report Report
	if err := json.NewDecoder(input).Decode(&report); err != nil {
		return nil, err
	}
	if report.Version != reportVersion {
		return nil, fmt.Errorf("report has version %d, expected %d", report.Version, reportVersion)
	}
	for _, shard := range report.Shards {
		if !shard.isWellFormed() {
			return nil, fmt.Errorf("shard %d has a duration or a histogram bucket out of range", shard.Config.ShardIndex)
		}
	}
	return &report, nil
}

func (s *Shard) isWellFormed() bool {
	isInRange := func(h Histogram) bool { return h.First >= 0 && h.First <= bucketCount-len(h.Counts) }
	for _, cohort := range s.Cohorts {
		for _, series := range cohort.Series {
			if slices.ContainsFunc(series.Intervals, func(i Interval) bool { return !isInRange(i.Latency) }) {
				return false
			}
		}
	}
	return isInRange(s.SchedulingLag) && s.Seconds >= 0 && s.Seconds <= 24*60*60
}
