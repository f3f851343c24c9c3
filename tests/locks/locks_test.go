package locks_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"golang.org/x/sync/errgroup"

	"github.com/nilvane/tailrace/internal/api/concurrencypb"
	"github.com/nilvane/tailrace/internal/dev/devstore"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

const lockTimeout = 200 * time.Millisecond

func TestFailedAttemptsUnderOneLeaseLeaveNoOwner(t *testing.T) {
	const trialCount = 120
	ctx := startTest(t)
	cluster := startCluster(t, testcluster.Options{})
	var clients []*clientv3.Client
	for _, member := range cluster.Members {
		clients = append(clients, member.NewClient())
	}
	holderLease, failingLease := grantLease(ctx, t, clients[0]), grantLease(ctx, t, clients[0])
	var trials errgroup.Group
	trials.SetLimit(20)
	for index := range trialCount {
		trials.Go(func() error {
			name, holder := fmt.Sprint("lock-", index), clients[index%3]
			key, err := acquireLock(ctx, holder, name, holderLease)
			if err != nil {
				return err
			}
			for _, client := range []*clientv3.Client{clients[index/3%3], clients[index/9%3]} {
				if callWithTimeout(ctx, lockTimeout, func(ctx context.Context) error { return getError(acquireLock(ctx, client, name, failingLease)) }) == nil {
					return errors.New("two callers own " + name)
				}
				// This follows the cancellation on the same connection, so the member then knows of it.
				if _, err := client.Get(ctx, name, clientv3.WithSerializable()); err != nil {
					return err
				}
			}
			return releaseLock(ctx, holder, key)
		})
	}
	require.NoError(t, trials.Wait())
	testassert.WaitUntil(t, "no lock has an owner", func() bool { return countKeys(ctx, t, clients[0], "lock-") == 0 })
}

func TestFailedCallsKeepKeyOfCallOnOtherMember(t *testing.T) {
	ctx := startTest(t)
	cluster := startCluster(t, testcluster.Options{MemberCount: 2})
	first, second := cluster.Members[0].NewClient(), cluster.Members[1].NewClient()
	heldKey, leaseID := testassert.RequireOK(acquireLock(ctx, first, "lock", grantLease(ctx, t, first)))(t), grantLease(ctx, t, first)
	waiting := make(chan error, 1)
	go func() { waiting <- getError(acquireLock(ctx, first, "lock", leaseID)) }()
	testassert.WaitUntil(t, "the call waits", func() bool { return countKeys(ctx, t, first, "lock/") == 2 })
	failCalls := func() {
		for timeout := 5 * time.Millisecond; timeout < lockTimeout; timeout *= 2 {
			_ = callWithTimeout(ctx, timeout, func(ctx context.Context) error { return getError(acquireLock(ctx, second, "lock", leaseID)) })
		}
	}
	failCalls()
	require.NoError(t, releaseLock(ctx, first, heldKey))
	require.NoError(t, <-waiting)
	failCalls()
	cluster.Members[1].Stop() // It waits for its cleanups.
	require.EqualValues(t, 1, countKeys(ctx, t, first, "lock/"))
}

func TestLockThatTimesOutInOutageLeavesNoOwner(t *testing.T) {
	ctx := startTest(t)
	cluster := startCluster(t, testcluster.Options{MemberCount: 1})
	client := cluster.NewClient()
	leaseID := grantLease(ctx, t, client)
	events := client.Watch(ctx, "lock/", clientv3.WithPrefix(), clientv3.WithRev(1))
	cluster.CutFromStore(devstore.FailureReset)
	require.ErrorContains(t, getError(acquireLock(ctx, client, "lock", leaseID)), "request timed out")
	cluster.HealStore()
	require.NotEmpty(t, (<-events).Events, "the put commits after the outage")
	require.NoError(t, getError(acquireLock(ctx, client, "lock", grantLease(ctx, t, client))))
}

func TestThousandsOfCandidatesWinInOrder(t *testing.T) {
	const candidateCount, handOffCount = 2000, 20
	ctx, name := startTest(t), []byte("election")
	client := startCluster(t, testcluster.Options{}).NewClient()
	elections, winners := concurrencypb.NewElectionClient(client.ActiveConnection()), make(chan *concurrencypb.LeaderKey, candidateCount)
	observer := testassert.RequireOK(elections.Observe(ctx, &concurrencypb.LeaderRequest{Name: name}))(t)
	for _, leaseID := range grantLeases(ctx, t, client, candidateCount) {
		go func() {
			response, _ := elections.Campaign(ctx, &concurrencypb.CampaignRequest{Name: name, Lease: leaseID})
			winners <- response.GetLeader()
		}()
	}
	testassert.WaitUntil(t, "all candidates wait", func() bool { return countKeys(ctx, t, client, "election/") == candidateCount })
	oldest := testassert.RequireOK(client.Get(ctx, "election/", clientv3.WithPrefix(), clientv3.WithSort(clientv3.SortByCreateRevision, clientv3.SortAscend)))(t)
	for _, expected := range oldest.Kvs[:handOffCount] {
		leader := <-winners
		require.Equal(t, expected.Key, leader.GetKey())
		require.Equal(t, expected.Key, testassert.RequireOK(observer.Recv())(t).Kv.Key)
		require.Empty(t, winners)
		require.NoError(t, getError(elections.Resign(ctx, &concurrencypb.ResignRequest{Leader: leader})))
	}
}

func grantLeases(ctx context.Context, t testing.TB, client *clientv3.Client, count int) []int64 {
	leaseIDs := make([]int64, count)
	var grants errgroup.Group
	grants.SetLimit(200)
	for index := range leaseIDs {
		grants.Go(func() error {
			granted, err := client.Grant(ctx, longTTL)
			if err == nil {
				leaseIDs[index] = int64(granted.ID)
			}
			return err
		})
	}
	require.NoError(t, grants.Wait())
	return leaseIDs
}

// STM reads its first key with a barrier, and the others as stale reads at that revision.
func TestSTMReadsFromMembersThatLag(t *testing.T) {
	ctx := startTest(t)
	cluster := startCluster(t, testcluster.Options{ProxyPeerLinks: true})
	cluster.CutFromPeers(cluster.Members...)
	var workers errgroup.Group
	for worker := range 4 {
		client := cluster.NewClient()
		workers.Go(func() (err error) {
			for index := 0; index < 8 && err == nil; index++ {
				_, err = concurrency.NewSTM(client, func(stm concurrency.STM) error {
					from, to := fmt.Sprint("from-", worker), fmt.Sprint("to-", worker)
					stm.Put(to, stm.Get(from)+stm.Get(to)+"x")
					return nil
				}, concurrency.WithAbortContext(ctx))
			}
			return err
		})
	}
	require.NoError(t, workers.Wait())
}

func TestMutexAttemptShorterThanAnyWriteLeavesNoOwner(t *testing.T) {
	ctx := startTest(t)
	client := startCluster(t, testcluster.Options{MemberCount: 1}).NewClient()
	for range 8 {
		require.NoError(t, getError(client.Put(ctx, "key", "")))
	}
	session := testassert.RequireOK(concurrency.NewSession(client))(t)
	for index := range 10 {
		require.Error(t, callWithTimeout(ctx, 15*time.Millisecond, concurrency.NewMutex(session, fmt.Sprint("lock-", index)).Lock))
	}
	require.NoError(t, getError(client.Put(ctx, "key", "")))
	require.Zero(t, countKeys(ctx, t, client, "lock-"))
}
