package admission

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// loaderModel is one closed loop that uses its connections in turn, whatever their latency.
type loaderModel struct {
	connections            []*writerModel
	concurrency, sentCount int
}

// addLoader connects it to the first memberCount members.
func (m *clusterModel) addLoader(user string, memberCount, concurrency int) {
	loader := &loaderModel{concurrency: concurrency}
	for index := range memberCount {
		loader.connections = append(loader.connections, m.addWriter(user, index, 128, clientModel{}))
	}
	m.loaders = append(m.loaders, loader)
}

func (l *loaderModel) sendWrites(m *clusterModel) {
	freeCount := l.concurrency
	for _, w := range l.connections {
		freeCount -= w.inFlightCount
	}
	for range freeCount {
		m.sendWrite(l.connections[l.sentCount%len(l.connections)])
		l.sentCount++
	}
}

// getMedianLatencies returns that of the loaders' calls on each member.
func (m *clusterModel) getMedianLatencies() (medians []time.Duration) {
	for _, member := range m.members {
		var latencies []time.Duration
		for _, loader := range m.loaders {
			if index := slices.IndexFunc(loader.connections, func(w *writerModel) bool { return w.member == member }); index >= 0 {
				latencies = append(latencies, loader.connections[index].latencies...)
			}
		}
		slices.Sort(latencies)
		medians = append(medians, latencies[len(latencies)/2])
	}
	return medians
}

// Bug 15.4.
func TestLoaderWaitsEquallyOnAllMembers(t *testing.T) {
	const memberCount = 7
	for name, load := range map[string]struct {
		lightRate                                 float64
		hostCount, concurrency, firstHostsMembers int
	}{
		"one host beside light writers":    {20, 1, 64, memberCount},
		"eight hosts beside light writers": {20, 8, 16, memberCount},
		"hosts with unequal spreads":       {0, 8, 16, 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newClusterModel(memberCount)
			m.measurementNoise = 20 * time.Millisecond
			for index := range memberCount {
				m.addWriter("light", index, 1, clientModel{rate: load.lightRate})
			}
			m.run(5 * time.Second)
			m.addLoader("0", load.firstHostsMembers, load.concurrency)
			for host := 1; host < load.hostCount; host++ {
				m.addLoader(fmt.Sprint(host), memberCount, load.concurrency)
			}
			m.run(10 * time.Second)
			m.run(60 * time.Second)
			medians := m.getMedianLatencies()
			require.Less(t, slices.Max(medians), 2*slices.Min(medians), medians)
		})
	}
}

func TestShareIsDividedEquallyUntilAllWritersReportWaits(t *testing.T) {
	now, client := time.Now(), Client{User: "bulk"}
	c, clients := newClusterWriters(nil, now), []uint64{client.getHash()}
	c.addClient(client)
	ownWaits, peerWaits := &writerWaits{clients: map[uint64]time.Duration{clients[0]: 5 * baseWait}}, new(writerWaits).encode(clients)
	_, err := decodeWriterReport(peerWaits)
	require.Error(t, err, "release 0.4 must ignore the waits")
	for memberID, expectedWeight := range []float64{1.0 / 3, 6.0 / 8} {
		for peerID := range uint64(2) {
			c.receiveReport(now, peerID, (&writerReport{clients: clients}).encode())
		}
		c.receiveReport(now, uint64(memberID), peerWaits)
		require.InEpsilon(t, expectedWeight, c.getView(now, ownWaits).ownWeight, 1e-9)
	}
}

func FuzzWriterWaits(f *testing.F) {
	f.Add((&writerWaits{map[uint64]time.Duration{1: time.Second}, time.Second, time.Minute}).encode([]uint64{1, 2}))
	f.Fuzz(func(t *testing.T, payload []byte) {
		if waits := decodeWriterWaits(payload); waits != nil {
			require.LessOrEqual(t, len(waits.clients), maxReportedClients)
			require.GreaterOrEqual(t, min(waits.applyDelay, waits.applyWait), time.Duration(0))
			for client := range waits.clients {
				require.Positive(t, waits.getWeight(client))
			}
		}
	})
}
