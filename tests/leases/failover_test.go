package leases_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/nilvane/tailrace/internal/dev/devstore"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

// failoverPeriod is the documented default.
const failoverPeriod = 20 * time.Second

// startEstablishedCluster shortens the reconnect period, which would otherwise hide a missing failover period.
func startEstablishedCluster(t *testing.T) *testcluster.Cluster {
	options := testcluster.Options{ProxyPeerLinks: true}
	if !*usesPreviousRelease {
		options.ServeFlags = []string{"--lease-reconnect-period", "1ms"}
	}
	return startCluster(t, options)
}

// renewPersistently grants a lease with a key, and calls KeepAlive again whenever its channel closes, until the test ends.
func renewPersistently(ctx context.Context, t *testing.T, client *clientv3.Client, ttl time.Duration) {
	id := testassert.RequireOK(grantWithKey(ctx, client, ttl))(t)
	var renewer sync.WaitGroup
	t.Cleanup(renewer.Wait)
	renewer.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
			if responses, err := client.KeepAlive(ctx, id); err == nil {
				for range responses {
				}
			}
		}
	})
}

func TestOnlyTheLeasesOfAKilledMemberGetTheFailoverPeriod(t *testing.T) {
	const ttl = 5 * time.Second
	ctx := startTest(t)
	cluster := startEstablishedCluster(t)
	survivor := cluster.Members[0].NewClient()
	expiries, start := watchExpiries(ctx, survivor), time.Now()
	testassert.RequireOK(grantWithKey(ctx, survivor, ttl))(t)
	testassert.RequireOK(grantWithKey(ctx, cluster.Members[1].NewClient(), ttl))(t)
	// A stall of the test's machine adds a grace period of up to one TTL.
	earliest, latest := start.Add(ttl), time.Now().Add(2*ttl+3*time.Second)
	cluster.Members[1].Kill()
	assert.WithinRange(t, <-expiries, earliest, latest)
	assert.WithinRange(t, <-expiries, earliest.Add(failoverPeriod), latest.Add(failoverPeriod))
}

// The clients have no other endpoint, and the other members get no report of the fault.
func TestShortLeasesOutlastASuddenFaultOfTheirMember(t *testing.T) {
	t.Parallel()
	const clientCount, ttl, duration = 6, 3 * time.Second, 12 * time.Second
	for name, injectFault := range map[string]func(*testing.T, *testcluster.Cluster, *testcluster.Member) (heal func()){
		"pause": func(_ *testing.T, _ *testcluster.Cluster, m *testcluster.Member) func() {
			m.Pause()
			return m.Resume
		},
		"no store": func(_ *testing.T, c *testcluster.Cluster, m *testcluster.Member) func() {
			c.CutFromStore(devstore.FailureTimeout, m)
			return c.HealStore
		},
		"refused writes": func(t *testing.T, c *testcluster.Cluster, m *testcluster.Member) func() {
			refuseWrites(t, c, map[string]devstore.Failure{m.Name: devstore.FailureError})
			return func() { refuseWrites(t, c, nil) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			ctx := startTest(t)
			cluster := startEstablishedCluster(t)
			member := cluster.Members[0]
			cluster.CutFromPeers(member)
			for range clientCount {
				renewPersistently(ctx, t, member.NewClient(), ttl)
			}
			heal := injectFault(t, cluster, member)
			time.Sleep(duration)
			heal()
			time.Sleep(failoverPeriod)
			assert.Equal(t, clientCount, countKeys(ctx, t, cluster.Members[1].NewClient()))
		})
	}
}

// The other members see no outage and no change of their group, so the logins suspend no timer.
func TestShortLeasesOutlastTheLoginsAfterAFaultOfAMemberWithoutPeerLinks(t *testing.T) {
	const clientCount, ttl = 12, 3 * time.Second
	ctx := startTest(t)
	cluster := startEstablishedCluster(t)
	admin, member := cluster.NewClient(), cluster.Members[0]
	users := []string{"root"}
	for len(users) < clientCount {
		users = append(users, fmt.Sprint("user-", len(users)))
	}
	for _, user := range users {
		testassert.RequireOK(admin.UserAdd(ctx, user, user))(t)
		testassert.RequireOK(admin.UserGrantRole(ctx, user, "root"))(t)
	}
	testassert.RequireOK(admin.AuthEnable(ctx))(t)
	cluster.CutFromPeers(member)
	var clients []*clientv3.Client
	for _, user := range users {
		client := testcluster.NewClient(t, clientv3.Config{Endpoints: []string{member.Endpoint()}, Username: user, Password: user})
		renewPersistently(ctx, t, client, ttl)
		clients = append(clients, client)
	}
	time.Sleep(ttl)
	for _, client := range clients {
		client.SetEndpoints(cluster.Endpoints()...)
	}
	cluster.CutFromStore(devstore.FailureTimeout, member)
	time.Sleep(3*ttl + failoverPeriod)
	reader := testcluster.NewClient(t, clientv3.Config{Endpoints: cluster.Endpoints()[1:], Username: "root", Password: "root"})
	assert.Equal(t, clientCount, countKeys(ctx, t, reader))
}

// gRPC has one backoff per endpoint. By default it reconnects about 26 s, 43 s and 70 s after a disconnection.
func TestLeaseOutlastsTheReconnectBackoffToARestartedMember(t *testing.T) {
	const leaseCount, ttl, downtime = 10, 5 * time.Second, 28 * time.Second
	ctx := startTest(t)
	// The default failover period alone would outlast this backoff.
	cluster := startCluster(t, testcluster.Options{MemberCount: 2, ServeFlags: []string{"--lease-failover-period", "1s"}})
	restarted, other := cluster.Members[0], cluster.Members[1]
	for range leaseCount {
		client := testassert.RequireOK(clientv3.New(clientv3.Config{Endpoints: cluster.Endpoints(), Logger: zap.NewNop()}))(t)
		defer client.Close()
		renewPersistently(ctx, t, client, ttl)
	}
	restarted.Stop()
	time.Sleep(downtime)
	restarted.Restart()
	other.Stop()
	time.Sleep(5 * ttl)
	assert.Equal(t, leaseCount, countKeys(ctx, t, restarted.NewClient()))
}

func TestAbandonedLeaseExpiresOneReconnectPeriodAfterARestart(t *testing.T) {
	const ttl = 5 * time.Second
	ctx := startTest(t)
	member := startCluster(t, testcluster.Options{MemberCount: 1, HasShortLeasePeriods: true}).Members[0]
	testassert.RequireOK(grantWithKey(ctx, member.NewClient(), ttl))(t)
	member.Kill()
	earliest := time.Now().Add(testcluster.ShortReconnectPeriod)
	member.Restart()
	latest := time.Now().Add(testcluster.ShortReconnectPeriod + ttl + 3*time.Second)
	assert.WithinRange(t, <-watchExpiries(ctx, member.NewClient()), earliest, latest)
}
