package client_test

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/nilvane/tailrace/client"
)

// startProxies starts two endpoints without the probe. The first offeringCount offer client.LockSingleAttemptKey.
func startProxies(t *testing.T, offeringCount int) (*grpc.ClientConn, chan heldCall) {
	conn, _, calls := startOfferingProxies(t, 2, offeringCount)
	return conn, calls
}

func startOfferingProxies(t *testing.T, proxyCount, offeringCount int) (_ *grpc.ClientConn, proxies []*probedMember, _ chan heldCall) {
	calls := make(chan heldCall, 16)
	var servers []*grpc.Server
	for index := range proxyCount {
		proxy := &probedMember{calls: calls}
		proxies = append(proxies, proxy)
		servers = append(servers, grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
			if method, _ := grpc.MethodFromServerStream(stream); index < offeringCount && strings.HasSuffix(method, "/Probe") {
				stream.SetTrailer(metadata.Pairs(client.LockSingleAttemptKey, "true"))
			}
			return proxy.serveCall(nil, stream)
		})))
	}
	conn := connectInMemory(t, client.Options{}, servers).ActiveConnection()
	time.Sleep(5 * time.Second)
	return conn, proxies, calls
}

func confirmAttempt(t *testing.T, call heldCall) {
	require.Contains(t, call.metadata, client.LockSingleAttemptKey)
	require.NoError(t, call.stream.SendHeader(metadata.Pairs(client.LockSingleAttemptKey, "true")))
}

func TestLockLeavesSilentProxyAndListsItsAttempt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn, calls := startProxies(t, 2)
		startLock(t.Context(), conn)
		first := <-calls
		confirmAttempt(t, first)
		first.member.pausedUntil.Store(time.Now().Add(time.Hour).UnixNano())
		time.Sleep(36 * time.Second)
		require.Len(t, calls, 1)
		second := <-calls
		require.NotSame(t, first.member, second.member)
		require.Equal(t, first.metadata[client.RequestIDKey], second.metadata[client.RequestIDKey])
		ids := strings.Split(second.metadata[client.LockAttemptsKey][0], ",")
		require.Len(t, ids, 2)
		require.Equal(t, first.metadata[client.LockAttemptsKey], ids[:1])
	})
}

func TestLockCanFailOverAfterTimeoutOfFirstProbe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		calls := make(chan heldCall, 16)
		var servers []*grpc.Server
		for range 2 {
			proxy := &probedMember{calls: calls}
			var wasProbed atomic.Bool
			servers = append(servers, grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
				if method, _ := grpc.MethodFromServerStream(stream); strings.HasSuffix(method, "/Probe") && !wasProbed.Swap(true) {
					<-stream.Context().Done()
					return stream.Context().Err()
				}
				stream.SetTrailer(metadata.Pairs(client.LockSingleAttemptKey, "true"))
				return proxy.serveCall(nil, stream)
			})))
		}
		startLock(t.Context(), connectInMemory(t, client.Options{}, servers).ActiveConnection())
		require.Contains(t, (<-calls).metadata, client.LockSingleAttemptKey)
	})
}

func TestLockEndsOnProxyWithoutConfirmationOrInOutage(t *testing.T) {
	for isConfirmed, expected := range map[bool]error{false: rpctypes.ErrGRPCStopped, true: rpctypes.ErrGRPCNoLeader} {
		synctest.Test(t, func(t *testing.T) {
			conn, calls := startProxies(t, 2)
			result := startLock(t.Context(), conn)
			first := <-calls
			if isConfirmed {
				confirmAttempt(t, first)
			}
			first.result <- expected
			require.ErrorIs(t, <-result, expected)
			require.Empty(t, calls)
		})
	}
}

func TestLockDoesNotMoveToOldProxy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn, calls := startProxies(t, 1)
		var first heldCall
		for len(first.metadata[client.LockSingleAttemptKey]) == 0 {
			startLock(t.Context(), conn)
			first = <-calls
		}
		confirmAttempt(t, first)
		first.result <- rpctypes.ErrGRPCStopped
		require.Same(t, first.member, (<-calls).member)
	})
}

func TestProxyAddsNoAttemptToSingleAttempt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn, _, calls := startProbedCluster(t, true)
		result := startLock(metadata.AppendToOutgoingContext(t.Context(), client.LockAttemptsKey, "first,second", client.LockSingleAttemptKey, "true"), conn)
		call := <-calls
		require.Equal(t, []string{"first,second"}, call.metadata[client.LockAttemptsKey])
		call.result <- rpctypes.ErrGRPCStopped
		require.ErrorIs(t, <-result, rpctypes.ErrGRPCStopped)
		require.Empty(t, calls)
	})
}

// trailerRecorder is the server stream of a proxy's caller.
type trailerRecorder struct {
	grpc.ServerTransportStream
	trailer metadata.MD
}

func (*trailerRecorder) SendHeader(metadata.MD) error { return nil }

func (r *trailerRecorder) SetTrailer(trailer metadata.MD) error {
	r.trailer = trailer
	return nil
}

func TestProxyKeepsCallerOnlyWithAnotherHealthyMember(t *testing.T) {
	for _, areOthersHealthy := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			conn, members, calls := startProbedCluster(t, true)
			var caller trailerRecorder
			ctx := grpc.NewContextWithServerTransportStream(t.Context(), &caller)
			result := startLock(metadata.AppendToOutgoingContext(ctx, client.LockAttemptsKey, "first", client.LockSingleAttemptKey, "true"), conn)
			call := <-calls
			for _, member := range members {
				member.isSilent.Store(!areOthersHealthy && member != call.member)
			}
			call.result <- rpctypes.ErrGRPCStopped
			require.ErrorIs(t, <-result, rpctypes.ErrGRPCStopped)
			require.Equal(t, areOthersHealthy, len(caller.trailer[client.LockSingleAttemptKey]) > 0)
		})
	}
}

func TestLockMovesToProxyThatAnswers(t *testing.T) {
	for range 20 {
		synctest.Test(t, func(t *testing.T) {
			conn, proxies, calls := startOfferingProxies(t, 3, 3)
			startLock(t.Context(), conn)
			first := <-calls
			confirmAttempt(t, first)
			silent := proxies[(slices.Index(proxies, first.member)+1)%len(proxies)]
			silent.pausedUntil.Store(time.Now().Add(time.Hour).UnixNano())
			first.result <- rpctypes.ErrGRPCStopped
			time.Sleep(time.Second)
			require.Len(t, calls, 1)
			require.NotSame(t, first.member, (<-calls).member)
		})
	}
}
