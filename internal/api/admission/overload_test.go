package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func addFleet(m *memberModel, client clientModel) {
	const connectionCount = 500
	client.rate, client.concurrency = client.rate/connectionCount, client.concurrency/connectionCount
	for index := range connectionCount {
		m.addClient("", client).dueCount = float64(index) / connectionCount
	}
}

func collectResults(m *memberModel) (latencies, refusalTimes []time.Duration) {
	for _, client := range m.clients {
		latencies, refusalTimes = append(latencies, client.latencies...), append(refusalTimes, client.refusalTimes...)
	}
	return latencies, refusalTimes
}

func TestGeneralOverloadOfLinkIsRefusedFromItsFirstSeconds(t *testing.T) {
	m := newMemberModel(Serving)
	m.isLink = true
	addFleet(m, clientModel{rate: 1.7 * modelCapacity})
	m.run(18 * time.Second)
	latencies, refusalTimes := collectResults(m)
	require.Greater(t, len(latencies), 18*modelCapacity*9/10)
	require.Less(t, getP99(latencies), 700*time.Millisecond)
	require.Less(t, getP99(refusalTimes), 500*time.Millisecond)
}

func TestClosedLoopOfAllConnectionsIsNotRefused(t *testing.T) {
	for _, isLink := range []bool{false, true} {
		m := newMemberModel(Serving)
		m.isLink = isLink
		addFleet(m, clientModel{concurrency: modelCapacity})
		m.run(20 * time.Second)
		require.Zero(t, m.gates[Serving].refusedCount.Load(), isLink)
	}
}

func TestGeneralOverloadRefusesReadsOnArrivalButLetsWritesWait(t *testing.T) {
	now := time.Now()
	c := newController(newTestConfig(0), now)
	c.gates[StoreSlots].shedUntil(now.Add(time.Minute))
	var results []error
	send := func(connection int, demand Demand) {
		c.advance(newWaiter(t.Context(), Caller{Connection: connection}, demand, func(err error) { results = append(results, err) }, now))
	}
	for range maxSheddingBacklog + 1 {
		send(0, Demand{StoreSlots: 1})
		send(1, Demand{LogSpace: 1, StoreSlots: 1})
	}
	send(2, Demand{StoreSlots: 1})
	require.Equal(t, []error{ErrOverloaded}, results)
	require.True(t, c.MustRefuseRead(func() any { return 0 }))
	c.classifier.now.Add(1)
	require.False(t, c.MustRefuseRead(func() any { return 0 }))
	c.dispatch(now.Add(time.Second))
	require.EqualValues(t, maxSheddingBacklog+1, c.gates[StoreSlots].waitingCount.Load())
}
