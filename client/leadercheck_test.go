package client_test

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/client"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

func TestLeaderWatchResumesIfOneOfManyMembersHasStore(t *testing.T) {
	const memberCount = 7
	// The client chooses members at random.
	for range 20 {
		synctest.Test(t, func(t *testing.T) {
			calls := make(chan heldCall, 1)
			var servers []*grpc.Server
			for id := range uint64(memberCount) {
				member := &probedMember{id: id + 1, hasProbe: true, calls: calls}
				servers = append(servers, grpc.NewServer(grpc.UnknownServiceHandler(func(service any, stream grpc.ServerStream) error {
					if method, _ := grpc.Method(stream.Context()); method == pb.Auth_AuthStatus_FullMethodName && member.id != memberCount {
						return rpctypes.ErrGRPCNoLeader
					}
					return member.serveCall(service, stream)
				})))
			}
			conn := connectInMemory(t, client.Options{Zone: "zone1"}, servers).ActiveConnection()
			stream := testassert.RequireOK(pb.NewWatchClient(conn).Watch(clientv3.WithRequireLeader(t.Context())))(t)
			(<-calls).result <- rpctypes.ErrGRPCNoLeader
			_, err := stream.Recv()
			require.Equal(t, codes.Unavailable, status.Code(rpctypes.Error(err)), "clientv3 resumes after this error")
		})
	}
}
