package log

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/testing/knownbug"
	"github.com/nilvane/tailrace/internal/testing/simulation/simadmission"
	"github.com/nilvane/tailrace/internal/testing/simulation/simlink"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

const (
	overloadWarmUp = 5 * time.Second
	// overloadWriteTimeout is the latency that a refused or unanswered write counts with.
	overloadWriteTimeout = 5 * time.Second
	maxRecoveryTime      = 5 * time.Second
)

// overloadTrigger overloads the links until it returns.
type overloadTrigger struct {
	name string
	run  func(ctx context.Context, r *overloadRun)
}

var overloadTriggers = []overloadTrigger{
	{"burst", func(ctx context.Context, r *overloadRun) {
		r.loadFactor = 5
		r.sleep(ctx, 6*time.Second)
		r.loadFactor = 1
	}},
	{"store-stall", func(ctx context.Context, r *overloadRun) {
		r.storeResumesAt = r.simulation.Now() + 5*time.Second
		r.sleep(ctx, 5*time.Second)
	}},
	{"bandwidth-drop", func(ctx context.Context, r *overloadRun) {
		r.setLinkRates(r.linkRate / 10)
		r.sleep(ctx, 5*time.Second)
		r.setLinkRates(r.linkRate)
	}},
}

var throttlingTrigger = overloadTrigger{"store-throttling", func(ctx context.Context, r *overloadRun) {
	r.bucket.Faults.Throttle = 0.8
	r.sleep(ctx, 5*time.Second)
	r.bucket.Faults.Throttle = 0
}}

// overloadScenario is a cluster with a load that its links carry.
type overloadScenario struct {
	memberCount       int
	linkRate          simlink.Rate
	logBytesPerSecond int
}

func (s overloadScenario) String() string {
	return fmt.Sprintf("%d-members-%d-Mbps", s.memberCount, s.linkRate/simlink.Mbps)
}

// overloadSecond holds the writes that started in one second, and the bytes that moved in it.
type overloadSecond struct {
	latencies                              []time.Duration
	committedBytes, sentBytes, storedBytes int64
	// statuses are those of the members at the end of the second.
	statuses []Status
}

// overloadRun offers open-loop writes to a cluster on capped links.
type overloadRun struct {
	*testCluster
	overloadScenario
	loadFactor     float64
	storeResumesAt time.Duration
	seconds        []overloadSecond
	// pendingWrites is indexed by the ID at the start of each record.
	pendingWrites map[uint64]pendingOverloadWrite
	// The trigger ran in seconds[triggerStart:triggerEnd].
	triggerStart, triggerEnd int
}

type pendingOverloadWrite struct {
	startedAt                 time.Duration
	secondIndex, latencyIndex int
}

// runOverload continues the load for observationTime after trigger.
func runOverload(t testing.TB, seed uint64, scenario overloadScenario, trigger overloadTrigger, observationTime time.Duration, options ...func(*Config)) *overloadRun {
	r := &overloadRun{
		testCluster: newTestCluster(t, seed), overloadScenario: scenario, loadFactor: 1,
		seconds: make([]overloadSecond, 1), pendingWrites: map[uint64]pendingOverloadWrite{},
	}
	r.bucket.Faults = simstore.Faults{LostRequest: 0.0005, LostResponse: 0.0005}
	r.bucket.OnMutation = func(mutation simstore.Mutation) { r.getCurrentSecond().storedBytes += int64(len(mutation.Body)) }
	r.adjustConfig = func(config *Config) {
		config.Apply = r.acknowledgeWrites
		for _, applyOption := range options {
			applyOption(config)
		}
	}
	r.run(func(ctx context.Context) {
		r.startMembers(ctx, r.memberCount)
		r.sleep(ctx, 2*rejoinDelay) // The trees form before the normal latency is measured.
		startTime := r.simulation.Now()
		r.setLinkRates(r.linkRate)
		for _, member := range r.members {
			member.store.Link = r.network.GetMemberLink(member.config.MemberID)
			member.store.Intercept = r.delayRequestInStall
			member.process.Go(func() { r.offerWrites(ctx, member) })
		}
		r.simulation.Go(func() { r.sampleLinks(ctx) })
		r.sleep(ctx, overloadWarmUp)
		r.triggerStart = int((r.simulation.Now() - startTime) / time.Second)
		trigger.run(ctx, r)
		r.triggerEnd = int((r.simulation.Now() - startTime) / time.Second)
		// The writes of the last observed second get one more to complete.
		r.sleep(ctx, observationTime+time.Second)
	})
	r.seconds = r.seconds[:r.triggerEnd+int(observationTime/time.Second)]
	for _, member := range r.members {
		require.NoError(t, member.runErr)
	}
	// A benchmark runs its cleanups only after the last seed.
	r.simulation.Close()
	r.testCluster = nil
	return r
}

func (r *overloadRun) setLinkRates(rate simlink.Rate) {
	for _, member := range r.members {
		r.network.GetMemberLink(member.config.MemberID).SetRate(rate)
	}
}

func (r *overloadRun) delayRequestInStall(simstore.Operation, string) *simstore.Outcome {
	if delay := r.storeResumesAt - r.simulation.Now(); delay > 0 {
		return &simstore.Outcome{CommitDelay: delay}
	}
	return nil
}

func (r *overloadRun) getCurrentSecond() *overloadSecond { return &r.seconds[len(r.seconds)-1] }

func (r *overloadRun) sampleLinks(ctx context.Context) {
	for previousTotal := int64(0); r.simulation.Sleep(ctx, time.Second) == nil; {
		var total int64
		for _, member := range r.members {
			total += member.store.Link.CountSentBytes()
			r.getCurrentSecond().statuses = append(r.getCurrentSecond().statuses, member.Status())
		}
		r.getCurrentSecond().sentBytes, previousTotal = total-previousTotal, total
		r.seconds = append(r.seconds, overloadSecond{})
	}
}

func (r *overloadRun) offerWrites(ctx context.Context, member *testMember) {
	const clusterWritesPerSecond = 500
	padding := rand.NewChaCha8([32]byte{byte(member.config.MemberID)})
	gate := simadmission.StartGate(ctx, member.process, member.GetIntakeLevel, func() bool { return member.Status().IsCongested })
	for {
		meanSeconds := float64(r.memberCount) / clusterWritesPerSecond / r.loadFactor
		if member.process.Sleep(ctx, time.Duration(r.simulation.Random.ExpFloat64()*meanSeconds*float64(time.Second))) != nil {
			return
		}
		record := make([]byte, r.logBytesPerSecond/clusterWritesPerSecond)
		_, _ = padding.Read(record) // It never fails.
		second := r.getCurrentSecond()
		r.pendingWrites[binary.BigEndian.Uint64(record)] = pendingOverloadWrite{r.simulation.Now(), len(r.seconds) - 1, len(second.latencies)}
		second.latencies = append(second.latencies, overloadWriteTimeout)
		gate.Enqueue(len(record), func(refusal error) {
			if refusal == nil {
				_, err := member.Append(record)
				require.NoError(r.t, err)
			}
		})
	}
}

func (r *overloadRun) acknowledgeWrites(_ context.Context, delivery Delivery) error {
	for _, entry := range delivery.Entries {
		for _, batch := range entry.Batches {
			if batch.IsOwn {
				r.acknowledgeBatch(batch)
			}
		}
	}
	return nil
}

func (r *overloadRun) acknowledgeBatch(batch logformat.Batch) {
	records, err := batch.DecodeRecords()
	require.NoError(r.t, err)
	for _, record := range records {
		id := binary.BigEndian.Uint64(record)
		if write, isPending := r.pendingWrites[id]; isPending {
			delete(r.pendingWrites, id)
			r.seconds[write.secondIndex].latencies[write.latencyIndex] = min(r.simulation.Now()-write.startedAt, overloadWriteTimeout)
			r.getCurrentSecond().committedBytes += int64(len(record))
		}
	}
}

// computeNormalP99 returns milliseconds, over two seconds whose writes completed before the trigger.
func (r *overloadRun) computeNormalP99() float64 {
	var latencies []time.Duration
	for _, second := range r.seconds[r.triggerStart-3 : r.triggerStart-1] {
		latencies = append(latencies, second.latencies...)
	}
	return computePercentile(latencies, 99)
}

// computeRecoveryTime returns the time after the trigger from which each second's p99 is at most twice the normal one.
func (r *overloadRun) computeRecoveryTime() time.Duration {
	end, limit := len(r.seconds), 2*r.computeNormalP99()
	for end > r.triggerEnd && computePercentile(r.seconds[end-1].latencies, 99) <= limit {
		end--
	}
	return time.Duration(end-r.triggerEnd) * time.Second
}

// computeCommitRate returns the mean of the committed bytes.
func computeCommitRate(seconds []overloadSecond) (bytesPerSecond float64) {
	for _, second := range seconds {
		bytesPerSecond += float64(second.committedBytes) / float64(len(seconds))
	}
	return bytesPerSecond
}

func (r *overloadRun) formatSeconds() string {
	var table strings.Builder
	fmt.Fprintf(&table, "the trigger runs from second %d to %d\nsecond  p50 ms  p99 ms  committed MB  sent MB per member  stored MB  core  queue p50/max ms  windows MB\n", r.triggerStart, r.triggerEnd)
	for index, second := range r.seconds {
		coreCount, windowBytes, queueDelays := 0, 0, []time.Duration{}
		for _, status := range second.statuses {
			if !status.IsFollower {
				coreCount++
			}
			windowBytes, queueDelays = windowBytes+status.WindowBytes, append(queueDelays, status.QueueDelay)
		}
		fmt.Fprintf(&table, "%6d %7.0f %7.0f %13.2f %19.1f %10.2f %5d %10.0f/%-6.0f %11.2f\n", index, computePercentile(second.latencies, 50), computePercentile(second.latencies, 99),
			float64(second.committedBytes)/1e6, float64(second.sentBytes)/1e6/float64(r.memberCount), float64(second.storedBytes)/1e6,
			coreCount, computePercentile(queueDelays, 50), computePercentile(queueDelays, 99), float64(windowBytes)/1e6)
	}
	return table.String()
}

func TestLatencyRecoversAfterOverload(t *testing.T) {
	for _, scenario := range []overloadScenario{{7, 20 * simlink.Mbps, 0.4e6}, {21, 20 * simlink.Mbps, 0.2e6}} {
		for _, trigger := range overloadTriggers {
			t.Run(fmt.Sprint(scenario, "/", trigger.name), func(t *testing.T) {
				r := runOverload(t, 1, scenario, trigger, maxRecoveryTime+3*time.Second)
				t.Log(r.formatSeconds())
				require.Less(t, r.computeNormalP99(), 250.0, "p99 in ms before the trigger")
				assert.LessOrEqual(t, r.computeRecoveryTime(), maxRecoveryTime)
			})
		}
	}
}

func TestLatencyRecoversAfterOverloadWithoutPeerLinks(t *testing.T) {
	const maxUnlinkedRecoveryTime = 10 * time.Second
	for _, trigger := range overloadTriggers {
		t.Run(trigger.name, func(t *testing.T) {
			r := runOverload(t, 1, overloadScenario{3, 20 * simlink.Mbps, 0.4e6}, trigger, maxUnlinkedRecoveryTime+2*time.Second, func(config *Config) { config.Transport = nil })
			t.Log(r.formatSeconds())
			require.Less(t, r.computeNormalP99(), 250.0, "p99 in ms before the trigger")
			require.LessOrEqual(t, r.computeRecoveryTime(), maxUnlinkedRecoveryTime)
			var reporter assert.TestingT = t
			if trigger.name == "store-stall" {
				reporter = knownbug.ExpectFailure(t, "11.26")
			}
			assert.LessOrEqual(reporter, r.computeRecoveryTime(), maxRecoveryTime)
		})
	}
}

func TestLatencyRecoversAfterThrottling(t *testing.T) {
	r := runOverload(t, 1, overloadScenario{7, 20 * simlink.Mbps, 0.4e6}, throttlingTrigger, maxRecoveryTime+time.Second)
	assert.LessOrEqual(t, r.computeRecoveryTime(), maxRecoveryTime, r.formatSeconds())
}

// BenchmarkOverload reports means over seeds in simulated time. A recovery time of 12 s means none.
// Run it with -benchtime 1x, and with -v for the figures of each second.
func BenchmarkOverload(b *testing.B) {
	for _, scenario := range []overloadScenario{
		{3, 20 * simlink.Mbps, 0.5e6}, {7, 20 * simlink.Mbps, 0.4e6}, {21, 20 * simlink.Mbps, 0.2e6}, {7, 100 * simlink.Mbps, 2e6}, {7, 1000 * simlink.Mbps, 13.8e6},
		{21, 100 * simlink.Mbps, 1e6}, {21, 1000 * simlink.Mbps, 13.8e6}, {35, 200 * simlink.Mbps, 1.5e6}, {35, 1000 * simlink.Mbps, 13.8e6},
	} {
		for _, trigger := range append(slices.Clip(overloadTriggers), throttlingTrigger) {
			b.Run(fmt.Sprint(scenario, "/", trigger.name), func(b *testing.B) {
				sums := map[string]float64{"ns/op": 0}
				for seed := uint64(0); b.Loop(); seed++ {
					r := runOverload(b, seed, scenario, trigger, 12*time.Second)
					if testing.Verbose() {
						b.Log(r.formatSeconds())
					}
					sums["normal-p99-ms"] += r.computeNormalP99()
					sums["recovery-s"] += r.computeRecoveryTime().Seconds()
					sums["trigger-MB/s"] += computeCommitRate(r.seconds[r.triggerStart:r.triggerEnd]) / 1e6
					sums["final-MB/s"] += computeCommitRate(r.seconds[len(r.seconds)-5:]) / 1e6
				}
				for unit, sum := range sums {
					b.ReportMetric(sum/float64(b.N), unit)
				}
			})
		}
	}
}
