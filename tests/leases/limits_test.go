package leases_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/nilvane/tailrace/internal/dev/devstore"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

func TestRenewedLeaseSurvivesRefusedWritesDuringAnUpgrade(t *testing.T) {
	const ttl = 5 * time.Second
	ctx := startTest(t)
	cluster := testcluster.Start(t, testcluster.Options{MemberCount: 2, UsePreviousRelease: true, ProxyPeerLinks: true})
	upgraded := cluster.Members[1]
	upgraded.Upgrade()
	cluster.CutFromPeers(upgraded)
	client := upgraded.NewClient()
	id := testassert.RequireOK(grantWithKey(ctx, client, ttl))(t)
	renewFor := func(duration time.Duration) {
		renewalCtx, cancel := context.WithTimeout(ctx, duration)
		defer cancel()
		for ; renewalCtx.Err() == nil; time.Sleep(100 * time.Millisecond) {
			_, _ = client.KeepAliveOnce(renewalCtx, id)
		}
	}
	refuseWrites(t, cluster, map[string]devstore.Failure{devstore.AllClients: devstore.FailureError})
	renewFor(2 * ttl)
	// The other member recovers first, well within the grace period.
	refuseWrites(t, cluster, map[string]devstore.Failure{upgraded.Name: devstore.FailureError})
	renewFor(2 * time.Second)
	refuseWrites(t, cluster, nil)
	renewFor(ttl)
	assert.Equal(t, 1, countKeys(ctx, t, client))
}

// clientv3 gives up one TTL after the last response.
func TestOutageJustShorterThanTheTTLEndsKeepAliveButNotTheLease(t *testing.T) {
	const ttl = 9 * time.Second
	ctx := startTest(t)
	cluster := startCluster(t, testcluster.Options{MemberCount: 1})
	held := holdLeases(ctx, t, newClients(cluster, 1), 1, ttl)
	<-held[0]
	time.Sleep(ttl/3 - 500*time.Millisecond)
	cluster.CutFromStore(devstore.FailureError)
	time.Sleep(ttl - 500*time.Millisecond)
	cluster.HealStore()
	assert.Equal(t, 1, held.countClosed())
	time.Sleep(ttl / 2)
	assert.Equal(t, 1, countKeys(ctx, t, cluster.NewClient()))
}

func TestLeaseOutlastsTheReconnectBackoffBesideThePreviousRelease(t *testing.T) {
	const ttl, downtime = 5 * time.Second, 15 * time.Second
	ctx := startTest(t)
	cluster := testcluster.Start(t, testcluster.Options{MemberCount: 2, UsePreviousRelease: true})
	upgraded := cluster.Members[1]
	upgraded.Upgrade()
	testassert.RequireOK(grantWithKey(ctx, upgraded.NewClient(), ttl))(t)
	for _, member := range cluster.Members {
		member.Kill()
	}
	time.Sleep(downtime)
	for _, member := range cluster.Members {
		member.Restart()
	}
	time.Sleep(downtime - ttl)
	assert.Equal(t, 1, countKeys(ctx, t, upgraded.NewClient()))
}

func TestOutageBeforeTheFirstRenewalEndsKeepAliveButNotTheLease(t *testing.T) {
	const ttl = 9 * time.Second
	ctx := startTest(t)
	cluster := startCluster(t, testcluster.Options{MemberCount: 1})
	client := cluster.Members[0].NewClient()
	// 5 s is the timeout of clientv3 for a first response if DialTimeout is not set.
	leases := clientv3.NewLeaseFromLeaseClient(clientv3.RetryLeaseClient(client), client, 5*time.Second)
	defer leases.Close()
	id := testassert.RequireOK(grantWithKey(ctx, client, ttl))(t)
	cluster.CutFromStore(devstore.FailureError)
	held := keepAlives{testassert.RequireOK(leases.KeepAlive(ctx, id))(t)}
	time.Sleep(7 * time.Second)
	cluster.HealStore()
	assert.Equal(t, 1, held.countClosed())
	time.Sleep(ttl / 2)
	assert.Equal(t, 1, countKeys(ctx, t, cluster.NewClient()))
}

// Only the member of the previous release has short periods, so the other would wait for 150 s.
func TestPreviousReleaseExpiresTheLeaseOfAnUpgradedMember(t *testing.T) {
	const ttl = 15 * time.Second
	ctx := startTest(t)
	cluster := testcluster.Start(t, testcluster.Options{MemberCount: 2, UsePreviousRelease: true})
	previous := cluster.Members[0]
	previous.Stop()
	previous.ServeFlags = append(previous.ServeFlags,
		"--lease-failover-period", testcluster.ShortFailoverPeriod.String(), "--lease-reconnect-period", testcluster.ShortReconnectPeriod.String())
	previous.Restart()
	upgraded, start := cluster.Members[1], time.Now()
	testassert.RequireOK(grantWithKey(ctx, upgraded.NewClient(), ttl))(t)
	upgraded.Upgrade()
	latest := time.Now().Add(ttl + maxGracePeriod + 3*time.Second)
	assert.WithinRange(t, <-watchExpiries(ctx, upgraded.NewClient()), start.Add(ttl), latest)
}
