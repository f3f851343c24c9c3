package log

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/dev/latency"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

// storeScenario has the rates of the whole cluster.
type storeScenario struct {
	preset              latency.Preset
	tuning              Tuning
	memberCount         int
	writeRate, readRate float64
	duration            time.Duration
}

// storeResult has latencies in milliseconds, and rates per second.
type storeResult struct {
	writeP50, writeP99, readP99 float64
	putRate, getRate            float64
	racerCount                  float64
}

// computeMonthlyDollars uses the prices of S3 Standard.
func (r storeResult) computeMonthlyDollars() float64 {
	return (r.putRate*0.005 + r.getRate*0.0004) / 1000 * (30 * 24 * time.Hour).Seconds()
}

func (s storeScenario) measure(t testing.TB, seed uint64) storeResult {
	c := newTestCluster(t, seed)
	c.tuning, c.bucket.Preset = s.tuning, s.preset
	c.bucket.Faults = simstore.Faults{LostRequest: 0.0005, LostResponse: 0.0005}
	writeRate, readRate := s.writeRate/float64(s.memberCount), s.readRate/float64(s.memberCount)
	var firstPosition uint64
	c.run(func(ctx context.Context) {
		c.startMembers(ctx, s.memberCount)
		c.runLoad(ctx, 10*time.Second, writeRate, readRate)
		c.resetMeasurements()
		firstPosition = c.members[0].position
		c.runLoad(ctx, s.duration, writeRate, readRate)
	})
	var writes, reads []time.Duration
	for _, member := range c.members {
		require.NoError(t, member.runErr)
		writes, reads = append(writes, member.writeLatencies...), append(reads, member.readLatencies...)
	}
	putCount, getCount := float64(c.bucket.RequestCounts[simstore.OperationCreate]), float64(c.bucket.RequestCounts[simstore.OperationGet])
	return storeResult{
		writeP50: computePercentile(writes, 50), writeP99: computePercentile(writes, 99), readP99: computePercentile(reads, 99),
		putRate: putCount / s.duration.Seconds(), getRate: getCount / s.duration.Seconds(), racerCount: putCount / float64(c.members[0].position-firstPosition),
	}
}

func (s storeScenario) report(b *testing.B, name string) {
	b.Run(name, func(b *testing.B) {
		for seed := uint64(0); b.Loop(); seed++ {
			r := s.measure(b, seed)
			for unit, value := range map[string]float64{
				"ns/op": 0, "write-p50-ms": r.writeP50, "write-p99-ms": r.writeP99, "read-p99-ms": r.readP99,
				"PUT/s": r.putRate, "GET/s": r.getRate, "PUT/position": r.racerCount, "$/month": r.computeMonthlyDollars(),
			} {
				b.ReportMetric(value, unit)
			}
		}
	})
}

// BenchmarkStores gives the number of racers and the write latency on each preset. Run it with -benchtime 1x.
func BenchmarkStores(b *testing.B) {
	for _, preset := range latency.Presets {
		storeScenario{preset, Tuning{}, 7, 2000, 500, time.Minute}.report(b, string(preset))
	}
}

// BenchmarkBudgets gives the cost of each latency on S3 Standard, and that of a moderate load. Run it with -benchtime 1x.
func BenchmarkBudgets(b *testing.B) {
	for _, budget := range []int{50, 100, 150, 250, 500} {
		storeScenario{latency.S3, Tuning{PutBudget: budget}, 7, 4000, 4000, time.Minute}.report(b, fmt.Sprintf("busy/budget-%d", budget))
	}
	for _, budget := range []int{250, 700} {
		storeScenario{latency.S3, Tuning{PutBudget: budget}, 3, 100, 100, 5 * time.Minute}.report(b, fmt.Sprintf("moderate/budget-%d", budget))
	}
}

func TestRacersFollowTheStoresTreatmentOfLosers(t *testing.T) {
	for preset, expectedRacerCount := range map[latency.Preset]float64{latency.S3: 5, latency.S3Conflict: 1, latency.R2: 1, latency.SeaweedFS: 1} {
		t.Run(string(preset), func(t *testing.T) {
			t.Parallel()
			result := storeScenario{preset, Tuning{}, 7, 1200, 100, 10 * time.Second}.measure(t, 1)
			require.InDelta(t, expectedRacerCount, result.racerCount, 0.2)
			require.LessOrEqual(t, result.putRate, float64(DefaultPutBudget))
			require.Less(t, result.writeP99, 200.0, "simulated time")
		})
	}
}

func TestRacingResumesWhenTheStoreAllowsIt(t *testing.T) {
	c := newTestCluster(t, 1)
	c.bucket.Preset = latency.R2
	var output bytes.Buffer
	c.adjustConfig = func(config *Config) { config.Logger = slog.New(slog.NewTextHandler(&output, nil)) }
	countRacers := func(ctx context.Context) float64 {
		c.resetMeasurements()
		firstPosition := c.members[0].position
		c.runLoad(ctx, 2*time.Second, 400, 0)
		return float64(c.bucket.RequestCounts[simstore.OperationCreate]) / float64(c.members[0].position-firstPosition)
	}
	c.run(func(ctx context.Context) {
		c.startMembers(ctx, 3)
		c.runLoad(ctx, 3*time.Second, 400, 0)
		require.InDelta(t, 1, countRacers(ctx), 0.2)
		c.bucket.Preset = latency.S3
		c.runLoad(ctx, 30*time.Second, 400, 0)
		require.InDelta(t, 3, countRacers(ctx), 0.2)
	})
	require.NotContains(t, output.String(), "level=WARN", "a lost race is no failure of the store")
}

func TestModerateLoadSpendsPartOfBudget(t *testing.T) {
	for _, memberCount := range []int{3, 7} {
		// With the whole budget, these clusters send 184 and 212 PUTs a second.
		require.Less(t, storeScenario{"", Tuning{}, memberCount, 100, 100, 20 * time.Second}.measure(t, 1).putRate, 90.0)
	}
}
