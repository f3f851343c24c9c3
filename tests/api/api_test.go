// Package api_test checks the client API and the Go client extensions on member processes.
package api_test

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/metadata"

	"github.com/nilvane/tailrace/client"
	"github.com/nilvane/tailrace/internal/api/concurrencypb"
	"github.com/nilvane/tailrace/internal/dev/devstore"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

const (
	testTimeout  = 2 * time.Minute
	pollInterval = 20 * time.Millisecond
)

func startCluster(t *testing.T, options testcluster.Options) (context.Context, *testcluster.Cluster) {
	t.Parallel()
	cluster := testcluster.Start(t, options)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	return ctx, cluster
}

// putDuringFaults puts one key from several goroutines while each fault runs. It
// requires that no put fails, and that the key's version counts each put once.
func putDuringFaults(ctx context.Context, t *testing.T, etcd *clientv3.Client, faults ...func()) {
	const writerCount = 16
	var putCount atomic.Int64
	var isDone atomic.Bool
	defer isDone.Store(true)
	writers, writersCtx := errgroup.WithContext(ctx)
	for range writerCount {
		writers.Go(func() error {
			for !isDone.Load() {
				if _, err := etcd.Put(ctx, "counter", "value"); err != nil {
					return err
				}
				putCount.Add(1)
			}
			return nil
		})
	}
	waitForProgress := func() {
		target := putCount.Load() + 3*writerCount
		require.Eventually(t, func() bool { return putCount.Load() >= target || writersCtx.Err() != nil }, testTimeout, pollInterval)
	}
	for _, fault := range faults {
		waitForProgress()
		fault()
	}
	waitForProgress()
	isDone.Store(true)
	require.NoError(t, writers.Wait())
	response, err := etcd.Get(ctx, "counter")
	require.NoError(t, err)
	require.Equal(t, putCount.Load(), response.Kvs[0].Version)
}

func TestRollingRestartLosesNoRequestOfUnmodifiedClient(t *testing.T) {
	ctx, cluster := startCluster(t, testcluster.Options{MemberCount: 3, Faults: testcluster.NewReferenceFaults(t)})
	etcd := cluster.NewClient()
	events := etcd.Watch(ctx, "counter", clientv3.WithRev(1))
	var restarts []func()
	for _, member := range cluster.Members {
		restarts = append(restarts, func() {
			member.Stop()
			member.Start()
			member.WaitReady()
		})
	}
	putDuringFaults(ctx, t, etcd, restarts...)

	last, err := etcd.Get(ctx, "counter")
	require.NoError(t, err)
	for version := int64(0); version < last.Kvs[0].Version; {
		response, isOpen := <-events
		require.True(t, isOpen)
		require.NoError(t, response.Err())
		for _, event := range response.Events {
			version++
			require.Equal(t, version, event.Kv.Version)
		}
	}
}

func TestExtensionsApplyEachWriteOnceDuringFailures(t *testing.T) {
	ctx, cluster := startCluster(t, testcluster.Options{MemberCount: 3, Faults: testcluster.NewReferenceFaults(t)})
	etcd := testcluster.NewClient(t, clientv3.Config{Endpoints: cluster.Endpoints(), DialOptions: client.DialOptions(client.Options{})})
	putDuringFaults(ctx, t, etcd, cluster.Members[0].Pause, cluster.Members[1].Kill, cluster.Members[0].Resume)
}

func TestRequestIDAndMinRevisionWorkAcrossMembers(t *testing.T) {
	ctx, cluster := startCluster(t, testcluster.Options{MemberCount: 2})
	first, second := cluster.Members[0].NewClient(), cluster.Members[1].NewClient()
	for round := range 10 {
		value := fmt.Sprint(round)
		original, err := first.Put(client.WithRequestID(ctx, value), "key", value)
		require.NoError(t, err)
		stale, err := second.Get(client.WithMinRevision(ctx, original.Header.Revision), "key", clientv3.WithSerializable())
		require.NoError(t, err)
		require.Equal(t, value, string(stale.Kvs[0].Value))
		repeated, err := second.Put(client.WithRequestID(ctx, value), "key", value)
		require.NoError(t, err)
		require.Equal(t, original.Header.Revision, repeated.Header.Revision)
	}
}

func TestIsolatedMemberEndsStreamsThatRequireLeader(t *testing.T) {
	ctx, cluster := startCluster(t, testcluster.Options{MemberCount: 1})
	etcd := cluster.NewClient()
	events := etcd.Watch(clientv3.WithRequireLeader(ctx), "key", clientv3.WithCreatedNotify())
	require.True(t, (<-events).Created)

	cluster.CutFromStore(devstore.FailureTimeout)
	response := <-events
	require.ErrorIs(t, response.Err(), rpctypes.ErrNoLeader)
	_, err := etcd.Get(ctx, "key", clientv3.WithSerializable())
	require.NoError(t, err)

	cluster.HealStore()
	require.Eventually(t, func() bool {
		status, err := etcd.Status(ctx, cluster.Endpoints()[0])
		return err == nil && status.Leader == status.Header.MemberId
	}, testTimeout, pollInterval)
}

func TestLockExcludesAcrossMembers(t *testing.T) {
	ctx, cluster := startCluster(t, testcluster.Options{MemberCount: 3})
	var ownerCount atomic.Int64
	var contenders errgroup.Group
	for _, member := range cluster.Members {
		locks := concurrencypb.NewLockClient(member.NewClient().ActiveConnection())
		contenders.Go(func() error {
			for range 5 {
				locked, err := locks.Lock(ctx, &concurrencypb.LockRequest{Name: []byte("lock")})
				if err != nil {
					return err
				}
				if count := ownerCount.Add(1); count != 1 {
					return fmt.Errorf("the lock has %d owners", count)
				}
				time.Sleep(pollInterval)
				ownerCount.Add(-1)
				if _, err := locks.Unlock(ctx, &concurrencypb.UnlockRequest{Key: locked.Key}); err != nil {
					return err
				}
			}
			return nil
		})
	}
	require.NoError(t, contenders.Wait())
}

func TestTokenWorksOnEveryMemberAndAfterWipe(t *testing.T) {
	const password = "correct-horse-battery"
	ctx, cluster := startCluster(t, testcluster.Options{MemberCount: 2, ServeFlags: []string{"--log-level=debug"}})
	issuer, other := cluster.Members[0].NewClient(), cluster.Members[1]
	_, err := issuer.UserAdd(ctx, "root", password)
	require.NoError(t, err)
	_, err = issuer.UserGrantRole(ctx, "root", "root")
	require.NoError(t, err)
	_, err = issuer.AuthEnable(ctx)
	require.NoError(t, err)
	login, err := issuer.Authenticate(ctx, "root", password)
	require.NoError(t, err)

	checkToken := func() {
		etcd := other.NewClient()
		_, err := etcd.Put(metadata.AppendToOutgoingContext(ctx, "token", login.Token), "key", "value")
		require.NoError(t, err)
		anonymous := <-etcd.Watch(ctx, "key", clientv3.WithCreatedNotify())
		require.True(t, anonymous.Canceled)
		require.ErrorContains(t, anonymous.Err(), "user name is empty")
	}
	checkToken()
	other.Kill()
	other.Wipe()
	other.Start()
	other.WaitReady()
	checkToken()

	for _, member := range cluster.Members {
		log := member.ReadLog()
		require.False(t, strings.Contains(log, password) || strings.Contains(log, login.Token), "the log of %s holds a secret", member.Name)
	}
}
