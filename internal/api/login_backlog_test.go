package api

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/metadata"

	"github.com/nilvane/tailrace/internal/testing/testassert"
)

func TestWaitingLoginsOfReturningClientsSuspendLeaseTimersOnAllMembers(t *testing.T) {
	f, other := openFixture(t), startFixture(t)
	f.enableAuth(t)
	server := testassert.RequireOK(f.listener.Serve(Generation{
		Backend: f.backend, Hub: f.backend.hub, SendToPeers: func(message []byte) { other.listener.ReceivePeerMessage(testMemberID, message) },
	}))(t)
	t.Cleanup(func() { server.Stop(t.Context()) })
	service := newAuthService(server)
	service.hashes.freeSlotCount = 0
	startLogin := func(token string) {
		ctx := metadata.NewIncomingContext(t.Context(), metadata.Pairs("token", token))
		runAsync(func() error {
			return getError(service.Authenticate(ctx, &pb.AuthenticateRequest{Name: "alice", Password: testPassword}))
		})
	}
	startLogin("")
	require.Never(t, f.backend.expirer.IsSuspended, 3*loginCheckInterval, pollInterval)
	startLogin(f.issueToken(t, "alice"))
	waitUntil(t, f.backend.expirer.IsSuspended)
	waitUntil(t, other.backend.expirer.IsSuspended)
}

func TestLoginsCountAsBacklogOnlyAfterAChangeOfMembers(t *testing.T) {
	var wave loginWave
	start := time.Now()
	require.False(t, wave.observeQueue(start, 3, true))
	require.True(t, wave.observeQueue(start.Add(time.Second), 3, true))
	require.False(t, wave.observeQueue(start.Add(maxLoginWave), 3, true))
	require.True(t, wave.observeQueue(start.Add(time.Hour), 2, true))
}
