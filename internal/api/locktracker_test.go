package api

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/api/concurrencypb"
	"github.com/nilvane/tailrace/internal/api/lock"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

func newDeleteCommand(key string) command.Command {
	return command.Command{DeleteRange: &pb.DeleteRangeRequest{Key: []byte(key)}}
}

func TestWorkOfHandOffDoesNotGrowWithWaitersOrHistory(t *testing.T) {
	const waiterCount, historyCount, observerCount, handOffCount = 5000, 20_000, 20, 50
	f, ctx, name := startFixture(t), t.Context(), []byte("name")
	for index := range historyCount {
		key := fmt.Sprintf("name/%xf", index)
		f.backend.commitElsewhere(newPutCommand(key, ""), newDeleteCommand(key))
	}
	for index := range int64(waiterCount) {
		f.backend.commitElsewhere(newGrantCommand(index+1, 1000))
	}
	// Otherwise the first winner may end its tracker before the next call has begun.
	f.backend.commitElsewhere(newPutCommand("name/first", ""))
	require.NoError(t, f.backend.Barrier(ctx))
	revision, elections := f.backend.machine.Revision(), concurrencypb.NewElectionClient(f.dial())
	winners := make(chan *concurrencypb.LeaderKey, waiterCount)
	for index := range int64(waiterCount) {
		go func() {
			response, _ := elections.Campaign(ctx, &concurrencypb.CampaignRequest{Name: name, Lease: index + 1})
			winners <- response.GetLeader()
		}()
	}
	f.waitForRevision(revision + waiterCount)
	testassert.RequireOK(f.backend.applyCommands(newDeleteCommand("name/first")))(t)
	waitUntil(t, func() bool { return len(winners) == 1 })
	query := &concurrencypb.LeaderRequest{Name: name}
	var observers []concurrencypb.Election_ObserveClient
	for range observerCount {
		observers = append(observers, testassert.RequireOK(elections.Observe(ctx, query))(t))
	}
	for index := range int64(handOffCount) {
		leader := <-winners
		require.Equal(t, revision+index+1, leader.GetRev())
		for _, observer := range observers {
			require.Equal(t, leader.Key, testassert.RequireOK(observer.Recv())(t).Kv.Key)
		}
		require.Equal(t, leader.Key, testassert.RequireOK(elections.Leader(ctx, query))(t).Kv.Key)
		require.Empty(t, winners)
		require.NoError(t, getError(elections.Resign(ctx, &concurrencypb.ResignRequest{Leader: leader})))
	}
	// Each change is examined once by the tracker, and a leader's once by each observer. The key "name/first" has two.
	require.LessOrEqual(t, f.server.locks.GetStatistics().ExaminedCount, int64(2+waiterCount+handOffCount*(1+observerCount)))
}

// One entry holds more changes of the leader than a tracker remembers.
func TestLaggingObserverSkipsNoLeader(t *testing.T) {
	const leaderCount = 512
	f := startFixture(t)
	formatKey := func(index int) string { return fmt.Sprint("name/", leaderCount-index) }
	f.backend.commitElsewhere(newPutCommand(formatKey(0), ""))
	observer := testassert.RequireOK(concurrencypb.NewElectionClient(f.dial()).Observe(t.Context(), &concurrencypb.LeaderRequest{Name: []byte("name")}))(t)
	testassert.RequireOK(observer.Recv())(t)
	for index := range leaderCount {
		changes := []command.Command{newPutCommand(formatKey(index+1), ""), newDeleteCommand(formatKey(index))}
		if index%3 == 0 {
			slices.Reverse(changes) // There is no leader in between.
		}
		f.backend.commitElsewhere(changes...)
	}
	require.NoError(t, f.backend.Barrier(t.Context()))
	for index := range leaderCount {
		require.Equal(t, formatKey(index+1), string(testassert.RequireOK(observer.Recv())(t).Kv.Key))
	}
}

func TestLockWaitsForCandidatesThatExceedQueue(t *testing.T) {
	const keyBytes, keyCount = 1 << 20, 10 // A queue holds 4 MiB.
	f := startLockFixture(t)
	settings := command.DefaultSettings()
	settings.WorkLimits.KeyBytes = 2 * keyBytes
	require.NoError(t, testassert.RequireOK(f.backend.applyCommands(command.Command{Settings: &settings}))(t).Err)
	formatKey := func(index int) string { return fmt.Sprint("lock/", index, strings.Repeat("x", keyBytes)) }
	for index := range keyCount {
		f.backend.commitElsewhere(newPutCommand(formatKey(index), ""))
	}
	waiting := f.startLock(t.Context(), 2)
	f.waitForRevision(2 + keyCount + 1)
	f.unlockKey("lock/1")
	for index := range keyCount {
		leader := testassert.RequireOK(concurrencypb.NewElectionClient(f.dial()).Leader(t.Context(), &concurrencypb.LeaderRequest{Name: []byte("lock")}))(t)
		require.Equal(t, formatKey(index), string(leader.Kv.Key))
		require.Empty(t, waiting)
		f.unlockKey(formatKey(index))
	}
	require.NoError(t, <-waiting)
}

func TestWaiterLearnsAtOnceThatItsLeaseEnded(t *testing.T) {
	f := startLockFixture(t)
	waiting := f.startLock(t.Context(), 2)
	f.waitForRevision(3)
	require.NoError(t, getError(f.client.Revoke(t.Context(), 2)))
	require.ErrorIs(t, <-waiting, lock.ErrSessionExpired)
	waitUntil(t, func() bool { return f.server.locks.GetStatistics().TrackerCount == 0 })
}

// The events of the deletion would take memory in proportion to the number of keys.
func TestLargeDeletionOfCandidatesIsNotReadAsEvents(t *testing.T) {
	const keyCount = 3000
	f, ctx, query := startFixture(t), t.Context(), &concurrencypb.LeaderRequest{Name: []byte("name")}
	for index := range keyCount {
		f.backend.commitElsewhere(newPutCommand(fmt.Sprint("name/a", index, strings.Repeat("-", 2<<10)), ""))
	}
	f.backend.commitElsewhere(newPutCommand("name/b", ""))
	observer := testassert.RequireOK(concurrencypb.NewElectionClient(f.dial()).Observe(ctx, query))(t)
	testassert.RequireOK(observer.Recv())(t)
	examinedCount := f.server.locks.GetStatistics().ExaminedCount
	f.backend.commitElsewhere(command.Command{DeleteRange: &pb.DeleteRangeRequest{Key: []byte("name/a"), RangeEnd: []byte("name/b")}})
	require.NoError(t, f.backend.Barrier(ctx))
	require.Equal(t, "name/b", string(testassert.RequireOK(observer.Recv())(t).Kv.Key))
	require.Less(t, f.server.locks.GetStatistics().ExaminedCount-examinedCount, int64(keyCount/10))
}
