package proxy_test

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/client"
	"github.com/nilvane/tailrace/internal/api/concurrencypb"
	"github.com/nilvane/tailrace/internal/dev/devstore"
	"github.com/nilvane/tailrace/internal/testing/knownbug"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
	"github.com/nilvane/tailrace/internal/testing/teststore"
)

// startStaleReadProxy returns clients of the proxy's two listeners.
func startStaleReadProxy(t testing.TB, c *testcluster.Cluster, flags ...string) (normal, stale *clientv3.Client) {
	url := "http://" + teststore.ReserveAddress(t)
	normal = c.StartProxy(c.Endpoints(), append(flags, "--listen-stale-read-urls", url)...).NewClient()
	return normal, testcluster.NewClient(t, clientv3.Config{Endpoints: []string{url}})
}

func TestStaleReadListenerRefusesChanges(t *testing.T) {
	ctx := startTest(t)
	normal, stale := startStaleReadProxy(t, testcluster.Start(t, testcluster.Options{MemberCount: 1}))
	requireRefusal := func(_ any, err error) {
		t.Helper()
		require.Equal(t, codes.FailedPrecondition, status.Code(err))
		require.ErrorContains(t, err, "--listen-stale-read-urls")
	}
	requireRefusal(stale.Put(ctx, "key", "value"))
	requireRefusal(stale.Delete(ctx, "key"))
	requireRefusal(stale.Txn(ctx).Then(clientv3.OpGet("key")).Commit())
	requireRefusal(stale.Grant(ctx, 60))
	requireRefusal(stale.UserAdd(ctx, "user", "password"))
	requireRefusal(concurrencypb.NewLockClient(stale.ActiveConnection()).Lock(ctx, &concurrencypb.LockRequest{Name: []byte("name")}))
	requireRefusal(testassert.RequireOK(pb.NewLeaseClient(stale.ActiveConnection()).LeaseKeepAlive(ctx))(t).Recv())
	response, err := http.Post(stale.Endpoints()[0]+"/v3/kv/put", "application/json", strings.NewReader(`{"key":"YQ=="}`))
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.NotEqual(t, http.StatusOK, response.StatusCode)

	events := stale.Watch(ctx, "key", clientv3.WithRev(1))
	require.Equal(t, int64(2), testassert.RequireOK(normal.Put(ctx, "key", "value"))(t).Header.Revision, "nothing else was written")
	require.Len(t, (<-events).Events, 1)
	require.Equal(t, stale.Endpoints(), testassert.RequireOK(stale.MemberList(ctx))(t).Members[0].ClientURLs)
}

func TestOnlyStaleReadListenerAnswersInAnOutage(t *testing.T) {
	ctx := startTest(t)
	c := testcluster.Start(t, testcluster.Options{MemberCount: 1})
	normal, stale := startStaleReadProxy(t, c)
	written := testassert.RequireOK(normal.Put(ctx, "key", "value"))(t).Header.Revision
	c.CutFromStore(devstore.FailureTimeout, c.Members...)
	testassert.WaitUntil(t, "the member reports no leader", func() bool {
		return testassert.RequireOK(stale.Status(ctx, stale.Endpoints()[0]))(t).Leader == 0
	})

	response := testassert.RequireOK(stale.Get(clientv3.WithRequireLeader(ctx), "key"))(t)
	require.Equal(t, written, response.Header.Revision)
	stream := testassert.RequireOK(pb.NewKVClient(stale.ActiveConnection()).RangeStream(ctx, &pb.RangeRequest{Key: []byte("key")}))(t)
	require.Len(t, testassert.RequireOK(stream.Recv())(t).RangeResponse.Kvs, 1)
	shortCtx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	_, err := normal.Get(shortCtx, "key")
	require.Error(t, err)
}

func TestStaleReadListenerOpensStreamsWithPasswordInAnOutage(t *testing.T) {
	ctx := startTest(t)
	c := testcluster.Start(t, testcluster.Options{MemberCount: 1})
	normal, anonymous := startStaleReadProxy(t, c)
	testassert.RequireOK(normal.Put(ctx, "key", "value"))(t)
	enableAuth(ctx, t, normal)
	stale := testcluster.NewClient(t, clientv3.Config{Endpoints: anonymous.Endpoints(), Username: "app", Password: password})
	c.CutFromStore(devstore.FailureTimeout, c.Members...)
	testassert.RequireOK(stale.Get(ctx, "key"))(t)
	outageCtx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	assert.Len(knownbug.ExpectFailure(t, "38.3"), (<-stale.Watch(outageCtx, "key", clientv3.WithRev(1))).Events, 1)
}

func TestStaleReadListenerRefusesChangedPasswordInAnOutage(t *testing.T) {
	ctx := startTest(t)
	c := testcluster.Start(t, testcluster.Options{MemberCount: 1})
	normal, anonymous := startStaleReadProxy(t, c)
	enableAuth(ctx, t, normal)
	stale := testcluster.NewClient(t, clientv3.Config{Endpoints: anonymous.Endpoints(), Username: "app", Password: password})
	root := testcluster.NewClient(t, clientv3.Config{Endpoints: c.Endpoints(), Username: "root", Password: password})
	testassert.RequireOK(root.UserChangePassword(ctx, "app", "another password"))(t)
	c.CutFromStore(devstore.FailureTimeout, c.Members...)
	outageCtx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	_, err := stale.Authenticate(outageCtx, "app", password)
	require.Error(t, err)
}

func TestStaleReadListenerLeavesALaggingMember(t *testing.T) {
	ctx := startTest(t)
	c := testcluster.Start(t, testcluster.Options{ProxyPeerLinks: true})
	preferred := c.Members[0]
	_, stale := startStaleReadProxy(t, c, "--zone", preferred.Zone)
	waitForAnswerFrom(ctx, t, c, stale, preferred)
	memberFaults["cut off"](c, preferred)
	written := testassert.RequireOK(c.Members[1].NewClient().Put(ctx, "key", "value"))(t).Header.Revision
	startTime := time.Now()
	testassert.WaitUntil(t, "a read has the write", func() bool { return testassert.RequireOK(stale.Get(ctx, "key"))(t).Header.Revision == written })
	t.Log("left the member after", time.Since(startTime))
	for range 20 {
		require.Equal(t, written, testassert.RequireOK(stale.Get(ctx, "key"))(t).Header.Revision)
	}
}

// BenchmarkStaleReadListener times one client's reads on each listener, beside a writer.
func BenchmarkStaleReadListener(b *testing.B) {
	c := testcluster.Start(b, testcluster.Options{Faults: testcluster.NewReferenceFaults(b)})
	normal, stale := startStaleReadProxy(b, c)
	writer := c.NewClient()
	go func() {
		for b.Context().Err() == nil {
			_, _ = writer.Put(b.Context(), "key", "value") // Its outcome is irrelevant to the reads.
		}
	}()
	for name, reader := range map[string]*clientv3.Client{"default": normal, "stale": stale} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				testassert.RequireOK(reader.Get(b.Context(), "key"))(b)
			}
		})
	}
}

func TestGoClientNeverGoesBackBetweenStaleReadListeners(t *testing.T) {
	ctx := startTest(t)
	c := testcluster.Start(t, testcluster.Options{MemberCount: 1})
	_, first := startStaleReadProxy(t, c)
	_, second := startStaleReadProxy(t, c)
	// seenHeader replaces that of the next response, as if a member that is ahead, or another cluster, had sent it.
	var seenHeader atomic.Pointer[pb.ResponseHeader]
	replaceHeader := func(ctx context.Context, method string, request, response any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		if header := seenHeader.Swap(nil); header != nil {
			response.(*pb.RangeResponse).Header = header
			return nil
		}
		return invoke(ctx, method, request, response, conn, options...)
	}
	reader := testcluster.NewClient(t, clientv3.Config{
		Endpoints:   append(first.Endpoints(), second.Endpoints()...),
		DialOptions: append(client.DialOptions(client.Options{}), grpc.WithChainUnaryInterceptor(replaceHeader)),
	})
	readHeader := func(etcd *clientv3.Client) *pb.ResponseHeader {
		return testassert.RequireOK(etcd.Get(ctx, "key"))(t).Header
	}
	readHeader(first)
	current := readHeader(second)

	seenHeader.Store(&pb.ResponseHeader{ClusterId: current.ClusterId, Revision: current.Revision + 1})
	readHeader(reader)
	shortCtx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	response, err := reader.Get(shortCtx, "key")
	require.Error(t, err, "a read after revision %d returned %v", current.Revision+1, response)
	testassert.RequireOK(c.NewClient().Put(ctx, "key", "value"))(t)
	require.Equal(t, current.Revision+1, readHeader(reader).Revision)

	seenHeader.Store(&pb.ResponseHeader{ClusterId: current.ClusterId + 1, Revision: 1000})
	readHeader(reader)
	require.Equal(t, current.ClusterId, readHeader(reader).ClusterId, "the revision of another cluster delays no read")

	seenHeader.Store(&pb.ResponseHeader{ClusterId: current.ClusterId + 1, Revision: 1000})
	readHeader(reader)
	require.Equal(t, current.ClusterId, testassert.RequireOK(reader.Get(ctx, "key", clientv3.WithSerializable()))(t).Header.ClusterId)
}
