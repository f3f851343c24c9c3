package leases_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/nilvane/tailrace/internal/dev/devstore"
	"github.com/nilvane/tailrace/internal/testing/knownbug"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

func TestRenewedLeaseSurvivesRefusedWritesDuringAnUpgrade(t *testing.T) {
	const ttl = 5 * time.Second
	ctx := startTest(t)
	expected := knownbug.ExpectFailure(t, "3.7", knownbug.Intermittent)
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
	assert.Equal(expected, 1, countKeys(ctx, t, client))
}

func TestKeepAliveSurvivesAnOutageJustShorterThanTheTTL(t *testing.T) {
	const ttl = 9 * time.Second
	ctx := startTest(t)
	expected := knownbug.ExpectFailure(t, "3.12", knownbug.Intermittent)
	cluster := startCluster(t, testcluster.Options{MemberCount: 1})
	held := holdLeases(ctx, t, newClients(cluster, 1), 1, ttl)
	<-held[0]
	time.Sleep(ttl/3 - 500*time.Millisecond)
	cluster.CutFromStore(devstore.FailureError)
	time.Sleep(ttl - 500*time.Millisecond)
	cluster.HealStore()
	assert.Zero(expected, held.countClosed())
}

func TestLeaseOutlastsTheReconnectBackoffBesideThePreviousRelease(t *testing.T) {
	const ttl, downtime = 5 * time.Second, 15 * time.Second
	ctx := startTest(t)
	expected := knownbug.ExpectFailure(t, "3.19", knownbug.Intermittent)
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
	assert.Equal(expected, 1, countKeys(ctx, t, upgraded.NewClient()))
}

func TestKeepAliveSurvivesAnOutageBeforeTheFirstRenewal(t *testing.T) {
	ctx := startTest(t)
	expected := knownbug.ExpectFailure(t, "3.12", knownbug.Intermittent)
	cluster := startCluster(t, testcluster.Options{MemberCount: 1})
	client := cluster.Members[0].NewClient()
	// 5 s is the timeout of clientv3 for a first response if DialTimeout is not set.
	leases := clientv3.NewLeaseFromLeaseClient(clientv3.RetryLeaseClient(client), client, 5*time.Second)
	defer leases.Close()
	id := testassert.RequireOK(grantWithKey(ctx, client, time.Minute))(t)
	cluster.CutFromStore(devstore.FailureError)
	held := keepAlives{testassert.RequireOK(leases.KeepAlive(ctx, id))(t)}
	time.Sleep(7 * time.Second)
	cluster.HealStore()
	assert.Zero(expected, held.countClosed())
}

// gRPC has one backoff per endpoint. By default it reconnects about 26 s and 43 s after a disconnection.
func TestLeaseOutlastsTheReconnectBackoffToARestartedMember(t *testing.T) {
	const leaseCount, ttl, downtime = 10, 5 * time.Second, 28 * time.Second
	ctx := startTest(t)
	expected := knownbug.ExpectFailure(t, "3.20", knownbug.Intermittent)
	cluster := startCluster(t, testcluster.Options{MemberCount: 2})
	restarted, other := cluster.Members[0], cluster.Members[1]
	for range leaseCount {
		client := testassert.RequireOK(clientv3.New(clientv3.Config{Endpoints: cluster.Endpoints(), Logger: zap.NewNop()}))(t)
		defer client.Close()
		id := testassert.RequireOK(client.Grant(ctx, int64(ttl.Seconds())))(t).ID
		go func() {
			for ; client.Ctx().Err() == nil; time.Sleep(ttl / 10) {
				_, _ = client.KeepAliveOnce(client.Ctx(), id)
			}
		}()
	}
	restarted.Stop()
	time.Sleep(downtime)
	restarted.Restart()
	other.Stop()
	time.Sleep(3 * ttl)
	assert.Len(expected, testassert.RequireOK(restarted.NewClient().Leases(ctx))(t).Leases, leaseCount)
}
