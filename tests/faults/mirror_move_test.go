package faults

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/ops/inspect"
	"github.com/nilvane/tailrace/internal/testing/historycheck"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

func TestMoveIntoAndOutOfLogStores(t *testing.T) {
	t.Parallel()
	f := startMovableFixture(t, historycheck.Keys)
	defer f.checkHistory()
	var urls []string
	for _, bucket := range append(slices.Clone(devcluster.LogBuckets), "log-c--local-az3--x-s3") {
		urls = append(urls, devcluster.FormatLogStoreURL(bucket))
		require.NoError(t, f.Store.Open(t, urls[len(urls)-1]).CreateBucket(t.Context()))
	}
	f.waitForTruncation()
	f.killMoveAfter("^PUT .*/second/checkpoints/data/")
	move := []string{"move", "--from", devcluster.StoreURL, "--yes", "--log-store", strings.Join(urls[:2], ","), "--store"}
	assert.Contains(t, f.runRefusedStoreCommand(append(move, secondStoreURL)...), "this move has begun with --log-store []")
	f.runStoreCommand(append(move, thirdStoreURL)...)
	f.waitForWrites(f.Members...)

	f.runStoreCommand("log-stores", "--store", thirdStoreURL, urls[2], urls[1])
	testassert.WaitUntil(t, "the replaced log store is dispensable", func() bool {
		var status inspect.Status
		require.NoError(t, json.Unmarshal(testassert.RequireOK(f.newStoreCommand("status", "--store", thirdStoreURL, "-w", "json").Output())(t), &status))
		return slices.Equal(status.LogStores.ActiveURLs, []string{urls[2], urls[1]}) && !status.NeedsEarlierLogStores()
	})
	require.NoError(t, f.store.EmptyBucket(t.Context(), devcluster.LogBuckets[0]))
	f.Members[0].Wipe()
	f.startMembers(f.Members[0]) // Its --store is still the first prefix.
	f.waitForWrites(f.Members...)

	f.Members[1].Stop()
	f.moveCluster(thirdStoreURL, "s3://"+devcluster.Bucket+"/fourth")
	f.startMembers(f.Members[1])
	f.waitForWrites(f.Members...)
}
