package locks_test

import (
	"encoding/base64"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/crypto/bcrypt"
	"golang.org/x/sync/errgroup"

	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

const (
	loginClientCount = 600
	loginLeaseTTL    = 15 * time.Second
	loginPassword    = "secret"
)

// BenchmarkLoginsAfterRestart restarts one of two members gracefully. Each of its clients has a lease and
// a watch, and so logs in twice. Without a peer link, the new process does not get the key of the password tags.
func BenchmarkLoginsAfterRestart(b *testing.B) {
	for _, userCount := range []int{1, loginClientCount} {
		for _, isLinked := range []bool{true, false} {
			b.Run(fmt.Sprintf("users=%d/linked=%t", userCount, isLinked), func(b *testing.B) {
				for b.Loop() {
					measureLoginsAfterRestart(b, userCount, isLinked)
				}
			})
		}
	}
}

func measureLoginsAfterRestart(b *testing.B, userCount int, isLinked bool) {
	cluster := startCluster(b, testcluster.Options{MemberCount: 2, ProxyPeerLinks: !isLinked, ServeFlags: []string{"--memory-mib", "2048"}})
	restarted, other := cluster.Members[0], cluster.Members[1]
	enableAuth(b.Context(), b, cluster.NewClient(), 0)
	root := testcluster.NewClient(b, clientv3.Config{Endpoints: []string{other.Endpoint()}, Username: "root", Password: "root"})
	addUsersWithDefaultCost(b, root, userCount)

	var closedCount atomic.Int64
	var starts errgroup.Group
	starts.SetLimit(32)
	for index := range loginClientCount {
		config := clientv3.Config{Endpoints: []string{restarted.Endpoint()}, Username: formatUser(index % userCount), Password: loginPassword}
		starts.Go(func() error { return startService(b, config, fmt.Sprint("services/", index), &closedCount) })
	}
	require.NoError(b, starts.Wait())
	require.Zero(b, closedCount.Load(), "keep-alive channels that closed before the restart")

	if !isLinked {
		cluster.CutFromPeers(restarted)
	}
	restarted.Stop()
	stoppedAt := time.Now()
	restarted.Restart()
	b.ReportMetric(time.Since(stoppedAt).Seconds(), "start-s")
	time.Sleep(4 * loginLeaseTTL)
	b.ReportMetric(float64(readHashCount(b, restarted)), "hashes")
	b.ReportMetric(float64(closedCount.Load()), "given-up")
	b.ReportMetric(float64(loginClientCount-countKeys(b.Context(), b, root, "services/")), "expired")
}

func addUsersWithDefaultCost(b *testing.B, root *clientv3.Client, userCount int) {
	hash := base64.StdEncoding.EncodeToString(testassert.RequireOK(bcrypt.GenerateFromPassword([]byte(loginPassword), bcrypt.DefaultCost))(b))
	var additions errgroup.Group
	for index := range userCount {
		additions.Go(func() error {
			request := &pb.AuthUserAddRequest{Name: formatUser(index), HashedPassword: hash}
			if _, err := pb.NewAuthClient(root.ActiveConnection()).UserAdd(b.Context(), request); err != nil {
				return err
			}
			return getError(root.UserGrantRole(b.Context(), request.Name, "service"))
		})
	}
	require.NoError(b, additions.Wait())
}

// startService puts key under a lease, and watches it. closedCount rises if the client gives up the lease.
func startService(b *testing.B, config clientv3.Config, key string, closedCount *atomic.Int64) error {
	ctx, client := b.Context(), testcluster.NewClient(b, config)
	<-client.Watch(ctx, key, clientv3.WithCreatedNotify())
	lease, err := client.Grant(ctx, int64(loginLeaseTTL.Seconds()))
	if err != nil {
		return err
	}
	renewals, err := client.KeepAlive(ctx, lease.ID)
	if err != nil {
		return err
	}
	go func() {
		for range renewals {
			continue
		}
		closedCount.Add(1)
	}()
	return getError(client.Put(ctx, key, "", clientv3.WithLease(lease.ID)))
}
