package api

import (
	"context"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/internal/testing/testassert"
)

// openKeepAlive returns a stream that the server has answered once.
func openKeepAlive(ctx context.Context, t *testing.T, conn *grpc.ClientConn) pb.Lease_LeaseKeepAliveClient {
	stream := testassert.RequireOK(pb.NewLeaseClient(conn).LeaseKeepAlive(ctx))(t)
	require.NoError(t, stream.Send(&pb.LeaseKeepAliveRequest{ID: 1}))
	require.NoError(t, getError(stream.Recv()))
	return stream
}

func (f *fixture) getStatusCode(path string) int {
	statusCode, _ := f.callHTTP(http.MethodGet, path, "")
	return statusCode
}

func startPut(t *testing.T, conn *grpc.ClientConn) <-chan error {
	return runAsync(func() error { return getError(pb.NewKVClient(conn).Put(t.Context(), &pb.PutRequest{Key: testKey})) })
}

func TestStopDrainsAndListenerOutlivesServer(t *testing.T) {
	f := startFixture(t)
	conn := f.dial()
	stream := openKeepAlive(t.Context(), t, conn)
	openGate := f.backend.closeGate(t)
	putErr := startPut(t, conn)
	httpStatus := make(chan int, 1)
	go func() {
		statusCode, _ := f.callHTTP(http.MethodPost, "/v3/kv/put", `{"key":"YQ=="}`)
		httpStatus <- statusCode
	}()
	f.backend.waitUntilBlocked(t, 2)

	stopped := runAsync(func() error { f.server.Stop(t.Context()); return nil })
	require.ErrorIs(t, getError(stream.Recv()), rpctypes.ErrGRPCStopped)
	require.Equal(t, http.StatusServiceUnavailable, f.getStatusCode("/readyz"))
	require.Empty(t, stopped)
	openGate()
	require.NoError(t, <-putErr)
	require.Equal(t, http.StatusOK, <-httpStatus)
	require.NoError(t, <-stopped)

	require.Equal(t, http.StatusOK, f.getStatusCode("/livez"))
	require.Equal(t, http.StatusServiceUnavailable, f.getStatusCode("/health"))
	require.Equal(t, http.StatusServiceUnavailable, f.getStatusCode("/v3/kv/range"))
	require.Equal(t, codes.Unavailable, status.Code(<-startPut(t, f.dial())))

	require.NoError(t, f.startServer())
	require.Equal(t, http.StatusOK, f.getStatusCode("/readyz"))
	require.NoError(t, <-startPut(t, f.dial()))
	_, metrics := f.callHTTP(http.MethodGet, "/metrics", "")
	require.Contains(t, metrics, `grpc_server_handled_total{grpc_code="OK",grpc_method="Put",grpc_service="etcdserverpb.KV",grpc_type="unary"} 3`)
}

func TestStopWithEndedContextClosesConnections(t *testing.T) {
	f := startFixture(t)
	conn := f.dial()
	openGate := f.backend.closeGate(t)
	putErr := startPut(t, conn)
	f.backend.waitUntilBlocked(t, 1)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	stopped := runAsync(func() error { f.server.Stop(ctx); return nil })
	require.Equal(t, codes.Unavailable, status.Code(<-putErr))
	require.Empty(t, stopped, "a handler is still running")
	openGate()
	require.NoError(t, <-stopped)
}

func TestUnreachableStoreIsReportedAsNoLeader(t *testing.T) {
	f, ctx := startFixture(t), t.Context()
	conn, leaderCtx := f.dial(), clientv3.WithRequireLeader(ctx)
	maintenance := pb.NewMaintenanceClient(conn)
	health := testassert.RequireOK(grpc_health_v1.NewHealthClient(conn).Watch(ctx, &grpc_health_v1.HealthCheckRequest{}))(t)
	require.Equal(t, grpc_health_v1.HealthCheckResponse_SERVING, testassert.RequireOK(health.Recv())(t).Status)
	require.EqualValues(t, testMemberID-1, testassert.RequireOK(maintenance.Status(ctx, &pb.StatusRequest{}))(t).Leader)
	ordinary, demanding := openKeepAlive(ctx, t, conn), openKeepAlive(leaderCtx, t, conn)

	f.backend.isUnreachable.Store(true)
	require.ErrorIs(t, getError(demanding.Recv()), rpctypes.ErrGRPCNoLeader)
	require.ErrorIs(t, getError(pb.NewKVClient(conn).Range(leaderCtx, &pb.RangeRequest{Key: testKey, Serializable: true})), rpctypes.ErrGRPCNoLeader)
	require.Equal(t, grpc_health_v1.HealthCheckResponse_NOT_SERVING, testassert.RequireOK(health.Recv())(t).Status)
	isolated := testassert.RequireOK(maintenance.Status(ctx, &pb.StatusRequest{}))(t)
	require.Zero(t, isolated.Leader)
	require.Equal(t, []string{"etcdserver: no leader"}, isolated.Errors)
	for path, expected := range map[string]int{"/readyz": 503, "/readyz?exclude=linearizable_read": 200, "/health": 503, "/health?serializable=true": 200} {
		require.Equal(t, expected, f.getStatusCode(path), path)
	}

	f.backend.isUnreachable.Store(false)
	require.Equal(t, grpc_health_v1.HealthCheckResponse_SERVING, testassert.RequireOK(health.Recv())(t).Status)
	require.NoError(t, ordinary.Send(&pb.LeaseKeepAliveRequest{ID: 1}))
	require.NoError(t, getError(ordinary.Recv()))
	openKeepAlive(leaderCtx, t, conn)
}

func TestOverloadRefusesCallsButNotRenewals(t *testing.T) {
	f := startFixture(t, func(config *Config) { config.MaxInflightRequests = 1 })
	conn := f.dial()
	openGate := f.backend.closeGate(t)
	admitted := startPut(t, conn)
	f.backend.waitUntilBlocked(t, 1)
	require.ErrorIs(t, <-startPut(t, conn), rpctypes.ErrGRPCRequestTooManyRequests)

	stream := testassert.RequireOK(pb.NewLeaseClient(conn).LeaseKeepAlive(t.Context()))(t)
	require.NoError(t, stream.Send(&pb.LeaseKeepAliveRequest{ID: 1}))
	f.backend.waitUntilBlocked(t, 2)
	openGate()
	require.NoError(t, getError(stream.Recv()))
	require.NoError(t, <-admitted)
	require.NoError(t, <-startPut(t, conn))
}

func TestMaintenanceAndCluster(t *testing.T) {
	f, ctx := startFixture(t), t.Context()
	client := f.newClient("", "")
	require.Len(t, testassert.RequireOK(client.MemberList(ctx))(t).Members, 2)
	require.ErrorContains(t, getError(client.MemberRemove(ctx, 1)), "no membership to change")
	require.Equal(t, "3.7.4", testassert.RequireOK(client.Status(ctx, f.url))(t).Version)
	require.NoError(t, getError(client.Defragment(ctx, f.url)))
	require.NoError(t, getError(client.MoveLeader(ctx, testMemberID)))

	f.backend.commitElsewhere(newPutCommand("key", "one"), newPutCommand("key", "two"))
	latest := testassert.RequireOK(client.HashKV(ctx, f.url, 0))(t)
	require.EqualValues(t, 3, latest.HashRevision)
	require.NotEqual(t, latest.Hash, testassert.RequireOK(client.HashKV(ctx, f.url, 2))(t).Hash)
	require.ErrorIs(t, getError(client.HashKV(ctx, f.url, 4)), rpctypes.ErrFutureRev)

	activate := &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, Alarm: pb.AlarmType_NOSPACE, MemberID: testMemberID}
	require.NoError(t, getError(pb.NewMaintenanceClient(f.dial()).Alarm(ctx, activate)))
	require.ErrorIs(t, getError(client.Put(ctx, "key", "three")), rpctypes.ErrNoSpace)
	_, health := f.callHTTP(http.MethodGet, "/health", "")
	require.JSONEq(t, `{"health":"false","reason":"ALARM NOSPACE"}`, health)
	require.Len(t, testassert.RequireOK(client.AlarmDisarm(ctx, &clientv3.AlarmMember{}))(t).Alarms, 1)
	require.Equal(t, http.StatusOK, f.getStatusCode("/health"))
}

func TestInvalidConfigIsRefused(t *testing.T) {
	occupied := startFixture(t).url
	listenOn := func(url string) func(*Config) { return func(c *Config) { c.ListenURLs = []string{url} } }
	for expected, configure := range map[string]func(*Config){
		"is not of the form":            listenOn("127.0.0.1:2379"),
		"needs --cert-file":             listenOn(strings.Replace(occupied, "http", "https", 1)),
		"or set --allow-insecure":       listenOn("http://0.0.0.0:0"),
		"choose another port":           listenOn(occupied),
		"must be set together":          func(c *Config) { c.CertFile = "certificate.pem" },
		"has no https URL":              func(c *Config) { c.CertFile, c.KeyFile = "certificate.pem", "key.pem" },
		"needs --trusted-ca-file":       func(c *Config) { c.ClientCertAuth = true },
		"--advertise-client-urls":       func(c *Config) { c.AdvertiseURLs = []string{"http://host"} },
		"--tls-min-version must be TLS": func(c *Config) { c.TLSMinVersion = "1.0" },
	} {
		require.ErrorContains(t, getError(openListener(t, configure)), expected)
	}
}

func TestExposureRules(t *testing.T) {
	for _, test := range []struct {
		config           Config
		needsAuthEnabled bool
	}{
		{Config{ListenURLs: []string{"http://0.0.0.0:1"}, AllowInsecure: true}, false},
		{Config{ListenURLs: []string{"https://0.0.0.0:1"}, CertFile: "c", TrustedCAFile: "ca"}, false},
		{Config{ListenURLs: []string{"https://0.0.0.0:1", "http://127.0.0.1:2"}, CertFile: "c"}, true},
		{Config{ListenURLs: []string{"https://[::1]:1"}, CertFile: "c"}, false},
	} {
		endpoints := testassert.RequireOK(test.config.resolveEndpoints("", test.config.ListenURLs))(t)
		require.Equal(t, test.needsAuthEnabled, testassert.RequireOK(test.config.checkExposure(endpoints))(t), test.config.ListenURLs)
	}
}
