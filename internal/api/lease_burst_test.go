package api

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/testing/testassert"
)

func TestHedgesOfABurstStayWithinTheirWindow(t *testing.T) {
	queue := &renewalQueue{server: &Server{}}
	addOverdueRenewal := func(id int64, allowedDelay time.Duration) {
		queue.hedges.addProposed(&renewal{id: id, allowedDelay: allowedDelay, proposedAt: time.Now().Add(-2 * time.Hour)})
	}
	takeHedges := func() []hedgeRequest { return queue.takeHedges([]uint64{linkedPeerID})[linkedPeerID] }
	for id := range int64(3 * hedgeWindow) {
		addOverdueRenewal(id, time.Hour)
	}
	first := takeHedges()
	require.Equal(t, hedgeWindow, len(first)) //nolint:testifylint // Len would print all.
	require.Empty(t, takeHedges())

	queue.hedges.proposed[first[0].sequence].hedgedAt = time.Time{}
	require.Equal(t, first[:1], takeHedges(), "an unanswered hedge is repeated")
	queue.hedges.removeProposed(queue.hedges.proposed[first[0].sequence])
	require.Len(t, takeHedges(), 1, "each result admits one more")

	addOverdueRenewal(-1, maxUrgentDelay)
	urgent := takeHedges()
	require.Len(t, urgent, 1)
	require.EqualValues(t, -1, urgent[0].proposal.LeaseRenew.ID)
}

func TestRepeatsBeyondTheLimitOfRenewalsShareOneCommand(t *testing.T) {
	const requestCount = 4 * maxPendingRenewals
	f := startFixture(t)
	require.NoError(t, getError(f.backend.applyCommands(newGrantCommand(1, 1000))))
	position := f.backend.machine.Position()
	stream := testassert.RequireOK(pb.NewLeaseClient(f.dial()).LeaseKeepAlive(t.Context()))(t)
	openGate := f.backend.closeGate(t)
	for range requestCount {
		require.NoError(t, stream.Send(&pb.LeaseKeepAliveRequest{ID: 1}))
	}
	// Once the last request is proposed, the handler has read all others.
	require.NoError(t, stream.Send(&pb.LeaseKeepAliveRequest{ID: 2}))
	f.backend.waitUntilBlocked(t, 2)
	openGate()
	for range requestCount {
		require.Positive(t, testassert.RequireOK(stream.Recv())(t).TTL)
	}
	require.Zero(t, testassert.RequireOK(stream.Recv())(t).TTL)
	require.EqualValues(t, 3, f.backend.machine.Position()-position)
}
