package workload

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestBucketLimitIsWithinTwoPercent(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		microseconds := rapid.Int64Range(1, maxMicroseconds).Draw(t, "microseconds")
		limit := getBucketLimit(getBucketIndex(time.Duration(microseconds) * time.Microsecond))
		require.GreaterOrEqual(t, limit, float64(microseconds)/1000)
		require.InEpsilon(t, float64(microseconds)/1000, limit, 1.0/64)
	})
}

// newShardReport has two seconds with a put every 10 ms, starting at offset.
// The puts of the later second take slowLatency, and all others 10 ms.
func newShardReport(index int, offset, slowLatency time.Duration, disconnectCount uint64) *Report {
	clock := &clock{}
	clock.measurementStart.Store(int64(time.Hour))
	recorder := &newCohort("", clock, 2*time.Second).recorders[classPut]
	for second, latency := range []time.Duration{10 * time.Millisecond, slowLatency} {
		for elapsed := offset; elapsed < time.Second; elapsed += 10 * time.Millisecond {
			now := time.Hour + time.Duration(second)*time.Second + elapsed
			recorder.recordSuccess(now-latency, now)
		}
		recorder.intervals = append(recorder.intervals, recorder.drainInterval())
	}
	series, _ := recorder.exportSeries()
	cohort := Cohort{Name: strings.Repeat("a", index+1), DisconnectCount: disconnectCount, Series: map[string]Series{"put": series}}
	return newReport([]Shard{{Config: Config{ShardIndex: index, ShardCount: 2}, Seconds: 2, Cohorts: []Cohort{cohort}}})
}

func TestMergeCombinesShards(t *testing.T) {
	fast := newShardReport(0, 0, 20*time.Millisecond, 0)
	assert.True(t, fast.Summary.IsSustained)
	assert.Equal(t, 9, fast.Summary.Classes[nameWrite].LongestGap)
	var encoded bytes.Buffer
	require.NoError(t, newShardReport(1, 5*time.Millisecond, 400*time.Millisecond, 1).WriteJSON(&encoded, true))
	slow, err := ReadReport(&encoded, true)
	require.NoError(t, err)

	merged, err := MergeReports([]*Report{slow, fast})
	require.NoError(t, err)
	writes := merged.Summary.Classes[nameWrite]
	assert.InDelta(t, 200, writes.Rate, 1e-9)
	assert.InEpsilon(t, 10, writes.P50, 0.02)
	assert.InEpsilon(t, 400, writes.P99, 0.02)
	assert.Equal(t, 4, writes.LongestGap)
	assert.InEpsilon(t, 20, merged.Summary.Groups[groupUndisturbed][nameWrite].WorstSecondP99, 0.02)
	assert.Equal(t, []int{1}, merged.Summary.SlowSeconds)
	assert.False(t, merged.Summary.IsSustained)

	for _, reports := range [][]*Report{{fast}, {fast, fast}} {
		_, err = MergeReports(reports)
		assert.ErrorContains(t, err, "pass each shard's report once")
	}
}

func TestReadReportRefusesUnknownVersion(t *testing.T) {
	_, err := ReadReport(strings.NewReader(`{"version":2}`), false)
	assert.ErrorContains(t, err, "version 2, expected 1")
}

func FuzzReadReport(f *testing.F) {
	f.Add(`{"version":1,"shards":[{"config":{"ShardCount":1},"seconds":3,"cohorts":[{"series":{"put":{"intervals":[{"latency":{"first":9,"counts":[1]}}]}}}]}]}`)
	f.Fuzz(func(t *testing.T, text string) {
		if report, err := ReadReport(strings.NewReader(text), false); err == nil {
			if merged, err := MergeReports([]*Report{report}); err == nil {
				require.Contains(t, merged.Summary.FormatTable(), "sustained")
			}
		}
	})
}

func FuzzParseProcessMetrics(f *testing.F) {
	f.Add("process_cpu_seconds_total NaN")
	f.Fuzz(func(t *testing.T, prefix string) {
		cpuSeconds, residentBytes := parseProcessMetrics(strings.NewReader(
			prefix[:min(len(prefix), 1000)] + "\nprocess_cpu_seconds_total 1.5\nprocess_resident_memory_bytes 2e+06\n"))
		require.Equal(t, []float64{1.5, 2e6}, []float64{cpuSeconds, residentBytes})
	})
}

func TestLaggingGeneratorDoesNotSustain(t *testing.T) {
	for lag, expected := range map[time.Duration]bool{time.Millisecond: false, time.Second: true} {
		summary := summarizeShards([]Shard{{SchedulingLag: Histogram{getBucketIndex(lag), []uint64{1}}}})
		assert.Equal(t, expected, summary.HasGeneratorLagged)
		assert.Equal(t, expected, strings.Contains(summary.FormatTable(), "the generator's scheduling lag"))
	}
}
