package log

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/testing/knownbug"
	"github.com/nilvane/tailrace/internal/testing/simulation/simlink"
)

const externalDelayDuration = 12 * time.Second

// delayAllMessages lengthens every round trip between members by a random time, as other traffic or busy processors would.
func delayAllMessages(minDelay, maxDelay time.Duration) overloadTrigger {
	return overloadTrigger{fmt.Sprint(minDelay, "-", maxDelay), func(ctx context.Context, r *overloadRun) {
		network := r.network
		minLatency, maxLatency := network.MinLatency, network.MaxLatency
		for end := r.simulation.Now() + externalDelayDuration; r.simulation.Now() < end; r.sleep(ctx, 100*time.Millisecond) {
			delay := r.simulation.DrawDuration(minDelay, maxDelay) / 2
			network.MinLatency, network.MaxLatency = minLatency+delay, maxLatency+delay
		}
		network.MinLatency, network.MaxLatency = minLatency, maxLatency
	}}
}

// listTriggerLatencies returns the latencies of the writes that started during the trigger.
func (r *overloadRun) listTriggerLatencies() (latencies []time.Duration) {
	for _, second := range r.seconds[r.triggerStart:r.triggerEnd] {
		latencies = append(latencies, second.latencies...)
	}
	return latencies
}

func computeFailedPercent(latencies []time.Duration) (percent float64) {
	for _, latency := range latencies {
		if latency == overloadWriteTimeout {
			percent += 100 / float64(len(latencies))
		}
	}
	return percent
}

func TestExternalDelayShrinksNoWindow(t *testing.T) {
	for _, memberCount := range []int{7, 21} {
		t.Run(fmt.Sprint(memberCount), func(t *testing.T) {
			t.Parallel()
			r := runOverload(t, 1, overloadScenario{memberCount, 1000 * simlink.Mbps, 3e6}, delayAllMessages(100*time.Millisecond, 120*time.Millisecond), 3*time.Second)
			require.Zero(t, computeFailedPercent(r.listTriggerLatencies()), r.formatSeconds())
			sumWindows := func(secondIndex int) (byteCount int) {
				for _, status := range r.seconds[secondIndex].statuses {
					byteCount += status.WindowBytes
				}
				return byteCount
			}
			require.GreaterOrEqual(t, sumWindows(r.triggerEnd-2), sumWindows(r.triggerStart-2)*9/10, r.formatSeconds())
		})
	}
}

// withDeepBuffers lets the log build a queue in the network that delays pings as much as bulk data.
func withDeepBuffers(trigger overloadTrigger) overloadTrigger {
	return overloadTrigger{trigger.name, func(ctx context.Context, r *overloadRun) {
		for _, member := range r.members {
			member.store.Link.SetQueueDuration(400 * time.Millisecond)
		}
		trigger.run(ctx, r)
	}}
}

// In about one seed of five, followers stay some seconds behind their parent.
func TestLatencyRecoversAfterBurstIntoDeepBuffers(t *testing.T) {
	t.Parallel()
	const observationTime = maxRecoveryTime + 3*time.Second
	for seed, reporter := range []assert.TestingT{t, knownbug.ExpectFailure(t, "11.26"), t} {
		r := runOverload(t, uint64(seed), overloadScenario{21, 20 * simlink.Mbps, 0.3e6}, withDeepBuffers(overloadTriggers[0]), observationTime)
		require.Less(t, r.computeRecoveryTime(), observationTime, r.formatSeconds())
		assert.LessOrEqual(reporter, r.computeRecoveryTime(), maxRecoveryTime, r.formatSeconds())
	}
}

// BenchmarkDeepBuffers reports means over seeds in simulated time. Run it with -benchtime 3x.
func BenchmarkDeepBuffers(b *testing.B) {
	for _, scenario := range []overloadScenario{{7, 20 * simlink.Mbps, 0.6e6}, {21, 20 * simlink.Mbps, 0.3e6}} {
		for _, trigger := range overloadTriggers {
			b.Run(fmt.Sprint(scenario, "/", trigger.name), func(b *testing.B) {
				reportMeans(b, func(seed uint64) map[string]float64 {
					r := runOverload(b, seed, scenario, withDeepBuffers(trigger), 10*time.Second)
					if testing.Verbose() {
						b.Log(r.formatSeconds())
					}
					return map[string]float64{"recovery-s": r.computeRecoveryTime().Seconds(), "trigger-MB/s": computeCommitRate(r.seconds[r.triggerStart:r.triggerEnd]) / 1e6}
				})
			})
		}
	}
}

// BenchmarkExternalDelay reports means over seeds in simulated time. Run it with -benchtime 3x.
func BenchmarkExternalDelay(b *testing.B) {
	for _, scenario := range []overloadScenario{{7, 1000 * simlink.Mbps, 4.5e6}, {35, 1000 * simlink.Mbps, 4.5e6}} {
		for _, delays := range [][2]time.Duration{{10, 60}, {20, 150}, {100, 100}, {120, 160}, {150, 250}, {400, 500}} {
			trigger := delayAllMessages(delays[0]*time.Millisecond, delays[1]*time.Millisecond)
			b.Run(fmt.Sprint(scenario, "/", trigger.name), func(b *testing.B) {
				reportMeans(b, func(seed uint64) map[string]float64 {
					r := runOverload(b, seed, scenario, trigger, 3*time.Second)
					if testing.Verbose() {
						b.Log(r.formatSeconds())
					}
					latencies := r.listTriggerLatencies()
					return map[string]float64{"failed-%": computeFailedPercent(latencies), "p50-ms": computePercentile(latencies, 50), "p99-ms": computePercentile(latencies, 99)}
				})
			})
		}
	}
}
