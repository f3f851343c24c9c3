package client_test

import (
	"context"
	"fmt"
	"net"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/test/bufconn"

	"github.com/nilvane/tailrace/client"
)

// call is one attempt, as a fake member received it.
type call struct {
	memberIndex int
	metadata    metadata.MD
}

// fakeCluster records attempts, and answers each with respond.
type fakeCluster struct {
	*clientv3.Client
	mutex   sync.Mutex
	calls   []call
	respond func(ctx context.Context, callIndex int) (revision int64, err error)
}

type fakeMember struct {
	pb.UnimplementedKVServer
	cluster *fakeCluster
	index   int
}

func (m *fakeMember) recordCall(ctx context.Context) (*pb.ResponseHeader, error) {
	incoming, _ := metadata.FromIncomingContext(ctx)
	m.cluster.mutex.Lock()
	callIndex, respond := len(m.cluster.calls), m.cluster.respond
	m.cluster.calls = append(m.cluster.calls, call{m.index, incoming})
	m.cluster.mutex.Unlock()
	revision, err := respond(ctx, callIndex)
	return &pb.ResponseHeader{Revision: revision, MemberId: uint64(m.index)}, err
}

func (m *fakeMember) Put(ctx context.Context, _ *pb.PutRequest) (*pb.PutResponse, error) {
	header, err := m.recordCall(ctx)
	return &pb.PutResponse{Header: header}, err
}

func (m *fakeMember) Range(ctx context.Context, _ *pb.RangeRequest) (*pb.RangeResponse, error) {
	header, err := m.recordCall(ctx)
	return &pb.RangeResponse{Header: header}, err
}

// aliasPrefix makes a second name for an endpoint of connectInMemory.
const aliasPrefix = "alias."

// connectInMemory runs the servers, and returns a client that is connected to all of them. It needs
// a synctest bubble, in which no timeout expires because of the scheduling of goroutines.
func connectInMemory(t *testing.T, options client.Options, servers []*grpc.Server) *clientv3.Client {
	listeners, endpoints := map[string]*bufconn.Listener{}, []string{}
	for index, server := range servers {
		endpoint, listener := fmt.Sprintf("member%d.invalid:1", index), bufconn.Listen(1<<20)
		listeners[endpoint], endpoints = listener, append(endpoints, endpoint)
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(server.Stop)
	}
	dialer := grpc.WithContextDialer(func(ctx context.Context, endpoint string) (net.Conn, error) {
		return listeners[strings.TrimPrefix(endpoint, aliasPrefix)].DialContext(ctx)
	})
	etcd, err := clientv3.New(clientv3.Config{Endpoints: endpoints, DialOptions: append(client.DialOptions(options), dialer), Logger: zap.NewNop()})
	require.NoError(t, err)
	t.Cleanup(func() { etcd.Close() })
	etcd.ActiveConnection().Connect()
	synctest.Wait()
	return etcd
}

func startCluster(t *testing.T, options client.Options, respond func(ctx context.Context, callIndex int) (int64, error)) *fakeCluster {
	cluster := &fakeCluster{respond: respond}
	var servers []*grpc.Server
	for index := range 3 {
		server := grpc.NewServer()
		pb.RegisterKVServer(server, &fakeMember{cluster: cluster, index: index})
		servers = append(servers, server)
	}
	cluster.Client = connectInMemory(t, options, servers)
	return cluster
}

func (c *fakeCluster) getCalls() []call {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.calls
}

// failWith answers the first attempts with errs, and later ones with success.
func failWith(errs ...error) func(context.Context, int) (int64, error) {
	return func(_ context.Context, callIndex int) (int64, error) {
		if callIndex < len(errs) {
			return 0, errs[callIndex]
		}
		return 1, nil
	}
}

var withoutTimeout = client.Options{AttemptTimeout: time.Hour, MaxAttempts: 3, DisableHedging: true}

func TestWriteIsRetriedOnOtherMembersWithOneID(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, withoutTimeout, failWith(rpctypes.ErrGRPCTimeout, rpctypes.ErrGRPCStopped))
		for range 4 {
			_, err := cluster.Put(t.Context(), "key", "value")
			require.NoError(t, err)
		}
		calls := cluster.getCalls()
		require.Len(t, calls, 6)
		requestID := calls[0].metadata[client.RequestIDKey]
		require.Equal(t, uuid.Version(7), uuid.MustParse(requestID[0]).Version())
		require.Equal(t, requestID, calls[1].metadata[client.RequestIDKey])
		require.Equal(t, requestID, calls[2].metadata[client.RequestIDKey])
		require.ElementsMatch(t, []int{0, 1, 2}, []int{calls[0].memberIndex, calls[1].memberIndex, calls[2].memberIndex})
		for _, later := range calls[3:] {
			require.NotEqual(t, requestID, later.metadata[client.RequestIDKey])
			require.Equal(t, calls[2].memberIndex, later.memberIndex, "failed members are skipped")
		}
	})
}

func TestSilentMemberCostsOneAttempt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, client.Options{DisableHedging: true}, func(ctx context.Context, callIndex int) (int64, error) {
			if callIndex == 0 {
				<-ctx.Done()
			}
			return 1, ctx.Err()
		})
		_, err := cluster.Put(client.WithRequestID(t.Context(), "chosen"), "key", "value")
		require.NoError(t, err)
		calls := cluster.getCalls()
		require.NotEqual(t, calls[0].memberIndex, calls[1].memberIndex)
		require.Equal(t, []string{"chosen"}, calls[1].metadata[client.RequestIDKey])
	})
}

// clientv3 repeats a write after some errors, which would generate a second ID.
func TestWriteErrors(t *testing.T) {
	provisional := status.Error(codes.Unavailable,
		"tailrace: another attempt under this request ID may still take effect, but this one was refused: "+rpctypes.ErrNoSpace.Error())
	timedOut, overloaded, noLeader := context.DeadlineExceeded, rpctypes.ErrGRPCRequestTooManyRequests, rpctypes.ErrGRPCNoLeader
	for name, test := range map[string]struct {
		errs     []error
		expected error
	}{
		"definite error":                       {[]error{rpctypes.ErrGRPCLeaseNotFound}, rpctypes.ErrLeaseNotFound},
		"every attempt times out":              {[]error{timedOut, timedOut, timedOut}, rpctypes.ErrTimeout},
		"overload":                             {[]error{overloaded, overloaded, overloaded}, rpctypes.ErrTooManyRequests},
		"overload after unknown outcome":       {[]error{timedOut, overloaded, overloaded}, rpctypes.ErrTimeout},
		"no leader":                            {[]error{noLeader, noLeader, noLeader}, rpctypes.ErrNoLeader},
		"memory refusal after unknown outcome": {[]error{timedOut, status.Error(codes.ResourceExhausted, "no memory")}, rpctypes.ErrTimeout},
		"reset stream":                         {[]error{status.Error(codes.Internal, "RST_STREAM"), nil}, nil},
		"full quota after unknown outcome":     {[]error{timedOut, rpctypes.ErrGRPCNoSpace}, rpctypes.ErrTimeout},
		"provisional refusal":                  {[]error{provisional}, rpctypes.ErrNoSpace},
		"provisional after unknown outcome":    {[]error{timedOut, provisional}, rpctypes.ErrTimeout},
		"token error after unknown outcome":    {[]error{timedOut, rpctypes.ErrGRPCInvalidAuthToken}, rpctypes.ErrTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := startCluster(t, withoutTimeout, failWith(test.errs...))
				_, err := cluster.Put(t.Context(), "key", "value")
				require.ErrorIs(t, err, test.expected)
				require.Len(t, cluster.getCalls(), len(test.errs))
			})
		})
	}
}

func TestStaleReadCarriesHighestRevision(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		revisions := []int64{40, 30, 50, 60}
		cluster := startCluster(t, withoutTimeout, func(_ context.Context, callIndex int) (int64, error) { return revisions[callIndex], nil })
		_, err := cluster.Put(t.Context(), "key", "value")
		require.NoError(t, err)
		_, err = cluster.Get(t.Context(), "key")
		require.NoError(t, err)
		for range 2 {
			_, err = cluster.Get(t.Context(), "key", clientv3.WithSerializable())
			require.NoError(t, err)
		}
		calls := cluster.getCalls()
		require.Empty(t, calls[1].metadata[client.MinRevisionKey])
		require.Equal(t, []string{"40"}, calls[2].metadata[client.MinRevisionKey])
		require.Equal(t, []string{"50"}, calls[3].metadata[client.MinRevisionKey])
	})
}

func TestRequestWithoutEncodingFailsAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, withoutTimeout, failWith())
		_, err := cluster.RoleAdd(t.Context(), "\xff")
		require.ErrorContains(t, err, "invalid UTF-8")
	})
}
