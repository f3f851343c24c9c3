package log

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/dev/latency"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

type latencyScenario struct {
	name         string
	tuning       Tuning
	distribution string
	// cutCount members have no peer links, and the first killedCount of zone 0 die halfway.
	cutCount, killedCount int
	memberCount           int
	// Rates are per member. Zero values select enough load to fill every position.
	writeRate, readRate float64
}

// BenchmarkSimulatedLatency reports latencies in simulated time, which depend
// on the protocol and the store alone. Run it with -benchtime 1x.
func BenchmarkSimulatedLatency(b *testing.B) {
	scenarios := []latencyScenario{
		{name: "default"},
		{name: "budget-50", tuning: Tuning{PutBudget: 50}},
		{name: "budget-125", tuning: Tuning{PutBudget: 125}},
		{name: "budget-500", tuning: Tuning{PutBudget: 500}},
		{name: "fingerprints", tuning: Tuning{LargeEntryBytes: 1}},
		{name: "fixed-5ms", distribution: "fixed:5ms"},
		{name: "fixed-30ms", distribution: "fixed:30ms"},
		{name: "lognormal-30-80", distribution: "lognormal:p50=30ms,p99=80ms"},
		{name: "lognormal-70-140", distribution: "lognormal:p50=70ms,p99=140ms"},
		{name: "1-member", memberCount: 1},
		{name: "3-members", memberCount: 3},
		{name: "21-members", memberCount: 21},
		{name: "zone-killed", killedCount: 3},
		{name: "1-cut-off", cutCount: 1},
		{name: "all-cut-off", cutCount: 7},
		{name: "reads-only", readRate: 300},
		{name: "light", writeRate: 3, readRate: 10},
		{name: "light-all-cut-off", writeRate: 1, readRate: 3, cutCount: 7},
		{name: "2-writes-all-cut-off", writeRate: 2, readRate: 6, cutCount: 7},
		{name: "5-writes-all-cut-off", writeRate: 5, readRate: 15, cutCount: 7},
		{name: "2-writes-1-cut-off", writeRate: 2, readRate: 6, cutCount: 1},
		{name: "10-writes-1-cut-off", writeRate: 10, readRate: 30, cutCount: 1},
	}
	for _, scenario := range scenarios {
		for _, delay := range []string{"before", "split"} {
			b.Run(scenario.name+"/"+delay, func(b *testing.B) {
				for seed := uint64(0); b.Loop(); seed++ {
					measureLatency(b, scenario, delay == "split", seed)
				}
			})
		}
	}
}

func measureLatency(b *testing.B, scenario latencyScenario, isSplit bool, seed uint64) {
	const duration = 60 * time.Second
	c := newTestCluster(b, seed)
	c.tuning = scenario.tuning
	c.bucket.SplitLatency = isSplit
	c.bucket.Faults = simstore.Faults{LostRequest: 0.0005, LostResponse: 0.0005}
	if scenario.distribution != "" {
		distribution, err := latency.Parse(scenario.distribution)
		require.NoError(b, err)
		c.bucket.DrawLatency = func() time.Duration { return distribution.Sample(c.simulation) }
	}
	if scenario.memberCount == 0 {
		scenario.memberCount = 7
	}
	if scenario.readRate == 0 {
		scenario.writeRate, scenario.readRate = 300, 300
	}
	c.run(func(ctx context.Context) {
		c.startMembers(ctx, scenario.memberCount)
		c.cutPeerLinks(scenario.cutCount)
		c.runLoad(ctx, 5*time.Second, scenario.writeRate, scenario.readRate)
		c.resetMeasurements()
		c.simulation.AfterFunc(duration/2, func() {
			for index := range scenario.killedCount {
				c.members[3*index].process.Kill()
			}
		})
		c.runLoad(ctx, duration, scenario.writeRate, scenario.readRate)
	})
	var writes, reads []time.Duration
	var memberP99s []float64
	for _, member := range c.members {
		require.NoError(b, member.runErr)
		writes, reads = append(writes, member.writeLatencies...), append(reads, member.readLatencies...)
		memberP99s = append(memberP99s, computePercentile(member.writeLatencies, 99))
	}
	b.ReportMetric(0, "ns/op")
	for _, percentile := range []float64{50, 99, 99.9, 100} {
		b.ReportMetric(computePercentile(writes, percentile), fmt.Sprintf("write-p%v-ms", percentile))
	}
	b.ReportMetric(slices.Min(memberP99s), "write-best-member-p99-ms")
	b.ReportMetric(slices.Max(memberP99s), "write-worst-member-p99-ms")
	b.ReportMetric(computePercentile(reads, 50), "read-p50-ms")
	b.ReportMetric(computePercentile(reads, 99), "read-p99-ms")
	b.ReportMetric(float64(c.bucket.RequestCounts[simstore.OperationCreate])/duration.Seconds(), "PUT/s")
	b.ReportMetric(float64(c.bucket.RequestCounts[simstore.OperationGet])/duration.Seconds(), "GET/s")
}

// computePercentile returns milliseconds.
func computePercentile(latencies []time.Duration, percentile float64) float64 {
	if len(latencies) == 0 {
		return 0
	}
	slices.Sort(latencies)
	return latencies[int(float64(len(latencies)-1)*percentile/100)].Seconds() * 1000
}

// BenchmarkSequentialWrites reports the simulated latency of one client that
// writes to three members' idle log, on a store of 5 ms. Run it with -benchtime 1x.
func BenchmarkSequentialWrites(b *testing.B) {
	const writeCount = 4000
	for seed := uint64(0); b.Loop(); seed++ {
		c := newTestCluster(b, seed)
		c.network.MinLatency, c.network.MaxLatency = 50*time.Microsecond, 200*time.Microsecond
		c.bucket.DrawLatency = func() time.Duration { return c.simulation.DrawDuration(5*time.Millisecond, 5500*time.Microsecond) }
		c.bucket.Faults = simstore.Faults{LostRequest: 0.0005, LostResponse: 0.0005}
		var duration time.Duration
		c.run(func(ctx context.Context) {
			c.startMembers(ctx, 3)
			c.sleep(ctx, time.Second)
			startedAt, member := c.simulation.Now(), c.members[0]
			for range writeCount {
				for member.startWrite(); len(member.writeStartedAt) > 0; {
					c.sleep(ctx, 100*time.Microsecond)
				}
			}
			duration = c.simulation.Now() - startedAt
		})
		b.ReportMetric(0, "ns/op")
		b.ReportMetric(computePercentile(c.members[0].writeLatencies, 50), "write-p50-ms")
		b.ReportMetric(computePercentile(c.members[0].writeLatencies, 99.9), "write-p99.9-ms")
		b.ReportMetric(float64(c.bucket.RequestCounts[simstore.OperationCreate])/duration.Seconds(), "PUT/s")
	}
}
