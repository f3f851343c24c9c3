package log

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/dev/latency"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/log/pacing"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

// faultyCluster has seven members whose messages a fault can delay or drop.
type faultyCluster struct {
	*testCluster
	drawDelay func(senderID, receiverID uint64) time.Duration
	onSend    func(data []byte)
}

type faultyTransport struct {
	cluster *faultyCluster
	config  Config
}

func (t faultyTransport) SendBulk(receiverID uint64, data []byte) { t.Send(receiverID, data) }

func (t faultyTransport) Send(receiverID uint64, data []byte) {
	c := t.cluster
	if c.onSend != nil {
		c.onSend(data)
	}
	if c.drawDelay == nil {
		t.config.Transport.Send(receiverID, data)
		return
	}
	c.simulation.AfterFunc(c.drawDelay(t.config.MemberID, receiverID), func() { t.config.Transport.Send(receiverID, data) })
}

// splitGroups cuts the links between consecutive groups of the given sizes.
func (c *faultyCluster) splitGroups(sizes ...int) {
	var groups []int
	for group, size := range sizes {
		groups = append(groups, slices.Repeat([]int{group}, size)...)
	}
	c.cutLinks(func(senderID, receiverID uint64) bool { return groups[senderID-1] != groups[receiverID-1] })
}

func (c *faultyCluster) cutLinks(isCut func(senderID, receiverID uint64) bool) {
	for senderID := uint64(1); senderID <= uint64(len(c.members)); senderID++ {
		for receiverID := uint64(1); receiverID <= uint64(len(c.members)); receiverID++ {
			if isCut(senderID, receiverID) {
				c.network.CutLink(senderID, receiverID)
			}
		}
	}
}

func (c *faultyCluster) throttleFirstMember(probability float64) {
	c.members[0].store.Intercept = func(simstore.Operation, string) *simstore.Outcome {
		if !c.simulation.DrawChance(probability) {
			return nil
		}
		return &simstore.Outcome{DropRequest: true, Err: objectstore.ErrThrottled}
	}
}

type peerFault struct {
	name string
	// inject runs before the warm-up, and change, if set, at the start of the measurement.
	inject, change func(c *faultyCluster)
	// The latencies omit the first faultyCount members.
	faultyCount int
	// maxP99Ratio, unless zero, bounds the write p99 relative to that without a fault.
	maxP99Ratio float64
	// testStore replaces the store of the test, for a fault that is hardest on another one.
	testStore string
}

func listPeerFaults() []peerFault {
	split := func(sizes ...int) func(*faultyCluster) { return func(c *faultyCluster) { c.splitGroups(sizes...) } }
	cut := func(isCut func(senderID, receiverID uint64) bool) func(*faultyCluster) {
		return func(c *faultyCluster) { c.cutLinks(isCut) }
	}
	delay := func(draw func(c *faultyCluster, senderID, receiverID uint64) (time.Duration, bool)) func(*faultyCluster) {
		return func(c *faultyCluster) {
			c.drawDelay = func(senderID, receiverID uint64) time.Duration {
				if duration, isLate := draw(c, senderID, receiverID); isLate {
					return duration
				}
				return 0
			}
		}
	}
	cutOneLink := cut(func(senderID, receiverID uint64) bool { return senderID+receiverID == 3 })
	return []peerFault{
		{name: "none", inject: func(*faultyCluster) {}},
		{name: "late-member", faultyCount: 1, maxP99Ratio: 1.1, inject: delay(func(_ *faultyCluster, senderID, receiverID uint64) (time.Duration, bool) {
			return 15 * time.Millisecond, senderID == 1 || receiverID == 1
		})},
		{name: "late-messages", faultyCount: 1, maxP99Ratio: 1.5, inject: delay(func(c *faultyCluster, senderID, _ uint64) (time.Duration, bool) {
			return 200 * time.Millisecond, senderID == 1 && c.simulation.DrawChance(0.1)
		})},
		{name: "cut-link", maxP99Ratio: 1.25, inject: cutOneLink},
		{name: "one-way-link", maxP99Ratio: 1.25, inject: cut(func(senderID, receiverID uint64) bool { return senderID == 1 && receiverID == 2 })},
		{name: "one-link-left", maxP99Ratio: 1.25, inject: cut(func(senderID, receiverID uint64) bool {
			return min(senderID, receiverID) == 1 && max(senderID, receiverID) > 2
		})},
		{name: "503-for-one", faultyCount: 1, maxP99Ratio: 1.25, inject: func(c *faultyCluster) { c.throttleFirstMember(1) }},
		{name: "some-503-for-one", faultyCount: 1, maxP99Ratio: 1.25, inject: func(c *faultyCluster) { c.throttleFirstMember(0.3) }},
		{name: "503-repaired", maxP99Ratio: 1.25, inject: func(c *faultyCluster) { c.throttleFirstMember(1) }, change: func(c *faultyCluster) { c.throttleFirstMember(0) }},
		{name: "503-for-all", inject: func(c *faultyCluster) { c.bucket.Faults.Throttle = 0.2 }},
		{name: "errors-for-all", inject: func(c *faultyCluster) { c.bucket.Faults.ErrorBeforeCommit = 0.7 }},
		{name: "cut-off", faultyCount: 1, maxP99Ratio: 1.5, inject: split(1, 6)},
		{name: "unheard", faultyCount: 1, maxP99Ratio: 1.5, inject: cut(func(senderID, _ uint64) bool { return senderID == 1 })},
		{name: "hears-nobody", faultyCount: 1, maxP99Ratio: 1.5, inject: cut(func(_, receiverID uint64) bool { return receiverID == 1 })},
		{name: "3+4", maxP99Ratio: 1.6, inject: split(3, 4)},
		{name: "3+4-one-way", maxP99Ratio: 1.6, inject: cut(func(senderID, receiverID uint64) bool { return senderID <= 3 && receiverID > 3 })},
		{name: "3+4-entered", inject: func(*faultyCluster) {}, change: split(3, 4)},
		{name: "3+4-healed", inject: split(3, 4), change: func(c *faultyCluster) { c.network.RestoreLinks() }},
		{name: "3+4-then-3-die", faultyCount: 3, inject: split(3, 4), change: func(c *faultyCluster) {
			for _, member := range c.members[:3] {
				member.process.Kill()
			}
		}},
		{name: "2+2+3", maxP99Ratio: 2.2, inject: split(2, 2, 3)},
		{name: "all-cut-off", maxP99Ratio: 4, inject: split(1, 1, 1, 1, 1, 1, 1)},
		{name: "all-cut-off-entered", inject: func(*faultyCluster) {}, change: split(1, 1, 1, 1, 1, 1, 1)},
		{name: "chain", inject: cut(func(senderID, receiverID uint64) bool { return max(senderID, receiverID)-min(senderID, receiverID) > 1 })},
	}
}

// faultResult has latencies in milliseconds, and rates per second.
type faultResult struct {
	writeP50, writeP99, writeMax, readP99, faultyWriteP99, putRate, getRate float64
}

func measurePeerFault(t testing.TB, fault peerFault, store string, seed uint64, duration time.Duration) faultResult {
	const requestRate = 150
	c := &faultyCluster{testCluster: newTestCluster(t, seed)}
	c.tuning.LargeEntryBytes = 1
	c.adjustConfig = func(config *Config) { config.Transport = faultyTransport{c, *config} }
	c.bucket.Faults = simstore.Faults{LostRequest: 0.0005, LostResponse: 0.0005}
	c.bucket.SplitLatency = store == "split"
	if store == "s3" {
		parse := func(text string) func() time.Duration {
			distribution, err := latency.Parse(text)
			require.NoError(t, err)
			return func() time.Duration { return distribution.Sample(c.simulation) }
		}
		c.bucket.DrawLatency, c.bucket.DrawGetLatency = parse("lognormal:p50=65ms,p99=112ms"), parse("lognormal:p50=27ms,p99=113ms")
	}
	var result faultResult
	c.run(func(ctx context.Context) {
		c.startMembers(ctx, 7)
		c.runLoad(ctx, 4*time.Second, requestRate, requestRate)
		fault.inject(c)
		c.runLoad(ctx, 5*time.Second, requestRate, requestRate)
		c.resetMeasurements()
		if fault.change != nil {
			fault.change(c)
		}
		c.runLoad(ctx, duration, requestRate, requestRate)
		result.putRate = float64(c.bucket.RequestCounts[simstore.OperationCreate]) / duration.Seconds()
		result.getRate = float64(c.bucket.RequestCounts[simstore.OperationGet]) / duration.Seconds()
		c.sleep(ctx, RetryPeriod)
	})
	var writes, reads, faultyWrites []time.Duration
	for index, member := range c.members {
		require.NoError(t, member.runErr)
		if index < fault.faultyCount {
			faultyWrites = append(faultyWrites, member.writeLatencies...)
		} else {
			writes, reads = append(writes, member.writeLatencies...), append(reads, member.readLatencies...)
		}
	}
	requireAllCompleted(t, c.members[fault.faultyCount:])
	result.writeP50, result.writeP99, result.writeMax = computePercentile(writes, 50), computePercentile(writes, 99), computePercentile(writes, 100)
	result.readP99, result.faultyWriteP99 = computePercentile(reads, 99), computePercentile(faultyWrites, 99)
	return result
}

// BenchmarkPeerFaults reports means over seeds in simulated time. Run it with -benchtime 3x.
func BenchmarkPeerFaults(b *testing.B) {
	for _, store := range []string{"before", "split", "s3"} {
		for _, fault := range listPeerFaults() {
			b.Run(store+"/"+fault.name, func(b *testing.B) {
				sums := map[string]float64{"ns/op": 0}
				for seed := uint64(0); b.Loop(); seed++ {
					r := measurePeerFault(b, fault, store, seed, 20*time.Second)
					for unit, value := range map[string]float64{
						"write-p50-ms": r.writeP50, "write-p99-ms": r.writeP99, "write-max-ms": r.writeMax, "read-p99-ms": r.readP99,
						"faulty-write-p99-ms": r.faultyWriteP99, "PUT/s": r.putRate, "GET/s": r.getRate,
					} {
						sums[unit] += value
					}
				}
				for unit, sum := range sums {
					b.ReportMetric(sum/float64(b.N), unit)
				}
			})
		}
	}
}

// The limits compare simulated times, which do not depend on the machine.
func TestPeerFaultsKeepBudgetAndLatency(t *testing.T) {
	t.Parallel()
	const seed, duration, faultFactor = 26, 8 * time.Second, 1.5
	faults := listPeerFaults()
	undisturbed := measurePeerFault(t, faults[0], "before", seed, duration)
	for _, fault := range faults[1:] {
		t.Run(fault.name, func(t *testing.T) {
			t.Parallel()
			result := measurePeerFault(t, fault, cmp.Or(fault.testStore, "before"), seed, duration)
			require.LessOrEqual(t, result.putRate, faultFactor*DefaultPutBudget)
			assert.LessOrEqual(t, result.getRate, faultFactor*4*DefaultPutBudget)
			require.Less(t, max(result.writeMax, result.faultyWriteP99), 3000.0)
			if fault.maxP99Ratio > 0 {
				assert.LessOrEqual(t, result.writeP99, fault.maxP99Ratio*undisturbed.writeP99)
			}
			if fault.name == "503-for-all" {
				require.Less(t, result.putRate, undisturbed.putRate/4)
			}
		})
	}
}

func TestScheduleEndsWhenWritesStop(t *testing.T) {
	c := &faultyCluster{testCluster: newTestCluster(t, 1)}
	c.run(func(ctx context.Context) {
		c.startMembers(ctx, 7)
		c.splitGroups(3, 4)
		c.runLoad(ctx, 4*time.Second, 50, 50)
		require.Positive(t, c.members[0].Status().ScheduledCount+c.members[1].Status().ScheduledCount+c.members[2].Status().ScheduledCount)
		c.sleep(ctx, 5*time.Second)
		keys := c.bucket.ListKeys(logformat.KeyPrefix)
		c.sleep(ctx, 10*time.Second)
		require.Equal(t, keys, c.bucket.ListKeys(logformat.KeyPrefix))
	})
	requireAllCompleted(t, c.members)
}

func TestRouteEndsWhenLinkRecovers(t *testing.T) {
	c := &faultyCluster{testCluster: newTestCluster(t, 1)}
	var forwardCount int
	c.onSend = func(data []byte) {
		if data[1] == kindForwardRequest {
			forwardCount++
		}
	}
	c.adjustConfig = func(config *Config) { config.Transport = faultyTransport{c, *config} }
	c.run(func(ctx context.Context) {
		c.startMembers(ctx, 3)
		c.cutLinks(func(senderID, receiverID uint64) bool { return senderID+receiverID == 3 })
		c.runLoad(ctx, 2*time.Second, 50, 50)
		require.Positive(t, forwardCount)
		require.Equal(t, 3, c.members[0].Status().GroupSize)
		c.network.RestoreLinks()
		c.runLoad(ctx, time.Second, 50, 50)
		forwardCount = 0
		c.runLoad(ctx, time.Second, 50, 50)
		require.Zero(t, forwardCount)
	})
}

func TestBatchIsNotReturnedToItsOrigin(t *testing.T) {
	p := newProtocol(Config{MemberID: 1, SegmentSize: 1024}, rand.NewPCG(1, 1), &intake{}, 1)
	p.group.setPeers([]Peer{{ID: 2}, {ID: 3}})
	proposed, repaired := logformat.Batch{ID: logformat.BatchID{Incarnation: 5, Sequence: 1}}, logformat.Batch{ID: logformat.BatchID{Incarnation: 6, Sequence: 1}}
	p.receive(2, proposal{target: 1, batches: []logformat.Batch{proposed}})
	p.receive(2, batchResponse{position: 1, batches: []logformat.Batch{repaired}})
	request := batchRequest{position: 1, batchIDs: []logformat.BatchID{proposed.ID, repaired.ID}}
	p.receive(2, request)
	p.receive(3, request)
	require.Equal(t, []unicast{{3, batchResponse{position: 1, batches: []logformat.Batch{proposed}}}}, p.effects.unicasts)
}

func TestBrokenInvariantStopsTheLog(t *testing.T) {
	p := newProtocol(Config{SegmentSize: 1024}, rand.NewPCG(1, 1), &intake{}, 1)
	p.checkInvariants()
	require.NoError(t, p.failure)
	p.claim(p.getSlot(1))
	p.checkInvariants()
	require.ErrorContains(t, p.failure, "position 1: expected that a claimed position is pinned")
}

func TestHintKeepsItsStoredLayout(t *testing.T) {
	hintBatch := logformat.Batch{ID: logformat.BatchID{Incarnation: 0x54525301_0086_01f4, Sequence: 9}}
	marginBatch := logformat.Batch{ID: logformat.BatchID{Incarnation: 0x54524d01_0000_4e20, Sequence: 9}}
	for _, expected := range []struct {
		margin  time.Duration
		batches []logformat.Batch
	}{{0, []logformat.Batch{hintBatch}}, {2 * time.Second, []logformat.Batch{marginBatch, hintBatch}}} {
		hint := pacing.ScheduleHint{GroupID: 9, Interval: 13400 * time.Microsecond, Lag: 50 * time.Millisecond, UploadMargin: expected.margin}
		require.Equal(t, expected.batches, encodeScheduleHint(hint))
		decoded, hasHint := decodeScheduleHint(&logformat.Entry{Batches: append(sampleEntry.Batches[:1:1], expected.batches...)})
		require.True(t, hasHint)
		require.Equal(t, hint, decoded)
	}
	_, hasHint := decodeScheduleHint(&sampleEntry)
	require.False(t, hasHint)
}
