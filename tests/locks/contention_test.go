package locks_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/nilvane/tailrace/internal/api/concurrencypb"
	"github.com/nilvane/tailrace/internal/dev/devstore"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

// election is the state that the contenders for one name share.
type election struct {
	name                        string
	holderCount, ownershipCount atomic.Int64
	lastRevision                atomic.Int64
}

// contender campaigns under one lease, with short timeouts and through random members.
type contender struct {
	*election
	clients []*clientv3.Client
	leaseID int64
}

func (c contender) drawClient(random *rand.Rand) concurrencypb.ElectionClient {
	return concurrencypb.NewElectionClient(c.clients[random.IntN(len(c.clients))].ActiveConnection())
}

// campaign returns nil if the call fails.
func (c contender) campaign(ctx context.Context, random *rand.Rand) *concurrencypb.LeaderKey {
	ctx, cancel := context.WithTimeout(ctx, time.Duration(10+random.IntN(500))*time.Millisecond)
	defer cancel()
	response, _ := c.drawClient(random).Campaign(ctx, &concurrencypb.CampaignRequest{Name: []byte(c.name), Lease: c.leaseID})
	return response.GetLeader()
}

// runOwnership repeats Campaign until it succeeds, proclaims while a further Campaign may fail, and resigns.
func (c contender) runOwnership(ctx context.Context, t *testing.T, random *rand.Rand) {
	var leader *concurrencypb.LeaderKey
	for leader == nil && ctx.Err() == nil {
		leader = c.campaign(ctx, random)
	}
	assert.EqualValues(t, 1, c.holderCount.Add(1), "holders of %s", c.name)
	assert.Less(t, c.lastRevision.Swap(leader.GetRev()), leader.GetRev(), "fencing token of %s", c.name)
	c.campaign(ctx, random)
	repeatCall := func(call func(context.Context) error) {
		for ctx.Err() == nil {
			err := callWithTimeout(ctx, 2*time.Second, call)
			if err == nil || !assert.NotContains(t, err.Error(), "not leader") {
				return
			}
		}
	}
	repeatCall(func(ctx context.Context) error {
		return getError(c.drawClient(random).Proclaim(ctx, &concurrencypb.ProclaimRequest{Leader: leader, Value: []byte("value")}))
	})
	c.holderCount.Add(-1)
	repeatCall(func(ctx context.Context) error {
		return getError(c.drawClient(random).Resign(ctx, &concurrencypb.ResignRequest{Leader: leader}))
	})
	c.ownershipCount.Add(1)
}

func TestRetriedCampaignsHaveOneLeaderThroughFaults(t *testing.T) {
	t.Parallel()
	for name, isMixed := range map[string]bool{"current release": false, "mixed releases": true} {
		t.Run(name, func(t *testing.T) {
			ctx := startTest(t)
			cluster := startCluster(t, testcluster.Options{UsePreviousRelease: isMixed})
			if isMixed {
				cluster.Members[0].Upgrade()
				cluster.Members[1].Upgrade()
			}
			var clients []*clientv3.Client
			for _, member := range cluster.Members {
				clients = append(clients, member.NewClient())
			}
			balanced := cluster.NewClient()
			var contenders sync.WaitGroup
			var isStopping atomic.Bool
			defer contenders.Wait()
			defer isStopping.Store(true)
			elections := make([]election, 4)
			for index := range elections {
				elections[index].name = fmt.Sprint("election-", index)
			}
			for index, leaseID := range grantLeases(ctx, t, clients[0], 3*len(elections)) {
				c, random := contender{&elections[index%len(elections)], clients, leaseID}, rand.New(rand.NewPCG(1, uint64(index)))
				contenders.Go(func() {
					for !isStopping.Load() && ctx.Err() == nil {
						c.runOwnership(ctx, t, random)
					}
					// A killed member cannot withdraw its calls, so only the end of the lease is certain to remove the key.
					_, _ = balanced.Revoke(ctx, clientv3.LeaseID(leaseID))
				})
			}
			for _, injectFault := range []func(){
				cluster.Members[0].Restart,
				func() { cluster.Members[1].Stop(); cluster.Members[1].Restart() },
				func() { cluster.CutFromStore(devstore.FailureError); time.Sleep(2 * time.Second); cluster.HealStore() },
				func() { cluster.Members[1].Wipe(); cluster.Members[1].Restart() },
				func() { cluster.Members[0].Pause(); time.Sleep(time.Second); cluster.Members[0].Resume() },
				cluster.Members[2].Restart,
			} {
				injectFault()
				for index := range elections {
					ownershipCount := &elections[index].ownershipCount
					expected := ownershipCount.Load() + 3
					testassert.WaitUntil(t, "the leader changes", func() bool { return ownershipCount.Load() >= expected })
				}
			}
		})
	}
}

// A call that follows the release creates the key again, and one that precedes it loses the key.
func TestUnlockThatRacesFailedLockLeavesNoOwner(t *testing.T) {
	ctx := startTest(t)
	cluster := startCluster(t, testcluster.Options{MemberCount: 2})
	first, second := cluster.Members[0].NewClient(), cluster.Members[1].NewClient()
	leaseID := grantLease(ctx, t, first)
	var trials errgroup.Group
	trials.SetLimit(20)
	for index := range 100 {
		trials.Go(func() error {
			name := fmt.Sprint("lock-", index)
			key, err := acquireLock(ctx, first, name, leaseID)
			if err != nil {
				return err
			}
			var calls errgroup.Group
			calls.Go(func() error { return releaseLock(ctx, first, key) })
			calls.Go(func() error {
				time.Sleep(time.Duration(index%10) * 10 * time.Millisecond)
				// The timeout is below the store's latency.
				if callWithTimeout(ctx, 15*time.Millisecond, func(ctx context.Context) error { return getError(acquireLock(ctx, second, name, leaseID)) }) == nil {
					return releaseLock(ctx, second, key)
				}
				return nil
			})
			return calls.Wait()
		})
	}
	require.NoError(t, trials.Wait())
	cluster.Members[1].Stop() // It waits for its cleanups.
	require.Zero(t, countKeys(ctx, t, first, "lock-"))
}
