package log

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

// closedLoop is clientCount clients that write to random members. All write again once the first one's write is acknowledged,
// as the last and the next owner of a mutex do.
type closedLoop struct {
	memberCount, clientCount int
	isSplit                  bool
}

type closedLoopRates struct{ rounds, entries, puts, gets float64 }

// measureRates returns counts for each simulated second.
func (loop closedLoop) measureRates(t testing.TB, seed uint64, duration time.Duration) (rates closedLoopRates) {
	c := newTestCluster(t, seed)
	c.network.MinLatency, c.network.MaxLatency = 100*time.Microsecond, 500*time.Microsecond
	c.bucket.SplitLatency = loop.isSplit
	c.bucket.Faults = simstore.Faults{LostRequest: 0.0005, LostResponse: 0.0005}
	runRound := func(ctx context.Context) {
		var first *testMember
		var firstWriteID uint64
		for index := range loop.clientCount {
			member := c.members[c.simulation.Random.IntN(loop.memberCount)]
			c.simulation.AfterFunc(c.simulation.DrawDuration(500*time.Microsecond, 2*time.Millisecond), func() {
				if member.startWrite(); index == 0 {
					first, firstWriteID = member, member.lastWriteID
				}
			})
		}
		for first == nil || first.writeStartedAt[firstWriteID] != 0 {
			c.sleep(ctx, 200*time.Microsecond)
		}
	}
	c.run(func(ctx context.Context) {
		c.startMembers(ctx, loop.memberCount)
		for c.simulation.Now() < 4*time.Second {
			runRound(ctx)
		}
		c.resetMeasurements()
		startedAt, startPosition := c.simulation.Now(), c.acknowledgedPosition
		for ; c.simulation.Now() < startedAt+duration; rates.rounds += 1 / duration.Seconds() {
			runRound(ctx)
		}
		rates.entries = float64(c.acknowledgedPosition-startPosition) / duration.Seconds()
	})
	for _, member := range c.members {
		require.NoError(t, member.runErr)
	}
	rates.puts = float64(c.bucket.RequestCounts[simstore.OperationCreate]) / duration.Seconds()
	rates.gets = float64(c.bucket.RequestCounts[simstore.OperationGet]) / duration.Seconds()
	return rates
}

// BenchmarkClosedLoop reports simulated rates. A round of two clients is a hand-off of client.Mutex. Run it with -benchtime 1x.
func BenchmarkClosedLoop(b *testing.B) {
	for _, loop := range []closedLoop{{memberCount: 3, clientCount: 1}, {memberCount: 3, clientCount: 2}, {memberCount: 7, clientCount: 2}, {memberCount: 3, clientCount: 8}} {
		for _, loop.isSplit = range []bool{false, true} {
			b.Run(fmt.Sprintf("members=%d/clients=%d/split=%t", loop.memberCount, loop.clientCount, loop.isSplit), func(b *testing.B) {
				for seed := uint64(0); b.Loop(); seed++ {
					rates := loop.measureRates(b, seed, time.Minute)
					b.ReportMetric(0, "ns/op")
					b.ReportMetric(rates.rounds, "rounds/s")
					b.ReportMetric(rates.entries, "entries/s")
					b.ReportMetric(rates.puts, "PUT/s")
					b.ReportMetric(rates.gets, "GET/s")
				}
			})
		}
	}
}

// The limits are counts and simulated times.
func TestClosedLoopClientsShareEachPositionWithinTheEconomyBudget(t *testing.T) {
	const economyPutRate = 85
	for name, testCase := range map[string]struct {
		isSplit            bool
		maxGetsPerPosition float64
	}{
		// Nine identity checks, and nine early reads only where they can succeed.
		"the store commits as it answers":     {false, 10},
		"the store commits before it answers": {true, 19},
	} {
		rates := closedLoop{memberCount: 3, clientCount: 2, isSplit: testCase.isSplit}.measureRates(t, 1, 20*time.Second)
		require.InEpsilon(t, rates.rounds, rates.entries, 0.02, name)
		require.Greater(t, rates.rounds, 23.5, name)
		require.Less(t, rates.puts, float64(economyPutRate), name)
		require.Less(t, rates.gets/rates.entries, testCase.maxGetsPerPosition, name)
	}
}

func TestSporadicWritesGetNoFurtherRequests(t *testing.T) {
	const writeCount, racerCount = 50, 3
	c := newTestCluster(t, 1)
	c.bucket.SplitLatency = true
	c.run(func(ctx context.Context) {
		c.startMembers(ctx, racerCount)
		c.members[0].writeEntries(ctx, 50)
		c.sleep(ctx, time.Second)
		c.resetMeasurements()
		for range writeCount {
			c.members[0].startWrite()
			c.sleep(ctx, 200*time.Millisecond)
		}
	})
	require.Equal(t, 2*racerCount*writeCount, c.countIdentityChecks())
	require.Less(t, c.countBudgetedGets(), 2*writeCount)
}
