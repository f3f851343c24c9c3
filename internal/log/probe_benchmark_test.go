package log

import (
	"cmp"
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/dev/latency"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

// storeLatencies maps a name to the distributions of PUTs and of GETs.
var storeLatencies = map[string][2]string{
	"uniform":   {"uniform:20ms-80ms", "uniform:20ms-80ms"},
	"s3":        {"lognormal:p50=65ms,p99=112ms", "lognormal:p50=27ms,p99=113ms"},
	"fixed-5ms": {"fixed:5ms", "fixed:5ms"},
}

func (c *testCluster) setStoreLatencies(name string) {
	for index, draw := range []*func() time.Duration{&c.bucket.DrawLatency, &c.bucket.DrawGetLatency} {
		distribution, err := latency.Parse(storeLatencies[name][index])
		require.NoError(c.t, err)
		*draw = func() time.Duration { return distribution.Sample(c.simulation) }
	}
}

type readScenario struct {
	name        string
	memberCount int
	isSplit     bool
	// Rates are those of the cluster. Zero values fill every position and keep a read waiting.
	writeRate, readRate float64
	// links adds the queues of BenchmarkCongestedLinks if its scale is set.
	links congestionScenario
	// killsProber kills the member with the lowest ID halfway.
	killsProber bool
}

// BenchmarkReadProbes reports means over seeds in simulated time.
// Select rows with -bench, and run it with -benchtime 3x.
func BenchmarkReadProbes(b *testing.B) {
	scenarios := []readScenario{
		{name: "default"},
		{name: "split", isSplit: true},
		{name: "3-members", memberCount: 3},
		{name: "21-members", memberCount: 21},
		{name: "reads-only", readRate: 7000},
		{name: "light", writeRate: 20, readRate: 70},
		{name: "moderate", writeRate: 100, readRate: 500},
		{name: "prober-killed", killsProber: true},
		{name: "congested-1x", links: congestionScenario{scale: 1, delayUnit: 500 * time.Microsecond}},
		{name: "congested-1x-split", links: congestionScenario{scale: 1, delayUnit: 500 * time.Microsecond}, isSplit: true},
		{name: "congested-3x", links: congestionScenario{scale: 3, delayUnit: 1250 * time.Microsecond}},
		{name: "congested-3x-2-slow", links: congestionScenario{scale: 3, delayUnit: 1250 * time.Microsecond, slowCount: 2}},
	}
	for _, scenario := range scenarios {
		for _, store := range []string{"uniform", "s3", "fixed-5ms"} {
			b.Run(scenario.name+"/"+store, func(b *testing.B) {
				sums := map[string]float64{"ns/op": 0}
				for seed := uint64(0); b.Loop(); seed++ {
					c := newTestCluster(b, seed)
					c.setStoreLatencies(store)
					c.measureReads(scenario, sums)
				}
				for unit, sum := range sums {
					b.ReportMetric(sum/float64(b.N), unit)
				}
			})
		}
	}
}

// measureReads adds the figures of one run to sums.
func (c *testCluster) measureReads(scenario readScenario, sums map[string]float64) {
	memberCount := cmp.Or(scenario.memberCount, 7)
	duration := max(20*time.Second*7/time.Duration(max(memberCount, 7)), 5*time.Second)
	if scenario.readRate == 0 {
		scenario.writeRate, scenario.readRate = 3500, 7000
	}
	if scenario.links.scale > 0 {
		c.paddingBytes = 1333 * scenario.links.scale
		c.congestLinks(memberCount, scenario.links)
	} else {
		c.tuning.LargeEntryBytes = 1
	}
	c.bucket.SplitLatency = scenario.isSplit
	c.bucket.Faults = simstore.Faults{LostRequest: 0.0005, LostResponse: 0.0005}
	writeRate, readRate := scenario.writeRate/float64(memberCount), scenario.readRate/float64(memberCount)
	c.run(func(ctx context.Context) {
		c.startMembers(ctx, memberCount)
		c.runLoad(ctx, 5*time.Second, writeRate, readRate)
		c.resetMeasurements()
		if scenario.killsProber {
			c.simulation.AfterFunc(duration/2, c.members[0].process.Kill)
		}
		c.runLoad(ctx, duration, writeRate, readRate)
	})
	latencies := map[string][]time.Duration{}
	for _, member := range c.members {
		require.NoError(c.t, member.runErr)
		latencies["write"] = append(latencies["write"], member.writeLatencies...)
		latencies["read"] = append(latencies["read"], member.readLatencies...)
	}
	for name, samples := range latencies {
		for _, percentile := range []float64{50, 99} {
			sums[fmt.Sprintf("%s-p%v-ms", name, percentile)] += computePercentile(samples, percentile)
		}
	}
	sums["read-max-ms"] += computePercentile(latencies["read"], 100)
	sums["PUT/s"] += float64(c.bucket.RequestCounts[simstore.OperationCreate]) / duration.Seconds()
	sums["GET/s"] += float64(c.bucket.RequestCounts[simstore.OperationGet]) / duration.Seconds()
	// The cluster stays reachable until the last seed has run.
	for _, key := range c.bucket.ListKeys(logformat.KeyPrefix) {
		c.bucket.Remove(key)
	}
}
