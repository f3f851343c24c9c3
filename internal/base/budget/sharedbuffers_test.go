package budget

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/mem"
)

func TestSharedBufferCountsOnceInThePoolAndFullyInEachShare(t *testing.T) {
	const poolBytes, bufferBytes, clientCount = 8 << 20, 1 << 20, 100
	clients := NewClients(ClientLimits{ResponseBytes: poolBytes, ConnectionCount: clientCount + 1})
	buffers := mem.BufferSlice{make(mem.SliceBuffer, bufferBytes), make(mem.SliceBuffer, 1)}
	var holders []*Account
	for range clientCount {
		holders = append(holders, &clients.Admit(netip.Addr{}, func() {}).Responses)
	}
	for range 4 {
		holders = append(holders, holders[0])
	}
	for _, holder := range holders {
		holder.ChargeBuffers(buffers)
	}
	require.False(t, holders[0].IsWithinShare())
	reader := &clients.Admit(netip.Addr{}, func() {}).Responses
	require.True(t, reader.TryCharge(bufferBytes))
	reader.Release(bufferBytes)
	for _, holder := range holders {
		holder.ReleaseBuffers(buffers[:1])
		holder.ReleaseBuffers(buffers[1:])
	}
	require.Zero(t, clients.responses.usedBytes.Load())
	require.Zero(t, reader.hostBytes.Load())
	require.Empty(t, clients.responses.sharedBuffers.referenceCounts)
}
