package log

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/testing/simulation/simscheduler"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

const (
	memberLinkBytesPerSecond = 130e6
	storeLinkBytesPerSecond  = 230e6
)

// linkQueue is one direction of a machine's link. It keeps the order of
// messages, and adds a delay that stands for bursts of client traffic.
type linkQueue struct {
	simulation                *simscheduler.Simulation
	minDelay, maxDelay, delay time.Duration
	redrawAt                  time.Duration
	busyUntil                 time.Duration
	bytesPerSecond, byteCount int
}

func (q *linkQueue) enqueue(byteCount int, deliver func()) {
	now := q.simulation.Now()
	if now >= q.redrawAt {
		q.delay = q.simulation.DrawDuration(q.minDelay, q.maxDelay)
		q.redrawAt = now + q.simulation.DrawDuration(10*time.Millisecond, 100*time.Millisecond)
	}
	q.byteCount += byteCount
	q.busyUntil = max(q.busyUntil, now+q.delay) + time.Duration(byteCount)*time.Second/time.Duration(q.bytesPerSecond)
	q.simulation.AfterFunc(q.busyUntil-now, deliver)
}

type testLink struct{ inbound, outbound linkQueue }

func newTestLink(simulation *simscheduler.Simulation, bytesPerSecond int, minDelay, maxDelay time.Duration) *testLink {
	queue := linkQueue{simulation: simulation, bytesPerSecond: bytesPerSecond, minDelay: minDelay, maxDelay: maxDelay}
	return &testLink{queue, queue}
}

func (l *testLink) transmit(receiver *testLink, byteCount int, deliver func()) {
	l.outbound.enqueue(byteCount, func() { receiver.inbound.enqueue(byteCount, deliver) })
}

// congestedClient passes a member's messages and requests through links, which
// are indexed by member ID. Index 0 is the store's.
type congestedClient struct {
	objectstore.Store
	config Config
	links  []*testLink
}

func (c congestedClient) SendBulk(receiverID uint64, data []byte) { c.Send(receiverID, data) }

func (c congestedClient) Send(memberID uint64, message []byte) {
	c.links[c.config.MemberID].transmit(c.links[memberID], len(message), func() { c.config.Transport.Send(memberID, message) })
}

func (c congestedClient) waitForTransfer(ctx context.Context, senderID, receiverID uint64, bodyBytes int) {
	const headerBytes = 500
	arrived := c.config.Scheduler.NewLatch()
	c.links[senderID].transmit(c.links[receiverID], headerBytes+bodyBytes, arrived.Open)
	_ = arrived.Wait(ctx)
}

func (c congestedClient) sendRequest(ctx context.Context, bodyBytes int, request func() ([]byte, error)) ([]byte, error) {
	c.waitForTransfer(ctx, c.config.MemberID, 0, bodyBytes)
	response, err := request()
	c.waitForTransfer(ctx, 0, c.config.MemberID, len(response))
	return response, err
}

func (c congestedClient) Create(ctx context.Context, key string, body []byte) error {
	_, err := c.sendRequest(ctx, len(body), func() ([]byte, error) { return nil, c.Store.Create(ctx, key, body) })
	return err
}

func (c congestedClient) Get(ctx context.Context, key string) ([]byte, error) {
	return c.sendRequest(ctx, 0, func() ([]byte, error) { return c.Store.Get(ctx, key) })
}

func (c congestedClient) GetPrefix(ctx context.Context, key string, maxBytes int) ([]byte, error) {
	return c.sendRequest(ctx, 0, func() ([]byte, error) { return c.Store.GetPrefix(ctx, key, maxBytes) })
}

type congestionScenario struct {
	name string
	// scale is the log's growth as a multiple of that under the reference load.
	scale int
	// Each direction of a link adds 1 to 8 times delayUnit, or 8 to 16 times for the first slowCount members.
	delayUnit time.Duration
	slowCount int
}

// congestLinks applies to the members that start after it.
func (c *testCluster) congestLinks(memberCount int, scenario congestionScenario) []*testLink {
	c.network.MaxLatency = c.network.MinLatency
	links := []*testLink{newTestLink(c.simulation, storeLinkBytesPerSecond, 0, time.Millisecond)}
	for index := range memberCount {
		if index < scenario.slowCount {
			links = append(links, newTestLink(c.simulation, memberLinkBytesPerSecond, 8*scenario.delayUnit, 16*scenario.delayUnit))
		} else {
			links = append(links, newTestLink(c.simulation, memberLinkBytesPerSecond, scenario.delayUnit, 8*scenario.delayUnit))
		}
	}
	c.adjustConfig = func(config *Config) {
		config.Transport = congestedClient{config: *config, links: links}
	}
	c.wrapStore = func(config Config, store objectstore.Store) objectstore.Store {
		return congestedClient{Store: store, config: config, links: links}
	}
	return links
}

func TestStragglerStopsRacingUntilItsLinkRecovers(t *testing.T) {
	c := newTestCluster(t, 1)
	c.tuning.LargeEntryBytes = 1
	links := c.congestLinks(7, congestionScenario{delayUnit: 2 * time.Millisecond, slowCount: 1})
	c.run(func(ctx context.Context) {
		countClaims := func(warmUp time.Duration) int {
			c.runLoad(ctx, warmUp, 100, 100)
			c.members[0].store.RequestCounts = simstore.RequestCounts{}
			c.runLoad(ctx, time.Second, 100, 100)
			return c.members[0].store.RequestCounts[simstore.OperationCreate]
		}
		c.startMembers(ctx, 7)
		require.Zero(t, countClaims(foreignClaimantTimeout+2*time.Second))
		*links[1] = *links[2]
		require.Greater(t, countClaims(time.Second), 10)
		c.sleep(ctx, time.Second)
	})
	requireAllCompleted(t, c.members)
}

func TestBatchWaitsForOutcomeAfterMaxSpeculativeClaims(t *testing.T) {
	p := newProtocol(Config{SegmentSize: 1024}, rand.NewPCG(1, 1), &intake{}, 1)
	batch := p.cutBatch(p.createToken(), 1)
	var s *slot
	for position := uint64(1); position <= maxSpeculativeClaims; position++ {
		s = p.getSlot(position)
		p.recordClaim(s, []logformat.BatchID{batch.ID})
		p.recordClaim(s, nil)
		require.Equal(t, position < maxSpeculativeClaims, p.needsReproposal(batch))
	}
	p.decide(s, logformat.Entry{Position: s.position})
	require.True(t, p.needsReproposal(batch))
}

// BenchmarkCongestedLinks reports means over seeds in simulated time. Run it with -benchtime 5x.
func BenchmarkCongestedLinks(b *testing.B) {
	for _, scenario := range []congestionScenario{
		{"1x", 1, 500 * time.Microsecond, 0},
		{"3x", 3, 1250 * time.Microsecond, 0},
		{"3x-2-slow", 3, 1250 * time.Microsecond, 2},
		{"3x-2-slow-double-delay", 3, 2500 * time.Microsecond, 2},
	} {
		for _, delay := range []string{"before", "split"} {
			b.Run(scenario.name+"/"+delay, func(b *testing.B) {
				sums := map[string]float64{"ns/op": 0}
				for seed := uint64(0); b.Loop(); seed++ {
					measureCongestion(b, scenario, delay == "split", seed, sums)
				}
				for unit, sum := range sums {
					b.ReportMetric(sum/float64(b.N), unit)
				}
			})
		}
	}
}

// measureCongestion adds the figures of one run to sums.
func measureCongestion(t testing.TB, scenario congestionScenario, isSplit bool, seed uint64, sums map[string]float64) {
	const seconds, memberCount, requestRate = 10, 7, 500
	c := newTestCluster(t, seed)
	c.paddingBytes = 1333 * scenario.scale
	c.bucket.SplitLatency = isSplit
	c.bucket.Faults = simstore.Faults{LostRequest: 0.0005, LostResponse: 0.0005}
	links := c.congestLinks(memberCount, scenario)
	c.run(func(ctx context.Context) {
		c.startMembers(ctx, memberCount)
		c.runLoad(ctx, 4*time.Second, requestRate, requestRate)
		c.resetMeasurements()
		for _, link := range links {
			link.inbound.byteCount, link.outbound.byteCount = 0, 0
		}
		c.bucket.OnMutation = func(mutation simstore.Mutation) { sums["log-MB/s"] += float64(len(mutation.Body)) / 1e6 / seconds }
		c.runLoad(ctx, seconds*time.Second, requestRate, requestRate)
	})
	latencies := map[string][]time.Duration{}
	for index, member := range c.members {
		require.NoError(t, member.runErr)
		prefix := ""
		if index < scenario.slowCount {
			prefix = "slow-"
		}
		latencies[prefix+"write"] = append(latencies[prefix+"write"], member.writeLatencies...)
		latencies[prefix+"read"] = append(latencies[prefix+"read"], member.readLatencies...)
		sums["member-in-MB/s"] += float64(links[index+1].inbound.byteCount) / 1e6 / seconds / memberCount
		sums["member-out-MB/s"] += float64(links[index+1].outbound.byteCount) / 1e6 / seconds / memberCount
	}
	for name, samples := range latencies {
		for _, percentile := range []float64{50, 99} {
			sums[fmt.Sprintf("%s-p%v-ms", name, percentile)] += computePercentile(samples, percentile)
		}
	}
	sums["store-out-MB/s"] += float64(links[0].outbound.byteCount) / 1e6 / seconds
	sums["PUT/s"] += float64(c.bucket.RequestCounts[simstore.OperationCreate]) / seconds
	sums["GET/s"] += float64(c.bucket.RequestCounts[simstore.OperationGet]) / seconds
	// The cluster stays reachable until the last seed has run.
	for _, key := range c.bucket.ListKeys(logformat.KeyPrefix) {
		c.bucket.Remove(key)
	}
}
