package api

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/nilvane/tailrace/internal/base/scheduler"
	"github.com/nilvane/tailrace/internal/replica/lease"
	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

func newGrantCommand(id, ttl int64) command.Command {
	return command.Command{LeaseGrant: &pb.LeaseGrantRequest{ID: id, TTL: ttl}}
}

func TestLeaseLifecycle(t *testing.T) {
	f, ctx := startFixture(t), t.Context()
	client := f.newClient("", "")
	f.backend.commitElsewhere(newGrantCommand(7, 1000))
	require.EqualValues(t, 1000, testassert.RequireOK(client.TimeToLive(ctx, 7))(t).GrantedTTL)

	id := testassert.RequireOK(client.Grant(ctx, 1000))(t).ID
	require.NoError(t, getError(client.Put(ctx, "key", "value", clientv3.WithLease(id))))
	require.Equal(t, [][]byte{testKey}, testassert.RequireOK(client.TimeToLive(ctx, id, clientv3.WithAttachedKeys()))(t).Keys)
	require.Len(t, testassert.RequireOK(client.Leases(ctx))(t).Leases, 2)
	require.Positive(t, testassert.RequireOK(client.KeepAliveOnce(ctx, id))(t).TTL)

	require.NoError(t, getError(client.Revoke(ctx, id)))
	require.EqualValues(t, -1, testassert.RequireOK(client.TimeToLive(ctx, id))(t).TTL)
	require.Zero(t, testassert.RequireOK(client.Get(ctx, "key"))(t).Count)
}

func TestKeepAlivesArePipelinedAndOrdered(t *testing.T) {
	const leaseCount, ttl = 100, 1000
	f := startFixture(t)
	for id := int64(1); id <= leaseCount; id += 2 {
		f.backend.commitElsewhere(newGrantCommand(id, ttl))
	}
	stream := testassert.RequireOK(pb.NewLeaseClient(f.dial()).LeaseKeepAlive(t.Context()))(t)
	openGate := f.backend.closeGate(t)
	for id := range int64(leaseCount) {
		require.NoError(t, stream.Send(&pb.LeaseKeepAliveRequest{ID: id}))
	}
	require.NoError(t, stream.CloseSend())
	f.backend.waitUntilBlocked(t, leaseCount)
	openGate()
	for id := range int64(leaseCount) {
		response := testassert.RequireOK(stream.Recv())(t)
		require.Equal(t, id, response.ID)
		require.Equal(t, id%2 == 1, response.TTL > 0, "only odd IDs exist")
	}
	require.ErrorIs(t, getError(stream.Recv()), io.EOF)
}

func TestSlowRenewalShortensTTLButNeverToZero(t *testing.T) {
	f := startFixture(t)
	leases := pb.NewLeaseClient(f.dial())
	f.backend.commitElsewhere(newGrantCommand(1, 1000), newGrantCommand(2, 2))
	stream := testassert.RequireOK(leases.LeaseKeepAlive(t.Context()))(t)
	openGate := f.backend.closeGate(t)
	require.NoError(t, stream.Send(&pb.LeaseKeepAliveRequest{ID: 1}))
	require.NoError(t, stream.Send(&pb.LeaseKeepAliveRequest{ID: 2}))
	var granted *pb.LeaseGrantResponse
	grantErr := runAsync(func() (err error) {
		granted, err = leases.LeaseGrant(t.Context(), &pb.LeaseGrantRequest{TTL: 2})
		return err
	})
	f.backend.waitUntilBlocked(t, 3)
	time.Sleep(1500 * time.Millisecond)
	openGate()
	require.LessOrEqual(t, testassert.RequireOK(stream.Recv())(t).TTL, int64(998))
	require.Positive(t, testassert.RequireOK(stream.Recv())(t).TTL)
	require.NoError(t, <-grantErr)
	require.Positive(t, granted.TTL)
}

// getLogStatus describes a log that never lags.
func (b *localBackend) getLogStatus() lease.LogStatus {
	return lease.LogStatus{Vacancy: lease.Vacancy{Position: 1, At: scheduler.System{}.Now()}}
}

func TestRepeatedKeepAlivesShareOneCommand(t *testing.T) { requireCommandsOfRepeats(t, true, 1) }

// The first command of a lease was proposed before its repeats arrived, so without a barrier it must not answer them.
func TestRepeatedKeepAlivesShareOneLaterCommand(t *testing.T) { requireCommandsOfRepeats(t, false, 2) }

func requireCommandsOfRepeats(t *testing.T, hasBacklog bool, commandsPerLease int) {
	const leaseCount, repeatCount = 10, 100
	f := startFixture(t)
	f.server.renewals.assumesBacklog.Store(hasBacklog)
	for id := range int64(leaseCount) {
		require.NoError(t, getError(f.backend.applyCommands(newGrantCommand(id+1, 1000))))
	}
	position := f.backend.machine.Position()
	stream := testassert.RequireOK(pb.NewLeaseClient(f.dial()).LeaseKeepAlive(t.Context()))(t)
	openGate := f.backend.closeGate(t)
	for index := range int64(leaseCount * repeatCount) {
		require.NoError(t, stream.Send(&pb.LeaseKeepAliveRequest{ID: index%leaseCount + 1}))
	}
	// Once the last request is proposed, the handler has read all others.
	require.NoError(t, stream.Send(&pb.LeaseKeepAliveRequest{ID: leaseCount + 1}))
	f.waitUntilProposed(t, leaseCount+1)
	openGate()
	for index := range int64(leaseCount * repeatCount) {
		response := testassert.RequireOK(stream.Recv())(t)
		require.Equal(t, index%leaseCount+1, response.ID)
		require.Positive(t, response.TTL)
	}
	require.Zero(t, testassert.RequireOK(stream.Recv())(t).TTL)
	require.EqualValues(t, commandsPerLease*leaseCount+1, f.backend.machine.Position()-position)
}

func TestAllowedDelayFollowsTheClientsDeadline(t *testing.T) {
	computeAllowedDelay := func(age, remaining time.Duration) time.Duration {
		return limitAllowedDelay(computeResponseTimeout(lease.Urgency{RenewedFor: age, Remaining: remaining}))
	}
	require.Equal(t, maxRenewalDelay, computeAllowedDelay(20*time.Second, 40*time.Second))
	require.Equal(t, 500*time.Millisecond, computeAllowedDelay(52*time.Second, 8*time.Second))
	require.Positive(t, computeAllowedDelay(time.Minute, 0))
	firstDelay := firstResponseTimeout / renewalDelayDivisor
	require.Equal(t, firstDelay, computeAllowedDelay(time.Second, time.Hour), "a new lease")
	require.Equal(t, firstDelay, computeAllowedDelay(0, 0), "a lease that this member has yet to apply")
}

func TestUrgentRenewalOvertakesABurst(t *testing.T) {
	f := startFixture(t)
	require.NoError(t, getError(f.backend.applyCommands(newGrantCommand(-1, 2))))
	queue := newLeaseService(f.server).renewals
	openGate := f.backend.closeGate(t)
	openStream := func() *renewalStream { return queue.openStream(func(error) {}) }
	for id := range int64(renewalWindow) {
		openStream().requestRenewal(id, auth.Identity{}, false)
	}
	// The renewal of a long lease, for which the window does not grow during the test.
	last := &renewal{stream: openStream(), allowedDelay: time.Hour}
	queue.mutex.Lock()
	last.stream.newest = map[int64]*renewal{last.id: last}
	queue.markReady(last, time.Now())
	queue.proposeReady()
	isWaiting := last.proposedAt.IsZero()
	queue.mutex.Unlock()
	require.True(t, isWaiting)
	first, _ := openStream().requestRenewal(-1, auth.Identity{}, false)
	openGate()
	waitUntil(t, func() bool { return first.isDone.Load() && last.isDone.Load() })
	require.False(t, last.proposedAt.Before(first.proposedAt))
}
