package log

import (
	"cmp"
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/log/probing"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

// fullMesh is a CoreSize that no test cluster reaches.
const fullMesh = 1000

// trafficMeter counts the messages that members send.
type trafficMeter struct {
	crossZoneBytes int
	// sentBytes and receivedCounts are by member ID.
	sentBytes, sentCounts, receivedCounts map[uint64]int
	// parentIDs are by the ID of a follower.
	parentIDs map[uint64]uint64
}

// getDepth returns the number of hops from the core to a member.
func (m *trafficMeter) getDepth(id uint64) (depth int) {
	for ; m.parentIDs[id] != 0 && depth < len(m.parentIDs); id = m.parentIDs[id] {
		depth++
	}
	return depth
}

func (m *trafficMeter) reset() {
	*m = trafficMeter{sentBytes: map[uint64]int{}, sentCounts: map[uint64]int{}, receivedCounts: map[uint64]int{}, parentIDs: map[uint64]uint64{}}
}

type meteredTransport struct {
	meter  *trafficMeter
	config Config
}

func (t meteredTransport) SendBulk(receiverID uint64, data []byte) { t.Send(receiverID, data) }

func (t meteredTransport) Send(receiverID uint64, data []byte) {
	if receiverID%3 != t.config.MemberID%3 {
		t.meter.crossZoneBytes += len(data)
	}
	t.meter.sentBytes[t.config.MemberID] += len(data)
	t.meter.sentCounts[t.config.MemberID]++
	t.meter.receivedCounts[receiverID]++
	if data[1] == kindFollowerReport {
		if decoded, _ := decodeMessage(data); decoded.(followerReport).isAttached {
			t.meter.parentIDs[t.config.MemberID] = receiverID
		}
	}
	t.config.Transport.Send(receiverID, data)
}

// meterTraffic applies to the members that start after it.
func (c *testCluster) meterTraffic() *trafficMeter {
	meter, adjustConfig := &trafficMeter{}, c.adjustConfig
	meter.reset()
	c.adjustConfig = func(config *Config) {
		if adjustConfig != nil {
			adjustConfig(config)
		}
		config.Transport = meteredTransport{meter, *config}
	}
	return meter
}

type bodyByteCounter struct {
	objectstore.Store
	byteCount *int
}

func (s bodyByteCounter) Get(ctx context.Context, key string) ([]byte, error) {
	body, err := s.Store.Get(ctx, key)
	*s.byteCount += len(body)
	return body, err
}

type scaleScenario struct {
	// countsPendingReads reports unanswered reads as a figure, instead of failing the test.
	countsPendingReads bool
	// reportsDepths adds the latencies of each level of the trees.
	reportsDepths bool

	memberCount int
	tuning      Tuning
	// writeRate is the cluster's, with twice as many reads. At 0 the cluster is idle.
	writeRate float64
	// paddingBytes is the size of a write.
	paddingBytes int
	// delayUnit, unless zero, adds the link queues of BenchmarkCongestedLinks.
	delayUnit time.Duration
	// warmUp, unless zero, replaces 2 s.
	warmUp, duration time.Duration
	// inject, if set, runs at the start of the measurement.
	inject func(c *faultyCluster)
}

// measureScale returns figures by unit. Latencies are in milliseconds, and rates per second.
func measureScale(t testing.TB, scenario scaleScenario, seed uint64) map[string]float64 {
	c := &faultyCluster{testCluster: newTestCluster(t, seed)}
	c.tuning, c.paddingBytes = scenario.tuning, scenario.paddingBytes
	c.tuning.LargeEntryBytes = 1
	c.bucket.Faults = simstore.Faults{LostRequest: 0.0005, LostResponse: 0.0005}
	if scenario.delayUnit > 0 {
		c.congestLinks(scenario.memberCount, congestionScenario{delayUnit: scenario.delayUnit})
	} else {
		c.adjustConfig = func(config *Config) {
			config.Transport = faultyTransport{c, *config}
		}
	}
	meter, seconds := c.meterTraffic(), scenario.duration.Seconds()
	downloadedBytes, wrapStore := 0, c.wrapStore
	c.wrapStore = func(config Config, store objectstore.Store) objectstore.Store {
		if store = (bodyByteCounter{store, &downloadedBytes}); wrapStore != nil {
			return wrapStore(config, store)
		}
		return store
	}
	figures := map[string]float64{}
	c.run(func(ctx context.Context) {
		runLoad := func(duration time.Duration) {
			if scenario.writeRate == 0 {
				c.sleep(ctx, duration)
			} else {
				c.runLoad(ctx, duration, scenario.writeRate/float64(scenario.memberCount), 2*scenario.writeRate/float64(scenario.memberCount))
			}
		}
		c.startMembers(ctx, scenario.memberCount)
		c.sleep(ctx, 2*rejoinDelay)
		runLoad(cmp.Or(scenario.warmUp, 2*time.Second))
		c.resetMeasurements()
		meter.reset()
		if scenario.inject != nil {
			scenario.inject(c)
		}
		var claimCounts []int
		for _, member := range c.members {
			claimCounts = append(claimCounts, member.store.RequestCounts[simstore.OperationCreate])
		}
		downloadedBytes = 0
		countParentChanges := func() (count float64) {
			for _, member := range c.members {
				count += float64(member.Status().ParentChangeCount)
			}
			return count
		}
		parentChangeCount := countParentChanges()
		firstPosition := c.acknowledgedPosition
		runLoad(scenario.duration)
		positionCount := float64(max(c.acknowledgedPosition-firstPosition, 1))
		figures["parent-changes/s"] = (countParentChanges() - parentChangeCount) / seconds
		figures["PUT/s"] = float64(c.bucket.RequestCounts[simstore.OperationCreate]) / seconds
		figures["GET/s"] = float64(c.bucket.RequestCounts[simstore.OperationGet]) / seconds
		figures["log-copies-from-store"] = float64(downloadedBytes) / max(scenario.writeRate*float64(scenario.paddingBytes)*seconds, 1)
		figures["budgeted-GET/s"] = float64(c.bucket.RequestCounts[simstore.OperationGet]-c.countIdentityChecks()) / seconds
		logBytes := scenario.writeRate * float64(scenario.paddingBytes) * seconds
		if logBytes > 0 {
			figures["zone-crossings"] = float64(meter.crossZoneBytes) / logBytes
		}
		figures["cross-zone-KB/s"] = float64(meter.crossZoneBytes) / 1e3 / seconds
		for id, byteCount := range meter.sentBytes {
			figures["mean-sent-KB/s"] += float64(byteCount) / 1e3 / seconds / float64(scenario.memberCount)
			figures["max-sent-KB/s"] = max(figures["max-sent-KB/s"], float64(byteCount)/1e3/seconds)
			if claimCount := c.members[id-1].store.RequestCounts[simstore.OperationCreate] - claimCounts[id-1]; logBytes > 0 {
				// Each claim holds about one position's part of the log.
				figures["max-upload-copies"] = max(figures["max-upload-copies"], float64(byteCount)/logBytes+float64(claimCount)/positionCount)
			}
			figures["max-sent-messages/s"] = max(figures["max-sent-messages/s"], float64(meter.sentCounts[id])/seconds)
			figures["max-received-messages/s"] = max(figures["max-received-messages/s"], float64(meter.receivedCounts[id])/seconds)
		}
		c.sleep(ctx, 3*time.Second)
	})
	latencies := map[string][]time.Duration{"write": nil, "read": nil}
	for _, member := range c.members {
		if scenario.countsPendingReads {
			figures["pending-reads"] += float64(len(member.reads))
			member.reads = nil
		}
		if !member.isKilled {
			requireAllCompleted(t, []*testMember{member})
			prefixes := []string{""}
			if scenario.reportsDepths {
				prefixes = append(prefixes, fmt.Sprintf("depth-%d-", meter.getDepth(member.config.MemberID)))
			}
			for _, prefix := range prefixes {
				latencies[prefix+"write"] = append(latencies[prefix+"write"], member.writeLatencies...)
				latencies[prefix+"read"] = append(latencies[prefix+"read"], member.readLatencies...)
			}
			if !member.Status().IsFollower {
				figures["core-members"]++
			}
		}
	}
	for name, samples := range latencies {
		for _, percentile := range []float64{50, 99, 100} {
			figures[fmt.Sprintf("%s-p%v-ms", name, percentile)] = computePercentile(samples, percentile)
		}
	}
	for _, key := range c.bucket.ListKeys(logformat.KeyPrefix) {
		c.bucket.Remove(key) // The cluster stays reachable until the last seed has run.
	}
	return figures
}

func reportScale(b *testing.B, scenario scaleScenario) {
	reportMeans(b, func(seed uint64) map[string]float64 { return measureScale(b, scenario, seed) })
}

func reportMeans(b *testing.B, measure func(seed uint64) map[string]float64) {
	sums := map[string]float64{"ns/op": 0}
	for seed := uint64(0); b.Loop(); seed++ {
		for unit, value := range measure(seed) {
			sums[unit] += value
		}
	}
	for unit, sum := range sums {
		b.ReportMetric(sum/float64(b.N), unit)
	}
}

// BenchmarkScale compares a core and followers with a full mesh, in simulated time.
// Select rows with -bench, and run it with -benchtime 3x. A mesh of 200 takes many minutes.
func BenchmarkScale(b *testing.B) {
	for _, load := range []struct {
		name string
		scaleScenario
	}{
		{"idle", scaleScenario{}},
		// The log grows as quickly as under the reference load, or three times that.
		{"1x", scaleScenario{writeRate: 4500, paddingBytes: 1000}},
		{"congested-1x", scaleScenario{writeRate: 4500, paddingBytes: 1000, delayUnit: 500 * time.Microsecond}},
		{"congested-3x", scaleScenario{writeRate: 4500, paddingBytes: 3000, delayUnit: 500 * time.Microsecond}},
	} {
		for _, memberCount := range []int{7, 21, 35, 63, 100, 200} {
			for _, design := range []struct {
				name   string
				tuning Tuning
			}{{"tree", Tuning{}}, {"fan-out-5", Tuning{FanOut: 5}}, {"fan-out-3", Tuning{FanOut: 3}}, {"fan-out-10", Tuning{FanOut: 10}}, {"core-3", Tuning{CoreSize: 3}}, {"mesh", Tuning{CoreSize: fullMesh}}} {
				b.Run(fmt.Sprintf("%s/%d/%s", load.name, memberCount, design.name), func(b *testing.B) {
					scenario := load.scaleScenario
					scenario.memberCount, scenario.tuning, scenario.warmUp, scenario.duration = memberCount, design.tuning, 5*time.Second, 10*time.Second
					reportScale(b, scenario)
				})
			}
		}
	}
}

// The limits compare counts and simulated times, which do not depend on the machine.
func TestCostIsIndependentOfMemberCount(t *testing.T) {
	measure := func(memberCount int, writeRate float64) map[string]float64 {
		return measureScale(t, scaleScenario{memberCount: memberCount, writeRate: writeRate, paddingBytes: 1000, duration: 3 * time.Second}, 1)
	}
	small, large := measure(7, 400), measure(40, 400)
	require.EqualValues(t, 7, large["core-members"])
	require.Less(t, large["cross-zone-KB/s"], 1.5*small["cross-zone-KB/s"])
	require.Less(t, large["max-received-messages/s"], 2*small["max-received-messages/s"])
	require.Less(t, large["write-p50-ms"], small["write-p50-ms"]+5)
	require.Less(t, large["read-p50-ms"], small["read-p50-ms"]+5)
	require.LessOrEqual(t, large["PUT/s"], float64(DefaultPutBudget))
	require.LessOrEqual(t, large["budgeted-GET/s"], probing.BudgetFactor*DefaultPutBudget)
	require.Less(t, measure(63, 0)["mean-sent-KB/s"], measure(7, 0)["mean-sent-KB/s"])
}

func TestLogCrossesZonesTwiceAndNoMemberUploadsOverThreeCopies(t *testing.T) {
	t.Parallel()
	figures := measureScale(t, scaleScenario{memberCount: 21, writeRate: 800, paddingBytes: 6000, warmUp: 4 * time.Second, duration: 3 * time.Second}, 1)
	require.Less(t, figures["zone-crossings"], 2.5)
	require.Less(t, figures["max-upload-copies"], 3.0)
}

func TestModerateLoadCostsTheSameWithFollowers(t *testing.T) {
	measure := func(memberCount int) map[string]float64 {
		return measureScale(t, scaleScenario{memberCount: memberCount, writeRate: 150, duration: 5 * time.Second}, 1)
	}
	small, large := measure(7), measure(21)
	require.InEpsilon(t, small["PUT/s"], large["PUT/s"], 0.15)
	require.Less(t, large["write-p50-ms"], small["write-p50-ms"]+5)
}

// measureBulkWrites keeps inFlightCount writes of 1 MB in flight on each member, which saturates the links.
// It returns the megabytes that are written a second, and the bytes that members receive from peers for each of them.
func measureBulkWrites(t testing.TB, memberCount, inFlightCount int, tuning Tuning, duration time.Duration) (goodput, amplification float64) {
	c := newTestCluster(t, 1)
	c.tuning, c.paddingBytes = tuning, 1e6
	c.congestLinks(memberCount, congestionScenario{delayUnit: 500 * time.Microsecond})
	meter := c.meterTraffic()
	c.run(func(ctx context.Context) {
		c.startMembers(ctx, memberCount)
		c.sleep(ctx, 2*rejoinDelay)
		for end := c.simulation.Now() + duration; c.simulation.Now() < end; c.sleep(ctx, 10*time.Millisecond) {
			for _, member := range c.members {
				for len(member.writeStartedAt) < inFlightCount {
					member.startWrite()
				}
			}
		}
	})
	writeCount, sentBytes := 0, 0
	for _, member := range c.members {
		require.NoError(t, member.runErr)
		writeCount, sentBytes = writeCount+len(member.writeLatencies), sentBytes+meter.sentBytes[member.config.MemberID]
	}
	// The writes in flight have been sent too.
	return float64(writeCount) / duration.Seconds(), float64(sentBytes) / 1e6 / float64(memberCount-1) / float64(writeCount+memberCount*inFlightCount)
}

// Reports wait behind batches here. A follower that took that for a failure would have batches sent again.
func TestSaturatedLinksCauseNoRetransmissionStorm(t *testing.T) {
	_, amplification := measureBulkWrites(t, 14, 2, Tuning{}, 3*time.Second)
	require.Less(t, amplification, 2.0)
}

func BenchmarkBulkWrites(b *testing.B) {
	for _, memberCount := range []int{7, 21, 35} {
		for _, inFlightCount := range []int{1, 4} {
			for name, tuning := range map[string]Tuning{"tree": {}, "mesh": {CoreSize: fullMesh}} {
				b.Run(fmt.Sprintf("%d/%d/%s", memberCount, inFlightCount, name), func(b *testing.B) {
					for b.Loop() {
						goodput, amplification := measureBulkWrites(b, memberCount, inFlightCount, tuning, 6*time.Second)
						b.ReportMetric(goodput, "written-MB/s")
						b.ReportMetric(amplification, "amplification")
					}
				})
			}
		}
	}
}
