package leases_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/dev/devstore"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/replica"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

func refuseWrites(t *testing.T, cluster *testcluster.Cluster, outages map[string]devstore.Failure) {
	cluster.Store.UpdateFaults(t, func(faults *devstore.Faults) { faults.WriteOutages = outages })
}

// watchExpiries returns a channel that gets the time of each deletion of a leased key.
func watchExpiries(ctx context.Context, client *clientv3.Client) <-chan time.Time {
	times := make(chan time.Time, 1)
	responses := client.Watch(ctx, keyPrefix, clientv3.WithPrefix(), clientv3.WithRev(1), clientv3.WithFilterPut())
	go func() {
		defer close(times)
		for response := range responses {
			for range response.Events {
				select {
				case times <- time.Now():
				case <-ctx.Done():
				}
			}
		}
	}()
	return times
}

// listCommands returns the commands of each batch in the log once.
func listCommands(ctx context.Context, t *testing.T, cluster *testcluster.Cluster) (commands []command.Command) {
	cluster.Store.UpdateFaults(t, func(faults *devstore.Faults) { *faults = devstore.Faults{} })
	clusterID := testassert.RequireOK(cluster.NewClient().Get(ctx, "key"))(t).Header.ClusterId
	store, isListed := cluster.Store.Open(t, devcluster.StoreURL), map[[2]uint64]bool{}
	for position := uint64(1); ; position++ {
		object, err := store.Get(ctx, logformat.FormatKey(position))
		if errors.Is(err, objectstore.ErrNotFound) {
			return commands
		}
		require.NoError(t, err)
		entry := testassert.RequireOK(logformat.DecodeEntry(object, clusterID, position))(t)
		for _, batch := range testassert.RequireOK(replica.DecodeEntry(entry))(t).Batches {
			if id := [2]uint64{batch.Incarnation, batch.Sequence}; !isListed[id] {
				isListed[id], commands = true, append(commands, batch.Commands...)
			}
		}
	}
}

// clientv3 repeats an unanswered renewal every 500 ms, and each repeat became a command.
func TestRepeatedRenewalsCostOneCommand(t *testing.T) {
	const leaseCount, ttl = 300, time.Hour
	ctx := startTest(t)
	cluster := startCluster(t, testcluster.Options{MemberCount: 1})
	client, ids := cluster.NewClient(), make([]clientv3.LeaseID, leaseCount)
	runConcurrently(t, leaseCount, leaseCount, func(index int) (err error) {
		ids[index], err = grantWithKey(ctx, client, ttl)
		return err
	})
	// The stall is too short for the member to end the stream, and long enough for three repeats.
	refuseWrites(t, cluster, map[string]devstore.Failure{devstore.AllClients: devstore.FailureError})
	var held keepAlives
	for _, id := range ids {
		held = append(held, testassert.RequireOK(client.KeepAlive(ctx, id))(t))
	}
	time.Sleep(2100 * time.Millisecond)
	refuseWrites(t, cluster, nil)
	held.waitForResponses(t)
	time.Sleep(time.Second)
	renewalCounts := map[int64]int{}
	for _, logged := range listCommands(ctx, t, cluster) {
		if logged.LeaseRenew != nil {
			renewalCounts[logged.LeaseRenew.ID]++
		}
	}
	require.Len(t, renewalCounts, leaseCount)
	for id, count := range renewalCounts {
		// The first command, one for its repeats, and one for a repeat that crosses the responses or opens a new stream.
		require.LessOrEqual(t, count, 3, "lease %x", id)
	}
}

func TestKeepAlivesSurviveOutage(t *testing.T) {
	const leaseCount, ttl = 6000, 30 * time.Second
	ctx := startSerialTest(t)
	cluster := startCluster(t, testcluster.Options{MemberCount: 2})
	clients := newClients(cluster, 4)
	held := holdLeases(ctx, t, clients, leaseCount, ttl)
	held.waitForResponses(t) // clientv3 waits only 5 s for the first one, whatever the TTL.
	time.Sleep(time.Second)
	cluster.CutFromStore(devstore.FailureTimeout)
	time.Sleep(ttl / 3)
	cluster.HealStore()
	time.Sleep(ttl*2/3 + 2*time.Second)
	assert.Zero(t, held.countClosed())
	assert.Equal(t, leaseCount, countKeys(ctx, t, clients[0]))
}

func TestTimeToLiveIsALowerBound(t *testing.T) {
	t.Parallel()
	const ttl = 10 * time.Second
	for name, test := range map[string]struct{ before, after func(*testcluster.Member) }{
		"restart": {func(*testcluster.Member) {}, func(m *testcluster.Member) { m.Stop(); m.Restart() }},
		"wipe":    {func(*testcluster.Member) {}, func(m *testcluster.Member) { m.Wipe(); m.Restart() }},
		"pause":   {(*testcluster.Member).Pause, (*testcluster.Member).Resume},
	} {
		t.Run(name, func(t *testing.T) {
			ctx := startTest(t)
			cluster := startCluster(t, testcluster.Options{})
			client := cluster.Members[0].NewClient()
			expiries := watchExpiries(ctx, client)
			test.before(cluster.Members[2])
			grantStart := time.Now()
			id := testassert.RequireOK(grantWithKey(ctx, client, ttl))(t)
			grantEnd := time.Now()
			time.Sleep(4 * time.Second)
			testassert.RequireOK(client.Put(ctx, "later", ""))(t)
			test.after(cluster.Members[2])
			var promisedEnd time.Time
			for index, member := range cluster.Members {
				reader, start := member.NewClient(), time.Now()
				remaining := time.Duration(testassert.RequireOK(reader.TimeToLive(ctx, id))(t).TTL) * time.Second
				t.Logf("member %d reports %v after %v", index, remaining, start.Sub(grantEnd))
				if remaining > 0 && start.Add(remaining).After(promisedEnd) {
					promisedEnd = start.Add(remaining)
				}
				tolerance := 2 * time.Second
				if index == 2 {
					tolerance += 2 * time.Second // This member has only the store's time, in whole seconds.
				}
				assert.GreaterOrEqual(t, remaining, ttl-time.Since(grantStart)-tolerance, "member %d", index)
			}
			assert.WithinRange(t, promisedEnd, time.Time{}, grantEnd.Add(ttl+500*time.Millisecond))
			assert.True(t, (<-expiries).After(promisedEnd))
		})
	}
}

func TestShortStallsDelayExpiryByOneGracePeriodAtMost(t *testing.T) {
	const ttl, stall, heldCount = 10 * time.Second, 1300 * time.Millisecond, 10
	ctx := startTest(t)
	cluster := startCluster(t, testcluster.Options{})
	client := cluster.NewClient()
	expiries := watchExpiries(ctx, client)
	held := holdLeases(ctx, t, newClients(cluster, 3), heldCount, ttl)
	testassert.RequireOK(grantWithKey(ctx, client, ttl))(t)
	for servedTime := time.Duration(0); len(expiries) == 0; {
		require.Less(t, servedTime, ttl+maxGracePeriod)
		cluster.CutFromStore(devstore.FailureError)
		time.Sleep(stall)
		cluster.HealStore()
		time.Sleep(2 * time.Second)
		servedTime += 2 * time.Second
	}
	assert.Zero(t, held.countClosed())
	assert.Equal(t, heldCount, countKeys(ctx, t, client))
}

// KeepAlive gives up after one TTL without a response, so these clients repeat KeepAliveOnce.
func TestRenewedLeasesSurviveRefusedWrites(t *testing.T) {
	t.Parallel()
	const leaseCount, ttl = 18, 5 * time.Second
	for name, test := range map[string]struct {
		failure  devstore.Failure
		duration time.Duration
		isCut    bool
	}{
		"errors":                 {devstore.FailureError, 26 * time.Second, false},
		"errors without peers":   {devstore.FailureError, 19 * time.Second, true},
		"timeouts without peers": {devstore.FailureTimeout, 12 * time.Second, true},
	} {
		t.Run(name, func(t *testing.T) {
			ctx := startTest(t)
			cluster := startCluster(t, testcluster.Options{ProxyPeerLinks: true})
			if test.isCut {
				cluster.CutFromPeers(cluster.Members[2])
			}
			renewalCtx, stopRenewals := context.WithCancel(ctx)
			var renewers sync.WaitGroup
			defer renewers.Wait()
			defer stopRenewals()
			var lostCount atomic.Int64
			for index := range leaseCount {
				// The last member has no client, so only its timers can find that writes fail.
				client := cluster.Members[index%2].NewClient()
				id := testassert.RequireOK(grantWithKey(ctx, client, ttl))(t)
				renewers.Go(func() {
					for ; renewalCtx.Err() == nil; time.Sleep(ttl / 3) {
						callCtx, cancel := context.WithTimeout(renewalCtx, time.Second)
						_, err := client.KeepAliveOnce(callCtx, id)
						cancel()
						if errors.Is(err, rpctypes.ErrLeaseNotFound) {
							lostCount.Add(1)
						}
					}
				})
			}
			refuseWrites(t, cluster, map[string]devstore.Failure{devstore.AllClients: test.failure})
			time.Sleep(test.duration)
			refuseWrites(t, cluster, nil)
			time.Sleep(2 * ttl)
			assert.Zero(t, lostCount.Load())
			assert.Equal(t, leaseCount, countKeys(ctx, t, cluster.NewClient()))
		})
	}
}

// The other members can write, so they count the TTL. The clients must move to them in time.
func TestKeepAlivesLeaveAMemberThatCannotWrite(t *testing.T) {
	const clientCount, ttl = 12, 5 * time.Second
	ctx := startSerialTest(t)
	cluster := startCluster(t, testcluster.Options{ProxyPeerLinks: true})
	isolated := cluster.Members[0]
	cluster.CutFromPeers(isolated)
	held := holdLeases(ctx, t, newClients(cluster, clientCount), clientCount, ttl)
	time.Sleep(time.Second)
	refuseWrites(t, cluster, map[string]devstore.Failure{isolated.Name: devstore.FailureError})
	time.Sleep(3 * ttl)
	assert.Zero(t, held.countClosed())
	assert.Equal(t, clientCount, countKeys(ctx, t, cluster.Members[1].NewClient()))
}

// A backlog of many commands is expired completely, and spares the leases that are renewed meanwhile.
func TestMassExpirySparesRenewedLeases(t *testing.T) {
	const abandonedCount, heldCount = 20_000, 100
	ctx := startSerialTest(t)
	cluster := startCluster(t, testcluster.Options{})
	clients := newClients(cluster, 3)
	held := holdLeases(ctx, t, clients, heldCount, 10*time.Second)
	deadline := time.Now().Add(10 * time.Second)
	runConcurrently(t, abandonedCount, 2000, func(index int) error {
		_, err := retryWhileRefused(func() (*clientv3.LeaseGrantResponse, error) {
			return clients[index%len(clients)].Grant(ctx, int64(time.Until(deadline)/time.Second))
		})
		return err
	})
	for len(testassert.RequireOK(clients[0].Leases(ctx))(t).Leases) > heldCount {
		time.Sleep(500 * time.Millisecond)
	}
	assert.Zero(t, held.countClosed())
	assert.Equal(t, heldCount, countKeys(ctx, t, clients[0]))
}

// The upgraded member's probes must be no-ops for the previous release, whose lease records have no date.
func TestLeasesDuringAnUpgrade(t *testing.T) {
	const ttl = time.Hour
	ctx := startTest(t)
	cluster := testcluster.Start(t, testcluster.Options{MemberCount: 2, UsePreviousRelease: true})
	previous, start := cluster.Members[0].NewClient(), time.Now()
	id := testassert.RequireOK(grantWithKey(ctx, previous, ttl))(t)
	testassert.RequireOK(previous.Put(ctx, "later", ""))(t)
	time.Sleep(2 * time.Second)
	cluster.Members[1].Upgrade()
	upgraded := cluster.Members[1].NewClient()
	remaining := time.Duration(testassert.RequireOK(upgraded.TimeToLive(ctx, id))(t).TTL) * time.Second
	assert.Less(t, remaining, ttl-time.Since(start))
	assert.Greater(t, remaining, ttl*9/10)

	expiries := watchExpiries(ctx, previous)
	testassert.RequireOK(grantWithKey(ctx, upgraded, 4*time.Second))(t)
	<-expiries
	assert.Equal(t, 1, countKeys(ctx, t, previous))
	assert.Equal(t, 1, countKeys(ctx, t, upgraded))
}

// No member saw the renewal, so each has only the date in the lease record, or the lease clock.
func TestTimeToLiveAfterAllMembersAreReplaced(t *testing.T) {
	t.Parallel()
	const ttl = 20 * time.Second
	for name, stopMember := range map[string]func(*testcluster.Member){"kill": (*testcluster.Member).Kill, "wipe": (*testcluster.Member).Wipe} {
		t.Run(name, func(t *testing.T) {
			ctx := startTest(t)
			cluster := startCluster(t, testcluster.Options{MemberCount: 2})
			client := cluster.NewClient()
			id := testassert.RequireOK(grantWithKey(ctx, client, ttl))(t)
			time.Sleep(2 * time.Second)
			testassert.RequireOK(client.KeepAliveOnce(ctx, id))(t)
			renewalEnd := time.Now()
			time.Sleep(5 * time.Second)
			for _, member := range cluster.Members {
				stopMember(member)
			}
			for _, member := range cluster.Members {
				member.Start()
			}
			cluster.WaitReady()
			expiries := watchExpiries(ctx, client)
			var promisedEnd time.Time
			for clients := []*clientv3.Client{cluster.Members[0].NewClient(), cluster.Members[1].NewClient()}; len(expiries) == 0; time.Sleep(300 * time.Millisecond) {
				for _, reader := range clients {
					start := time.Now()
					remaining := time.Duration(testassert.RequireOK(reader.TimeToLive(ctx, id))(t).TTL) * time.Second
					if remaining > 0 && start.Add(remaining).After(promisedEnd) {
						promisedEnd = start.Add(remaining)
					}
				}
			}
			assert.WithinRange(t, promisedEnd, time.Time{}, renewalEnd.Add(ttl+500*time.Millisecond))
			assert.True(t, (<-expiries).After(promisedEnd))
		})
	}
}
