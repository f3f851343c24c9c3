package client_test

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/keepalive"

	"github.com/nilvane/tailrace/client"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

// startStreamOnRemovedEndpoint changes the endpoints as Sync does. gRPC keeps the old connection until its streams end.
func startStreamOnRemovedEndpoint(t *testing.T, keepsMember bool) (grpc.ClientStream, *probedMember) {
	calls := make(chan heldCall, 1)
	var servers []*grpc.Server
	var aliases []string
	for index := range uint64(3) {
		member := &probedMember{id: index + 1, hasProbe: true, calls: calls}
		servers, aliases = append(servers, grpc.NewServer(grpc.UnknownServiceHandler(member.serveCall))), append(aliases, fmt.Sprintf("%smember%d.invalid:1", aliasPrefix, index))
	}
	etcd := connectInMemory(t, client.Options{}, servers)
	stream := testassert.RequireOK(pb.NewLeaseClient(etcd.ActiveConnection()).LeaseKeepAlive(t.Context()))(t)
	member := (<-calls).member
	if !keepsMember {
		aliases = slices.Delete(aliases, int(member.id-1), int(member.id))
	}
	etcd.SetEndpoints(aliases...)
	return stream, member
}

func TestStreamOnReplacedEndpointStaysUntilItsMemberFails(t *testing.T) {
	for name, injectFault := range faultInjectors {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				stream, member := startStreamOnRemovedEndpoint(t, true)
				time.Sleep(time.Minute)
				require.NoError(t, stream.Context().Err())
				injectFault(member)
				time.Sleep(11 * client.DefaultProbeInterval)
				require.Error(t, stream.Context().Err())
			})
		})
	}
}

func TestStreamLeavesMemberThatCannotBeProbed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stream, _ := startStreamOnRemovedEndpoint(t, false)
		time.Sleep(3 * client.DefaultProbeInterval)
		require.Error(t, stream.Context().Err())
	})
}

func TestCallOutlastsGoAwayOfItsConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := grpc.NewServer(grpc.KeepaliveParams(keepalive.ServerParameters{MaxConnectionAge: 10 * time.Second}),
			grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
				if method, _ := grpc.Method(stream.Context()); method == pb.KV_Put_FullMethodName {
					time.Sleep(25 * time.Second)
					return stream.SendMsg(new(pb.PutResponse))
				}
				return stream.SendMsg(&pb.ResponseHeader{ClusterId: 1, MemberId: 1})
			}))
		etcd := connectInMemory(t, client.Options{AttemptTimeout: time.Hour, MaxAttempts: 1, DisableHedging: true}, []*grpc.Server{server})
		for range 2 {
			_, err := etcd.Put(t.Context(), "key", "value")
			require.NoError(t, err)
		}
	})
}
