package proxy

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/test/bufconn"

	"github.com/nilvane/tailrace/client"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

// settleTime covers a listing of the members and a reconnection.
const settleTime = memberListInterval + 2*maxReconnectDelay

// restoredRevision is about that of a restore at the start of 2027.
const restoredRevision = 4_000_000_000_000

// fakeNetwork has members by host name. All of them list the hosts in listedHosts.
type fakeNetwork struct {
	// clusterNames has a string for the ID of each cluster with a name.
	clusterNames sync.Map
	t            *testing.T
	hasProbe     bool
	members      sync.Map
	listedHosts  atomic.Pointer[[]string]
	// dialProxy opens another connection to the proxy that was started last.
	dialProxy func() *grpc.ClientConn
}

// addressedConn tells members apart, because all connections of bufconn have the same address.
type addressedConn struct {
	net.Conn
	address string
}

func (c addressedConn) RemoteAddr() net.Addr { return &net.UnixAddr{Name: c.address} }

type listedMember struct {
	*grpc.Server
	network  *fakeNetwork
	listener *bufconn.Listener
	header   *pb.ResponseHeader
	putCount atomic.Int64
	// pausedUntil, unless nil, delays every response.
	pausedUntil atomic.Pointer[time.Time]
}

// startNetwork starts and lists a member of cluster 1 on each of the hosts "a", "b" and "c".
func startNetwork(t *testing.T, hasProbe bool) (*fakeNetwork, []*listedMember) {
	n := &fakeNetwork{t: t, hasProbe: hasProbe}
	n.listedHosts.Store(&[]string{"a", "b", "c"})
	return n, []*listedMember{n.startMember("a", 1), n.startMember("b", 1), n.startMember("c", 1)}
}

func formatAddress(host string) string { return host + ".invalid:1" }

func (n *fakeNetwork) startMember(host string, clusterID uint64) *listedMember {
	return n.startMemberAtRevision(host, clusterID, 0)
}

func (n *fakeNetwork) startMemberAtRevision(host string, clusterID uint64, revision int64) *listedMember {
	m := &listedMember{network: n, listener: bufconn.Listen(1 << 20), header: &pb.ResponseHeader{ClusterId: clusterID, MemberId: uint64(host[0]), Revision: revision}}
	m.Server = grpc.NewServer(grpc.UnknownServiceHandler(m.serveCall))
	n.members.Store(formatAddress(host), m)
	go func() { _ = m.Serve(m.listener) }()
	n.t.Cleanup(m.Stop)
	return m
}

func (m *listedMember) serveCall(_ any, stream grpc.ServerStream) error {
	if until := m.pausedUntil.Load(); until != nil {
		sleep(stream.Context(), time.Until(*until))
		if err := stream.Context().Err(); err != nil {
			return err
		}
	}
	switch method, _ := grpc.Method(stream.Context()); method {
	case "/tailrace.Member/Probe":
		if m.network.hasProbe {
			if name, isNamed := m.network.clusterNames.Load(m.header.ClusterId); isNamed {
				_ = stream.SetHeader(metadata.Pairs(client.ClusterNameKey, name.(string)))
			}
			return stream.SendMsg(m.header)
		}
	case pb.Auth_AuthStatus_FullMethodName:
		return stream.SendMsg(&pb.AuthStatusResponse{Header: m.header})
	case pb.KV_Put_FullMethodName:
		m.putCount.Add(1)
		return stream.SendMsg(&pb.PutResponse{Header: m.header})
	case pb.KV_RangeStream_FullMethodName:
		chunk := &pb.RangeResponse{Header: m.header, Kvs: []*mvccpb.KeyValue{{Value: make([]byte, 512<<10)}}}
		for range rangeChunkCount {
			if err := stream.SendMsg(&pb.RangeStreamResponse{RangeResponse: chunk}); err != nil {
				return err
			}
		}
		return nil
	case pb.Cluster_MemberList_FullMethodName:
		response := &pb.MemberListResponse{Header: m.header}
		for _, host := range *m.network.listedHosts.Load() {
			response.Members = append(response.Members, &pb.Member{ClientURLs: []string{"http://" + formatAddress(host)}})
		}
		return stream.SendMsg(response)
	}
	return status.Error(codes.Unimplemented, "unknown method")
}

// connectThroughProxy returns once the proxy of hosts has had the time to discover the other members.
func (n *fakeNetwork) connectThroughProxy(config Config, hosts ...string) *grpc.ClientConn {
	defer time.Sleep(settleTime)
	return n.startProxy(config, hosts...)
}

func (n *fakeNetwork) startProxy(config Config, hosts ...string) *grpc.ClientConn {
	for _, host := range hosts {
		config.Endpoints = append(config.Endpoints, formatAddress(host))
	}
	callerListener, result := bufconn.Listen(1<<20), make(chan error)
	dialer := grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		if member, exists := n.members.Load(address); exists {
			conn, err := member.(*listedMember).listener.DialContext(ctx)
			return addressedConn{conn, address}, err
		}
		return nil, errors.New("unknown address")
	})
	go func() {
		result <- runOnNetwork(n.t.Context(), config, func(url string) (port, error) { return port{callerListener, url}, nil }, dialer)
	}()
	n.t.Cleanup(func() { require.NoError(n.t, <-result) })
	n.dialProxy = func() *grpc.ClientConn {
		conn := testassert.RequireOK(grpc.NewClient("passthrough:///proxy", newDialer(callerListener), grpc.WithTransportCredentials(insecure.NewCredentials())))(n.t)
		n.t.Cleanup(func() { conn.Close() })
		return conn
	}
	return n.dialProxy()
}

// sendPuts writes for settleTime.
func sendPuts(t *testing.T, conn *grpc.ClientConn) {
	const putCount = 40
	for range putCount {
		testassert.RequireOK(pb.NewKVClient(conn).Put(t.Context(), new(pb.PutRequest)))(t)
		time.Sleep(settleTime / putCount)
	}
}

// An endpoint that is itself a proxy has no probe.
var probeVariants = map[string]bool{"with probe": true, "without probe": false}

func TestOtherClusterAtMemberAddressGetsNoCall(t *testing.T) {
	for variant, hasProbe := range probeVariants {
		for origin, hosts := range map[string][]string{"discovered": {"a"}, "configured": {"a", "c"}} {
			t.Run(variant+"/"+origin, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					network, members := startNetwork(t, hasProbe)
					conn := network.connectThroughProxy(DefaultConfig(), hosts...)
					members[2].Stop()
					foreign := network.startMember("c", 2)
					sendPuts(t, conn)
					members[0].Stop()
					sendPuts(t, conn)
					require.Zero(t, foreign.putCount.Load())
					foreign.Stop()
					returned := network.startMember("c", 1)
					sendPuts(t, conn)
					require.Positive(t, returned.putCount.Load())
				})
			})
		}
	}
}

func TestCallsFollowRestoreAtConfiguredAddress(t *testing.T) {
	for variant, hasProbe := range probeVariants {
		t.Run(variant, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network, members := startNetwork(t, hasProbe)
				conn := network.connectThroughProxy(DefaultConfig(), "a")
				members[0].Stop()
				members[1].Stop()
				restored := []*listedMember{network.startMember("a", 2), network.startMember("b", 2)}
				time.Sleep(settleTime)
				sendPuts(t, conn)
				require.Zero(t, members[2].putCount.Load())
				require.Positive(t, restored[0].putCount.Load())
				require.Positive(t, restored[1].putCount.Load())
			})
		})
	}
}

func TestCallsFollowRestoreWithFewerMembers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, members := startNetwork(t, true)
		conn := network.connectThroughProxy(DefaultConfig(), "a", "b", "c")
		for _, member := range members {
			member.Stop()
		}
		network.startMemberAtRevision("b", 2, restoredRevision)
		sendPuts(t, conn)
	})
}

// In a long outage of the store no member can write its record, so each one lists only itself.
func TestUnlistedMemberIsKeptUntilItIsGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, members := startNetwork(t, true)
		conn := network.connectThroughProxy(DefaultConfig(), "a")
		network.listedHosts.Store(&[]string{"a"})
		members[2].Stop()
		time.Sleep(2 * time.Minute)
		unlisted := network.startMember("c", 1)
		sendPuts(t, conn)
		require.Positive(t, members[1].putCount.Load())
		require.Zero(t, unlisted.putCount.Load())
	})
}
