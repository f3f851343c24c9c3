package operations_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/dev/devstore"
	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/ops/inspect"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
	"github.com/nilvane/tailrace/internal/testing/teststore"
)

func startStoreWithLogBuckets(t *testing.T) (store *teststore.Server, headURL, tailURL string) {
	t.Parallel()
	store = teststore.Start(t, teststore.Devstore)
	for _, bucket := range devcluster.LogBuckets {
		require.NoError(t, store.Open(t, "s3://"+bucket).CreateBucket(t.Context()))
	}
	return store, devcluster.FormatLogStoreURL(devcluster.LogBuckets[0]), devcluster.FormatLogStoreURL(devcluster.LogBuckets[1])
}

func TestUnsafeLogStoresAreRefused(t *testing.T) {
	store, headURL, tailURL := startStoreWithLogBuckets(t)
	for logStores, expected := range map[string]string{
		headURL:                                    "zone local-az1 alone.*--assume-durable-store",
		headURL + ",s3://other--local-az1--x-s3":   "zone local-az1 alone",
		headURL + "," + headURL + "2":              "in one bucket",
		headURL + "," + tailURL + ",s3://third":    "1 or 2 log stores, not 3",
		headURL + ",s3://missing--local-az3--x-s3": "bucket does not exist",
		devcluster.StoreURL + "/log":               "overlaps",
	} {
		assert.Regexp(t, expected, requireFailure(t, store, "init", "--log-store", logStores))
	}
	assert.Contains(t, requireFailure(t, store, "init", "--store", headURL), "can only be a --log-store")
	assert.Regexp(t, `(?s)250 .* \$7\d\d\n.*Note: the bucket lies in one zone.*Verdict: SAFE`, requireSuccess(t, store, "check-store", "--rounds", "10", "--log-store", headURL))
	assert.Empty(t, testassert.RequireOK(store.Open(t, headURL).List(t.Context(), "", 0))(t))

	requireSuccess(t, store, "init", "--log-store", headURL, "--assume-durable-store")
	assert.Contains(t, requireSuccess(t, store, "status"), headURL+", without a mirror")
	assert.Contains(t, requireFailure(t, store, "init", "--store", devcluster.StoreURL+"2", "--log-store", tailURL+","+headURL), "holds only the log of a cluster")
	assert.Empty(t, testassert.RequireOK(store.Open(t, tailURL).List(t.Context(), "", 0))(t))
}

func TestToolsReadMirroredLog(t *testing.T) {
	store, headURL, tailURL := startStoreWithLogBuckets(t)
	requireSuccess(t, store, "init", "--log-store", headURL, "--log-store", tailURL)
	cluster := testcluster.Start(t, testcluster.Options{MemberCount: 1, InitializedStore: store, ServeFlags: []string{"--checkpoint-interval", "500ms"}})
	client, member := cluster.NewClient(), cluster.Members[0]
	testassert.WaitUntil(t, "a member's status has two checkpoints and the bill of the log stores", func() bool {
		testassert.RequireOK(client.Put(t.Context(), "first", "value"))(t)
		var status inspect.Status
		require.NoError(t, json.Unmarshal([]byte(requireSuccess(t, store, "status", "--store", "", "--endpoints", member.Endpoint(), "-w", "json")), &status))
		require.True(t, status.LogStores.IsComplete)
		return len(status.Checkpoints) >= 2 && status.LogStores.Requests.DollarsPerMonth > 0
	})
	testassert.RequireOK(client.Put(t.Context(), "last", "value"))(t)
	assert.Contains(t, requireSuccess(t, store, "history", "last", "--store", "", "--endpoints", member.Endpoint()), "last")
	member.Kill()

	restore := func(prefix string, flags ...string) []string {
		return append([]string{"restore", "--from", devcluster.StoreURL, "--store", devcluster.StoreURL + prefix, "--work-dir", t.TempDir()}, flags...)
	}
	require.NoError(t, store.Devstore.EmptyBucket(devcluster.LogBuckets[1]))
	requireSuccess(t, store, "verify", "--work-dir", t.TempDir())
	assert.Contains(t, requireSuccess(t, store, "history", "last", "--work-dir", t.TempDir()), "last")
	assert.Contains(t, requireSuccess(t, store, restore("2", "--log-store", headURL+"2,"+tailURL+"2")...), "compared 2 keys")
	assert.Contains(t, requireSuccess(t, store, "status", "--store", devcluster.StoreURL+"2"), "mirrored")

	require.NoError(t, store.Devstore.EmptyBucket(devcluster.LogBuckets[0]))
	assert.Contains(t, requireSuccess(t, store, "status"), "LOST")
	requireFailure(t, store, "verify", "--work-dir", t.TempDir())
	assert.Contains(t, requireFailure(t, store, restore("3")...), "--accept-gap")
	requireSuccess(t, store, restore("3", "--accept-gap")...)
}

func TestToolsOutlastLossOfEachLogStore(t *testing.T) {
	store, headURL, tailURL := startStoreWithLogBuckets(t)
	requireSuccess(t, store, "init", "--log-store", headURL, "--log-store", tailURL, "--segment-size", "16")
	cluster := testcluster.Start(t, testcluster.Options{MemberCount: 1, InitializedStore: store, ServeFlags: []string{"--checkpoint-interval", "300ms"}})
	client := cluster.NewClient()
	testassert.RequireOK(client.Put(t.Context(), "key", "first"))(t)
	require.NoError(t, store.Devstore.EmptyBucket(devcluster.LogBuckets[0]))
	testassert.WaitUntil(t, "the log is mirrored again, with two checkpoints", func() bool {
		testassert.RequireOK(client.Put(t.Context(), "filler", "value"))(t)
		var status inspect.Status
		require.NoError(t, json.Unmarshal([]byte(requireSuccess(t, store, "status", "-w", "json")), &status))
		return status.LogStores.Boundary > 0 && status.LogStores.IsComplete && !status.NeedsEarlierLogStores()
	})
	lastRevision := testassert.RequireOK(client.Put(t.Context(), "key", "last"))(t).Header.Revision
	cluster.Members[0].Kill()
	verdict := fmt.Sprintf("whole up to revision %d ", lastRevision)

	tail := store.Open(t, tailURL)
	entries := testassert.RequireOK(tail.List(t.Context(), logformat.KeyPrefix, 0))(t)
	require.NoError(t, tail.Delete(t.Context(), entries[len(entries)-1].Key, entries[len(entries)-3].Key))
	assert.Contains(t, requireSuccess(t, store, "verify", "--work-dir", t.TempDir()), verdict)

	require.NoError(t, store.Devstore.EmptyBucket(devcluster.LogBuckets[1]))
	assert.Regexp(t, "(?s)only an earlier state can need it.*"+verdict, requireSuccess(t, store, "verify", "--work-dir", t.TempDir()))
	assert.Contains(t, requireFailure(t, store, "history", "key", "--work-dir", t.TempDir()), "is missing")
	requireSuccess(t, store, "move", "--from", devcluster.StoreURL, "--store", devcluster.StoreURL+"2", "--yes")
	assert.Contains(t, requireSuccess(t, store, "verify", "--store", devcluster.StoreURL+"2", "--work-dir", t.TempDir()), verdict)
}

func TestEntriesThatHeadLacksAreReportedAndSuperseded(t *testing.T) {
	store, headURL, tailURL := startStoreWithLogBuckets(t)
	requireSuccess(t, store, "init", "--log-store", headURL, "--log-store", tailURL)
	cluster := testcluster.Start(t, testcluster.Options{MemberCount: 1, InitializedStore: store, ServeFlags: []string{"--checkpoint-interval", "1h", "--log-retention", "5s"}})
	client, member := cluster.NewClient(), cluster.Members[0]
	for range 5 {
		testassert.RequireOK(client.Put(t.Context(), "key", "value"))(t)
	}
	member.Kill()
	require.NoError(t, store.Open(t, headURL).Delete(t.Context(), logformat.FormatKey(2), logformat.FormatKey(3)))
	expected := headURL + " lacks 2 entries of the other log store, from position 2 through 3"
	assert.Regexp(t, "DEGRADED.*"+expected, requireSuccess(t, store, "status"))
	assert.Contains(t, requireSuccess(t, store, "verify", "--work-dir", t.TempDir()), expected)

	member.Start()
	testassert.WaitUntil(t, "checkpoints supersede the entries", func() bool { return strings.Contains(requireSuccess(t, store, "status"), ", mirrored") })
}

func TestExpiryRuleOfLogStoreIsReportedByServingMember(t *testing.T) {
	store, headURL, tailURL := startStoreWithLogBuckets(t)
	requireSuccess(t, store, "init", "--log-store", headURL, "--log-store", tailURL)
	faults := devstore.Faults{Buckets: map[string]*devstore.Faults{devcluster.LogBuckets[1]: {BucketSettings: expiringBucket}}}
	require.NoError(t, store.Devstore.SetFaults(faults))
	member := testcluster.Start(t, testcluster.Options{MemberCount: 1, InitializedStore: store}).Members[0]
	testassert.WaitUntil(t, "the member reports the rule", func() bool { return strings.Contains(member.ReadLog(), "a lifecycle rule endangers") })
	assert.Contains(t, member.ReadLog(), "log store "+tailURL)
}
