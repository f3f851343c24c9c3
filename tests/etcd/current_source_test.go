package etcd_test

import (
	"context"
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"google.golang.org/grpc"

	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
	"github.com/nilvane/tailrace/internal/testing/teststore"
)

// startEtcdWithHook calls hook before each unary call, which fails with the hook's error.
func startEtcdWithHook(t *testing.T, hook func(ctx context.Context, request any) error) string {
	return startConfiguredEtcd(t, func(config *embed.Config) {
		config.GRPCAdditionalServerOptions = []grpc.ServerOption{grpc.ChainUnaryInterceptor(
			func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
				if err := hook(ctx, request); err != nil {
					return nil, err
				}
				return handler(ctx, request)
			})}
	})
}

func TestImportsRefuseSnapshotWithStaleUsers(t *testing.T) {
	t.Parallel()
	var oldSnapshot atomic.Pointer[[]byte]
	source := startEtcdWithInterceptor(t, "/etcdserverpb.Maintenance/Snapshot", func(stream grpc.ServerStream, serve func() error) error {
		if blob := oldSnapshot.Load(); blob != nil {
			return stream.SendMsg(&pb.SnapshotResponse{Blob: *blob})
		}
		return serve()
	})
	ctx, client := t.Context(), connectAs(t, "", source)
	testassert.RequireOK(client.UserAdd(ctx, "deleted", "password"))(t)
	download := testassert.RequireOK(client.SnapshotWithVersion(ctx))(t).Snapshot
	defer download.Close()
	oldSnapshot.Store(new(testassert.RequireOK(io.ReadAll(download))(t)))
	testassert.RequireOK(client.UserDelete(ctx, "deleted"))(t)

	store := teststore.Start(t, teststore.Devstore)
	output, err := testcluster.NewCommand(t, 2*requestTimeout, "import", "--endpoints", source, "--store", devcluster.StoreURL, "--s3-endpoint", store.Endpoint).CombinedOutput()
	assert.Error(t, err)
	assert.Contains(t, string(output), "users or roles")

	follower := testcluster.StartFollower(t, nil, "--endpoints", source)
	follower.RequestCutOver()
	follower.WaitForOutput("refusing the cut-over")
	oldSnapshot.Store(nil)
	follower.FinishCutOver()
	assert.Contains(t, follower.ReadOutput(), " 0 users")
}

func TestCutOverAsksOnlyCurrentMember(t *testing.T) {
	t.Parallel()
	var isPartitioned atomic.Bool
	source, partitioned := startEtcd(t), startEtcdWithHook(t, func(ctx context.Context, _ any) error {
		if !isPartitioned.Load() {
			return nil
		}
		select {
		case <-ctx.Done():
		case <-t.Context().Done():
		}
		return rpctypes.ErrGRPCTimeout
	})
	// Neither has a key, so the import cannot tell them from the members of one cluster.
	follower := testcluster.StartFollower(t, nil, "--endpoints", source+","+partitioned)
	isPartitioned.Store(true)
	for range 4 {
		testassert.RequireOK(connectAs(t, "", source).Grant(t.Context(), 1000))(t)
	}
	follower.RequestCutOver()
	testassert.WaitUntil(t, "the cut-over has ended", func() bool {
		require.NotContains(t, follower.ReadOutput(), "refusing the cut-over")
		return strings.Contains(follower.ReadOutput(), " 4 leases")
	})
}

// exportWithHook exports one leased key, and calls hook when the export compares etcd's keys.
func exportWithHook(t *testing.T, hook func(source, destination *clientv3.Client, lease clientv3.LeaseID) error) (string, error) {
	source := testcluster.Start(t, testcluster.Options{MemberCount: 1})
	client := source.NewClient()
	lease := testassert.RequireOK(client.Grant(t.Context(), 1000))(t).ID
	testassert.RequireOK(client.Put(t.Context(), "key", "", clientv3.WithLease(lease)))(t)
	var destinationClient atomic.Pointer[clientv3.Client]
	destination := startEtcdWithHook(t, func(_ context.Context, request any) error {
		if read, _ := request.(*pb.RangeRequest); read.GetRevision() != 0 {
			assert.NoError(t, hook(client, destinationClient.Load(), lease))
		}
		return nil
	})
	destinationClient.Store(connectAs(t, "", destination))
	return runExport(t, source.Endpoints()[0], destination)
}

func TestExportFailsIfLeaseEndsInEtcdDuringComparison(t *testing.T) {
	t.Parallel()
	output, err := exportWithHook(t, func(_, destination *clientv3.Client, lease clientv3.LeaseID) error {
		_, err := destination.Revoke(t.Context(), lease)
		return err
	})
	require.Error(t, err)
	require.Contains(t, output, "renew lease")
}

func TestExportFailsAfterConcurrentGrant(t *testing.T) {
	t.Parallel()
	output, err := exportWithHook(t, func(source, _ *clientv3.Client, _ clientv3.LeaseID) error {
		_, err := source.Grant(t.Context(), 1000)
		return err
	})
	require.Error(t, err)
	require.Contains(t, output, "the source accepted writes that the copy would lose")
}

func TestExportKeepsOrderOfCandidatesWithAnyNames(t *testing.T) {
	t.Parallel()
	ctx, source, destination := t.Context(), testcluster.Start(t, testcluster.Options{MemberCount: 1}).Endpoints()[0], startEtcd(t)
	client, keys := connectAs(t, "", source), []string{"election/z", "election/nested/y", "election/x"}
	for _, key := range keys {
		testassert.RequireOK(client.Put(ctx, key, "", clientv3.WithLease(testassert.RequireOK(client.Grant(ctx, 1000))(t).ID)))(t)
	}
	output, err := runExport(t, source, destination)
	require.NoError(t, err, output)
	var previousRevision int64
	for _, key := range keys {
		revision := testassert.RequireOK(connectAs(t, "", destination).Get(ctx, key))(t).Kvs[0].CreateRevision
		require.Greater(t, revision, previousRevision, key)
		previousRevision = revision
	}
}

func TestExportPipelinesLeasedKeysInOrder(t *testing.T) {
	t.Parallel()
	const keyCount, overtakingCount = 40, 5
	var txnCount atomic.Int64
	overtaken := make(chan struct{})
	destination := startEtcdWithHook(t, func(_ context.Context, request any) error {
		if _, isTxn := request.(*pb.TxnRequest); !isTxn {
			return nil
		}
		count := txnCount.Add(1)
		if count == overtakingCount {
			close(overtaken)
		}
		select {
		case <-overtaken:
		case <-time.After(requestTimeout):
			return rpctypes.ErrGRPCTimeout
		}
		// The first transactions apply in reverse order.
		time.Sleep(time.Duration(overtakingCount-count) * 20 * time.Millisecond)
		return nil
	})
	ctx, source := t.Context(), testcluster.Start(t, testcluster.Options{MemberCount: 1})
	client := source.NewClient()
	lease := testassert.RequireOK(client.Grant(ctx, 1000))(t).ID
	for index := range keyCount {
		testassert.RequireOK(client.Put(ctx, fmt.Sprintf("services/%02d", index), "", clientv3.WithLease(lease)))(t)
	}
	output, err := runExport(t, source.Endpoints()[0], destination)
	require.NoError(t, err, output)
	for index, keyValue := range testassert.RequireOK(connectAs(t, "", destination).Get(ctx, "services/", clientv3.WithPrefix()))(t).Kvs {
		require.EqualValues(t, index+2, keyValue.ModRevision, "%s", keyValue.Key)
	}
}

func TestExportPipelinesLargeLeasedKeysAndSendsValuesOnce(t *testing.T) {
	t.Parallel()
	const keyCount = 64
	for _, valueBytes := range []int{2000, 20_000} {
		var orderingTxnCount, sentValueCount atomic.Int64
		value := strings.Repeat("x", valueBytes)
		destination := startEtcdWithHook(t, func(_ context.Context, request any) error {
			txn, isTxn := request.(*pb.TxnRequest)
			if !isTxn {
				return nil
			}
			if txn.Success[0].GetRequestTxn() != nil {
				orderingTxnCount.Add(1)
			}
			sentValueCount.Add(int64(strings.Count(txn.String(), value)))
			return nil
		})
		ctx, source := t.Context(), testcluster.Start(t, testcluster.Options{MemberCount: 1})
		client := source.NewClient()
		lease := testassert.RequireOK(client.Grant(ctx, 1000))(t).ID
		for index := range keyCount {
			testassert.RequireOK(client.Put(ctx, fmt.Sprintf("services/%02d", keyCount-index), value, clientv3.WithLease(lease)))(t)
		}
		output, err := runExport(t, source.Endpoints()[0], destination)
		require.NoError(t, err, output)
		assert.EqualValues(t, keyCount, orderingTxnCount.Load(), "pipelined transactions for values of %d bytes", valueBytes)
		assert.EqualValues(t, keyCount, sentValueCount.Load(), "sent values of %d bytes", valueBytes)
		exported := testassert.RequireOK(connectAs(t, "", destination).Get(ctx, "services/", clientv3.WithPrefix()))(t).Kvs
		require.Len(t, exported, keyCount)
		for index, keyValue := range exported {
			require.EqualValues(t, keyCount-index+1, keyValue.CreateRevision, "%s", keyValue.Key)
			require.EqualValues(t, lease, keyValue.Lease)
			require.Equal(t, value, string(keyValue.Value))
		}
	}
}
