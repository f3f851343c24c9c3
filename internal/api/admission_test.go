package api

import (
	"context"
	"fmt"
	"math"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"

	"github.com/nilvane/tailrace/internal/api/admission"
	"github.com/nilvane/tailrace/internal/api/concurrencypb"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcert"
)

func (f *fixture) getGate(resource admission.Resource) admission.Statistics {
	return f.server.admission.GetStatistics()[resource]
}

func (f *fixture) countCallsInFlight() int64 {
	return f.getGate(admission.StoreSlots).InFlightCount + f.getGate(admission.LocalSlots).InFlightCount
}

// closeApplyGate reports a backlog until the controller admits no write.
func (f *fixture) closeApplyGate() {
	f.backend.backlogLength.Store(1000)
	waitUntil(f.t, func() bool { return !f.server.admission.TryAdmit(&admission.Demand{admission.Apply: 1}) })
}

func TestEveryWriteWaitsForApplyButReadsAndRenewalsDoNot(t *testing.T) {
	f, ctx := startFixture(t), t.Context()
	conn := f.dial()
	kv, leases := pb.NewKVClient(conn), pb.NewLeaseClient(conn)
	granted := testassert.RequireOK(leases.LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: 600}))(t)
	f.closeApplyGate()

	writes := []func() error{
		func() error { return getError(kv.Put(ctx, &pb.PutRequest{Key: []byte("key")})) },
		func() error { return getError(leases.LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: 600})) },
		func() error {
			return getError(concurrencypb.NewLockClient(conn).Lock(ctx, &concurrencypb.LockRequest{Name: []byte("lock"), Lease: granted.ID}))
		},
	}
	var refusals []<-chan error
	for _, write := range writes {
		refusals = append(refusals, runAsync(write))
	}
	statusCode, body := f.callHTTP(http.MethodPost, "/v3/kv/put", `{"key":"a2V5"}`)
	require.Equal(t, http.StatusTooManyRequests, statusCode, body)
	for _, refusal := range refusals {
		require.ErrorIs(t, <-refusal, rpctypes.ErrGRPCRequestTooManyRequests)
	}

	require.Empty(t, testassert.RequireOK(kv.Range(ctx, &pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}}))(t).Kvs)
	stream := testassert.RequireOK(leases.LeaseKeepAlive(ctx))(t)
	require.NoError(t, stream.Send(&pb.LeaseKeepAliveRequest{ID: granted.ID}))
	require.Positive(t, testassert.RequireOK(stream.Recv())(t).TTL)
	require.Zero(t, f.countCallsInFlight())
}

// Each case has one cost that exceeds the burst of a light connection, so it does not depend on a rate.
func TestEveryKindOfHeavyWorkPassesItsGate(t *testing.T) {
	const valueBytes = 1_390_000
	prefix := &pb.RangeRequest{Key: []byte("large/"), RangeEnd: []byte("large0")}
	deletion := &pb.DeleteRangeRequest{Key: prefix.Key, RangeEnd: prefix.RangeEnd}
	anySize := grpc.MaxCallRecvMsgSize(math.MaxInt32)
	for name, run := range map[string]func(*testing.T, *grpc.ClientConn){
		"range": func(t *testing.T, conn *grpc.ClientConn) {
			require.NoError(t, getError(pb.NewKVClient(conn).Range(t.Context(), prefix, anySize)))
		},
		"response of a write": func(t *testing.T, conn *grpc.ClientConn) {
			require.NoError(t, getError(pb.NewKVClient(conn).DeleteRange(t.Context(), &pb.DeleteRangeRequest{Key: prefix.Key, RangeEnd: prefix.RangeEnd, PrevKv: true}, anySize)))
		},
		"watch events": func(t *testing.T, conn *grpc.ClientConn) {
			stream := testassert.RequireOK(pb.NewWatchClient(conn).Watch(t.Context(), anySize))(t)
			create := &pb.WatchCreateRequest{Key: prefix.Key, RangeEnd: prefix.RangeEnd, PrevKv: true}
			require.NoError(t, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}))
			require.True(t, testassert.RequireOK(stream.Recv())(t).Created)
			require.NoError(t, getError(pb.NewKVClient(conn).DeleteRange(t.Context(), deletion)))
			require.Len(t, testassert.RequireOK(stream.Recv())(t).Events, 3)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			kv := pb.NewKVClient(f.dial())
			require.NoError(t, getError(kv.Put(t.Context(), &pb.PutRequest{Key: []byte("small")})))
			require.Zero(t, f.getGate(admission.HeavyWrites).PassedCost)
			for index := range 3 {
				require.NoError(t, getError(kv.Put(t.Context(), &pb.PutRequest{Key: fmt.Append(nil, "large/", index), Value: make([]byte, valueBytes)})))
			}
			require.GreaterOrEqual(t, f.getGate(admission.HeavyWrites).PassedCost, int64(3*valueBytes))
			require.Zero(t, f.getGate(admission.HeavyReads).PassedCost)
			run(t, f.dial())
			waitUntil(t, func() bool { return f.getGate(admission.HeavyReads).PassedCost >= 3*valueBytes })
		})
	}
}

func TestWriteThatReturnsValuesWaitsForDebtsOfReads(t *testing.T) {
	read := &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{}}}
	nested := &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: &pb.TxnRequest{Failure: []*pb.RequestOp{read}}}}
	for _, proposal := range []command.Command{
		{Put: &pb.PutRequest{PrevKv: true}}, {DeleteRange: &pb.DeleteRangeRequest{PrevKv: true}}, {Txn: &pb.TxnRequest{Success: []*pb.RequestOp{nested}}},
	} {
		require.Positive(t, getWriteDemand(&proposal)[admission.HeavyReads])
	}
	require.Zero(t, getWriteDemand(&command.Command{Put: &pb.PutRequest{}})[admission.HeavyReads])
}

func TestSmallWriteThatReturnsLargeValueIsHeavy(t *testing.T) {
	f, key := startFixture(t), []byte("large")
	testassert.RequireOK(f.backend.applyCommands(command.Command{Put: &pb.PutRequest{Key: key, Value: make([]byte, 1_200_000)}}))(t)
	kv := pb.NewKVClient(f.dial())
	require.NoError(t, getError(kv.Txn(t.Context(), &pb.TxnRequest{Success: []*pb.RequestOp{
		{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("small")}}},
		{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: key}}},
	}})))
	require.Greater(t, f.getGate(admission.HeavyWrites).PassedCost, int64(1<<20))
}

func TestLongReadsWaitForTheirClientsTurn(t *testing.T) {
	f := startFixture(t)
	puts := make([]command.Command, 5000)
	for index := range puts {
		puts[index].Put = &pb.PutRequest{Key: fmt.Append(nil, "key/", index)}
	}
	testassert.RequireOK(f.backend.applyCommands(puts...))(t)
	for range state.GetScanSlotCount() {
		require.NoError(t, f.server.admission.StartScan(t.Context(), admission.Caller{}, 1))
	}
	kv, request := pb.NewKVClient(f.dial()), &pb.RangeRequest{Key: []byte("key/"), RangeEnd: []byte("key0"), Limit: 1, SortOrder: pb.RangeRequest_DESCEND}
	require.Equal(t, "key/999", string(testassert.RequireOK(kv.Range(t.Context(), request))(t).Kvs[0].Key), "the last key needs no long read")
	request.SortTarget = pb.RangeRequest_MOD
	sorted := runAsync(func() error { return getError(kv.Range(t.Context(), request)) })
	waitUntil(t, func() bool { return f.getGate(admission.Scans).WaitingCount == 1 })
	f.server.admission.FinishScan()
	require.NoError(t, <-sorted)
}

func TestBurstAboveInflightLimitWaits(t *testing.T) {
	const limit, callCount = 4, 100
	f := startFixture(t, func(config *Config) { config.MaxInflightRequests = limit })
	kv := pb.NewKVClient(f.dial())
	openGate := f.backend.closeGate(t)
	var calls errgroup.Group
	for range callCount {
		calls.Go(func() error { return getError(kv.Put(t.Context(), &pb.PutRequest{Key: []byte("key")})) })
	}
	waitUntil(t, func() bool { return f.getGate(admission.StoreSlots).WaitingCount == callCount-limit })
	f.backend.waitUntilBlocked(t, limit)
	openGate()
	require.NoError(t, calls.Wait())
	require.Zero(t, f.countCallsInFlight())
}

func TestCanceledCallLeavesQueueWithoutEffect(t *testing.T) {
	f := startFixture(t, func(config *Config) { config.MaxInflightRequests = 1 })
	conn := f.dial()
	openGate := f.backend.closeGate(t)
	admitted := startPut(t, conn)
	f.backend.waitUntilBlocked(t, 1)
	ctx, cancel := context.WithCancel(t.Context())
	canceled := runAsync(func() error { return getError(pb.NewKVClient(conn).Put(ctx, &pb.PutRequest{Key: []byte("canceled")})) })
	waitUntil(t, func() bool { return f.getGate(admission.StoreSlots).DelayedCount == 1 })
	cancel()
	require.Error(t, <-canceled)
	waitUntil(t, func() bool { return f.getGate(admission.StoreSlots).WaitingCount == 0 })
	openGate()
	require.NoError(t, <-admitted)
	require.Empty(t, testassert.RequireOK(pb.NewKVClient(conn).Range(t.Context(), &pb.RangeRequest{Key: []byte("canceled")}))(t).Kvs)
}

func TestStaleReadsAndStatusNeedNoStoreSlot(t *testing.T) {
	f := startFixture(t, func(config *Config) { config.MaxInflightRequests = 1 })
	conn := f.dial()
	f.backend.closeGate(t)
	startPut(t, conn)
	f.backend.waitUntilBlocked(t, 1)
	require.NoError(t, getError(pb.NewKVClient(conn).Range(t.Context(), &pb.RangeRequest{Key: []byte("key"), Serializable: true})))
	statusCode, body := f.callHTTP(http.MethodPost, "/v3/kv/range", `{"key":"a2V5","serializable":true}`)
	require.Equal(t, http.StatusOK, statusCode, body)
	require.NoError(t, getError(pb.NewMaintenanceClient(conn).Status(t.Context(), &pb.StatusRequest{})))
	require.NoError(t, getError(pb.NewClusterClient(conn).MemberList(t.Context(), &pb.MemberListRequest{})))
}

// The puts never time out here, so a read that had to wait for one of them would not return.
func TestStaleReadPassesPutsThatTookAllStreamsBeforeStallWasNoticed(t *testing.T) {
	const streamCount = 64
	f := startFixture(t, func(config *Config) { config.MaxConcurrentStreams = streamCount })
	kv := pb.NewKVClient(f.dial())
	var puts sync.WaitGroup
	defer puts.Wait()
	defer f.backend.closeGate(t)()
	f.server.waiting.stall.waitingSince.Store(new(time.Now().Add(time.Hour)))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for range 2 * streamCount {
		puts.Go(func() { _, _ = kv.Put(ctx, &pb.PutRequest{Key: []byte("key")}) })
	}
	f.backend.waitUntilBlocked(t, streamCount)
	f.server.waiting.stall.waitingSince.Store(new(time.Now().Add(-time.Hour)))
	readCtx, cancelRead := context.WithTimeout(ctx, testTimeout)
	defer cancelRead()
	require.NoError(t, getError(kv.Range(readCtx, &pb.RangeRequest{Key: []byte("key"), Serializable: true})))
}

func TestHandshakesAndWatchCreationsTakeTurns(t *testing.T) {
	authority := testcert.NewAuthority(t)
	server := authority.Issue(t, "server")
	f := startFixture(t, func(c *Config) {
		c.ListenURLs, c.CertFile, c.KeyFile = []string{"https://127.0.0.1:0"}, server.CertificateFile, server.KeyFile
	})
	f.tlsConfig = authority.NewClientConfig(nil)
	// Another client has an endless demand at both gates.
	for _, demand := range []admission.Demand{{admission.Handshakes: 1 << 60}, {admission.WatchCreations: 1 << 60}} {
		f.server.admission.Enqueue(t.Context(), admission.Caller{}, demand, func(error) {})
	}
	require.True(t, (<-f.newClient("", "").Watch(t.Context(), "key", clientv3.WithCreatedNotify())).Created)
	require.Greater(t, f.getGate(admission.Handshakes).DelayedCount, int64(1))
	require.Greater(t, f.getGate(admission.WatchCreations).DelayedCount, int64(1))
}

func TestHealthCheckDoesNotWaitForUnreachableStore(t *testing.T) {
	f := startFixture(t)
	f.backend.closeGate(t)
	f.backend.isUnreachable.Store(true)
	statusCode, body := f.callHTTP(http.MethodGet, "/health", "")
	require.Equal(t, http.StatusServiceUnavailable, statusCode)
	require.Contains(t, body, "unreachable")
	require.Zero(t, f.backend.barrierCount.Load())
}

func TestCallerIsItsUserOnlyWithValidCredentials(t *testing.T) {
	f := startLoginFixture(t, newAuthCommands(t))
	getClient := func(token string) admission.Client {
		ctx := peer.NewContext(t.Context(), &peer.Peer{Addr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2), Port: 1}})
		return f.server.getCaller(metadata.NewIncomingContext(ctx, metadata.Pairs("token", token))).Client
	}
	token := f.issueToken(t, "alice")
	require.Equal(t, admission.Client{User: "alice"}, getClient(token))
	require.Equal(t, admission.Client{Host: netip.MustParseAddr("127.0.0.2")}, getClient(token[:len(token)/2]))
}

func TestHandshakePaysForItsSignature(t *testing.T) {
	f, _ := startSecureFixture(t)
	require.NoError(t, f.postOverHTTP1("/health", ""))
	require.Greater(t, f.getGate(admission.Handshakes).PassedCost, admission.HandshakeCost)
}
