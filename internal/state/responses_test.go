package state

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/state/command/commandtest"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

func newDeletionWithID(unixMillis int64, index int) command.Command {
	return command.Command{RequestID: commandtest.FormatUUIDv7(unixMillis, uint64(index)), DeleteRange: newDelete("none", "")}
}

func TestLargeBucketOfRequestIDsIsNotLoadedByEveryEntry(t *testing.T) {
	const idCount = 4 * loadCostPerEntry
	h := newHarnessAtVersion(t, command.FeatureDeferredDeletion)
	h.applier.responses.indexLimit = idCount / 2
	for first := 0; first < idCount; first += 256 {
		var commands []command.Command
		for index := range 256 {
			commands = append(commands, newDeletionWithID(startTime, first+index))
		}
		h.requireApplied(commands...)
	}
	for index := range 10 {
		_, done := h.measureEntry(newDeletionWithID(startTime, idCount+index))
		require.Less(t, done.RowCount, int64(idCount/256))
	}
	for range 2 * idCount / loadCostPerEntry {
		h.applyBatches()
	}
	require.Empty(t, h.applier.responses.buckets)
}

func TestEntryLoadsFewDistantBucketsOfRequestIDs(t *testing.T) {
	const bucketCount = 200
	h := newHarnessAtVersion(t, command.FeatureBoundedApply)
	var distant, recent []command.Command
	for index := range bucketCount {
		distant = append(distant, newDeletionWithID(startTime-2*distantMillis-int64(index)*bucketMillis, 0))
		recent = append(recent, newDeletionWithID(startTime-int64(index)*bucketMillis, 0))
	}
	h.requireApplied(recent...)
	for len(distant) > 0 {
		h.restart()
		residentCount := len(h.applier.responses.buckets)
		var deferred []command.Command
		for index, result := range h.applyCommands(distant...) {
			if result.Err != nil {
				require.ErrorIs(t, result.Err, ErrDeferred)
				deferred = append(deferred, distant[index])
			}
		}
		require.Len(t, h.applier.responses.buckets, residentCount+min(len(distant), maxDistantBuckets))
		distant = deferred
	}
}

func newBucketHarness(t *testing.T, limits bucketLimits) *harness {
	h := newHarnessAtVersion(t, command.FeatureBoundedApply)
	h.options.bucketLimits = limits
	h.restart()
	return h
}

func listPutsWithIDs(unixMillis int64, count int) (commands []command.Command) {
	for index := range count {
		commands = append(commands, command.Command{RequestID: commandtest.FormatUUIDv7(unixMillis, uint64(index)), Put: newPut("key", "", 0)})
	}
	return commands
}

func (h *harness) countRecords(prefix byte) (count int) {
	view := testassert.RequireOK(h.store.NewView())(h.t)
	defer view.Close()
	require.NoError(h.t, view.ScanMetadataKeys([]byte{prefix}, []byte{prefix + 1}, func([]byte) bool {
		count++
		return true
	}))
	return count
}

func TestRequestsBeyondAFullBucketTakeEffectOnce(t *testing.T) {
	const fullWeight, idCount = 100, maxEvictedOverflows + 1000
	h := newBucketHarness(t, bucketLimits{resident: 1000, full: fullWeight, entryLoad: 100})
	commands, baseRevision := listPutsWithIDs(startTime, idCount), h.Revision()
	for range 2 {
		for index, result := range h.applyCommands(commands...) {
			require.NoError(t, result.Err)
			require.Equal(t, baseRevision+1+int64(index), result.Response.(*pb.PutResponse).Header.Revision)
		}
		h.restart()
		require.Equal(t, fullWeight, h.applier.responses.indexSize)
	}
	overflowCount := h.countRecords(prefixOverflow)
	h.advanceTime(RequestWindow + time.Second)
	require.Equal(t, overflowCount-maxEvictedOverflows, h.countRecords(prefixOverflow))
	h.restart()
	require.ErrorIs(t, h.applyCommand(commands[idCount-1]).Err, ErrRequestIDTooOld)
	require.Zero(t, h.countRecords(prefixOverflow)+h.countRecords(prefixResident)+h.countRecords(prefixResponses))
}

func TestEntryLoadsFewBucketsOfRequestIDs(t *testing.T) {
	const bucketCount, idCount = 100, 50
	limits := bucketLimits{resident: 10 * idCount, full: 2 * idCount, entryLoad: 2 * idCount}
	h := newBucketHarness(t, limits)
	var retries []command.Command
	for index := range int64(bucketCount) {
		commands := listPutsWithIDs(startTime-2*currentMillis-index*bucketMillis, idCount)
		h.requireApplied(commands...)
		require.LessOrEqual(t, h.applier.responses.indexSize, limits.resident)
		retries = append(retries, commands[0])
	}
	h.restart()
	for entryCount := int64(1); len(retries) > 0; entryCount++ {
		// Neither a current timestamp nor an empty bucket waits for the loads of others.
		innocent := []command.Command{newDeletionWithID(startTime, int(entryCount)), newDeletionWithID(startTime+2*currentMillis+entryCount*bucketMillis, 0)}
		revision, residentCount := h.Revision(), len(h.applier.responses.buckets)
		results := h.applyCommands(slices.Concat(retries, innocent)...)
		require.NoError(t, results[len(retries)].Err)
		require.NoError(t, results[len(retries)+1].Err)
		require.Equal(t, revision, h.Revision())
		var deferred []command.Command
		for index, retry := range retries {
			if results[index].Err != nil {
				require.ErrorIs(t, results[index].Err, ErrDeferred)
				deferred = append(deferred, retry)
			}
		}
		require.Less(t, len(deferred), len(retries))
		require.LessOrEqual(t, len(retries)-len(deferred), residentCount+limits.entryLoad/idCount)
		retries = deferred
	}
}
