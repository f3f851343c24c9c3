package log

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/testing/simulation/simlink"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

// regionCluster has members in several regions. The store is in region 0.
type regionCluster struct {
	*testCluster
	// regions is by member index. oneWayDelay separates any two regions.
	regions     []int
	oneWayDelay time.Duration
	// inboundBytes is what regions other than 0 have received from other regions and the store.
	inboundBytes int
	// Those bytes pass from homeLink to farLink, unless they are nil.
	homeLink, farLink *simlink.Link
	streams           map[regionConnection]*simlink.Stream
}

type regionConnection struct {
	senderID, receiverID uint64
	isBulk               bool
}

// limitInboundRate makes all members outside region 0 share one link.
func (c *regionCluster) limitInboundRate(rate simlink.Rate) {
	if c.farLink == nil {
		c.homeLink, c.farLink, c.streams = simlink.New(c.simulation), simlink.New(c.simulation), map[regionConnection]*simlink.Stream{}
	}
	c.farLink.SetRate(rate)
}

// regionClient is one member's transport and store.
type regionClient struct {
	objectstore.Store
	cluster *regionCluster
	config  Config
}

func (c regionClient) SendBulk(receiverID uint64, data []byte) { c.sendMessage(receiverID, data, true) }

func (c regionClient) Send(receiverID uint64, data []byte) { c.sendMessage(receiverID, data, false) }

func (c regionClient) sendMessage(receiverID uint64, data []byte, isBulk bool) {
	cluster := c.cluster
	if cluster.regions[receiverID-1] == cluster.regions[c.config.MemberID-1] {
		c.config.Transport.Send(receiverID, data)
		return
	}
	if cluster.regions[receiverID-1] != 0 {
		cluster.inboundBytes += len(data)
	}
	deliver := func() {
		cluster.simulation.AfterFunc(cluster.oneWayDelay, func() { c.config.Transport.Send(receiverID, data) })
	}
	if cluster.farLink == nil || cluster.regions[receiverID-1] == 0 {
		deliver()
		return
	}
	connection := regionConnection{c.config.MemberID, receiverID, isBulk}
	if cluster.streams[connection] == nil {
		cluster.streams[connection] = simlink.NewStream(cluster.homeLink, cluster.farLink)
	}
	cluster.streams[connection].Write(len(data), deliver)
}

func (c regionClient) sendRequest(ctx context.Context, request func() ([]byte, error)) ([]byte, error) {
	if c.cluster.regions[c.config.MemberID-1] == 0 {
		return request()
	}
	_ = c.config.Scheduler.Sleep(ctx, c.cluster.oneWayDelay)
	response, err := request()
	c.cluster.inboundBytes += len(response)
	if c.cluster.farLink != nil && len(response) > 0 {
		stream, delivered := simlink.NewStream(c.cluster.homeLink, c.cluster.farLink), c.config.Scheduler.NewSignal()
		defer stream.DiscardUnsent()
		stream.Write(len(response), delivered.Notify)
		if err := delivered.Wait(ctx, time.Hour); err != nil {
			return nil, err
		}
	}
	_ = c.config.Scheduler.Sleep(ctx, c.cluster.oneWayDelay)
	return response, err
}

func (c regionClient) Create(ctx context.Context, key string, body []byte) error {
	_, err := c.sendRequest(ctx, func() ([]byte, error) { return nil, c.Store.Create(ctx, key, body) })
	return err
}

func (c regionClient) Get(ctx context.Context, key string) ([]byte, error) {
	return c.sendRequest(ctx, func() ([]byte, error) { return c.Store.Get(ctx, key) })
}

func (c regionClient) GetPrefix(ctx context.Context, key string, maxBytes int) ([]byte, error) {
	return c.sendRequest(ctx, func() ([]byte, error) { return c.Store.GetPrefix(ctx, key, maxBytes) })
}

// regionLayout has one letter for each member's zone, and one digit for its region, in the order of IDs.
type regionLayout struct {
	zones, regions string
	roundTrip      time.Duration
}

func (l regionLayout) String() string {
	return fmt.Sprintf("%s-%s-%v", l.zones, l.regions, l.roundTrip)
}

func newRegionCluster(t testing.TB, seed uint64, layout regionLayout) *regionCluster {
	c := &regionCluster{testCluster: newTestCluster(t, seed), oneWayDelay: layout.roundTrip / 2}
	c.paddingBytes = 2000
	c.bucket.Faults = simstore.Faults{LostRequest: 0.0005, LostResponse: 0.0005}
	for _, region := range layout.regions {
		c.regions = append(c.regions, int(region-'0'))
	}
	c.adjustConfig = func(config *Config) {
		config.Zone = layout.zones[config.MemberID-1 : config.MemberID]
		config.Transport = regionClient{cluster: c, config: *config}
	}
	c.wrapStore = func(config Config, store objectstore.Store) objectstore.Store { return regionClient{store, c, config} }
	return c
}

func (c *regionCluster) listMembers(isHome bool) (members []*testMember) {
	for index, member := range c.members {
		if isHome == (c.regions[index] == 0) {
			members = append(members, member)
		}
	}
	return members
}

func countCoreMembers(members []*testMember) (count int) {
	for _, member := range members {
		if !member.Status().IsFollower {
			count++
		}
	}
	return count
}

// measureRegions returns figures by unit. Each member has the same load.
func measureRegions(t testing.TB, seed uint64, layout regionLayout, duration time.Duration) map[string]float64 {
	const writeRate = 100
	c, figures := newRegionCluster(t, seed, layout), map[string]float64{}
	c.run(func(ctx context.Context) {
		c.startMembers(ctx, len(c.regions))
		c.runLoad(ctx, 10*time.Second, writeRate, writeRate)
		c.resetMeasurements()
		c.inboundBytes = 0
		c.runLoad(ctx, duration, writeRate, writeRate)
		figures["copies"] = float64(c.inboundBytes) / (float64(len(c.regions)*writeRate*c.paddingBytes) * duration.Seconds())
		c.sleep(ctx, 3*time.Second)
	})
	requireAllCompleted(t, c.members)
	for name, members := range map[string][]*testMember{"home": c.listMembers(true), "far": c.listMembers(false)} {
		var writes, reads []time.Duration
		for _, member := range members {
			writes, reads = append(writes, member.writeLatencies...), append(reads, member.readLatencies...)
		}
		figures[name+"-core"] = float64(countCoreMembers(members))
		figures[name+"-write-p50"], figures[name+"-write-p99"] = computePercentile(writes, 50), computePercentile(writes, 99)
		figures[name+"-read-p99"] = computePercentile(reads, 99)
	}
	return figures
}

const testRegionRoundTrip = 80 * time.Millisecond

var regionLayouts = []regionLayout{
	{"abcabcaxyz", "0000000111", testRegionRoundTrip},
	{"xyzabc", "111000", testRegionRoundTrip},
	{"xyzxyzxabcabca", "11111110000000", testRegionRoundTrip},
	{"aaaaaaaaaaaaaaaa", "1111111110000000", testRegionRoundTrip},
	{"abcabcabcabcabcabc", "010101010101010101", testRegionRoundTrip},
	{"xyzuvwabc", "111222000", testRegionRoundTrip},
	{"xyzabc", "111000", 35 * time.Millisecond},
	{"xyzabc", "111000", 250 * time.Millisecond},
}

// The limits compare counts and simulated times, which do not depend on the machine.
func TestCoreStaysNearTheStore(t *testing.T) {
	for _, layout := range regionLayouts {
		t.Run(layout.String(), func(t *testing.T) {
			t.Parallel()
			figures, homeCount := measureRegions(t, 1, layout, 3*time.Second), strings.Count(layout.regions, "0")
			require.Zero(t, figures["far-core"])
			require.EqualValues(t, min(homeCount, 7), figures["home-core"])
			require.Less(t, figures["copies"], 1.3*float64(1+min(strings.Count(layout.regions, "2"), 1)))
			alone := measureRegions(t, 1, regionLayout{strings.Repeat("abc", homeCount), strings.Repeat("0", homeCount), 0}, 3*time.Second)
			require.Less(t, figures["home-write-p50"], 1.1*alone["home-write-p50"])
		})
	}
}

func TestDistantRegionTakesOverAndGivesBack(t *testing.T) {
	for name, fault := range map[string]func(*regionCluster, *testMember){
		"the home region loses the store": func(_ *regionCluster, member *testMember) { member.store.Outage = simstore.OutageRefuse },
		"the regions are cut apart": func(c *regionCluster, member *testMember) {
			for _, other := range c.listMembers(false) {
				c.network.CutLink(member.config.MemberID, other.config.MemberID)
				c.network.CutLink(other.config.MemberID, member.config.MemberID)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newRegionCluster(t, 1, regionLayout{"xyzabc", "111000", testRegionRoundTrip})
			c.run(func(ctx context.Context) {
				c.startMembers(ctx, len(c.regions))
				far := c.listMembers(false)
				c.runLoad(ctx, 5*time.Second, 20, 20)
				require.Zero(t, countCoreMembers(far))
				for _, member := range c.listMembers(true) {
					fault(c, member)
				}
				c.runLoad(ctx, 6*time.Second, 20, 20)
				require.Equal(t, len(far), countCoreMembers(far))
				for _, member := range far {
					for _, startedAt := range member.writeStartedAt {
						require.Less(t, c.simulation.Now()-startedAt, 2*time.Second)
					}
				}
				c.network.RestoreLinks()
				for _, member := range c.members {
					member.store.Outage = simstore.OutageNone
				}
				c.runLoad(ctx, 10*time.Second, 20, 20)
				require.Zero(t, countCoreMembers(far))
				require.Equal(t, len(far), countCoreMembers(c.members))
				c.sleep(ctx, 3*time.Second)
			})
			requireAllCompleted(t, c.members)
		})
	}
}

// BenchmarkRegions runs each layout, and its home region alone, in simulated time. Latencies are in milliseconds.
func BenchmarkRegions(b *testing.B) {
	for _, layout := range append(regionLayouts, regionLayout{"abc", "000", 0}, regionLayout{"abcabca", "0000000", 0}) {
		b.Run(layout.String(), func(b *testing.B) {
			reportMeans(b, func(seed uint64) map[string]float64 { return measureRegions(b, seed, layout, 20*time.Second) })
		})
	}
}
