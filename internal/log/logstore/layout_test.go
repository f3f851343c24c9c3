package logstore_test

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/log/logstore"
	"github.com/nilvane/tailrace/internal/log/logstore/mirror"
	"github.com/nilvane/tailrace/internal/objectstore/retry"
	"github.com/nilvane/tailrace/internal/testing/simulation/simscheduler"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

func TestTargetOfMoveFailsOverBeforeItsActivation(t *testing.T) {
	simulation := simscheduler.New(1)
	t.Cleanup(simulation.Close)
	main, head, emptiedTail := simstore.NewBucket(simulation), simstore.NewBucket(simulation), simstore.NewBucket(simulation)
	head.Set(cluster.IdentityKey, cluster.LogMarker{ClusterID: 7, StoreURL: "s3://main", BucketID: 1}.Encode())
	clients := map[string]*simstore.Client{"s3://head": head.NewClient(simulation), "s3://tail": emptiedTail.NewClient(simulation)}
	identity := cluster.Identity{ClusterID: 7, SegmentSize: 4, Log: cluster.LogLayout{
		StoreURL: "s3://main", HeadURL: "s3://head", TailURL: "s3://tail", LastInitialSegment: cluster.AllSegments,
		InitialChain: cluster.Chain{Head: cluster.LogBucket{URL: "s3://head", ID: 1}, Tail: cluster.LogBucket{URL: "s3://tail", ID: 1}},
	}}
	require.NoError(t, simulation.Run(func(ctx context.Context) {
		ctx, cancel := simulation.WithTimeout(ctx, time.Minute)
		defer cancel()
		client := main.NewClient(simulation)
		bucket := retry.Store{Scheduler: simulation, Store: client, Clock: client, Logger: slog.New(slog.DiscardHandler), Timeout: time.Second}
		target := logstore.Open(ctx, bucket, identity, mirror.Options{
			Role: mirror.RoleWriter, OpenBucket: func(_ context.Context, url string) (mirror.Bucket, error) { return clients[url], nil },
		})
		require.NoError(t, target.WaitForLogBuckets(ctx))
		require.NoError(t, target.CreateCopy(ctx, 1, []byte("entry")))
	}))
	assert.Len(t, head.ListKeys(logformat.KeyPrefix), 1)
	assert.Len(t, main.ListKeys("survivors/"), 1)
}

func TestScanOfUnreachableEarlierChainEndsWithError(t *testing.T) {
	simulation := simscheduler.New(1)
	t.Cleanup(simulation.Close)
	main, earlier, current := simstore.NewBucket(simulation), simstore.NewBucket(simulation), simstore.NewBucket(simulation)
	earlier.Outage = simstore.OutageDropRequests
	current.Set(cluster.IdentityKey, cluster.LogMarker{ClusterID: 7, StoreURL: "s3://main", BucketID: 1}.Encode())
	current.Set(logformat.FormatKey(4), []byte("entry"))
	main.Set("routes/18446744073709551614", []byte(`{"format_version":1,"first_segment":1,"head":{"url":"s3://current","id":"1"}}`))
	clients := map[string]*simstore.Client{"s3://earlier": earlier.NewClient(simulation), "s3://current": current.NewClient(simulation)}
	identity := cluster.Identity{ClusterID: 7, SegmentSize: 4, Log: cluster.LogLayout{
		StoreURL: "s3://main", HeadURL: "s3://current", InitialChain: cluster.Chain{Head: cluster.LogBucket{URL: "s3://earlier", ID: 1}},
	}}
	require.NoError(t, simulation.Run(func(ctx context.Context) {
		ctx, cancel := simulation.WithTimeout(ctx, time.Minute)
		defer cancel()
		client := main.NewClient(simulation)
		bucket := retry.Store{Scheduler: simulation, Store: client, Clock: client, Logger: slog.New(slog.DiscardHandler), Timeout: 10 * time.Second}
		reader := logstore.Open(ctx, bucket, identity, mirror.Options{OpenBucket: func(_ context.Context, url string) (mirror.Bucket, error) { return clients[url], nil }})
		err := reader.ScanPositions(ctx, 1, logstore.MaxPosition, func(logstore.ObjectInfo) bool { return true })
		require.ErrorIs(t, err, retry.ErrUnreadable)
		assert.ErrorContains(t, err, "s3://earlier")
		_, err = reader.WithUnreadableFailureCount(1000).ReadEntry(ctx, 1)
		assert.ErrorIs(t, err, retry.ErrUnreadable)
	}))
}
