package recovery

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/nilvane/tailrace/internal/testing/knownbug"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

// These values exceed the size up to which a checkpoint is downloaded whole.
const (
	largeValueCount, largeValueBytes = 10_000, 8 << 10
	largeValuesPerTxn                = 100
	minParallelRangeCount            = 5
	maxParallelRangeCount            = 250
	wholeMessage                     = `msg="all data is local"`
)

func formatLargeKey(index int) string { return fmt.Sprintf("large/%05d", index) }

func newLargeValue(index int) string {
	value := make([]byte, largeValueBytes)
	_, _ = rand.NewChaCha8([32]byte{byte(index), byte(index >> 8)}).Read(value)
	return string(value)
}

// partialFixture sends the requests of restarted members through a gateway that can hold back the values of a checkpoint.
type partialFixture struct {
	*fixture
	holdsChunks, holdsRanges, failsRanges atomic.Bool
	failedRangeCount                      atomic.Int64
	// delaysRanges makes ranged GETs slow enough to overlap, which delayedRangeCount and hasParallelRanges record.
	delaysRanges, hasParallelRanges atomic.Bool
	delayedRangeCount               atomic.Int64
	// hasRangeFlood is set once maxParallelRangeCount of them are in flight.
	hasRangeFlood atomic.Bool
}

func startPartialFixture(t *testing.T, memberCount int) *partialFixture {
	f := &partialFixture{fixture: startFixture(t, memberCount, nil)}
	client := f.Members[0].NewClient()
	for first := 0; first < largeValueCount; first += largeValuesPerTxn {
		var puts []clientv3.Op
		for index := first; index < first+largeValuesPerTxn; index++ {
			puts = append(puts, clientv3.OpPut(formatLargeKey(index), newLargeValue(index)))
		}
		_, err := client.Txn(t.Context()).Then(puts...).Commit()
		require.NoError(t, err)
	}
	f.writeUntilTruncated(f.Members...)

	storeURL, err := url.Parse(f.Store.Endpoint)
	require.NoError(t, err)
	forwarder := httputil.NewSingleHostReverseProxy(storeURL)
	forwarder.ErrorHandler = func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) }
	gateway := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodGet && strings.Contains(request.URL.Path, ".blob.") && !strings.Contains(request.URL.Path, ".units") {
			var first, last int
			_, err := fmt.Sscanf(request.Header.Get("Range"), "bytes=%d-%d", &first, &last)
			isChunk := err != nil || last-first > 1<<20
			if !isChunk && f.failsRanges.Load() {
				f.failedRangeCount.Add(1)
				panic(http.ErrAbortHandler)
			}
			if !isChunk && f.delaysRanges.Load() {
				if count := f.delayedRangeCount.Add(1); count >= maxParallelRangeCount {
					f.hasRangeFlood.Store(true)
				} else if count >= minParallelRangeCount {
					f.hasParallelRanges.Store(true)
				}
				time.Sleep(200 * time.Millisecond)
				f.delayedRangeCount.Add(-1)
			}
			for (isChunk && f.holdsChunks.Load() || !isChunk && f.holdsRanges.Load()) && request.Context().Err() == nil {
				time.Sleep(pollInterval)
			}
		}
		forwarder.ServeHTTP(writer, request)
	}))
	t.Cleanup(func() {
		f.holdsChunks.Store(false)
		f.holdsRanges.Store(false)
		gateway.Close()
	})
	for _, member := range f.Members {
		member.ServeFlags = append(member.ServeFlags[:len(member.ServeFlags):len(member.ServeFlags)], "--s3-endpoint", gateway.URL)
	}
	f.holdsChunks.Store(true)
	return f
}

func (f *partialFixture) requireLargeValues(member *testcluster.Member, first, count int) {
	f.t.Helper()
	response, err := member.NewClient().Get(f.t.Context(), formatLargeKey(first), clientv3.WithRange(formatLargeKey(first+count)))
	require.NoError(f.t, err)
	require.Len(f.t, response.Kvs, count)
	for offset, keyValue := range response.Kvs {
		require.True(f.t, newLargeValue(first+offset) == string(keyValue.Value), "value of %s", keyValue.Key)
	}
}

func (f *partialFixture) finishDownloads(members ...*testcluster.Member) {
	f.t.Helper()
	f.holdsChunks.Store(false)
	for _, member := range members {
		testassert.WaitUntil(f.t, member.Name+" has all data", func() bool { return strings.Contains(member.ReadLog(), wholeMessage) })
		member.WaitReady()
		f.requireLargeValues(member, 0, largeValueCount)
	}
	f.requireWrites(members...)
}

func TestWipedMembersServeDuringTheDownload(t *testing.T) {
	f := startPartialFixture(t, 3)
	for _, member := range f.Members {
		member.Wipe()
	}
	for _, member := range f.Members {
		member.Start()
	}
	f.WaitReady()
	f.startWriters(f.Members...)
	member, ctx := f.Members[0], t.Context()
	client := member.NewClient()
	f.requireLargeValues(member, 0, 100)

	// Every member needs these values to apply, and the watch needs the previous ones.
	watch := f.Members[1].NewClient().Watch(ctx, "large/", clientv3.WithPrefix(), clientv3.WithPrevKV(), clientv3.WithCreatedNotify())
	require.True(t, (<-watch).Created)
	const firstSwapped, swapCount = 2000, 50
	var swaps errgroup.Group
	for index := firstSwapped; index < firstSwapped+swapCount; index++ {
		swaps.Go(func() error {
			key, value := formatLargeKey(index), newLargeValue(index)
			response, err := client.Txn(ctx).If(clientv3.Compare(clientv3.Value(key), "=", value)).Then(clientv3.OpPut(key, value)).Commit()
			if err == nil && !response.Succeeded {
				err = errors.New("the comparison of " + key + " failed")
			}
			return err
		})
	}
	require.NoError(t, swaps.Wait())
	for count := 0; count < swapCount; {
		response := <-watch
		require.NoError(t, response.Err())
		for _, event := range response.Events {
			require.Equal(t, event.Kv.Value, event.PrevKv.Value)
			count++
		}
	}

	f.failsRanges.Store(true)
	_, err := pb.NewKVClient(client.ActiveConnection()).Range(ctx, &pb.RangeRequest{Key: []byte(formatLargeKey(4000)), RangeEnd: []byte(formatLargeKey(6000))})
	require.ErrorContains(t, err, "still downloading")
	f.failsRanges.Store(false)

	f.Members[1].Pause()
	member.Restart()
	f.Members[1].Resume()
	f.requireLargeValues(member, 4000, 100)
	require.Equal(t, 1, strings.Count(member.ReadLog(), restoredMessage), "a restart continues the download")

	time.AfterFunc(time.Second, func() { f.holdsChunks.Store(false) })
	backup, err := member.NewClient().Snapshot(ctx)
	require.NoError(t, err)
	_, err = io.CopyN(io.Discard, backup, 1)
	require.NoError(t, err)
	require.False(t, f.holdsChunks.Load(), "a backup waits for the download")
	size, err := io.Copy(io.Discard, backup)
	require.NoError(t, err)
	require.Greater(t, size, int64(largeValueCount*largeValueBytes))
	f.finishDownloads(f.Members...)
}

func TestSingleReplacementServesEarlyOnlyWhenItIsNeeded(t *testing.T) {
	f := startPartialFixture(t, 3)
	f.startWriters(f.Members[1])
	member := f.Members[0]
	member.Wipe()
	member.Start()
	testassert.WaitUntil(t, "the member has caught up", func() bool {
		response, err := http.Get(member.Endpoint() + "/readyz?verbose") //nolint:noctx // WaitUntil bounds the test.
		if err != nil {
			return false
		}
		defer response.Body.Close()
		body, _ := io.ReadAll(response.Body)
		// On a loaded machine the others may have no room.
		return strings.Contains(string(body), "other members have room") || strings.Contains(member.ReadLog(), "serving before all data is local")
	})
	require.NotContains(t, member.ReadLog(), "whole_members=2 busy_members=0")
	f.Members[2].Kill()
	member.WaitReady()
	f.requireLargeValues(member, 0, 100)
	require.NotContains(t, member.ReadLog(), wholeMessage)
	f.finishDownloads(member)
}

// newRemoteSwap compares several values, because the gateway does not hold the short last chunk of a file.
func newRemoteSwap() *pb.TxnRequest {
	swap := &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("swapped")}}}}}
	for index := 0; index < largeValueCount; index += largeValueCount / 7 {
		swap.Compare = append(swap.Compare, &pb.Compare{
			Key: []byte(formatLargeKey(index)), Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: []byte(newLargeValue(index))},
		})
	}
	return swap
}

func TestUnavailableValueFailsOnlyItsOwnWrite(t *testing.T) {
	f := startPartialFixture(t, 1)
	member := f.Members[0]
	member.Wipe()
	member.Start()
	member.WaitReady()
	client := member.NewClient()
	lease := testassert.RequireOK(client.Grant(t.Context(), 600))(t)
	f.failsRanges.Store(true)
	_, err := pb.NewKVClient(client.ActiveConnection()).Txn(t.Context(), newRemoteSwap())
	require.ErrorContains(t, err, "still downloading")
	testassert.RequireOK(client.Put(t.Context(), "unrelated", "value"))(t)
	testassert.RequireOK(client.KeepAliveOnce(t.Context(), lease.ID))(t)
	require.Empty(t, testassert.RequireOK(client.Get(t.Context(), "swapped"))(t).Kvs)

	f.failsRanges.Store(false)
	require.True(t, testassert.RequireOK(pb.NewKVClient(client.ActiveConnection()).Txn(t.Context(), newRemoteSwap()))(t).Succeeded)
}

// Each member has values that the other lacks when the store begins to fail.
func TestPartialMembersGetUnavailableValuesFromEachOther(t *testing.T) {
	f := startPartialFixture(t, 2)
	for _, member := range f.Members {
		member.Wipe()
	}
	for _, member := range f.Members {
		member.Start()
	}
	f.WaitReady()
	const valuesPerMember = 5
	getIndex := func(memberIndex, offset int) int {
		return (2*offset + memberIndex) * largeValueCount / (2 * valuesPerMember)
	}
	for memberIndex, member := range f.Members {
		for offset := range valuesPerMember {
			f.requireLargeValues(member, getIndex(memberIndex, offset), 1)
		}
	}
	f.failsRanges.Store(true)
	for memberIndex, member := range f.Members {
		client := member.NewClient()
		for offset := range valuesPerMember {
			index := getIndex(memberIndex, offset)
			isEqual := clientv3.Compare(clientv3.Value(formatLargeKey(index)), "=", newLargeValue(index))
			require.True(t, testassert.RequireOK(client.Txn(t.Context()).If(isEqual).Then(clientv3.OpPut("swapped", "")).Commit())(t).Succeeded)
		}
	}
	for _, member := range f.Members {
		client := member.NewClient()
		testassert.RequireOK(client.KeepAliveOnce(t.Context(), testassert.RequireOK(client.Grant(t.Context(), 600))(t).ID))(t)
	}
	require.Positive(t, f.failedRangeCount.Load())
}

func TestStopDoesNotWaitForUnavailableValue(t *testing.T) {
	f, client := startWithUnavailableValueInLog(t)
	member := f.Members[0]
	var swaps errgroup.Group
	swaps.Go(func() error {
		_, err := pb.NewKVClient(client.ActiveConnection()).Put(t.Context(), &pb.PutRequest{Key: []byte("later")})
		return err
	})
	// The first GETs of all values fail at once, before apply waits for one.
	testassert.WaitUntil(t, "a ranged GET fails", func() bool { return f.failedRangeCount.Load() > 0 })
	time.Sleep(time.Second)
	earlierCount := f.failedRangeCount.Load()
	testassert.WaitUntil(t, "apply repeats its ranged GET", func() bool { return f.failedRangeCount.Load() > earlierCount })
	member.Stop()
	require.Error(t, swaps.Wait())
	require.Contains(t, member.ReadLog(), "stopping without the calls in flight")
	require.NotContains(t, member.ReadLog(), "level=ERROR")

	f.failsRanges.Store(false)
	f.holdsChunks.Store(false)
	member.Start()
	member.WaitReady()
	require.Len(t, testassert.RequireOK(member.NewClient().Get(t.Context(), "swapped"))(t).Kvs, 1)
	require.Equal(t, 1, strings.Count(member.ReadLog(), restoredMessage), "the stop keeps the partial database")
}

// The queue of ranged GETs admits about 2,200 fetches, and does not drain while the gateway holds them.
func TestReadsBeyondFetchBudgetAreRefusedWithoutRetries(t *testing.T) {
	f := startPartialFixture(t, 1)
	member := f.Members[0]
	member.Wipe()
	member.Start()
	member.WaitReady()
	client, coldReader := member.NewClient(), member.NewClient()
	lease := testassert.RequireOK(client.Grant(t.Context(), 600))(t)
	f.requireLargeValues(member, 0, 1)

	f.holdsRanges.Store(true)
	readContext, cancelReads := context.WithCancel(t.Context())
	defer cancelReads()
	var reads errgroup.Group
	var refusalCount atomic.Int64
	for index := 0; index < largeValueCount; index += 2 {
		reads.Go(func() error {
			_, err := coldReader.Get(readContext, formatLargeKey(index))
			if errors.Is(err, rpctypes.ErrTooManyRequests) {
				refusalCount.Add(1)
			} else if readContext.Err() == nil {
				return err
			}
			return nil
		})
	}
	testassert.WaitUntil(t, "clientv3 returns a refusal", func() bool { return refusalCount.Load() > 0 })
	testassert.RequireOK(client.Put(t.Context(), formatLargeKey(1), "new"))(t)
	testassert.RequireOK(client.KeepAliveOnce(t.Context(), lease.ID))(t)
	f.requireLargeValues(member, 0, 1)
	cancelReads()
	require.NoError(t, reads.Wait())
}

// These reads share one fetch, so only their memory limits them.
func TestWaitingReadsAreRefusedBeyondTheirMemory(t *testing.T) {
	f := startPartialFixture(t, 1)
	member := f.Members[0]
	member.ServeFlags = append(member.ServeFlags, "--memory-mib", "256")
	member.Wipe()
	member.Start()
	member.WaitReady()
	client, reader := member.NewClient(), pb.NewKVClient(member.NewClient().ActiveConnection())
	f.holdsRanges.Store(true)
	readContext, cancelReads := context.WithCancel(t.Context())
	var reads errgroup.Group
	var refusalCount atomic.Int64
	for index := range 2000 {
		reads.Go(func() error {
			request := &pb.RangeRequest{Key: []byte(formatLargeKey(index % 7 * largeValueCount / 7)), Serializable: true}
			if _, err := reader.Range(readContext, request); errors.Is(rpctypes.Error(err), rpctypes.ErrTooManyRequests) {
				refusalCount.Add(1)
			}
			return nil
		})
	}
	testassert.WaitUntil(t, "a read is refused", func() bool { return refusalCount.Load() > 0 })
	testassert.RequireOK(client.Put(t.Context(), "key", newLargeValue(0)+newLargeValue(1)+newLargeValue(2)))(t)
	cancelReads()
	require.NoError(t, reads.Wait())
}

// startWithUnavailableValueInLog returns a client of the first member, which is partial, has no partial peer, and
// cannot fetch a value that a committed transaction compares.
func startWithUnavailableValueInLog(t *testing.T) (*partialFixture, *clientv3.Client) {
	f := startPartialFixture(t, 3)
	member, whole := f.Members[0], f.Members[2]
	for _, wiped := range f.Members[:2] {
		wiped.Wipe()
	}
	for _, wiped := range f.Members[:2] {
		wiped.Start()
	}
	member.WaitReady()
	f.Members[1].Kill()
	f.failsRanges.Store(true)
	client := member.NewClient()
	testassert.RequireOK(client.Get(t.Context(), "swapped"))(t)
	testassert.RequireOK(pb.NewKVClient(whole.NewClient().ActiveConnection()).Txn(t.Context(), newRemoteSwap()))(t)
	return f, client
}

func TestUnavailableValueInLogDelaysNoUnrelatedWrite(t *testing.T) {
	_, client := startWithUnavailableValueInLog(t)
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	_, err := client.Put(ctx, "unrelated", "")
	assert.NoError(knownbug.ExpectFailure(t, "11.14"), err)
}

func TestReadsOfWriteFetchTheirValuesInParallel(t *testing.T) {
	requireParallelFetches(t, []clientv3.Op{clientv3.OpPut("written", "")})
}

func TestRangesOfWriteFetchTheirValuesInParallel(t *testing.T) {
	requireParallelFetches(t, []clientv3.Op{clientv3.OpPut("written", "")}, clientv3.WithPrefix())
}

func TestReadOnlyTxnFetchesItsValuesInParallel(t *testing.T) { requireParallelFetches(t, nil) }

// The read exceeds its first reservation of memory, and then skips its remaining operations.
func TestLargeTxnFetchesFewValuesAhead(t *testing.T) {
	const readCount, valuesPerRead = 120, 20
	f := startPartialFixture(t, 1)
	member := f.Members[0]
	member.Wipe()
	member.Start()
	member.WaitReady()
	var operations []clientv3.Op
	for index := range readCount {
		operations = append(operations, clientv3.OpGet(formatLargeKey(index*valuesPerRead), clientv3.WithRange(formatLargeKey((index+1)*valuesPerRead))))
	}
	f.delaysRanges.Store(true)
	testassert.RequireOK(member.NewClient().Txn(t.Context()).Then(operations...).Commit())(t)
	require.False(t, f.hasRangeFlood.Load())
}

// requireParallelFetches sends a transaction with operations and many reads to a downloading member.
func requireParallelFetches(t *testing.T, operations []clientv3.Op, readOptions ...clientv3.OpOption) {
	const readCount = 60
	f := startPartialFixture(t, 1)
	member := f.Members[0]
	member.ServeFlags = append(member.ServeFlags, "--memory-mib", "512") // The response may then exceed its limit.
	member.Wipe()
	member.Start()
	member.WaitReady()
	for index := range readCount {
		operations = append(operations, clientv3.OpGet(formatLargeKey(index*largeValueCount/readCount), readOptions...))
	}
	f.delaysRanges.Store(true)
	testassert.RequireOK(member.NewClient().Txn(t.Context()).Then(operations...).Commit())(t)
	require.True(t, f.hasParallelRanges.Load())
}
