package faults

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/cluster"
	"github.com/nilvane/tailrace/internal/dev/devcluster"
	"github.com/nilvane/tailrace/internal/dev/devstore"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/historycheck"
	"github.com/nilvane/tailrace/internal/testing/testcluster"
)

// deletePrefix deletes firstKey, and then all other objects under storeURL.
func (f *fixture) deletePrefix(storeURL, firstKey string) {
	store := f.Store.Open(f.t, storeURL)
	require.NoError(f.t, retryUntilSuccess(f.t.Context(), func(ctx context.Context) error {
		if err := store.Delete(ctx, firstKey); err != nil {
			return err
		}
		objects, err := store.List(ctx, "", 0)
		if err != nil || len(objects) == 0 {
			return err
		}
		keys := make([]string, len(objects))
		for index, object := range objects {
			keys[index] = object.Key
		}
		return store.Delete(ctx, keys...)
	}))
}

// loseLogStore injects listMirrorFaults(bucket)[faultIndex] into a redundant log.
func (f *fixture) loseLogStore(bucket string, faultIndex int) {
	firstSegment := f.waitForRedundancy()
	f.runFault(listMirrorFaults(bucket)[faultIndex])
	f.waitForFailover(firstSegment)
}

// TestMovesAndLostLogStores takes a cluster out of its log stores and back into them. Its cases run in turn, because each can fill two cores.
func TestMovesAndLostLogStores(t *testing.T) {
	for index, test := range []struct {
		workloads    []historycheck.Workload
		abandonsMove bool
		// lastFaultIndex selects one of listMirrorFaults.
		lastFaultIndex int
	}{
		{[]historycheck.Workload{historycheck.RangeDeletions, historycheck.Keys}, false, 1},
		{[]historycheck.Workload{historycheck.Access}, true, 3},
	} {
		t.Run(string(test.workloads[0]), func(t *testing.T) {
			settings := command.DefaultSettings()
			settings.DeferredDeletionKeys = deferredDeletionKeys
			options := testcluster.Options{MemberCount: 3, SegmentSize: segmentSize, Settings: settings, Scheme: "s3", IsMirrored: true}
			// A command gives up if the log is truncated faster than it can be listed.
			options.ServeFlags = []string{"--checkpoint-interval", "2s", "--log-retention", "10s"}
			f := startFixtureWith(t, options, 150, test.workloads...)
			defer f.checkHistory()
			// The rate is that of the reference load. Each lost response delays a command's tests of the stores by seconds.
			f.Store.UpdateFaults(t, func(faults *devstore.Faults) { faults.UnknownRate = 0.001 })
			logURLs := []string{devcluster.FormatLogStoreURL(devcluster.LogBuckets[0]), devcluster.FormatLogStoreURL(devcluster.LogBuckets[1])}
			f.waitForWrites(f.Members...)

			if test.abandonsMove {
				f.killMoveAfter("^PUT .*/second/log/")
				f.deletePrefix(secondStoreURL, cluster.ReservationKey)
			}
			// This move is killed after its decision, and repeated after the loss of a log store.
			f.killMoveAfter("^PUT .*/dev/" + cluster.MoveKey)
			f.loseLogStore(devcluster.LogBuckets[index], 0)
			f.moveCluster(devcluster.StoreURL, secondStoreURL)
			f.waitForWrites(f.Members...)

			for _, storeURL := range append([]string{devcluster.StoreURL}, logURLs...) {
				f.deletePrefix(storeURL, cluster.IdentityKey)
			}
			f.runStoreCommand("move", "--from", secondStoreURL, "--store", devcluster.StoreURL, "--yes", "--log-store", strings.Join(logURLs, ","))
			f.bucket = f.Store.Open(t, devcluster.StoreURL)
			f.waitForWrites(f.Members...)
			f.deletePrefix(secondStoreURL, cluster.IdentityKey)
			f.loseLogStore(devcluster.LogBuckets[1-index], test.lastFaultIndex)
		})
	}
}
