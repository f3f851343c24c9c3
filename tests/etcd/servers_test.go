// Package etcd_test compares Tailrace with the etcd release in go.mod, and runs etcd's clients
// against it. It is a separate module so that etcd's server is no dependency of the product.
package etcd_test

import (
	"math"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
	"github.com/nilvane/tailrace/internal/testing/teststore"
)

const (
	memberCount = 3
	// requestTimeout only turns a hang into a failure.
	requestTimeout = time.Minute
)

// startTailrace lowers DeferredDeletionKeys, so that small ranges reach both ways of deleting.
func startTailrace(t *testing.T) *testcluster.Cluster {
	settings := command.DefaultSettings()
	settings.DeferredDeletionKeys = 3
	return testcluster.Start(t, testcluster.Options{MemberCount: memberCount, Settings: settings})
}

// startEtcd starts one etcd member in this process and returns its endpoint.
func startEtcd(t testing.TB) string { return startConfiguredEtcd(t, func(*embed.Config) {}) }

// startEtcdWithGateway fixes the port, because etcd's gateway dials the configured one.
func startEtcdWithGateway(t *testing.T) string {
	return startConfiguredEtcd(t, func(config *embed.Config) {
		config.ListenClientUrls, config.EnableGRPCGateway = []url.URL{{Scheme: "http", Host: teststore.ReserveAddress(t)}}, true
	})
}

func startConfiguredEtcd(t testing.TB, configure func(*embed.Config)) string {
	ephemeral := []url.URL{{Scheme: "http", Host: "127.0.0.1:0"}}
	config := embed.NewConfig()
	config.Dir = t.TempDir()
	config.ListenClientUrls, config.AdvertiseClientUrls = ephemeral, ephemeral
	config.ListenPeerUrls, config.AdvertisePeerUrls = ephemeral, ephemeral
	config.InitialCluster = config.InitialClusterFromName(config.Name)
	config.EnableGRPCGateway = false
	config.UnsafeNoFsync = true
	config.QuotaBackendBytes = 8 << 30
	config.ZapLoggerBuilder = embed.NewZapLoggerBuilder(zap.NewNop())
	configure(config)
	server, err := embed.StartEtcd(config)
	require.NoError(t, err)
	t.Cleanup(server.Close)
	select {
	case <-server.Server.ReadyNotify():
	case <-time.After(requestTimeout):
		require.FailNow(t, "timed out waiting for etcd to start")
	}
	return "http://" + server.Clients[0].Addr().String()
}

// dial connects without clientv3, which would retry requests and rewrite errors.
func dial(t *testing.T, endpoint string) *grpc.ClientConn {
	connection, err := grpc.NewClient(strings.TrimPrefix(endpoint, "http://"),
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, connection.Close()) })
	return connection
}
