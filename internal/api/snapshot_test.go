package api

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/base/budget"
)

func TestSnapshotReservesMemoryForItsLeases(t *testing.T) {
	const leaseCount = 1000
	f := startFixture(t)
	for id := range int64(leaseCount) {
		f.backend.commitElsewhere(newGrantCommand(id+1, 1000))
	}
	require.NoError(t, f.backend.Barrier(t.Context()))
	clients := budget.NewClients(budget.Unlimited)
	ctx := budget.WithClient(t.Context(), clients.Admit(netip.Addr{}, func() {}))
	require.NoError(t, f.server.runSnapshotRead(ctx, func() error {
		require.Greater(t, clients.GetStatistics().ResponseBytes, int64(chunkBytes+leaseCount*snapshotLeaseBytes/2))
		return nil
	}))
	require.Zero(t, clients.GetStatistics().ResponseBytes)
}
