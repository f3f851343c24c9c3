package api

import (
	"context"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"github.com/nilvane/tailrace/internal/base/budget"
	"github.com/nilvane/tailrace/internal/replica"
	"github.com/nilvane/tailrace/internal/replica/lease"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/knownbug"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

// slowLogBackend commits each proposal after commitTime.
type slowLogBackend struct {
	*localBackend
	commitTime    time.Duration
	proposalCount atomic.Int64
}

func (b *slowLogBackend) StartProposal(proposal command.Command) (replica.Pending, int, error) {
	b.proposalCount.Add(1)
	return &localPending{func(ctx context.Context) (state.Result, error) {
		select {
		case <-time.After(b.commitTime):
			return b.applyCommands(proposal)
		case <-ctx.Done():
			return state.Result{}, ctx.Err()
		}
	}}, 0, nil
}

// slowLogFixture is a lease service without a listener or a monitor, so that it runs in a synctest bubble. It implements pb.LeaseClient.
type slowLogFixture struct {
	pb.LeaseClient
	backend *slowLogBackend
	server  *Server
}

func newSlowLogFixture(t *testing.T, commitTime time.Duration) *slowLogFixture {
	backend := &slowLogBackend{localBackend: newLocalBackend(t), commitTime: commitTime}
	config := DefaultConfig()
	server := &Server{listener: &Listener{}, backend: backend, state: backend.machine, config: &config, abortCtx: t.Context()}
	server.renewals = &renewalQueue{server: server, busyStreams: map[*renewalStream]struct{}{}, latency: commitTime}
	t.Cleanup(synctest.Wait)
	return &slowLogFixture{backend: backend, server: server}
}

func (f *slowLogFixture) LeaseKeepAlive(ctx context.Context, _ ...grpc.CallOption) (pb.Lease_LeaseKeepAliveClient, error) {
	pipe := keepAlivePipe{ctx, make(chan int64, maxPendingRequests), make(chan *pb.LeaseKeepAliveResponse, maxPendingRequests)}
	go func() { _ = newLeaseService(f.server).LeaseKeepAlive(keepAliveServerPipe{pipe: pipe}) }() // It ends with ctx.
	return keepAliveClientPipe{pipe: pipe}, nil
}

type keepAlivePipe struct {
	ctx       context.Context
	ids       chan int64
	responses chan *pb.LeaseKeepAliveResponse
}

func receiveOrCancel[Value any](ctx context.Context, values <-chan Value) (value Value, err error) {
	select {
	case value = <-values:
		return value, nil
	case <-ctx.Done():
		return value, ctx.Err()
	}
}

type keepAliveClientPipe struct {
	grpc.ClientStream
	pipe keepAlivePipe
}

func (c keepAliveClientPipe) Context() context.Context { return c.pipe.ctx }

func (c keepAliveClientPipe) Send(request *pb.LeaseKeepAliveRequest) error {
	c.pipe.ids <- request.ID
	return nil
}

func (c keepAliveClientPipe) Recv() (*pb.LeaseKeepAliveResponse, error) {
	return receiveOrCancel(c.pipe.ctx, c.pipe.responses)
}

type keepAliveServerPipe struct {
	pb.Lease_LeaseKeepAliveServer
	pipe keepAlivePipe
}

func (s keepAliveServerPipe) Context() context.Context { return s.pipe.ctx }

func (s keepAliveServerPipe) RecvMsg(request any) (err error) {
	request.(*pb.LeaseKeepAliveRequest).ID, err = receiveOrCancel(s.pipe.ctx, s.pipe.ids)
	return err
}

func (s keepAliveServerPipe) Send(response *pb.LeaseKeepAliveResponse) error {
	s.pipe.responses <- &pb.LeaseKeepAliveResponse{ID: response.ID, TTL: response.TTL}
	return nil
}

// countClosedChannels lets clientv3 renew leases of ttl seconds for two minutes. They start at different times.
func countClosedChannels(t *testing.T, ttl int64, commitTime time.Duration) (count int64) {
	synctest.Test(t, func(t *testing.T) {
		f := newSlowLogFixture(t, commitTime)
		client := clientv3.NewLeaseFromLeaseClient(f, clientv3.NewCtxClient(t.Context()), firstResponseTimeout)
		defer client.Close()
		var closedCount atomic.Int64
		for id := int64(1); id <= 20; id++ {
			testassert.RequireOK(f.backend.applyCommands(newGrantCommand(id, ttl)))(t)
			responses := testassert.RequireOK(client.KeepAlive(t.Context(), clientv3.LeaseID(id)))(t)
			go func() {
				for range responses {
				}
				closedCount.Add(1)
			}()
			time.Sleep(330 * time.Millisecond)
		}
		time.Sleep(2 * time.Minute)
		count = closedCount.Load()
	})
	return count
}

// With a reported TTL of R, clientv3 sends its next request after R/3 to R/3 + 0.5 s, and needs the response by R.
func TestStockClientKeepsItsChannelsOnASlowLog(t *testing.T) {
	for ttl, commitTime := range map[int64]time.Duration{5: 1490 * time.Millisecond, 7: 2390 * time.Millisecond, 10: 3490 * time.Millisecond} {
		require.Zero(t, countClosedChannels(t, ttl, commitTime), "TTL %d s, commits of %v", ttl, commitTime)
	}
}

// Responses with the whole TTL would keep the channels, but the lease could then expire before the client's deadline.
func TestStockClientKeepsItsChannelsWhileCommitsTakeHalfOfTheTTL(t *testing.T) {
	assert.Zero(knownbug.ExpectFailure(t, "45.3"), countClosedChannels(t, 5, 2450*time.Millisecond))
}

func TestRepeatOnASlowLogIsAnsweredAfterOneCommit(t *testing.T) {
	const ttl, commitTime = 10, 2 * time.Second
	for name, test := range map[string]struct {
		writes       []command.Command
		expectedTTL  int64
		expectedTime time.Duration
	}{
		"no write":     {expectedTTL: lease.AdjustTTL(ttl, commitTime), expectedTime: commitTime},
		"a revocation": {writes: []command.Command{{LeaseRevoke: &pb.LeaseRevokeRequest{ID: 1}}}, expectedTime: 2 * commitTime},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newSlowLogFixture(t, commitTime)
				testassert.RequireOK(f.backend.applyCommands(newGrantCommand(1, ttl)))(t)
				stream := testassert.RequireOK(f.LeaseKeepAlive(t.Context()))(t)
				require.NoError(t, stream.Send(&pb.LeaseKeepAliveRequest{ID: 1}))
				time.Sleep(repeatInterval)
				repeatedAt := time.Now()
				require.NoError(t, stream.Send(&pb.LeaseKeepAliveRequest{ID: 1}))
				require.Positive(t, testassert.RequireOK(stream.Recv())(t).TTL)
				f.backend.commitElsewhere(test.writes...)
				require.Equal(t, test.expectedTTL, testassert.RequireOK(stream.Recv())(t).TTL)
				require.Equal(t, test.expectedTime, time.Since(repeatedAt))
				synctest.Wait()
				require.Zero(t, f.server.renewals.proposedCount)
			})
		})
	}
}

func TestOnlyASlowLogIsProbedAfterARenewal(t *testing.T) {
	for commitTime, expectedCount := range map[time.Duration]int64{minProbedLatency - 1: 0, minProbedLatency: int64(logProbePeriod / logProbeInterval)} {
		synctest.Test(t, func(t *testing.T) {
			f := newSlowLogFixture(t, commitTime)
			stream := testassert.RequireOK(f.LeaseKeepAlive(t.Context()))(t)
			require.NoError(t, stream.Send(&pb.LeaseKeepAliveRequest{ID: 1}))
			testassert.RequireOK(stream.Recv())(t)
			for range time.Minute / monitorInterval {
				f.server.renewals.probeSlowLog()
				time.Sleep(monitorInterval)
			}
			require.Equal(t, expectedCount, f.backend.proposalCount.Load()-1)
		})
	}
}

func TestStallOfAUsualCommitIsNoReasonToMove(t *testing.T) {
	queue := &renewalQueue{latency: repeatInterval}
	require.False(t, queue.isStallShared(lease.LogStatus{WriteStall: time.Second}))
	queue.latency = time.Second
	require.True(t, queue.isStallShared(lease.LogStatus{WriteStall: 1500 * time.Millisecond}))
	require.False(t, queue.isStallShared(lease.LogStatus{WriteStall: 2 * time.Second}))
}

func TestStreamHasAsManyRenewalsInASlowLogAsItsBudgetAllows(t *testing.T) {
	const requestCount, extensionRenewalCount = 2 * maxPendingRenewals, maxPendingRenewals / extensionDivisor
	for name, test := range map[string]struct {
		commitTime    time.Duration
		streamBytes   int64
		expectedCount int64
	}{
		"a slow log":     {repeatInterval, 1 << 30, requestCount},
		"a small budget": {repeatInterval, 2 * extensionBytes, maxPendingRenewals + extensionRenewalCount},
		"a fast log":     {repeatInterval - 1, 1 << 30, maxPendingRenewals},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f, limits := newSlowLogFixture(t, test.commitTime), budget.Unlimited
				limits.StreamBytes = test.streamBytes
				clients := budget.NewClients(limits)
				stream := testassert.RequireOK(f.LeaseKeepAlive(budget.WithClient(t.Context(), clients.Admit(netip.Addr{}, func() {}))))(t)
				for id := range int64(requestCount) {
					require.NoError(t, stream.Send(&pb.LeaseKeepAliveRequest{ID: id}))
				}
				synctest.Wait()
				require.Equal(t, test.expectedCount, f.backend.proposalCount.Load())
				require.Equal(t, test.expectedCount > maxPendingRenewals, clients.GetStatistics().StreamBytes > 0)
				for range requestCount {
					testassert.RequireOK(stream.Recv())(t)
				}
				synctest.Wait()
				require.Zero(t, clients.GetStatistics().StreamBytes)
			})
		})
	}
}

func TestOneSlowRenewalExcusesALaterStallOnlyIfTheLogStaysSlow(t *testing.T) {
	const stall = 1500 * time.Millisecond
	for laterCommitTime, isExcused := range map[time.Duration]bool{50 * time.Millisecond: false, stall: true} {
		synctest.Test(t, func(t *testing.T) {
			f := newSlowLogFixture(t, stall)
			stream := testassert.RequireOK(f.LeaseKeepAlive(t.Context()))(t)
			require.NoError(t, stream.Send(&pb.LeaseKeepAliveRequest{ID: 1}))
			testassert.RequireOK(stream.Recv())(t)
			f.backend.commitTime = laterCommitTime
			for range time.Minute / monitorInterval {
				f.server.renewals.remeasureLatency()
				time.Sleep(monitorInterval)
			}
			require.Equal(t, isExcused, f.server.renewals.isStallShared(lease.LogStatus{WriteStall: stall}))
			require.EqualValues(t, 2, f.backend.proposalCount.Load())
		})
	}
}
