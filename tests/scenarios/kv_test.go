package scenarios_test

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/nilvane/tailrace/internal/dev/devstore"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

// `count` stopped at the limit, which broke the counts of Kubernetes pagination.
func TestCountIgnoresLimit(t *testing.T) {
	ctx := startTest(t)
	client := testcluster.Start(t, testcluster.Options{MemberCount: 1}).NewClient()
	putKeys(ctx, t, client, "k/", 3, "v")
	response := getKeys(ctx, t, client, "k/", clientv3.WithPrefix(), clientv3.WithLimit(1))
	require.Len(t, response.Kvs, 1)
	require.True(t, response.More)
	require.EqualValues(t, 3, response.Count)
}

// Concurrent large ranges exhausted memory, and paging took quadratic time.
// This test checks the answers; memory and time are the subject of benchmarks.
func TestLargeRanges(t *testing.T) {
	const keyCount, pageSize = 3000, 500
	ctx := startTest(t)
	client := testcluster.Start(t, testcluster.Options{MemberCount: 1}).NewClient()
	putKeys(ctx, t, client, "k/", keyCount, strings.Repeat("v", 1000))

	var readers errgroup.Group
	for range 100 {
		readers.Go(func() error {
			response, err := client.Get(ctx, "k/", clientv3.WithPrefix())
			if err == nil && len(response.Kvs) != keyCount {
				return fmt.Errorf("the range has %d keys, expected %d", len(response.Kvs), keyCount)
			}
			return err
		})
	}
	require.NoError(t, readers.Wait())

	for first := 0; first < keyCount; first += pageSize {
		page := getKeys(ctx, t, client, formatKey("k/", first), clientv3.WithRange("k0"), clientv3.WithLimit(pageSize))
		require.EqualValues(t, keyCount-first, page.Count)
		require.Equal(t, first+pageSize < keyCount, page.More)
		require.Equal(t, formatKey("k/", first+pageSize-1), string(page.Kvs[pageSize-1].Key))
	}

	request := &pb.RangeRequest{Key: []byte("k/"), RangeEnd: []byte("k0")}
	stream, err := pb.NewKVClient(client.ActiveConnection()).RangeStream(ctx, request, grpc.WaitForReady(true))
	require.NoError(t, err)
	var chunkCount, streamedCount int
	for chunk, err := stream.Recv(); !errors.Is(err, io.EOF); chunk, err = stream.Recv() {
		require.NoError(t, err)
		chunkCount++
		streamedCount += len(chunk.RangeResponse.Kvs)
		require.True(t, chunk.RangeResponse.Header == nil || streamedCount == keyCount, "only the last chunk has a header")
	}
	require.Equal(t, keyCount, streamedCount)
	require.Greater(t, chunkCount, 1)
}

// Concurrent puts received the same revision, which disrupted the Kubernetes conformance tests.
func TestConcurrentPutsHaveDistinctRevisions(t *testing.T) {
	const clientCount, putCount = 6, 300
	ctx := startTest(t)
	cluster := testcluster.Start(t, testcluster.Options{Faults: testcluster.NewReferenceFaults(t)})
	var clients []*clientv3.Client
	for range clientCount {
		clients = append(clients, cluster.NewClient())
	}
	var writers errgroup.Group
	revisions := make([]int64, putCount)
	for index := range revisions {
		writers.Go(func() error {
			response, err := clients[index%clientCount].Put(ctx, formatKey("k/", index), "v")
			if err == nil {
				revisions[index] = response.Header.Revision
			}
			return err
		})
	}
	require.NoError(t, writers.Wait())
	slices.Sort(revisions)
	for index, revision := range revisions {
		require.EqualValues(t, index+2, revision)
	}
}

// A comparison of the value of a missing key is false for both `=` and `!=`.
func TestComparisonsOnMissingKey(t *testing.T) {
	ctx := startTest(t)
	client := testcluster.Start(t, testcluster.Options{MemberCount: 1}).NewClient()
	evaluate := func(comparison clientv3.Cmp) bool {
		response, err := client.Txn(ctx).If(comparison).Then(clientv3.OpPut("k", "v")).Commit()
		require.NoError(t, err)
		return response.Succeeded
	}
	require.False(t, evaluate(clientv3.Compare(clientv3.Value("missing"), "!=", "x")))
	require.False(t, evaluate(clientv3.Compare(clientv3.Value("missing"), "=", "")))
	require.True(t, evaluate(clientv3.Compare(clientv3.ModRevision("missing"), "=", 0)))
}

// The Java client retried transactions after Unavailable, so some ran twice. Unknown outcomes in the
// object store must not surface as Unavailable, and a request ID makes the remaining retries safe.
func TestTransactionsApplyOnce(t *testing.T) {
	const transactionCount = 20
	ctx := startTest(t)
	cluster := testcluster.Start(t, testcluster.Options{
		MemberCount: 2,
		Faults:      &devstore.Faults{UnknownRate: 0.1, MaxLateDelay: 200 * time.Millisecond},
	})
	clients := []*clientv3.Client{cluster.Members[0].NewClient(), cluster.Members[1].NewClient()}
	for index := range transactionCount {
		_, err := clients[0].Txn(ctx).Then(clientv3.OpPut("plain", "v")).Commit()
		require.NoError(t, err)
		identified := metadata.AppendToOutgoingContext(ctx, "tailrace-request-id", formatKey("request-", index))
		for _, client := range clients {
			response, err := client.Txn(identified).Then(clientv3.OpPut("retried", "v")).Commit()
			require.NoError(t, err)
			require.EqualValues(t, 2*index+3, response.Header.Revision)
		}
	}
	for _, key := range []string{"plain", "retried"} {
		require.EqualValues(t, transactionCount, getKeys(ctx, t, clients[1], key).Kvs[0].Version)
	}
}
