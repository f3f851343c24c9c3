package etcd_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"google.golang.org/protobuf/testing/protocmp"

	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

// startWriter changes keys in every way, until the returned function is called.
func startWriter(t *testing.T, client *clientv3.Client) (stop func()) {
	ctx, stopping := t.Context(), make(chan struct{})
	var group sync.WaitGroup
	group.Go(func() {
		for round := 0; ; round++ {
			lease, err := client.Grant(ctx, 1000)
			if !assert.NoError(t, err) {
				return
			}
			key := fmt.Sprint("app/live/", round%7)
			_, err = client.Txn(ctx).Then(
				clientv3.OpPut(key, fmt.Sprint(round), clientv3.WithLease(lease.ID)), clientv3.OpPut(fmt.Sprint("app/plain/", round%5), ""),
				clientv3.OpDelete(fmt.Sprintf("app/\x00%02d", round), clientv3.WithPrefix())).Commit()
			if err == nil && round%20 != 0 {
				_, err = client.Revoke(ctx, lease.ID)
			}
			select {
			case <-stopping:
				return
			default:
				if !assert.NoError(t, err) {
					return
				}
			}
		}
	})
	stop = sync.OnceFunc(func() {
		close(stopping)
		group.Wait()
	})
	t.Cleanup(stop)
	return stop
}

func readEvents(t *testing.T, client *clientv3.Client, firstRevision, lastRevision int64) (events []*mvccpb.Event) {
	ctx, cancel := context.WithTimeout(t.Context(), requestTimeout)
	defer cancel()
	for response := range client.Watch(ctx, "", clientv3.WithPrefix(), clientv3.WithRev(firstRevision), clientv3.WithPrevKV()) {
		require.NoError(t, response.Err())
		if events = append(events, response.Events...); events[len(events)-1].Kv.ModRevision >= lastRevision {
			return events
		}
	}
	require.FailNow(t, "the watch has ended early")
	return nil
}

func TestFollowKeepsHistoryLeasesAndUsers(t *testing.T) {
	t.Parallel()
	ctx, source := t.Context(), startEtcd(t)
	fillEtcd(t, connectAs(t, "", source))
	root := connectAs(t, "root", source)
	// This history is in the snapshot, and the writer's mostly follows it.
	resumeRevision := testassert.RequireOK(root.Put(ctx, "app/first", ""))(t).Header.Revision + 1
	testassert.RequireOK(root.Put(ctx, "app/first", "second version"))(t)
	stopWriter := startWriter(t, root)

	var isBusy atomic.Bool
	busySource := startInterceptingProxy(t, source, func([]byte) {
		if isBusy.Load() { // etcd then changes between any two calls, however the writer is scheduled.
			_, _ = root.Put(ctx, "app/busy", "")
		}
	})
	follower := testcluster.StartFollower(t, nil, "--endpoints", busySource, "--user", "root:root")
	member := follower.AddMember()
	isBusy.Store(true)
	follower.RequestCutOver()
	follower.WaitForOutput("refusing the cut-over")
	isBusy.Store(false)
	require.False(t, member.IsReady(), "a member serves before the cut-over")

	// No event carries these changes.
	testassert.RequireOK(root.UserAdd(ctx, "late", "old password"))(t)
	follower.WaitForOutput("reading etcd's users and roles")
	stopWriter()
	testassert.RequireOK(root.UserChangePassword(ctx, "late", "late"))(t)
	testassert.RequireOK(root.Grant(ctx, 777))(t)
	lock := concurrency.NewMutex(testassert.RequireOK(concurrency.NewSession(root, concurrency.WithTTL(1000)))(t), "lock")
	require.NoError(t, lock.Lock(ctx))
	follower.FinishCutOver()
	member.WaitReady()

	expected, sourceRevision := describeContents(t, source)
	actual, revision := describeContents(t, member.Endpoint())
	require.Empty(t, cmp.Diff(expected, actual, protocmp.Transform()))
	require.Equal(t, sourceRevision, revision)
	imported := connectAs(t, "root", member.Endpoint())
	require.Empty(t, cmp.Diff(readEvents(t, root, resumeRevision, revision), readEvents(t, imported, resumeRevision, revision), protocmp.Transform()))
	connectAs(t, "late", member.Endpoint())
	require.True(t, testassert.RequireOK(imported.Txn(ctx).If(lock.IsOwner()).Commit())(t).Succeeded)

	// The keys are attached to their leases, and to no earlier ones.
	for _, client := range []*clientv3.Client{root, imported} {
		for _, lease := range testassert.RequireOK(client.Leases(ctx))(t).Leases {
			testassert.RequireOK(client.Revoke(ctx, lease.ID))(t)
		}
	}
	expected, _ = describeContents(t, source)
	actual, _ = describeContents(t, member.Endpoint())
	require.Empty(t, cmp.Diff(expected, actual, protocmp.Transform()))
	output, err := testcluster.NewCommand(t, requestTimeout, "verify", "--store", devcluster.StoreURL, "--s3-endpoint", follower.Store.Endpoint).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func TestFollowOfIdleCompactedEtcdKeepsItsOldestRevision(t *testing.T) {
	t.Parallel()
	ctx, source := t.Context(), startEtcd(t)
	client := connectAs(t, "", source)
	testassert.RequireOK(client.Txn(ctx).Then(clientv3.OpPut("key", "compacted"), clientv3.OpPut("deleted", "compacted")).Commit())(t)
	changes := []clientv3.Op{clientv3.OpPut("key", "value"), clientv3.OpDelete("deleted"), clientv3.OpPut("created", "value")}
	revision := testassert.RequireOK(client.Txn(ctx).Then(changes...).Commit())(t).Header.Revision
	testassert.RequireOK(client.Compact(ctx, revision, clientv3.WithCompactPhysical()))(t)
	follower := testcluster.StartFollower(t, nil, "--endpoints", source)
	follower.FinishCutOver()
	member := follower.AddMember()
	member.WaitReady()

	imported := connectAs(t, "", member.Endpoint())
	require.Empty(t, cmp.Diff(readEvents(t, client, revision, revision), readEvents(t, imported, revision, revision), protocmp.Transform()))
	response := <-imported.Watch(ctx, "key", clientv3.WithRev(revision-1))
	require.ErrorIs(t, response.Err(), rpctypes.ErrCompacted)
	putRevision := testassert.RequireOK(imported.Put(ctx, "key", "next"))(t).Header.Revision
	events := readEvents(t, imported, revision+1, putRevision)
	require.Len(t, events, 1)
	require.Equal(t, "value", string(events[0].PrevKv.Value))
}

func TestFollowDropsHistoryThatEtcdCompacts(t *testing.T) {
	t.Parallel()
	ctx, source := t.Context(), startEtcd(t)
	client := connectAs(t, "", source)
	follower := testcluster.StartFollower(t, nil, "--endpoints", source)
	for range 9 {
		testassert.RequireOK(client.Put(ctx, "key", "value"))(t)
	}
	testassert.RequireOK(client.Compact(ctx, 7))(t)
	follower.WaitForOutput("compacted_revision=7")
	follower.FinishCutOver()
	member := follower.AddMember()
	member.WaitReady()
	imported := connectAs(t, "", member.Endpoint())
	require.Len(t, readEvents(t, imported, 7, 10), 4)
	_, err := imported.Get(ctx, "key", clientv3.WithRev(6))
	require.ErrorIs(t, err, rpctypes.ErrCompacted)
}

func TestInterruptedFollowLeavesEmptyPrefix(t *testing.T) {
	t.Parallel()
	source := startEtcd(t)
	testassert.RequireOK(connectAs(t, "", source).Put(t.Context(), "key", "value"))(t)
	follower := testcluster.StartFollower(t, nil, "--endpoints", source)
	require.Error(t, follower.Interrupt())
	require.Empty(t, testassert.RequireOK(follower.Store.Open(t, devcluster.StoreURL).List(t.Context(), "", 0))(t))
}
