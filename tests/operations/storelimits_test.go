package operations_test

import (
	"context"
	"crypto/rand"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/dev/devstore"
	"github.com/nilvane/tailrace/internal/objectstore"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
	"github.com/nilvane/tailrace/internal/testing/teststore"
)

func runInEachDialect(t *testing.T, test func(t *testing.T, scheme string)) {
	t.Parallel()
	for _, scheme := range []string{"s3", "az", "gs"} {
		t.Run(scheme, func(t *testing.T) {
			t.Parallel()
			test(t, scheme)
		})
	}
}

func TestStoreWithBodyLimitIsRefused(t *testing.T) {
	runInEachDialect(t, func(t *testing.T, scheme string) {
		const cause = "too large .*must accept bodies of 19 MiB"
		store, storeURL := teststore.Start(t, teststore.Devstore), devcluster.FormatStoreURL(scheme, devcluster.Prefix)
		flags := devcluster.ListStoreFlags(storeURL, store.Endpoint)
		setLimit := func(byteCount int64) {
			store.UpdateFaults(t, func(faults *devstore.Faults) { faults.MaxBodyBytes = byteCount })
		}
		setLimit(10 << 20)
		assert.Regexp(t, cause, requireFailure(t, store, append([]string{"init"}, flags...)...))
		report, _, err := runCommand(t, store, append([]string{"check-store", "--rounds", "10"}, flags...)...)
		assert.EqualError(t, err, "exit status 1")
		assert.Regexp(t, "(?s)Problem: .*"+cause+".*Verdict: UNSAFE", report)
		assert.Empty(t, testassert.RequireOK(store.Open(t, storeURL).List(t.Context(), "", 0))(t))

		setLimit(20 << 20)
		requireSuccess(t, store, append([]string{"init"}, flags...)...)
		setLimit(1 << 20)
		assert.Regexp(t, cause, requireFailure(t, store, append([]string{
			"serve", "--data-dir", t.TempDir(), "--listen-client-urls", "http://" + teststore.ReserveAddress(t),
			"--listen-peer-urls", "https://" + teststore.ReserveAddress(t),
		}, flags...)...))
	})
}

// truncatingCluster takes checkpoints and truncates its log within seconds.
type truncatingCluster struct {
	*testcluster.Cluster
	t        *testing.T
	client   *clientv3.Client
	bucket   objectstore.Store
	putCount int
}

func startTruncatingCluster(t *testing.T, scheme string, recoveryWindow time.Duration) *truncatingCluster {
	settings := command.DefaultSettings()
	settings.RecoveryWindow = recoveryWindow
	cluster := testcluster.Start(t, testcluster.Options{
		Scheme: scheme, SegmentSize: 16, Settings: settings, ServeFlags: []string{"--checkpoint-interval", "500ms", "--log-retention", "1s"},
	})
	return &truncatingCluster{Cluster: cluster, t: t, client: cluster.NewClient(), bucket: cluster.Store.Open(t, cluster.StoreURL())}
}

// putKey overwrites one of a few keys, so that the log and not the data fills the bucket.
func (c *truncatingCluster) putKey() error {
	ctx, cancel := context.WithTimeout(c.t.Context(), 2*time.Second)
	defer cancel()
	value := make([]byte, 4<<10)
	rand.Read(value)
	c.putCount++
	_, err := c.client.Put(ctx, strconv.Itoa(c.putCount%8), string(value))
	return err
}

func (c *truncatingCluster) listObjects(prefix string) []objectstore.ObjectInfo {
	return testassert.RequireOK(c.bucket.List(c.t.Context(), prefix, 0))(c.t)
}

// writeUntil ignores the errors of its puts.
func (c *truncatingCluster) writeUntil(description string, isDone func() bool) {
	testassert.WaitUntil(c.t, description, func() bool { return c.putKey() == nil && isDone() })
}

func TestTruncationContinuesWhenBatchesPartlyFail(t *testing.T) {
	runInEachDialect(t, func(t *testing.T, scheme string) {
		c := startTruncatingCluster(t, scheme, 0)
		// Repeating all 16 keys of a segment would succeed once in 65,536 attempts.
		c.Store.UpdateFaults(t, func(faults *devstore.Faults) { faults.DeleteFailureRate = 0.5 })
		c.writeUntil("100 keys are written", func() bool { return c.putCount >= 100 })
		entries := c.listObjects("log/")
		c.writeUntil("the log is truncated", func() bool {
			for _, object := range c.listObjects("log/") {
				if object.Size > 0 {
					return object.Key > entries[len(entries)-1].Key
				}
			}
			return false
		})
	})
}

// fillBucket starts a cluster with retained checkpoints, and writes until the quota that getQuota returns refuses a put.
func fillBucket(t *testing.T, scheme string, getQuota func(usedBytes int64) int64) *truncatingCluster {
	c := startTruncatingCluster(t, scheme, 15*time.Second)
	c.writeUntil("checkpoints are retained", func() bool { return len(c.listObjects("checkpoints/retained/")) >= 3 })
	var usedBytes int64
	for _, object := range c.listObjects("") {
		usedBytes += object.Size
	}
	c.Store.UpdateFaults(t, func(faults *devstore.Faults) { faults.QuotaBytes = getQuota(usedBytes) })
	testassert.WaitUntil(t, "a put fails", func() bool { return c.putKey() != nil })
	testassert.WaitUntil(t, "a member names the cause", func() bool {
		return slices.ContainsFunc(c.Members, func(member *testcluster.Member) bool { return strings.Contains(member.ReadLog(), "the bucket is full") })
	})
	return c
}

// verifyWithoutQuota requires that what the members have freed leaves a whole bucket.
func (c *truncatingCluster) verifyWithoutQuota() {
	c.Store.UpdateFaults(c.t, func(faults *devstore.Faults) { faults.QuotaBytes = 0 })
	c.writeUntil("a put succeeds", func() bool { return true })
	testassert.WaitUntil(c.t, "both usable checkpoints are listed", func() bool { return len(c.listObjects("checkpoints/verified/")) >= 2 })
	for _, member := range c.Members {
		require.NotRegexp(c.t, "level=ERROR|access denied", member.ReadLog())
	}
	requireSuccess(c.t, c.Store, append([]string{"verify", "--work-dir", c.t.TempDir()}, devcluster.ListStoreFlags(c.StoreURL(), c.Store.Endpoint)...)...)
}

func TestFullBucketIsTruncatedAfterRecoveryWindow(t *testing.T) {
	runInEachDialect(t, func(t *testing.T, scheme string) {
		// Concurrent uploads exceed a quota, and the store then refuses even an empty retirement record.
		c := fillBucket(t, scheme, func(usedBytes int64) int64 { return usedBytes - 128<<10 })
		c.writeUntil("the log is truncated and a put succeeds", func() bool { return len(c.listObjects("retired/")) > 0 })
		c.verifyWithoutQuota()
	})
}

func TestBucketFarBeyondQuotaLosesOnlyExpiredCheckpoints(t *testing.T) {
	t.Parallel()
	c := fillBucket(t, "s3", func(int64) int64 { return 1 })
	// The bucket can become full between the commit of a checkpoint and its listing.
	verified := c.listObjects("checkpoints/verified/")
	require.NoError(t, c.bucket.Delete(t.Context(), verified[len(verified)-1].Key))
	firstEntryKey := c.listObjects("log/")[0].Key
	testassert.WaitUntil(t, "expired checkpoints are deleted", func() bool { return len(c.listObjects("checkpoints/retained/")) <= 1 })
	assert.Equal(t, firstEntryKey, c.listObjects("log/")[0].Key, "no entry is deleted without its retirement record")

	c.Members[0].Kill()
	c.Members[0].Start()
	waitForMatch(t, "waiting for space in the bucket", c.Members[0].ReadLog)
	c.verifyWithoutQuota()
	c.Members[0].WaitReady()
}
