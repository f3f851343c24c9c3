package scenarios_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/nilvane/tailrace/internal/dev/devstore"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

const shortTTL = 5 * time.Second

// putLeasedKey attaches the key "leased" to a new lease.
func putLeasedKey(ctx context.Context, t *testing.T, client *clientv3.Client, ttl time.Duration) clientv3.LeaseID {
	lease, err := client.Grant(ctx, int64(ttl.Seconds()))
	require.NoError(t, err)
	putKey(ctx, t, client, "leased", "v", clientv3.WithLease(lease.ID))
	return lease.ID
}

func renewFor(ctx context.Context, t *testing.T, client *clientv3.Client, id clientv3.LeaseID, duration time.Duration) {
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(shortTTL / 20) {
		_, err := client.KeepAliveOnce(ctx, id)
		require.NoError(t, err)
	}
}

// A stalled former leader revoked leases that clients were renewing elsewhere.
// Every member may expire leases, so all but the renewing one are paused.
func TestPausedMembersDoNotExpireRenewedLease(t *testing.T) {
	ctx := startTest(t)
	cluster := testcluster.Start(t, testcluster.Options{})
	client, paused := cluster.Members[2].NewClient(), cluster.Members[:2]
	id := putLeasedKey(ctx, t, client, shortTTL)
	for _, member := range paused {
		getKeys(ctx, t, member.NewClient(), "leased")
		member.Pause()
	}
	renewFor(ctx, t, client, id, 2*shortTTL)
	for _, member := range paused {
		member.Resume()
	}
	renewFor(ctx, t, client, id, 2*time.Second)
	for _, member := range cluster.Members {
		require.Len(t, getKeys(ctx, t, member.NewClient(), "leased").Kvs, 1)
	}
}

// etcd restores every TTL after an outage, so clients expect their leases to survive one.
func TestLeaseSurvivesOutage(t *testing.T) {
	for name, interrupt := range map[string]func(*testcluster.Cluster){
		"store": func(cluster *testcluster.Cluster) {
			cluster.CutFromStore(devstore.FailureReset)
			time.Sleep(shortTTL + 2*time.Second)
			cluster.HealStore()
		},
		"members": func(cluster *testcluster.Cluster) {
			cluster.Members[0].Kill()
			time.Sleep(shortTTL + 2*time.Second)
			cluster.Members[0].Restart()
		},
	} {
		t.Run(name, func(t *testing.T) {
			ctx := startTest(t)
			cluster := testcluster.Start(t, testcluster.Options{MemberCount: 1})
			id := putLeasedKey(ctx, t, cluster.NewClient(), shortTTL)
			interrupt(cluster)
			client := cluster.NewClient()
			require.Len(t, getKeys(ctx, t, client, "leased").Kvs, 1)
			renewFor(ctx, t, client, id, time.Second)
		})
	}
}

// Every election or restart reset all TTLs, so long leases might never expire.
func TestReplacingMembersDoesNotResetTTL(t *testing.T) {
	const ttl, elapsed = time.Hour, 5 * time.Second
	ctx := startTest(t)
	cluster := testcluster.Start(t, testcluster.Options{MemberCount: 2})
	id := putLeasedKey(ctx, t, cluster.NewClient(), ttl)
	time.Sleep(elapsed)
	getRemainingTTL := func(member *testcluster.Member) int64 {
		response, err := member.NewClient().TimeToLive(ctx, id)
		require.NoError(t, err)
		return response.TTL
	}
	before := getRemainingTTL(cluster.Members[1])
	require.Less(t, before, int64(ttl.Seconds())-2)
	cluster.Members[0].Wipe()
	cluster.Members[0].Restart()
	require.LessOrEqual(t, getRemainingTTL(cluster.Members[1]), before)
}

// Mass expiry, or one lease with many keys, delayed all other requests.
// This test checks the events; latency is the subject of benchmarks.
func TestMassExpiry(t *testing.T) {
	const leaseCount, keyCount = 4000, 1000
	ctx := startTest(t)
	client := testcluster.Start(t, testcluster.Options{MemberCount: 2}).NewClient()
	deletions := client.Watch(ctx, "small/", clientv3.WithPrefix(), clientv3.WithRev(1), clientv3.WithFilterPut())
	var writers errgroup.Group
	writers.SetLimit(500)
	for index := range leaseCount {
		writers.Go(func() (err error) {
			// On a loaded machine the lease may expire before the put.
			for err = rpctypes.ErrLeaseNotFound; errors.Is(err, rpctypes.ErrLeaseNotFound); {
				var lease *clientv3.LeaseGrantResponse
				if lease, err = client.Grant(ctx, int64(shortTTL.Seconds())); err == nil {
					_, err = client.Put(ctx, formatKey("small/", index), "v", clientv3.WithLease(lease.ID))
				}
			}
			return err
		})
	}
	require.NoError(t, writers.Wait())

	lease, err := client.Grant(ctx, int64(shortTTL.Seconds()))
	require.NoError(t, err)
	renewalCtx, stopRenewal := context.WithCancel(ctx)
	defer stopRenewal()
	_, err = client.KeepAlive(renewalCtx, lease.ID)
	require.NoError(t, err)
	putKeys(ctx, t, client, "large/", keyCount, "v", clientv3.WithLease(lease.ID))
	stopRenewal()
	events := receiveEvents(t, client.Watch(ctx, "large/", clientv3.WithPrefix(), clientv3.WithRev(1)), 2*keyCount)[keyCount:]
	for index, event := range events {
		require.Equal(t, mvccpb.Event_DELETE, event.Type)
		require.Equal(t, formatKey("large/", index), string(event.Kv.Key))
		require.Equal(t, events[0].Kv.ModRevision, event.Kv.ModRevision)
	}
	require.Len(t, receiveEvents(t, deletions, leaseCount), leaseCount)
	require.Zero(t, getKeys(ctx, t, client, "", clientv3.WithFromKey(), clientv3.WithCountOnly()).Count)
}
