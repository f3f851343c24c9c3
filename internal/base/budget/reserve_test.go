package budget

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReserveIsBoundedAndLoginsLeaveAPartOfIt(t *testing.T) {
	const poolBytes, callBytes = 64 << 20, 4 << 10
	clients := NewClients(ClientLimits{RequestBytes: poolBytes, ConnectionCount: 2})
	client, other := clients.Admit(netip.Addr{}, func() {}), clients.Admit(netip.Addr{}, func() {})
	client.Requests.Charge(poolBytes)
	other.Requests.Charge(poolBytes)
	require.False(t, client.Resize(new(Allocation), &client.Requests, PriorityHigh, maxReservedCallBytes+1))
	var allocations []*Allocation
	fillReserve := func(priority Priority) (byteCount int) {
		for next := new(Allocation); client.Resize(next, &client.Requests, priority, callBytes); next = new(Allocation) {
			allocations, byteCount = append(allocations, next), byteCount+callBytes
		}
		return byteCount
	}
	require.Zero(t, fillReserve(PriorityNormal))
	loginBytes := fillReserve(PriorityLogin)
	require.InEpsilon(t, poolBytes/reserveDivisor/5, loginBytes, 0.01)
	require.InEpsilon(t, poolBytes/reserveDivisor/3, loginBytes+fillReserve(PriorityHigh), 0.01)
	var allocation Allocation
	require.True(t, other.Resize(&allocation, &other.Requests, PriorityHigh, callBytes))

	other.Resize(&allocation, &other.Requests, PriorityHigh, 0)
	for _, allocation := range allocations {
		client.Resize(allocation, &client.Requests, PriorityNormal, 0)
	}
	client.Requests.Release(poolBytes)
	other.Requests.Release(poolBytes)
	require.Zero(t, clients.GetStatistics().RequestBytes)
}
