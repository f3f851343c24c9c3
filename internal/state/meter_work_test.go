package state

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/state/command/commandtest"
	"github.com/nilvane/tailrace/internal/state/mvcc"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

// measureEntry applies commands in an entry without debt, and returns what the store did.
func (h *harness) measureEntry(commands ...command.Command) ([]Result, mvcc.WriterWork) {
	h.now += idleMillis
	before := h.store.GetWriterWork()
	results := h.applyCommands(commands...)
	after := h.store.GetWriterWork()
	return results, mvcc.WriterWork{RowCount: after.RowCount - before.RowCount, HiddenRowCount: after.HiddenRowCount - before.HiddenRowCount}
}

// putLeasedKeys grants lease 1, and puts count indexed keys, of which all but one in spacing have that lease.
func (h *harness) putLeasedKeys(count, spacing int) {
	commands := []command.Command{newGrantCommand(1)}
	for index := range count {
		commands = append(commands, newPutCommand(formatIndexedKey(index), "", int64(min(index%spacing, 1))))
	}
	h.requireApplied(commands...)
}

func (h *harness) finishDeletions() {
	for h.store.HasPendingDeletions() {
		h.requireApplied(command.Command{DeletionStep: &command.DeletionStep{}})
	}
}

func TestDeletedKeysBetweenLiveOnesAreMetered(t *testing.T) {
	t.Parallel()
	const keyCount, spacing = 50_000, 250
	h := newDiskHarness(t)
	h.putLeasedKeys(keyCount, spacing)
	h.requireApplied(newRevokeCommand(1))
	newest, page := newRange("key/", "key0"), newRange("key/", "key0")
	newest.SortTarget, newest.Limit, page.Limit = pb.RangeRequest_MOD, 1, keyCount/spacing-1
	requireBounded := func(stage string) {
		for name, request := range map[string]*pb.TxnRequest{
			"comparison":       {Compare: []*pb.Compare{newUnchangedCompare(h.Revision())}, Success: commandtest.NewOperations(newPut("result", "", 0))},
			"sorted range":     newTxn(newest, newPut("result", "", 0)),
			"page":             newTxn(page, newPut("result", "", 0)),
			"refused deletion": newTxn(newDelete(formatIndexedKey(0), formatIndexedKey(8*spacing)), newPut("result", "", 404)),
		} {
			_, done := h.measureEntry(slices.Repeat([]command.Command{{Txn: request}}, 400)...)
			require.LessOrEqual(t, done.RowCount, int64(maxEntryRowCount), "%s, %s", name, stage)
		}
	}
	requireBounded("before the deletion's steps")
	h.finishDeletions()
	requireBounded("after them")
}

func TestDeletedKeysThatARetryHoldsAreMetered(t *testing.T) {
	t.Parallel()
	const keyCount, spacing = 50_000, 10_000
	h := newDiskHarness(t)
	h.putLeasedKeys(keyCount, spacing)
	h.requireApplied(command.Command{RequestID: "held", Txn: newTxn(newRange("key/", "key0"), newPut("result", "", 0))}, newRevokeCommand(1))
	h.finishDeletions()
	for range 20 {
		h.requireApplied(newPutCommand("result", "", 0), command.Command{Compact: &pb.CompactionRequest{Revision: h.Revision() + 1}})
	}
	request := &pb.TxnRequest{Compare: []*pb.Compare{newUnchangedCompare(h.Revision())}, Success: commandtest.NewOperations(newPut("result", "", 0))}
	_, done := h.measureEntry(slices.Repeat([]command.Command{{Txn: request}}, 400)...)
	require.LessOrEqual(t, done.RowCount, int64(maxEntryRowCount))
}

func TestDeletionStepCountsDeletedKeys(t *testing.T) {
	t.Parallel()
	const keyCount, spacing = 50_000, 250
	h := newDiskHarness(t)
	h.putLeasedKeys(keyCount, spacing)
	h.requireApplied(newRevokeCommand(1))
	h.finishDeletions()
	h.updateSettings(func(settings *command.Settings) { settings.DeferredDeletionKeys = 128 * busyStepDivisor })
	// The puts leave the deletion no room to go key by key.
	var puts []any
	for outer := range 64 {
		var nested []any
		for inner := range 64 {
			nested = append(nested, newPut(fmt.Sprint("other/", outer, "/", inner), "", 0))
		}
		puts = append(puts, newTxn(nested...))
	}
	puts[0] = newDelete("key/", "key0")
	_, _ = h.measureEntry(command.Command{Txn: newTxn(puts...)})
	require.True(t, h.store.HasPendingDeletions())
	for h.store.HasPendingDeletions() {
		_, done := h.measureEntry()
		require.Less(t, done.RowCount, int64(8*spacing))
	}
	require.Zero(t, testassert.RequireOK(h.Range(anonymous, newRange("key/", "key0"), 0))(t).Count)
}

func TestDeletionStepCountsTheKeysThatItsTransactionHasDeleted(t *testing.T) {
	t.Parallel()
	const keyCount, edgeCount = 60_000, 10_000
	h := newDiskHarness(t)
	h.putLeasedKeys(keyCount, 1)
	_, _ = h.measureEntry(command.Command{Txn: newTxn(newDelete(formatIndexedKey(edgeCount), formatIndexedKey(keyCount-edgeCount)), newDelete("key/", "key0"))})
	require.True(t, h.store.HasPendingDeletions())
	for h.store.HasPendingDeletions() {
		_, done := h.measureEntry()
		require.Less(t, done.RowCount, int64(keyCount/10))
	}
	require.Zero(t, h.store.Stats().LiveBytes)
}

func TestDeletionStepsDoNotOverloadABusyLog(t *testing.T) {
	t.Parallel()
	const keyCount, rangeCount, rangeKeyCount, entryCount = 50_000, 2 * backlogDeletionCount, 256, 20
	h := newDiskHarness(t)
	h.putLeasedKeys(keyCount+rangeCount*rangeKeyCount, 1)
	h.requireApplied(command.Command{DeleteRange: newDelete(formatIndexedKey(0), formatIndexedKey(keyCount))})
	countStepKeys := func(commands ...command.Command) int64 {
		before := h.store.Stats().LiveBytes
		h.requireApplied(commands...)
		return (before - h.store.Stats().LiveBytes) / int64(len(formatIndexedKey(0)))
	}
	step, write := command.Command{DeletionStep: &command.DeletionStep{}}, command.Command{DeleteRange: newDelete("none", "")}
	require.EqualValues(t, defaultDeferredDeletionKeys, countStepKeys(step))
	require.EqualValues(t, defaultDeferredDeletionKeys/busyStepDivisor, countStepKeys(step, write))

	h.updateSettings(func(settings *command.Settings) { settings.DeferredDeletionKeys = rangeKeyCount })
	for index := range rangeCount {
		h.now += idleMillis
		first := keyCount + index*rangeKeyCount
		h.requireApplied(command.Command{DeleteRange: newDelete(formatIndexedKey(first), formatIndexedKey(first+rangeKeyCount))})
	}
	h.updateSettings(func(settings *command.Settings) { settings.DeferredDeletionKeys = 0 })
	var total int64
	for range entryCount {
		total += countStepKeys(write)
	}
	// Log time stands still, so only its unused part pays for the larger steps of a backlog.
	require.Greater(t, total, int64(entryCount*defaultDeferredDeletionKeys/busyStepDivisor))
	require.Less(t, total, int64(entryCount*defaultDeferredDeletionKeys/backlogStepDivisor*3/4))
}

// maxHiddenRowCount allows for what one step of a deletion removes.
const maxHiddenRowCount = 3 * defaultDeferredDeletionKeys

func TestRemovedAttachmentsAreNotScanned(t *testing.T) {
	t.Parallel()
	const keyCount = 50_000
	h := newDiskHarness(t)
	h.putLeasedKeys(keyCount, keyCount)
	h.requireApplied(newRevokeCommand(1))
	// The new attachments are before, among and after the removed ones.
	var commands []command.Command
	for _, key := range []string{"a", formatIndexedKey(keyCount / 2), "z"} {
		commands = append(commands, newGrantCommand(1), newPutCommand(key, "", 1), newRevokeCommand(1), newGrantCommand(1), newRevokeCommand(1))
	}
	for stepCount := 1; stepCount <= 2*keyCount/defaultDeferredDeletionKeys; stepCount++ {
		if h.requireApplied(command.Command{DeletionStep: &command.DeletionStep{}}); stepCount%6 == 0 {
			_, done := h.measureEntry(slices.Repeat(commands, 10)...)
			require.LessOrEqual(t, done.HiddenRowCount, int64(maxHiddenRowCount), "after %d steps", stepCount)
		}
	}
}

func TestDeferredRevocationsScanLittle(t *testing.T) {
	t.Parallel()
	const keyCount = 20_000
	h := newDiskHarness(t)
	h.putLeasedKeys(keyCount, keyCount)
	h.requireApplied(newRevokeCommand(1))
	_, done := h.measureEntry(slices.Repeat([]command.Command{newGrantCommand(1), newRevokeCommand(1)}, 500)...)
	require.LessOrEqual(t, done.RowCount, int64(maxEntryRowCount))
}

// The collector cannot run while an entry is applied, so the compaction's own entry finds all rows.
func TestCompactedRowsAreNotScanned(t *testing.T) {
	t.Parallel()
	const keyCount, spacing = 25_000, 250
	h := newDiskHarness(t)
	h.putLeasedKeys(keyCount, spacing)
	h.requireApplied(newRevokeCommand(1), newPutCommand("result", "", 0))
	h.finishDeletions()
	request := &pb.TxnRequest{Compare: []*pb.Compare{newUnchangedCompare(h.Revision())}, Success: commandtest.NewOperations(newPut("result", "", 0))}
	commands := slices.Repeat([]command.Command{{Txn: request}}, 2000)
	for _, first := range []command.Command{{Compact: &pb.CompactionRequest{Revision: h.Revision()}}, newPutCommand("result", "", 0)} {
		results, done := h.measureEntry(append([]command.Command{first}, commands...)...)
		require.True(t, results[1].Response.(*pb.TxnResponse).Succeeded)
		// Each live key takes a seek, so an entry may visit few of them.
		require.LessOrEqual(t, done.RowCount+done.HiddenRowCount, int64(3*keyCount+maxEntryRowCount/scanKeyCost))
		testassert.WaitUntil(t, "the collector has removed the rows", func() bool { return h.store.GetCollectedRevision() == h.store.CompactedRevision() })
	}
}

func TestLeaseCheckBesidePendingDeletionIsMetered(t *testing.T) {
	t.Parallel()
	const keyCount = 20_000
	h := newDiskHarness(t)
	h.putLeasedKeys(keyCount, 2)
	h.requireApplied(listAuthSetup()...)
	root := auth.Identity{User: "root"}
	h.requireApplied(command.Command{Identity: root, LeaseRevoke: &pb.LeaseRevokeRequest{ID: 1}}, command.Command{Identity: root, LeaseGrant: &pb.LeaseGrantRequest{ID: 1}})
	// Two users who may not write the deleted keys take turns, so no check is cached.
	renewal := &pb.LeaseKeepAliveRequest{ID: 1}
	renewals := []command.Command{{Identity: auth.Identity{User: "lower"}, LeaseRenew: renewal}, {Identity: root, LeaseRenew: renewal}}
	results, done := h.measureEntry(slices.Repeat(renewals, 100)...)
	require.LessOrEqual(t, done.RowCount, int64(maxEntryRowCount))
	for index, result := range results {
		require.True(t, result.Err == nil || index%2 == 0 && result.NeedsProposal(), "renewal %d: %v", index, result.Err)
	}
	h.finishDeletions()
	h.requireApplied(renewals...)
}

func TestUnfinishedDeletionsAreFew(t *testing.T) {
	t.Parallel()
	const largeKeyCount, rangeCount, width, smallKeyCount = 20_000, 2000, 14, 16
	h := newDiskHarness(t)
	h.updateSettings(func(settings *command.Settings) { settings.DeferredDeletionKeys = 2 * smallKeyCount })
	h.putLeasedKeys(largeKeyCount+rangeCount*2*smallKeyCount, 1)
	newDeletion := func(index, keyCount int) *pb.DeleteRangeRequest {
		first := largeKeyCount + index*2*smallKeyCount
		return newDelete(formatIndexedKey(first), formatIndexedKey(first+keyCount))
	}
	countPending := func() int {
		batch := testassert.RequireOK(h.store.NewBatch())(t)
		defer batch.Close()
		return batch.CountPendingDeletions()
	}
	// The steps of the first deletion keep all later ones waiting.
	h.requireApplied(command.Command{DeleteRange: newDelete(formatIndexedKey(0), formatIndexedKey(largeKeyCount))})
	for index := range 2 * maxDeletionCount {
		results, _ := h.measureEntry(command.Command{DeleteRange: newDeletion(index, 2*smallKeyCount)})
		require.Equal(t, index+1 >= maxDeletionCount, results[0].NeedsProposal(), "deletion %d", index)
	}

	// This transaction uses nearly its whole limit, which must not turn its small ranges into tombstones.
	var branches []any
	for outer := range width {
		var deletions []any
		for inner := range width {
			deletions = append(deletions, newDeletion(2*maxDeletionCount+outer*width+inner, smallKeyCount))
		}
		branches = append(branches, newTxn(deletions...))
	}
	results, _ := h.measureEntry(command.Command{Txn: newTxn(branches...)})
	require.NoError(t, results[0].Err)
	require.Equal(t, maxDeletionCount, countPending())
	h.finishDeletions()
	h.requireApplied(command.Command{DeleteRange: newDeletion(maxDeletionCount, 2*smallKeyCount)})
}

func TestTombstoneOmitsLongBounds(t *testing.T) {
	const keyCount = 100
	h := newHarnessAtVersion(t, command.FeatureBoundedApply)
	h.updateSettings(func(settings *command.Settings) { settings.DeferredDeletionKeys = 2 })
	h.putLeasedKeys(keyCount, 1)
	padding := strings.Repeat("-", 512<<10)
	for _, request := range []*pb.DeleteRangeRequest{
		newDelete(formatIndexedKey(9)+padding, formatIndexedKey(19)+padding), newDelete(formatIndexedKey(keyCount-10), "z"+padding),
	} {
		result := h.applyCommand(command.Command{DeleteRange: request})
		require.NoError(t, result.Err)
		require.EqualValues(t, 10, result.Response.(*pb.DeleteRangeResponse).Deleted)
		require.Len(t, h.applied.Events, 1)
		require.Less(t, h.applied.Events[0].Size(), maxTombstoneBoundBytes)
	}
	h.finishDeletions()
	keys := h.listKeys()
	require.Len(t, keys, keyCount-20)
	require.Equal(t, []string{formatIndexedKey(9) + "=", formatIndexedKey(20) + "="}, keys[9:11])
}

func TestLongKeyIsRefusedUnlessItExists(t *testing.T) {
	h := newHarnessAtVersion(t, 1)
	limit := int(command.WorkLimits{}.WithDefaults().KeyBytes)
	stored, added := strings.Repeat("s", limit+1), strings.Repeat("a", limit+1)
	h.requireApplied(newPutCommand(stored, "1", 0))
	h.updateSettings(func(settings *command.Settings) { settings.FeatureVersion = command.FeatureBoundedApply })
	h.requireApplied(newPutCommand(stored, "2", 0), newPutCommand(added[:limit], "", 0))
	revision := h.Revision()
	for _, result := range h.applyCommands(
		newPutCommand(added, "", 0), command.Command{Txn: newTxn(newPut("short", "", 0), newPut(added, "", 0))},
		command.Command{Auth: &auth.Operation{Kind: auth.UserAdd, User: added}},
	) {
		require.ErrorContains(t, result.Err, "--max-key-size")
	}
	require.Equal(t, revision, h.Revision())
	h.requireApplied(command.Command{DeleteRange: newDelete(stored, "")})
	h.updateSettings(func(settings *command.Settings) { settings.WorkLimits.KeyBytes = int64(len(added)) })
	h.restart()
	h.requireApplied(newPutCommand(added, "", 0))
}
