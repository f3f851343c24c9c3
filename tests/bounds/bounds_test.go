// Package bounds_test sends costly requests to member processes.
package bounds_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"go.etcd.io/etcd/client/v3/leasing"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

const (
	keyPrefix   = "key/"
	valuePrefix = "value/"
	testTimeout = 5 * time.Minute
)

// largeValue compresses to a few bytes, so that a small log entry carries much data.
var largeValue = strings.Repeat("v", 1<<20)

func formatKey(prefix string, index int) string { return fmt.Sprintf("%s%012d", prefix, index) }

func withRequestID(ctx context.Context, id string) context.Context {
	return metadata.AppendToOutgoingContext(ctx, "tailrace-request-id", id)
}

type fixture struct {
	*testcluster.Cluster
	t      testing.TB
	ctx    context.Context
	client *clientv3.Client
}

func newFixture(t testing.TB, options testcluster.Options, timeout time.Duration) *fixture {
	f := &fixture{Cluster: testcluster.Start(t, options), t: t}
	var cancel context.CancelFunc
	f.ctx, cancel = context.WithTimeout(t.Context(), timeout)
	t.Cleanup(cancel)
	f.client = f.Members[0].NewClient()
	return f
}

func startFixture(t *testing.T) *fixture {
	t.Parallel()
	return newFixture(t, testcluster.Options{MemberCount: 2}, testTimeout)
}

// putKeys writes count keys, as many in one transaction as fit.
func (f *fixture) putKeys(prefix string, count int, value string) {
	var puts errgroup.Group
	puts.SetLimit(8)
	step := min(command.MaxRequestBytes/(len(value)+64), command.MaxTxnOperations)
	for first := 0; first < count; first += step {
		puts.Go(func() error {
			var operations []clientv3.Op
			for index := first; index < min(first+step, count); index++ {
				operations = append(operations, clientv3.OpPut(formatKey(prefix, index), value))
			}
			_, err := f.client.Txn(f.ctx).Then(operations...).Commit()
			return err
		})
	}
	require.NoError(f.t, puts.Wait())
}

// requireSameAfterReplay wipes the last member, and compares it with the first once it has replayed the log.
func (f *fixture) requireSameAfterReplay() {
	member := f.Members[len(f.Members)-1]
	revision := testassert.RequireOK(f.client.Put(f.ctx, "last", ""))(f.t).Header.Revision
	member.Wipe()
	member.Start()
	member.WaitReady()
	expected := testassert.RequireOK(f.client.HashKV(f.ctx, f.Members[0].Endpoint(), revision))(f.t)
	require.Equal(f.t, expected.Hash, testassert.RequireOK(f.client.HashKV(f.ctx, member.Endpoint(), revision))(f.t).Hash)
}

// listTouches returns puts that copy the values of the first count large keys.
func listTouches(count int) (operations []clientv3.Op) {
	for index := range count {
		operations = append(operations, clientv3.OpPut(formatKey(valuePrefix, index), "", clientv3.WithIgnoreValue()))
	}
	return operations
}

// listUnchangedCompares returns comparisons over almost all keys, each on a range of its own.
func listUnchangedCompares(count int, revision int64) (compares []clientv3.Cmp) {
	for index := range count {
		compare := clientv3.Compare(clientv3.ModRevision(formatKey(keyPrefix, index)), "<", revision+1)
		compares = append(compares, compare.WithRange(clientv3.GetPrefixRangeEnd(keyPrefix)))
	}
	return compares
}

func TestLargeDeletionReturnsItsValuesAndRepeatsThem(t *testing.T) {
	const valueCount = 40
	f := startFixture(t)
	f.putKeys(valuePrefix, valueCount, largeValue)
	remove := func(client *clientv3.Client) (*clientv3.DeleteResponse, error) {
		return client.Delete(withRequestID(f.ctx, "deletion"), valuePrefix, clientv3.WithPrefix(), clientv3.WithPrevKV())
	}
	first := testassert.RequireOK(remove(f.client))(t)
	require.Len(t, first.PrevKvs, valueCount)
	require.Equal(t, largeValue, string(first.PrevKvs[valueCount-1].Value))

	revision := testassert.RequireOK(f.client.Put(f.ctx, formatKey(valuePrefix, 0), "later"))(t).Header.Revision
	testassert.RequireOK(f.client.Compact(f.ctx, revision))(t)
	f.requireSameAfterReplay()
	retry, err := remove(f.Members[1].NewClient())
	require.NoError(t, err)
	require.Equal(t, first.Header.Revision, retry.Header.Revision)
	retry.Header = first.Header
	require.True(t, proto.Equal((*pb.DeleteRangeResponse)(first), (*pb.DeleteRangeResponse)(retry)))
}

func TestWatcherGetsMoreEventsThanApplyHolds(t *testing.T) {
	t.Parallel()
	const valueCount = 100
	settings := command.DefaultSettings()
	settings.WorkLimits.CommandBytes = 2 * valueCount * int64(len(largeValue))
	f := newFixture(t, testcluster.Options{MemberCount: 2, Settings: settings}, testTimeout)
	f.putKeys(valuePrefix, valueCount, largeValue)
	key := formatKey(valuePrefix, valueCount-1)
	events := f.Members[1].NewClient().Watch(f.ctx, key, clientv3.WithRev(testassert.RequireOK(f.client.Get(f.ctx, "none"))(t).Header.Revision+1))
	revision := testassert.RequireOK(f.client.Txn(f.ctx).Then(listTouches(valueCount)...).Commit())(t).Header.Revision
	response := <-events
	require.Len(t, response.Events, 1)
	require.Equal(t, revision, response.Events[0].Kv.ModRevision)
	require.Equal(t, largeValue, string(response.Events[0].Kv.Value))
	f.requireSameAfterReplay()
}

func TestOnlyATransactionsOwnCostRefusesIt(t *testing.T) {
	const valueCount, txnCount = 20, 10
	f := startFixture(t)
	f.putKeys(valuePrefix, valueCount, largeValue)
	_, err := f.client.Txn(f.ctx).Then(listTouches(valueCount)...).Commit()
	require.ErrorContains(t, err, "--max-command-size")

	var txns errgroup.Group
	for index := range txnCount {
		txns.Go(func() error {
			_, err := f.client.Txn(withRequestID(f.ctx, fmt.Sprint(index))).Then(listTouches(5)...).Commit()
			return err
		})
	}
	require.NoError(t, txns.Wait())
	require.EqualValues(t, 1+txnCount, testassert.RequireOK(f.client.Get(f.ctx, formatKey(valuePrefix, 0)))(t).Kvs[0].Version)

	output, err := testcluster.NewCommand(t, testTimeout, "settings", "--endpoints", f.Members[0].Address, "--max-command-size", "32MiB").CombinedOutput()
	require.NoError(t, err, "%s", output)
	testassert.RequireOK(f.client.Txn(f.ctx).Then(listTouches(valueCount)...).Commit())(t)
	output, err = testcluster.NewCommand(t, testTimeout, "settings", "--endpoints", f.Members[0].Address, "--max-command-keys", "10").CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "--max-command-keys must be from")
	f.requireSameAfterReplay()
}

func TestRangesAboveTheLimitStillWork(t *testing.T) {
	t.Parallel()
	settings := command.DefaultSettings()
	settings.WorkLimits = command.GetMinWorkLimits()
	f := newFixture(t, testcluster.Options{MemberCount: 2, Settings: settings}, testTimeout)
	keyCount := int(settings.WorkLimits.CommandKeys) + 1000
	f.putKeys(keyPrefix, keyCount, "value")
	lastKey := formatKey(keyPrefix, keyCount-1)
	revision := testassert.RequireOK(f.client.Put(f.ctx, lastKey, "newest"))(t).Header.Revision

	newest := clientv3.OpGet(keyPrefix, clientv3.WithLastRev()...)
	for guardedRevision, expected := range map[int64]bool{revision: true, revision - 1: false} {
		response := testassert.RequireOK(f.client.Txn(f.ctx).If(listUnchangedCompares(command.MaxTxnOperations, guardedRevision)...).
			Then(newest, clientv3.OpPut("result", "")).Else(newest).Commit())(t)
		require.Equal(t, expected, response.Succeeded)
		require.Equal(t, lastKey, string(response.Responses[0].GetResponseRange().Kvs[0].Key))
	}

	session := testassert.RequireOK(concurrency.NewSession(f.client))(t)
	defer session.Close()
	require.NoError(t, concurrency.NewMutex(session, "lock").Lock(f.ctx))
	kv, closeKV, err := leasing.NewKV(f.client, "leases/")
	require.NoError(t, err)
	defer closeKV()
	deleted := testassert.RequireOK(kv.Txn(f.ctx).Then(clientv3.OpDelete(keyPrefix, clientv3.WithPrefix())).Commit())(t)
	require.EqualValues(t, keyCount, deleted.Responses[0].GetResponseDeleteRange().Deleted)
	f.requireSameAfterReplay()
}
