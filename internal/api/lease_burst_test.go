package api

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/api/admission"
	wire "github.com/nilvane/tailrace/internal/base/codec"
	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/knownbug"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

func TestOnlySuccessfulHedgesAdmitFurtherOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := &renewalQueue{server: &Server{}}
		stream := queue.openStream(func(error) {})
		stream.close()
		addOverdueRenewal := func(id int64, allowedDelay time.Duration) {
			queue.hedges.addProposed(&renewal{stream: stream, id: id, allowedDelay: allowedDelay, proposedAt: time.Now().Add(-allowedDelay)})
		}
		takeHedges := func() (sequences []uint64) {
			for _, request := range queue.takeHedges([]uint64{linkedPeerID})[linkedPeerID] {
				sequences = append(sequences, request.sequence)
			}
			return sequences
		}
		for id := range int64(3 * hedgeBurst) {
			addOverdueRenewal(id, maxRenewalDelay)
		}
		first := takeHedges()
		require.Len(t, first, hedgeBurst)
		queue.removeProposed(queue.hedges.proposed[first[0]])
		require.Empty(t, takeHedges(), "the member's own result was faster")

		var results wire.Writer
		wire.WriteList(&results, []hedgeResult{{sequence: first[1], ttl: 60}}, writeHedgeResult)
		queue.receiveHedgeResults(linkedPeerID, results)
		require.Len(t, takeHedges(), 1, "the hedge was faster")
		time.Sleep(10 * hedgeCharge)
		require.Len(t, takeHedges(), 10)

		queue.hedges.proposed[first[2]].nextHedgeAt = time.Time{}
		require.Equal(t, first[2:3], takeHedges(), "an unanswered hedge is repeated")
		addOverdueRenewal(-1, maxUrgentDelay)
		require.Equal(t, []uint64{queue.hedges.lastSequence}, takeHedges())

		for _, r := range queue.hedges.proposed {
			queue.removeProposed(r)
		}
		time.Sleep(time.Hour)
		require.Empty(t, takeHedges(), "a renewal with a result needs no hedge")
	})
}

func TestHedgesCountAsAnsweredIfEveryPeerLagsToo(t *testing.T) {
	lagging, peer, _ := startLaggingPair(t)
	peer.lag.Store(lagging.lag.Load())
	queue := lagging.server.renewals
	sendRenewals(t.Context(), t, lagging.dial(), 1)
	waitUntil(t, func() bool {
		queue.mutex.Lock()
		defer queue.mutex.Unlock()
		return queue.hedges.haveAllDeclined([]uint64{linkedPeerID}) && queue.hedges.areUnanswered.Load() // The silent peer may keep up.
	})
	var decline wire.Writer
	wire.WriteList(&decline, nil, writeHedgeResult)
	queue.receiveHedgeResults(linkedPeerID, decline)
	queue.receiveHedgeResults(silentPeerID, decline)
	queue.detectUnansweredHedges()
	require.False(t, queue.hedges.areUnanswered.Load())
}

func TestBacklogIsHedgedOnlyFromALongLag(t *testing.T) {
	queue := &renewalQueue{latency: repeatInterval}
	require.True(t, queue.needsHedges(minHedgeLag))
	queue.proposedCount = renewalWindow
	require.False(t, queue.needsHedges(minBacklogHedgeLag-1))
	require.True(t, queue.needsHedges(minBacklogHedgeLag))
}

func TestWindowGrowsForASlowStoreButNotBehindApply(t *testing.T) {
	peers, now := &peerFixture{}, time.Now()
	queue, overdue := &renewalQueue{server: &Server{peers: peers}}, &renewalStream{readyAt: now.Add(-time.Minute), allowedDelay: maxRenewalDelay}
	peers.lag.Store(int64(minBacklogLag))
	peers.uncommittedLag.Store(int64(minBacklogLag))
	require.Equal(t, renewalWindow<<maxWindowDoublings, queue.computeWindow(overdue, now))
	peers.uncommittedLag.Store(0)
	require.Equal(t, renewalWindow<<maxBacklogDoublings, queue.computeWindow(overdue, now))
	queue.hedges.answeredAt = now
	require.Equal(t, renewalWindow<<maxWindowDoublings, queue.computeWindow(overdue, now), "a peer answers the hedges")
}

func TestWindowFollowsTheCommitLatency(t *testing.T) {
	peers, now := &peerFixture{}, time.Now()
	queue, stream := &renewalQueue{server: &Server{peers: peers}, latency: windowPeriod}, &renewalStream{readyAt: now, allowedDelay: maxRenewalDelay}
	require.Equal(t, renewalWindow, queue.computeWindow(stream, now))
	queue.latency = 3 * windowPeriod
	require.Equal(t, 3*renewalWindow, queue.computeWindow(stream, now))
	queue.refillWindow(time.Hour)
	require.Equal(t, renewalWindow<<maxWindowDoublings, queue.computeWindow(stream, now))
	peers.lag.Store(int64(minBacklogLag))
	require.Equal(t, renewalWindow, queue.computeWindow(stream, now), "apply causes the latency")
	queue.refillWindow(time.Hour)
	peers.lag.Store(0)
	require.Equal(t, renewalWindow, queue.computeWindow(stream, now), "apply has just lagged")
}

func TestStallEndsAStreamWithProposalsOnlyNearItsDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, streams, endedNames := &renewalQueue{}, map[*renewalStream]struct{}{}, []string(nil)
		openStream := func(name string, proposedCount int, timeouts ...time.Duration) *renewalStream {
			stream := queue.openStream(func(error) { endedNames = append(endedNames, name) })
			stream.proposedCount, stream.newest, streams[stream] = proposedCount, map[int64]*renewal{}, struct{}{}
			for id, timeout := range timeouts {
				stream.newest[int64(id)] = &renewal{deadline: time.Now().Add(timeout)}
			}
			return stream
		}
		listEnded := func() []string {
			endedNames = nil
			queue.endStalledStreams(streams, errBypassed)
			return endedNames
		}
		openStream("idle", 0)
		openStream("waiting", 0, time.Hour)
		mixed := openStream("mixed", 2, time.Hour, firstResponseTimeout)
		openStream("long", 1, failoverReserve+3*time.Second)
		require.ElementsMatch(t, []string{"idle", "waiting", "mixed"}, listEnded())
		delete(mixed.newest, 1)
		time.Sleep(3 * time.Second)
		require.ElementsMatch(t, []string{"idle", "waiting", "long"}, listEnded())
	})
}

func TestFirstRenewalsAndRetriesBeforeThemPassAFullWindow(t *testing.T) {
	f := startFixture(t)
	renew := command.Command{LeaseRenew: &pb.LeaseKeepAliveRequest{ID: 1}}
	require.NoError(t, getError(f.backend.applyCommands(newGrantCommand(1, 1000), newGrantCommand(2, 1000))))
	require.NoError(t, getError(f.backend.applyCommands(renew)))
	time.Sleep(time.Millisecond)
	f.backend.closeGate(t)
	queue := &renewalQueue{server: f.server, proposedCount: renewalWindow << maxBacklogDoublings, laggedAt: time.Now().Add(time.Hour), busyStreams: map[*renewalStream]struct{}{}}
	isProposed := func(id int64, blocksUrgentRequest bool) bool {
		r, _ := queue.openStream(func(error) {}).requestRenewal(id, auth.Identity{}, blocksUrgentRequest)
		return !r.proposedAt.IsZero()
	}
	require.False(t, isProposed(1, false), "a later renewal")
	require.False(t, isProposed(3, false), "a missing lease")
	require.True(t, isProposed(2, false), "a first renewal")
	require.True(t, isProposed(1, true), "a retry")
}

// fillStream returns once maxPendingRenewals wait at the closed gate of the backend.
func (f *fixture) fillStream(t *testing.T, stream pb.Lease_LeaseKeepAliveClient) {
	const firstMissingID = 1000
	for index := range int64(maxPendingRenewals) {
		require.NoError(t, stream.Send(&pb.LeaseKeepAliveRequest{ID: firstMissingID + index}))
	}
	f.backend.waitUntilBlocked(t, maxPendingRenewals)
}

func TestGrantsArePacedOnlyDuringABacklogOfRenewals(t *testing.T) {
	f := startFixture(t)
	queue := f.server.renewals
	setRenewals := func(proposedCount int, latency time.Duration) {
		queue.mutex.Lock()
		defer queue.mutex.Unlock()
		queue.proposedCount, queue.latency = proposedCount, latency
	}
	setRenewals(renewalWindow-1, repeatInterval)
	require.False(t, queue.hasBacklog(), "a slow store alone")
	setRenewals(renewalWindow, repeatInterval-1)
	require.False(t, queue.hasBacklog(), "a full window alone")
	setRenewals(renewalWindow, repeatInterval)
	waitUntil(t, func() bool { return queue.grants.getSize() > 0 })
	queue.grants.adjustSize(true, true) // The monitor goes on to halve the window, although the processors of the test are idle.
	waitUntil(t, func() bool { return queue.grants.getSize() == 1 })

	// The second passes only after the first has given up its slot, although no renewal follows.
	leases := pb.NewLeaseClient(f.dial())
	for range 2 {
		require.NoError(t, getError(leases.LeaseGrant(t.Context(), &pb.LeaseGrantRequest{TTL: 600})))
	}
	require.Error(t, getError(leases.LeaseGrant(t.Context(), &pb.LeaseGrantRequest{TTL: 1 << 60})))
	waitUntil(t, func() bool { return f.getGate(admission.Grants).InFlightCount == 0 })
}

func (w *grantWindow) getSize() int64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.size
}

func TestSlowFirstRenewalLimitsTheGrants(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	require.NoError(t, getError(f.backend.applyCommands(newGrantCommand(1, 1000))))
	// The store was fast before.
	f.server.renewals.grants.observeFirstRenewal(0, time.Millisecond, time.Millisecond)
	openGate := f.backend.closeGate(t)
	sendRenewals(t.Context(), t, f.dial(), 1)
	f.backend.waitUntilBlocked(t, 1)
	time.Sleep(maxFirstRenewalDelay)
	openGate()
	waitUntil(t, func() bool { return f.server.renewals.grants.getSize() == minGrantWindow })
}

// newIdleController returns a Controller that does not run, so only the test moves its gates.
func newIdleController(t *testing.T) *admission.Controller {
	return testassert.RequireOK(admission.New(admission.Config{
		GetIntakeLevel: func() (int64, int64) { return 0, 0 }, AreLinksCongested: func() bool { return false },
	}))(t)
}

func TestGrantWindowFollowsTheFirstRenewals(t *testing.T) {
	gates := newIdleController(t)
	synctest.Test(t, func(t *testing.T) {
		window := grantWindow{gates: gates}
		admitGrants := func() (count int64) {
			for count < 1000 && gates.TryAdmit(&admission.Demand{admission.Grants: 1}) {
				count++
			}
			return count
		}
		observeRenewal := func(delay, latency time.Duration) {
			time.Sleep(delay)
			window.observeFirstRenewal(0, delay, latency)
			window.adjustSize(false, false)
		}
		observeRenewal(2*time.Second, time.Second)
		require.EqualValues(t, 1000, admitGrants(), "a slow store alone")
		observeRenewal(time.Second, 50*time.Millisecond)
		require.EqualValues(t, 500, window.size)

		for id := range int64(1000) {
			window.finishGrant(id + 1)
		}
		require.Zero(t, admitGrants(), "no first renewal is answered")
		for id := range int64(510) {
			window.observeFirstRenewal(id+1, time.Millisecond, time.Millisecond)
		}
		require.EqualValues(t, 10, admitGrants())

		time.Sleep(grantWindowPeriod)
		window.adjustSize(false, true)
		require.EqualValues(t, 1000, admitGrants(), "the limit has ended, and saturation without a backlog sets none")

		window.adjustSize(true, true)
		require.EqualValues(t, minGrantWindow/2, window.size, "a backlog")
		time.Sleep(grantWindowPeriod)
		window.adjustSize(false, false)
		require.EqualValues(t, minGrantWindow/2+1, window.size, "the next wave of renewals may be yet to come")
		time.Sleep(backlogPeriod)
		window.adjustSize(false, false)
		require.Zero(t, window.size)
	})
}

func TestSlowStoreLimitsGrantsOnlyWhileItsBacklogLasts(t *testing.T) {
	gates := newIdleController(t)
	synctest.Test(t, func(t *testing.T) {
		window := grantWindow{gates: gates}
		for range 24 {
			time.Sleep(repeatInterval)
			window.adjustSize(true, false)
		}
		require.EqualValues(t, minGrantWindow, window.size)
		time.Sleep(grantWindowPeriod)
		window.adjustSize(false, false)
		require.Zero(t, window.size)
	})
}

// Each further lease adds to standing renewals that already exceed the capacity.
func TestLastingBacklogOfRenewalsAdmitsNoGrant(t *testing.T) {
	gates := newIdleController(t)
	synctest.Test(t, func(t *testing.T) {
		window := grantWindow{gates: gates}
		for range 20 {
			time.Sleep(firstResponseTimeout)
			window.observeFirstRenewal(0, firstResponseTimeout, firstResponseTimeout)
			window.adjustSize(true, true)
		}
		assert.False(knownbug.ExpectFailure(t, "3.21"), gates.TryAdmit(&admission.Demand{admission.Grants: 1}))
	})
}

func TestRepeatsBeyondTheLimitOfRenewalsShareOneCommand(t *testing.T) {
	const requestCount = 4 * maxPendingRenewals
	f := startFixture(t)
	f.server.renewals.assumesBacklog.Store(true)
	require.NoError(t, getError(f.backend.applyCommands(newGrantCommand(1, 1000))))
	position := f.backend.machine.Position()
	stream := testassert.RequireOK(pb.NewLeaseClient(f.dial()).LeaseKeepAlive(t.Context()))(t)
	openGate := f.backend.closeGate(t)
	for range requestCount {
		require.NoError(t, stream.Send(&pb.LeaseKeepAliveRequest{ID: 1}))
	}
	// Once the last request is proposed, the handler has read all others.
	require.NoError(t, stream.Send(&pb.LeaseKeepAliveRequest{ID: 2}))
	f.waitUntilProposed(t, 2)
	openGate()
	for range requestCount {
		require.Positive(t, testassert.RequireOK(stream.Recv())(t).TTL)
	}
	require.Zero(t, testassert.RequireOK(stream.Recv())(t).TTL)
	require.EqualValues(t, 2, f.backend.machine.Position()-position)
}
