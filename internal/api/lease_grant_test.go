package api

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/metadata"

	"github.com/nilvane/tailrace/internal/testing/testassert"
)

func TestRepeatedGrantRenewsItsLeaseOnlyForAWaitingClient(t *testing.T) {
	f := startFixture(t)
	ctx, cancel := context.WithCancel(metadata.NewIncomingContext(t.Context(), metadata.Pairs(requestIDKey, "grant")))
	service, request := &leaseService{Server: f.server}, &pb.LeaseGrantRequest{TTL: 1000}
	getRenewedPosition := func() uint64 { return f.backend.machine.SnapshotLeases().Changes[0].RenewedPosition }
	for range 2 {
		require.Positive(t, testassert.RequireOK(service.LeaseGrant(ctx, request))(t).TTL)
		require.Equal(t, f.backend.machine.Position(), getRenewedPosition())
	}
	cancel()
	position := getRenewedPosition()
	require.Error(t, getError(service.LeaseGrant(ctx, request)))
	require.Equal(t, position, getRenewedPosition())
}
