package operations_test

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

// incrementKey fails unless each write succeeds once and the next read shows it.
func incrementKey(ctx context.Context, etcd *clientv3.Client, key string, isDone *atomic.Bool, writeCount *atomic.Int64) error {
	for version := int64(1); !isDone.Load(); version++ {
		if _, err := etcd.Put(ctx, key, strconv.FormatInt(version, 10)); err != nil {
			return fmt.Errorf("put %s: %w", key, err)
		}
		writeCount.Add(1)
		response, err := etcd.Get(ctx, key)
		if err != nil {
			return fmt.Errorf("get %s: %w", key, err)
		}
		if len(response.Kvs) != 1 || response.Kvs[0].Version != version {
			return fmt.Errorf("%s is %v, expected version %d", key, response.Kvs, version)
		}
	}
	return nil
}

// The clients are etcd's own, which retry no write.
func TestRollingRestartLosesNoRequest(t *testing.T) {
	t.Parallel()
	const clientCount, writersPerClient, writesPerStep = 8, 8, 200
	c := testcluster.Start(t, testcluster.Options{Faults: testcluster.NewReferenceFaults(t)})
	ctx, cancel := context.WithTimeout(t.Context(), 2*testTimeout)
	defer cancel()
	observer := c.NewClient()
	lease := testassert.RequireOK(observer.Grant(ctx, 15))(t).ID
	renewals := testassert.RequireOK(observer.KeepAlive(ctx, lease))(t)
	events := observer.Watch(ctx, "key/", clientv3.WithPrefix(), clientv3.WithRev(1))

	var isDone atomic.Bool
	var writeCount atomic.Int64
	writers, writerContext := errgroup.WithContext(ctx)
	for clientIndex := range clientCount {
		etcd := c.NewClient()
		for index := range writersPerClient {
			writers.Go(func() error {
				return incrementKey(writerContext, etcd, fmt.Sprintf("key/%d/%d", clientIndex, index), &isDone, &writeCount)
			})
		}
	}
	waitForWrites := func() {
		target := writeCount.Load() + writesPerStep
		require.Eventually(t, func() bool { return writeCount.Load() >= target || writerContext.Err() != nil }, testTimeout, pollInterval)
	}
	for index, member := range slices.Concat(c.Members, c.Members) {
		waitForWrites()
		member.Stop()
		if index >= len(c.Members) {
			member.Wipe()
		}
		member.Restart()
	}
	waitForWrites()
	isDone.Store(true)
	require.NoError(t, writers.Wait())

	for revision := int64(2); revision < 2+writeCount.Load(); {
		response, isOpen := <-events
		require.True(t, isOpen, "watch ended before revision %d", revision)
		require.NoError(t, response.Err())
		for _, event := range response.Events {
			require.Equal(t, revision, event.Kv.ModRevision)
			revision++
		}
	}
	assert.NotNil(t, <-renewals)
	assert.Positive(t, testassert.RequireOK(observer.TimeToLive(ctx, lease))(t).TTL)
}
