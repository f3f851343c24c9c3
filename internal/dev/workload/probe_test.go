package workload

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestProbeReportsEachEndpoint(t *testing.T) {
	t.Parallel()
	members, addresses := startFakeCluster(t, 2, "")
	config := NewProbeConfig()
	config.Endpoints, config.ClientCount, config.WarmUp, config.Duration = addresses, 2, 0, time.Second
	config.RequestTimeout, config.HangTimeout = 30*time.Second, 30*time.Second
	report, err := Run(t.Context(), config, setupListener{func() { members[1].isRefusing.Store(true) }})
	require.NoError(t, err)
	summary := report.Summary
	assert.Empty(t, summary.Violations.Examples)
	for _, name := range probeClassNames {
		answering, refusing := summary.Groups[addresses[0]][name], summary.Groups[addresses[1]][name]
		assert.Positive(t, answering.P50, name)
		assert.Empty(t, answering.ErrorCounts, name)
		assert.Zero(t, refusing.Count, name)
		assert.Positive(t, refusing.WorstWindow.ErrorCount, name)
		assert.Contains(t, summary.FormatTable(), "worst window of "+name)
	}
	assert.Contains(t, summary.FormatTable(), addresses[1])
}

func TestWorstWindowRanksErrorsAboveLatency(t *testing.T) {
	newInterval := func(latency time.Duration, errorCount uint64) Interval {
		return Interval{Latency: Histogram{getBucketIndex(latency), []uint64{1}}, ErrorCounts: map[string]uint64{errorTimeout: errorCount}}
	}
	intervals := []Interval{newInterval(time.Millisecond, 0), newInterval(time.Second, 0), newInterval(time.Millisecond, 0), newInterval(time.Millisecond, 1)}
	findWorstSecond := func(intervals []Interval) int {
		return seriesSet{nameWrite: {Intervals: intervals}}.computeFigures(len(intervals))[nameWrite].WorstWindow.Second
	}
	assert.Equal(t, 1, findWorstSecond(intervals[:3]))
	assert.Equal(t, 3, findWorstSecond(intervals))
}
