package api

import (
	"context"
	"fmt"
	"net/http"
	"net/netip"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"

	"github.com/nilvane/tailrace/internal/api/admission"
	"github.com/nilvane/tailrace/internal/api/concurrencypb"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

// exhaustMemory fills the pools for requests and streams, and then the allowances of conn.
func (f *fixture) exhaustMemory(ctx context.Context, conn *grpc.ClientConn) {
	other := f.listener.budget.Admit(netip.Addr{}, func() {})
	other.Requests.Charge(2 * testLimits.RequestBytes)
	other.Streams.Charge(2 * testLimits.StreamBytes)
	for range 40 {
		for _, path := range []string{pb.KV_Put_FullMethodName, pb.Watch_Watch_FullMethodName} {
			testassert.RequireOK(conn.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, path))(f.t)
		}
	}
	require.ErrorIs(f.t, getError(pb.NewKVClient(conn).Put(ctx, &pb.PutRequest{Key: testKey})), rpctypes.ErrGRPCRequestTooManyRequests)
}

// acquireResources takes lease 1, a lock and a leadership.
func acquireResources(ctx context.Context, t *testing.T, conn *grpc.ClientConn) (requireRelease func()) {
	leases, locks, elections := pb.NewLeaseClient(conn), concurrencypb.NewLockClient(conn), concurrencypb.NewElectionClient(conn)
	testassert.RequireOK(leases.LeaseGrant(ctx, &pb.LeaseGrantRequest{ID: 1, TTL: 1000}))(t)
	lock := testassert.RequireOK(locks.Lock(ctx, &concurrencypb.LockRequest{Name: []byte("lock"), Lease: 1}))(t)
	campaign := testassert.RequireOK(elections.Campaign(ctx, &concurrencypb.CampaignRequest{Name: []byte("election"), Lease: 1}))(t)
	return func() {
		require.NoError(t, getError(locks.Unlock(ctx, &concurrencypb.UnlockRequest{Key: lock.Key})))
		require.NoError(t, getError(elections.Resign(ctx, &concurrencypb.ResignRequest{Leader: campaign.Leader})))
		require.NoError(t, getError(leases.LeaseRevoke(ctx, &pb.LeaseRevokeRequest{ID: 1})))
	}
}

func TestLoginsRenewalsAndReleasesNeedNoSharedMemory(t *testing.T) {
	const renewalCount = maxPendingRequests + maxPendingRenewals // The last ones stay in the stream's buffer.
	f := startFixture(t)
	f.enableAuth(t)
	conn, ctx := f.dial(), withMetadata(t, "token", f.issueToken(t, "root"))
	requireRelease := acquireResources(ctx, t, conn)
	f.exhaustMemory(ctx, conn)

	require.NoError(t, getError(pb.NewAuthClient(conn).Authenticate(ctx, &pb.AuthenticateRequest{Name: "root", Password: testPassword})))
	stream := testassert.RequireOK(pb.NewLeaseClient(conn).LeaseKeepAlive(ctx))(t)
	openGate := f.backend.closeGate(t)
	for range renewalCount {
		require.NoError(t, stream.Send(&pb.LeaseKeepAliveRequest{ID: 1}))
	}
	openGate()
	for range renewalCount {
		require.Positive(t, testassert.RequireOK(stream.Recv())(t).TTL)
	}
	requireRelease()
}

func TestJSONRenewalNeedsNoSharedMemory(t *testing.T) {
	f := startFixture(t)
	f.backend.commitElsewhere(newGrantCommand(1, 1000))
	f.exhaustMemory(t.Context(), f.dial())
	_, body := f.callHTTP(http.MethodPost, "/v3/lease/keepalive", fmt.Sprintf(`{%s"ID":1}`, strings.Repeat(" ", 8<<10)))
	require.Contains(t, body, `"TTL"`)
}

func TestReleasesDoNotWaitForAdmission(t *testing.T) {
	f := startFixture(t)
	requireRelease := acquireResources(t.Context(), t, f.dial())
	f.closeApplyGate()
	requireRelease()
}

func TestExemptionsAreBoundedForEachClientAndForAll(t *testing.T) {
	var table exemptionTable
	acquireAll := func(index int) (count int) {
		for table.tryAcquire(admission.Client{User: fmt.Sprint("user-", index)}) {
			count++
		}
		return count
	}
	require.Equal(t, maxExemptionsPerClient, acquireAll(0))
	for index := 1; index <= maxExemptions/2; index++ {
		require.Positive(t, acquireAll(index))
	}
	for index := range maxExemptions {
		acquireAll(index)
	}
	require.Equal(t, maxExemptions, table.totalCount)
}

func TestLockWaitersLeaveAStreamForUnlock(t *testing.T) {
	const streamCount = 8
	f, ctx := startFixture(t, func(config *Config) { config.MaxConcurrentStreams = streamCount }), t.Context()
	conn := f.dial()
	requireRelease := acquireResources(ctx, t, conn)
	errs := make(chan error, streamCount)
	for range streamCount {
		go func() {
			errs <- getError(concurrencypb.NewLockClient(conn).Lock(ctx, &concurrencypb.LockRequest{Name: []byte("lock")}))
		}()
	}
	waitUntil(t, func() bool { return len(errs) > 0 })
	require.ErrorIs(t, <-errs, rpctypes.ErrGRPCRequestTooManyRequests)
	requireRelease()
	require.NoError(t, <-errs)
}
