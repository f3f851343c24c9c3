package scenarios_test

import (
	"context"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"golang.org/x/sync/errgroup"

	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

// openSessions returns one session on each member of a new cluster with the reference latency.
func openSessions(ctx context.Context, t *testing.T) (sessions []*concurrency.Session) {
	for _, member := range testcluster.Start(t, testcluster.Options{Faults: testcluster.NewReferenceFaults(t)}).Members {
		session, err := concurrency.NewSession(member.NewClient(), concurrency.WithContext(ctx))
		require.NoError(t, err)
		sessions = append(sessions, session)
	}
	return sessions
}

// checkIncrements calls increment concurrently from every member, and requires that no call is lost.
// The counter is the length of the value of the key "counter".
func checkIncrements(t *testing.T, increment func(context.Context, *concurrency.Session) error) {
	const incrementCount = 15
	ctx := startTest(t)
	sessions := openSessions(ctx, t)
	putKey(ctx, t, sessions[0].Client(), "counter", "")
	var workers errgroup.Group
	for _, session := range sessions {
		workers.Go(func() (err error) {
			for index := 0; index < incrementCount && err == nil; index++ {
				err = increment(ctx, session)
			}
			return err
		})
	}
	require.NoError(t, workers.Wait())
	require.Len(t, getKeys(ctx, t, sessions[0].Client(), "counter").Kvs[0].Value, incrementCount*len(sessions))
}

func TestMutexExcludesOtherMembers(t *testing.T) {
	checkIncrements(t, func(ctx context.Context, session *concurrency.Session) error {
		mutex := concurrency.NewMutex(session, "mutex")
		if err := mutex.Lock(ctx); err != nil {
			return err
		}
		counter, err := session.Client().Get(ctx, "counter")
		if err != nil {
			return err
		}
		if _, err := session.Client().Put(ctx, "counter", string(counter.Kvs[0].Value)+"+"); err != nil {
			return err
		}
		return mutex.Unlock(ctx)
	})
}

func TestSTMLosesNoUpdate(t *testing.T) {
	checkIncrements(t, func(ctx context.Context, session *concurrency.Session) error {
		_, err := concurrency.NewSTM(session.Client(), func(memory concurrency.STM) error {
			memory.Put("counter", memory.Get("counter")+"+")
			return nil
		}, concurrency.WithAbortContext(ctx))
		return err
	})
}

func TestElectionPassesLeadershipInCampaignOrder(t *testing.T) {
	ctx := startTest(t)
	sessions := openSessions(ctx, t)
	client := sessions[0].Client()
	candidacies := client.Watch(ctx, "election/", clientv3.WithPrefix(), clientv3.WithRev(1))
	var elections []*concurrency.Election
	elected := make([]errgroup.Group, len(sessions))
	for index, session := range sessions {
		election := concurrency.NewElection(session, "election")
		elections = append(elections, election)
		elected[index].Go(func() error { return election.Campaign(ctx, strconv.Itoa(index)) })
		receiveEvents(t, candidacies, 1)
	}
	leaders := concurrency.NewElection(sessions[2], "election").Observe(ctx)
	requireLeader := func(index int, value string) {
		require.NoError(t, elected[index].Wait())
		leader := <-leaders
		require.Equal(t, value, string(leader.Kvs[0].Value))
	}

	requireLeader(0, "0")
	require.NoError(t, elections[0].Proclaim(ctx, "proclaimed"))
	requireLeader(0, "proclaimed")
	require.NoError(t, elections[0].Resign(ctx))
	requireLeader(1, "1")
	require.NoError(t, sessions[1].Close())
	requireLeader(2, "2")
}
