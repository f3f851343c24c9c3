package budget

import (
	"net/netip"
	"runtime"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestPoolsMakeRoomForLeasesAndConnections(t *testing.T) {
	memory := DivideMemory(512<<20, 0)
	limits := memory.Clients
	clients := NewClients(limits)
	client := clients.Admit(netip.Addr{}, func() {})
	getPoolBytes := func() int64 { return client.Requests.GetCapacity() + client.Responses.GetCapacity() }
	clients.FitPools(memory.LeaseCount / 2)
	require.Equal(t, limits.RequestBytes+limits.ResponseBytes, getPoolBytes(), "the connections leave their part unused")

	for range 1300 {
		clients.Admit(netip.Addr{}, func() {}).SetCallCount(1)
	}
	clients.FitPools(memory.LeaseCount)
	require.LessOrEqual(t, getPoolBytes()+memory.LeaseCount*leaseBytes, limits.RequestBytes+limits.ResponseBytes+16<<20)
	require.GreaterOrEqual(t, client.Responses.GetCapacity(), int64(minResponsePoolBytes))

	clients.FitPools(0)
	require.Equal(t, limits.RequestBytes+limits.ResponseBytes, getPoolBytes())
}

func TestReservationOutlastsShrinkingOfItsPool(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := DivideMemory(512<<20, 0)
		clients := NewClients(memory.Clients)
		holder, waiter := clients.Admit(netip.Addr{}, func() {}), clients.Admit(netip.Addr{}, func() {})
		byteCount := memory.Clients.ResponseBytes / 8 * 5
		require.True(t, holder.Responses.TryCharge(byteCount))
		result := make(chan error)
		go func() { result <- waiter.Responses.Reserve(t.Context(), byteCount) }()
		synctest.Wait()
		clients.FitPools(10 * memory.LeaseCount)
		holder.Responses.Release(byteCount)
		require.NoError(t, <-result)
	})
}

func TestAllocationWaitsForCollectionOnlyAboveTheCeiling(t *testing.T) {
	countForcedCollections := func(ceilingBytes int64) uint32 {
		SetHeapCeiling(ceilingBytes)
		defer SetHeapCeiling(0)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		garbage := make([][]byte, 2)
		garbage[0] = make([]byte, 2*minCollectionBytes)
		runtime.KeepAlive(garbage)
		PaceAllocation(heapCheckBytes)
		PaceAllocation(heapCheckBytes)
		runtime.ReadMemStats(&after)
		return after.NumForcedGC - before.NumForcedGC
	}
	require.Zero(t, countForcedCollections(1<<40))
	require.EqualValues(t, 1, countForcedCollections(1), "the second call follows too little allocation")
}
