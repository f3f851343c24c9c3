package proxy_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

func TestCompressedRequestIsServed(t *testing.T) {
	ctx := startTest(t)
	c := testcluster.Start(t, testcluster.Options{MemberCount: 1})
	kv := pb.NewKVClient(c.StartProxy(c.Endpoints()).NewClient().ActiveConnection())
	testassert.RequireOK(kv.Range(ctx, &pb.RangeRequest{Key: []byte("key")}, grpc.UseCompressor(gzip.Name)))(t)
}

func TestProxyIsReadyWithoutMemberOfItsZone(t *testing.T) {
	ctx := startTest(t)
	c := testcluster.Start(t, testcluster.Options{ProxyPeerLinks: true})
	proxy := c.StartProxy(c.Endpoints(), "--zone", c.Members[0].Zone)
	isReady := func(endpoint string) bool {
		response, err := http.DefaultClient.Do(testassert.RequireOK(http.NewRequestWithContext(ctx, http.MethodGet, endpoint+"/readyz", nil))(t))
		require.NoError(t, err)
		defer response.Body.Close()
		return response.StatusCode == http.StatusOK
	}
	memberFaults["cut off"](c, c.Members[0])
	health := grpc_health_v1.NewHealthClient(c.Members[0].NewClient().ActiveConnection())
	testassert.WaitUntil(t, "the member is not ready", func() bool {
		return testassert.RequireOK(health.Check(ctx, new(grpc_health_v1.HealthCheckRequest)))(t).Status != grpc_health_v1.HealthCheckResponse_SERVING
	})
	for range 5 {
		require.True(t, isReady(proxy.Endpoint()))
	}
}
