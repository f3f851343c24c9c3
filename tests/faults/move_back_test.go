package faults

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/dev/devstore"
	"github.com/nilvane/tailrace/internal/testing/historycheck"
	"github.com/nilvane/tailrace/internal/testing/testassert"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

const otherBucketStoreURL = "s3://other/second"

func (f *fixture) createBuckets(storeURLs ...string) {
	for _, storeURL := range storeURLs {
		require.NoError(f.t, retryUntilSuccess(f.t.Context(), f.Store.Open(f.t, storeURL).CreateBucket))
	}
}

// TestMembersMissAMoveAndTheMoveBack has one member paused, one cut off and one down, while their prefix is emptied and used again with log stores.
func TestMembersMissAMoveAndTheMoveBack(t *testing.T) {
	t.Parallel()
	f := startFixtureWith(t, testcluster.Options{MemberCount: 4, SegmentSize: segmentSize, Scheme: "s3"}, 100, historycheck.Keys)
	defer f.checkHistory()
	running, paused, isolated, killed := f.Members[0], f.Members[1], f.Members[2], f.Members[3]
	logURLs := []string{devcluster.FormatLogStoreURL(devcluster.LogBuckets[0]), devcluster.FormatLogStoreURL(devcluster.LogBuckets[1])}
	f.createBuckets(otherBucketStoreURL, logURLs[0], logURLs[1])
	f.waitForWrites(f.Members...)
	paused.Pause()
	f.CutFromStore(devstore.FailureTimeout, isolated)
	f.CutFromPeers(isolated)
	killed.Kill()

	f.moveCluster(devcluster.StoreURL, otherBucketStoreURL)
	f.waitForWrites(running)
	require.NoError(t, f.store.EmptyBucket(t.Context(), devcluster.Bucket))
	f.runStoreCommand("move", "--from", otherBucketStoreURL, "--store", devcluster.StoreURL, "--yes", "--log-store", strings.Join(logURLs, ","))
	f.waitForWrites(running)

	paused.Resume()
	f.HealStore()
	f.HealPeerLinks()
	f.startMembers(killed)
	for _, member := range []*testcluster.Member{paused, isolated} {
		testassert.WaitUntil(t, member.Name+" opens the cluster again", func() bool { return strings.Contains(member.ReadLog(), "has moved away and back") })
	}
	f.waitForWrites(f.Members...)
	store := f.Store.Open(t, devcluster.StoreURL)
	require.NoError(t, retryUntilSuccess(t.Context(), func(ctx context.Context) error {
		entries, err := store.List(ctx, "log/", 0)
		assert.Empty(t, entries, "entries outside the log stores")
		return err
	}))
}

func TestPausedMemberLeavesASourceThatRefusesItsPins(t *testing.T) {
	t.Parallel()
	f := startFixtureWith(t, testcluster.Options{MemberCount: 2, SegmentSize: segmentSize, Scheme: "s3"}, 100, historycheck.Keys)
	defer f.checkHistory()
	f.createBuckets(otherBucketStoreURL)
	paused := f.Members[1]
	paused.Pause()
	f.waitForTruncation()
	f.moveCluster(devcluster.StoreURL, otherBucketStoreURL)
	f.runWithStoreFaults(func(faults *devstore.Faults) {
		faults.Buckets = map[string]*devstore.Faults{devcluster.Bucket: {WriteOutages: map[string]devstore.Failure{devstore.AllClients: devstore.FailureError}}}
	}, func() {
		paused.Resume()
		f.waitForWrites(f.Members...)
	})
}
