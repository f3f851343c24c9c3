package client_test

import (
	"cmp"
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/client"
	"github.com/nilvane/tailrace/internal/testing/knownbug"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

// largeValueBytes take 3 s on a sharedLink.
const largeValueBytes = 3_000_000

// sharedLink carries 1 MB/s from all members together.
type sharedLink struct {
	// latency precedes each response, and firstMemberDelay each large write of the member with the first call.
	latency, firstMemberDelay time.Duration
	// refusal, unless nil, is the result of the third and later calls.
	refusal error
	// probeLatency delays the probes of the member with the first call, as its response does in a queue of the link.
	probeInterval, probeLatency time.Duration
	// hasSeparateLinks gives each member 1 MB/s of its own.
	hasSeparateLinks bool

	ctx         context.Context
	semaphore   chan struct{}
	callCount   atomic.Int64
	firstMember atomic.Pointer[linkedMember]
}

type linkedMember struct {
	pb.UnimplementedKVServer
	credentials.TransportCredentials
	link *sharedLink
}

func (m *linkedMember) ServerHandshake(conn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return m.TransportCredentials.ServerHandshake(linkedConn{conn, m})
}

func (m *linkedMember) readValue(ctx context.Context) (*mvccpb.KeyValue, error) {
	m.link.firstMember.CompareAndSwap(nil, m)
	if m.link.callCount.Add(1) > 2 && m.link.refusal != nil {
		return nil, m.link.refusal
	}
	waitForDuration(ctx, m.link.latency)
	return &mvccpb.KeyValue{Value: make([]byte, largeValueBytes)}, ctx.Err()
}

func (m *linkedMember) refuseProbe(_ any, stream grpc.ServerStream) error {
	if m.link.firstMember.Load() == m {
		waitForDuration(stream.Context(), m.link.probeLatency)
	}
	return cmp.Or(stream.Context().Err(), status.Error(codes.Unimplemented, "unknown method"))
}

func (m *linkedMember) Range(ctx context.Context, _ *pb.RangeRequest) (*pb.RangeResponse, error) {
	value, err := m.readValue(ctx)
	return &pb.RangeResponse{Kvs: []*mvccpb.KeyValue{value}}, err
}

func (m *linkedMember) Put(ctx context.Context, _ *pb.PutRequest) (*pb.PutResponse, error) {
	value, err := m.readValue(ctx)
	return &pb.PutResponse{PrevKv: value}, err
}

type linkedConn struct {
	net.Conn
	member *linkedMember
}

func (c linkedConn) Write(data []byte) (int, error) {
	link := c.member.link
	semaphore := link.semaphore
	if link.hasSeparateLinks {
		semaphore = make(chan struct{}, 1)
	}
	semaphore <- struct{}{}
	waitForDuration(link.ctx, time.Duration(len(data))*time.Microsecond)
	<-semaphore
	if len(data) > 1000 && link.firstMember.Load() == c.member {
		defer waitForDuration(link.ctx, link.firstMemberDelay)
	}
	return c.Conn.Write(data)
}

func waitForDuration(ctx context.Context, duration time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
}

// connectOverLink also returns a context with timeout.
func connectOverLink(t *testing.T, link *sharedLink, timeout time.Duration) (context.Context, *clientv3.Client) {
	link.ctx, link.semaphore = t.Context(), make(chan struct{}, 1)
	var servers []*grpc.Server
	for range 3 {
		member := &linkedMember{TransportCredentials: insecure.NewCredentials(), link: link}
		server := grpc.NewServer(grpc.Creds(member), grpc.UnknownServiceHandler(member.refuseProbe))
		pb.RegisterKVServer(server, member)
		servers = append(servers, server)
	}
	etcd := connectInMemory(t, client.Options{ProbeInterval: link.probeInterval}, servers)
	time.Sleep(time.Second)
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	t.Cleanup(cancel)
	return ctx, etcd
}

func TestLargeResponseArrivesByDeadline(t *testing.T) {
	for name, test := range map[string]struct {
		link                *sharedLink
		timeout, maxLatency time.Duration
	}{
		"header before hedge":           {&sharedLink{}, 5 * time.Second, 3100 * time.Millisecond},
		"header after hedge":            {&sharedLink{latency: 400 * time.Millisecond}, 5 * time.Second, 3600 * time.Millisecond},
		"header after attempt timeout":  {&sharedLink{latency: 1400 * time.Millisecond}, 5 * time.Second, 4700 * time.Millisecond},
		"member pauses within response": {&sharedLink{firstMemberDelay: time.Hour}, time.Minute, 6 * time.Second},
		"member has slow link":          {&sharedLink{firstMemberDelay: 300 * time.Millisecond}, 15 * time.Second, 14 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, etcd := connectOverLink(t, test.link, test.timeout)
				startTime := time.Now()
				require.Len(t, testassert.RequireOK(etcd.Get(ctx, "key"))(t).Kvs, 1)
				require.Less(t, time.Since(startTime), test.maxLatency)
			})
		})
	}
}

func TestLargeResponseOfWriteArrivesByDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, etcd := connectOverLink(t, &sharedLink{latency: 400 * time.Millisecond}, 5*time.Second)
		require.NotNil(t, testassert.RequireOK(etcd.Put(ctx, "key", "value"))(t).PrevKv)
	})
}

func TestWriteHasUnknownOutcomeIfItsSuspendedCopyIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, etcd := connectOverLink(t, &sharedLink{latency: 400 * time.Millisecond, firstMemberDelay: time.Hour, refusal: rpctypes.ErrGRPCNoSpace}, time.Minute)
		_, err := etcd.Put(ctx, "key", "value")
		require.ErrorIs(t, err, rpctypes.ErrTimeout)
	})
}

// The proxy has this probe interval.
func TestLargeResponseArrivesByDeadlineWhileItDelaysProbes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, etcd := connectOverLink(t, &sharedLink{probeInterval: 200 * time.Millisecond, probeLatency: 500 * time.Millisecond}, 5*time.Second)
		_, err := etcd.Get(ctx, "key")
		require.NoError(t, err)
	})
}

func TestLargeResponseArrivesByDeadlineDespiteSlowMember(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, etcd := connectOverLink(t, &sharedLink{hasSeparateLinks: true, firstMemberDelay: 100 * time.Millisecond}, 5*time.Second)
		_, err := etcd.Get(ctx, "key")
		require.NoError(t, err)
	})
}

func TestLargeResponseArrivesByDeadlineDespitePausedMember(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, etcd := connectOverLink(t, &sharedLink{probeInterval: 5 * time.Second, firstMemberDelay: time.Hour}, 5*time.Second)
		testassert.RequireOK(etcd.Get(ctx, "key"))(t)
	})
}

func TestLargeResponseArrivesByDeadlineDespitePausedMemberAfterSlowReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := &sharedLink{probeInterval: 5 * time.Second, firstMemberDelay: time.Hour}
		link.firstMember.Store(new(linkedMember)) // No member pauses yet.
		_, etcd := connectOverLink(t, link, time.Second)
		for range 16 {
			testassert.RequireOK(etcd.Get(t.Context(), "key"))(t)
		}
		link.firstMember.Store(nil)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		_, err := etcd.Get(ctx, "key")
		assert.NoError(knownbug.ExpectFailure(t, "50.5"), err)
	})
}

// These calls leave no time on the link for a second copy.
func TestLargeResponsesAreRequestedOnceWithoutFault(t *testing.T) {
	for name, test := range map[string]struct {
		callCount int
		timeout   time.Duration
	}{
		"tight deadline":   {1, 3100 * time.Millisecond},
		"concurrent calls": {2, 6200 * time.Millisecond},
		"no deadline":      {1, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				link := new(sharedLink)
				ctx, etcd := connectOverLink(t, link, test.timeout)
				if test.timeout == 0 {
					ctx = t.Context()
				}
				results := make(chan error, test.callCount)
				for range test.callCount {
					go func() {
						_, err := etcd.Get(ctx, "key")
						results <- err
					}()
				}
				for range test.callCount {
					require.NoError(t, <-results)
				}
				require.EqualValues(t, test.callCount, link.callCount.Load())
			})
		})
	}
}

// The link is shared with other traffic for 1.5 s, so the response seems to be late, and gets a competitor.
func TestCompetingCopyOnSharedLinkIsCanceled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := new(sharedLink)
		ctx, etcd := connectOverLink(t, link, 5500*time.Millisecond)
		go func() {
			for range 15 {
				link.semaphore <- struct{}{}
				time.Sleep(100 * time.Millisecond)
				<-link.semaphore
			}
		}()
		testassert.RequireOK(etcd.Get(ctx, "key"))(t)
		require.Greater(t, link.callCount.Load(), int64(1))
	})
}

// A proxy sends its header only after it has received the whole response.
func TestSlowCallIsSentOnceToProxies(t *testing.T) {
	countCalls := func(proxyCount int) (callCount int) {
		synctest.Test(t, func(t *testing.T) {
			conn, _, calls := startOfferingProxies(t, proxyCount, proxyCount)
			go func() { _, _ = pb.NewKVClient(conn).Range(t.Context(), new(pb.RangeRequest)) }()
			time.Sleep(5 * time.Second)
			callCount = len(calls)
		})
		return callCount
	}
	require.Equal(t, 1, countCalls(1))
	assert.Equal(knownbug.ExpectFailure(t, "7.38"), 1, countCalls(2))
}
