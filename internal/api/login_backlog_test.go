package api

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/metadata"

	"github.com/nilvane/tailrace/internal/replica"
	"github.com/nilvane/tailrace/internal/replica/lease"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/knownbug"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

func waitForLoginWave(t *testing.T, service *authService) {
	waitUntil(t, func() bool {
		service.wave.mutex.Lock()
		defer service.wave.mutex.Unlock()
		return !service.wave.startedAt.IsZero()
	})
}

func waitForWaveConnections(t *testing.T, service *authService, connectionCount int) {
	waitUntil(t, func() bool {
		service.wave.mutex.Lock()
		defer service.wave.mutex.Unlock()
		return len(service.wave.connections) == connectionCount
	})
}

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

func TestRepeatedLoginsOfOneConnectionSuspendNoLeaseTimers(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.enableAuth(t)
	service := newAuthService(f.server)
	ctx := metadata.NewIncomingContext(t.Context(), metadata.Pairs("token", f.issueToken(t, "alice")))
	logIn := func() error {
		return getError(service.Authenticate(ctx, &pb.AuthenticateRequest{Name: "alice", Password: testPassword}))
	}
	waitForLoginWave(t, service)
	require.NoError(t, logIn())
	service.hashes.mutex.Lock()
	service.hashes.freeSlotCount = 0
	service.hashes.mutex.Unlock()
	runAsync(logIn)
	require.Never(t, f.backend.expirer.IsSuspended, 6*loginCheckInterval, pollInterval)
}

func TestWaitingLoginsAfterAnOutageSuspendLeaseTimers(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.enableAuth(t)
	service := newAuthService(f.server)
	service.hashes.freeSlotCount = 0
	waitForLoginWave(t, service)
	service.wave.mutex.Lock()
	service.wave.startedAt = time.Now().Add(-maxLoginWave)
	service.wave.mutex.Unlock()
	ctx := metadata.NewIncomingContext(t.Context(), metadata.Pairs("token", f.issueToken(t, "alice")))
	runAsync(func() error {
		return getError(service.Authenticate(ctx, &pb.AuthenticateRequest{Name: "alice", Password: testPassword}))
	})
	waitForWaveConnections(t, service, 1)
	require.Never(t, f.backend.expirer.IsSuspended, 4*loginCheckInterval, pollInterval)

	f.backend.isUnreachable.Store(true)
	waitUntil(t, func() bool { return f.server.renewals.outageCheckCount.Load() > 0 })
	f.backend.isUnreachable.Store(false)
	waitUntil(t, f.backend.expirer.IsSuspended)
}

// unlinkedBackend passes its proposals to the timers of another member, as the log does.
type unlinkedBackend struct {
	*localBackend
	other *lease.Expirer
}

func (b *unlinkedBackend) StartProposal(proposal command.Command) (replica.Pending, int, error) {
	b.other.ObserveMessages([]state.Entry{{Batches: []state.Batch{{Commands: []command.Command{proposal}}}}})
	return b.localBackend.StartProposal(proposal)
}

func TestWaitingLoginsSuspendLeaseTimersOfMembersWithoutAPeerLink(t *testing.T) {
	t.Parallel()
	f, other := openFixture(t), openFixture(t).backend.expirer
	f.enableAuth(t)
	require.NoError(t, f.serveBackend(&unlinkedBackend{f.backend, other}))
	newAuthService(f.server).wave.addWaiter(time.Now(), "connection", "token")
	waitUntil(t, other.IsSuspended)
}

func TestLoginsCountAsBacklogOnlyAfterAChangeOfMembers(t *testing.T) {
	var wave loginWave
	start := time.Now()
	wave.addWaiter(start, "connection", "token")
	require.False(t, wave.observeQueue(start, 3))
	require.True(t, wave.observeQueue(start.Add(time.Second), 3))
	require.False(t, wave.observeQueue(start.Add(maxLoginWave), 3))
	require.True(t, wave.observeQueue(start.Add(time.Hour), 2))
}

func TestConnectionCountsOnceInEachWaveThatItJoinsInTime(t *testing.T) {
	var wave loginWave
	now := time.Now()
	wave.observeQueue(now, 3)
	wave.addWaiter(now, "early", "token")(now, true)
	require.False(t, wave.observeQueue(now, 3))
	removeRepeated, removeLate := wave.addWaiter(now, "early", "token"), wave.addWaiter(now.Add(maxLoginArrival), "late", "token")
	now = now.Add(time.Minute)
	require.False(t, wave.observeQueue(now, 3))
	removeRepeated(now, true)
	removeLate(now, true)

	wave.observeQueue(now, 2)
	wave.addWaiter(now, "early", "token")(now, false) // The login times out, and the client repeats it.
	wave.addWaiter(now.Add(minLoginWait), "early", "token")
	require.True(t, wave.observeQueue(now.Add(minLoginWait), 2))
}

func TestConcurrentLoginsOfAConnectionCountUpToALimit(t *testing.T) {
	var wave loginWave
	now := time.Now()
	wave.observeQueue(now, 3)
	var removers []func(time.Time, bool)
	for range maxWaveHashes + 1 {
		removers = append(removers, wave.addWaiter(now, "connection", "token"))
	}
	for index, removeWaiter := range removers {
		require.False(t, wave.observeQueue(now, 3))
		now = now.Add(minLoginWait)
		require.Equal(t, index < maxWaveHashes, wave.observeQueue(now, 3))
		removeWaiter(now, true)
	}
}

func TestFailingLoginsOfManyConnectionsSuspendNoLeaseTimers(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.enableAuth(t)
	service := newAuthService(f.server)
	logIn := func(connection int, user, token, password string) error {
		ctx := metadata.NewIncomingContext(t.Context(), metadata.Pairs("token", token, callerKey, strconv.Itoa(connection)))
		return getError(service.Authenticate(ctx, &pb.AuthenticateRequest{Name: user, Password: password}))
	}
	waitForLoginWave(t, service)
	token := f.issueToken(t, "alice")
	require.Error(t, logIn(0, "alice", token, "wrong"))
	service.hashes.mutex.Lock()
	service.hashes.freeSlotCount = 0
	service.hashes.mutex.Unlock()
	const connectionCount = 100
	for connection := 1; connection < connectionCount; connection++ {
		// Base64 ignores line breaks.
		runAsync(func() error { return logIn(connection, "alice", token+strings.Repeat("\n", connection), "wrong") })
	}
	waitForWaveConnections(t, service, connectionCount)
	require.Never(t, f.backend.expirer.IsSuspended, 6*loginCheckInterval, pollInterval)

	otherToken := f.issueToken(t, "root")
	runAsync(func() error { return logIn(connectionCount, "root", otherToken, testPassword) })
	waitUntil(t, f.backend.expirer.IsSuspended)
}

func TestLoginsWithManyTokensOfOneClientSuspendNoLeaseTimers(t *testing.T) {
	expected := knownbug.ExpectFailure(t, "3.4")
	var wave loginWave
	now := time.Now()
	for connection := range 100 {
		wave.addWaiter(now, connection, strconv.Itoa(connection)) // Returning clients that share a user send the same.
	}
	assert.False(expected, wave.observeQueue(now.Add(time.Second), 3))
}
