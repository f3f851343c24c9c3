package workload

import (
	"context"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// startRun runs config in the background. The returned function ends the run.
func startRun(t *testing.T, config Config) (stop func() Summary) {
	ctx, cancel := context.WithCancel(t.Context())
	var report *Report
	result := make(chan error, 1)
	go func() {
		var err error
		report, err = Run(ctx, config, io.Discard)
		result <- err
	}()
	return func() Summary {
		cancel()
		require.NoError(t, <-result)
		return report.Summary
	}
}

func TestServiceShardsCountRefusalsAndMerge(t *testing.T) {
	t.Parallel()
	members, addresses := startFakeCluster(t, 1, "")
	members[0].refusedGrantCount = 2
	config := NewServicesConfig()
	config.Endpoints, config.ClientCount, config.ShardCount, config.Duration, config.LeaseTTL = addresses, 5, 2, time.Hour, time.Minute
	config.WriteRate, config.ReadRate, config.RequestTimeout = 50, 0, 30*time.Second
	var reports []*Report
	for config.ShardIndex = range config.ShardCount {
		r, err := openRun(t.Context(), config, io.Discard)
		require.NoError(t, err)
		r.createFleet()
		r.clock.measurementStart.Store(int64(r.clock.getTime()))
		ctx, cancel := context.WithCancel(t.Context())
		go func() {
			defer cancel()
			assert.Eventually(t, func() bool { return int(r.fleet.registeredCount.Load()) == r.fleet.serviceCount }, time.Minute, 10*time.Millisecond)
		}()
		reports = append(reports, newReport([]Shard{r.measureLoad(ctx)}))
		r.close()
	}
	merged, err := MergeReports(reports)
	require.NoError(t, err)
	slowest := max(reports[0].Summary.Services.LastRegistration, reports[1].Summary.Services.LastRegistration)
	assert.Equal(t, &ServiceFigures{Count: 5, RegisteredCount: 5, LastRegistration: slowest, RefusalCount: 2}, merged.Summary.Services)
	assert.Equal(t, 5, members[0].countKeys(config.Prefix))
}
