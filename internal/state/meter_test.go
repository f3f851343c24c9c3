package state

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/state/command/commandtest"
)

// newUnchangedCompare is the guard of clientv3's leasing package: no indexed key has changed after revision.
func newUnchangedCompare(revision int64) *pb.Compare {
	compare := commandtest.NewModCompare("key/", revision+1)
	compare.RangeEnd, compare.Result = []byte("key0"), pb.Compare_LESS
	return compare
}

// newTouchTxn copies the values of five keys.
func newTouchTxn() *pb.TxnRequest {
	var puts []any
	for index := range 5 {
		puts = append(puts, &pb.PutRequest{Key: []byte(formatIndexedKey(index)), IgnoreValue: true})
	}
	return newTxn(puts...)
}

func (h *harness) repayDebt() { h.advanceTime(idleMillis * time.Millisecond) }

func (h *harness) proveCompares(c *command.Command) {
	var err error
	c.CompareProof, err = h.ProveCompares(h.t.Context(), c.Txn, nil)
	require.NoError(h.t, err)
	*c, err = command.Decode(command.Encode(*c))
	require.NoError(h.t, err)
}

func TestCostlyCommandIsRefusedBeforeAnyEffect(t *testing.T) {
	h := newHarnessAtVersion(t, command.FeatureBoundedApply)
	h.updateSettings(func(s *command.Settings) { s.WorkLimits = command.GetMinWorkLimits() })
	h.putIndexedKeys(5, strings.Repeat("v", 1<<20))
	var branches []any
	for outer := range 25 {
		var nested []any
		for middle := range 25 {
			var puts []any
			for inner := range 25 {
				puts = append(puts, newPut(fmt.Sprint(outer, "/", middle, "/", inner), "", 0))
			}
			nested = append(nested, newTxn(puts...))
		}
		branches = append(branches, newTxn(nested...))
	}
	for setting, request := range map[string]*pb.TxnRequest{"--max-command-size": newTouchTxn(), "--max-command-keys": newTxn(branches...)} {
		h.repayDebt()
		revision := h.Revision()
		err := h.applyCommand(command.Command{Txn: request}).Err
		require.Equal(t, codes.InvalidArgument, status.Code(err))
		require.ErrorContains(t, err, setting)
		require.Equal(t, revision, h.Revision())
		require.Zero(t, h.applier.meter.debt.bytes, "a refused copy delays nobody")
	}

	h.updateSettings(func(s *command.Settings) { s.WorkLimits = command.WorkLimits{} })
	h.repayDebt()
	h.requireApplied(command.Command{Txn: newTouchTxn()})
	h.repayDebt()
	h.requireApplied(command.Command{Txn: newTxn(branches...)})
}

func TestEvictionAfterAnIdlePeriodIsSpreadOverEntries(t *testing.T) {
	h := newHarnessAtVersion(t, command.FeatureBoundedApply)
	var commands []command.Command
	for index := range int64(maxEvictedChunks + 100) {
		commands = append(commands, command.Command{RequestID: commandtest.FormatUUIDv7(h.now+index*bucketMillis, 0), Put: newPut("k", "", 0)})
	}
	for entry := range slices.Chunk(commands, maxDistantBuckets) {
		h.requireApplied(entry...)
	}
	h.advanceTime(time.Hour)
	require.EqualValues(t, 100, h.applier.chunkCount)
	require.ErrorIs(t, h.applyCommand(commands[len(commands)-1]).Err, ErrRequestIDTooOld)
	require.Zero(t, h.applier.chunkCount)
}

func TestEntryOverBudgetDefersOnlyCostlyCommands(t *testing.T) {
	h := newHarnessAtVersion(t, command.FeatureBoundedApply)
	h.advanceTime(0)
	h.applier.meter.unusedMillis = 0 // The time before the first entry would repay the debt.
	h.putIndexedKeys(5, strings.Repeat("v", 1<<20))
	costly, settings := command.Command{Txn: newTouchTxn()}, h.Settings()
	identified := command.Command{RequestID: "id", Txn: newTouchTxn()}
	swap := &pb.TxnRequest{Compare: []*pb.Compare{commandtest.NewModCompare("swap", 0)}, Success: commandtest.NewOperations(newPut("swap", "", 0))}
	results := h.applyCommands(costly, identified, newPutCommand("k", "", 0), command.Command{Txn: swap}, newGrantCommand(1),
		command.Command{LeaseRenew: &pb.LeaseKeepAliveRequest{ID: 1}}, command.Command{Settings: &settings})
	require.ErrorIs(t, results[1].Err, ErrDeferred)
	for _, result := range slices.Delete(results, 1, 2) {
		require.NoError(t, result.Err)
	}

	h.restart()
	require.ErrorIs(t, h.applyCommand(identified).Err, ErrDeferred, "the debt outlasts the entry and the process")
	h.repayDebt()
	revision := h.Revision()
	h.requireApplied(identified, identified)
	require.Equal(t, revision+1, h.Revision())
}

func TestFloorsAdmitAnyFlatTransactionOfKeys(t *testing.T) {
	h := newHarnessAtVersion(t, command.FeatureBoundedApply)
	h.updateSettings(func(s *command.Settings) { s.WorkLimits = command.GetMinWorkLimits() })
	const keysPerRange = 100
	h.putIndexedKeys(command.MaxTxnOperations*keysPerRange, "")
	c := command.Command{Txn: &pb.TxnRequest{}}
	for index := range command.MaxTxnOperations {
		c.Txn.Compare = append(c.Txn.Compare, newUnchangedCompare(h.Revision()))
		c.Txn.Success = append(c.Txn.Success, commandtest.NewOperations(newDelete(formatIndexedKey(index*keysPerRange), formatIndexedKey((index+1)*keysPerRange)))...)
	}
	require.ErrorIs(t, h.applyCommand(c).Err, ErrProofRequired)
	h.repayDebt()
	h.proveCompares(&c)
	h.requireApplied(c)
	require.Empty(t, h.listKeys())
}

func TestProofCostsOnlyTheChangesSince(t *testing.T) {
	h := newHarnessAtVersion(t, command.FeatureBoundedApply)
	h.putIndexedKeys(5000, "")
	c := command.Command{Txn: newTxn(newPut("result", "", 0))}
	c.Txn.Compare = []*pb.Compare{newUnchangedCompare(h.Revision())}
	requireSucceeded := func(expected bool) {
		t.Helper()
		result := h.applyCommand(c)
		require.NoError(t, result.Err)
		require.Equal(t, expected, result.Response.(*pb.TxnResponse).Succeeded)
		require.False(t, h.applier.meter.entry.exceeds(smallWork))
	}
	h.proveCompares(&c)
	requireSucceeded(true)
	h.requireApplied(newPutCommand("key/z", "", 0))
	requireSucceeded(false)

	h.proveCompares(&c)
	h.requireApplied(command.Command{DeleteRange: newDelete("key/z", "")})
	require.ErrorIs(t, h.applyCommand(c).Err, ErrProofRequired, "the counterexample is gone")

	h.proveCompares(&c)
	for range maxProofAge {
		h.advanceTime(time.Millisecond)
	}
	require.ErrorIs(t, h.applyCommand(c).Err, ErrProofRequired, "the proof is too old")
}

// A proof of any age must give the decisions of a scan, and so must the single scan of a read-only transaction.
func TestProvenComparesMatchScans(t *testing.T) {
	for seed := range uint64(6) {
		generator := commandtest.NewGenerator(seed)
		proving, scanning := newHarnessAtVersion(t, command.FeatureBoundedApply), newHarnessAtVersion(t, command.FeatureDeferredDeletion)
		var waiting []command.Command
		for range 1500 {
			generator.Position, generator.LogTime, generator.Revision = proving.Position(), proving.LogTime(), proving.Revision()
			c := drawKeyCommand(generator)
			if c.RequestID = ""; c.Txn != nil {
				proving.proveCompares(&c)
			}
			if waiting = append(waiting, c); len(waiting) < 8 {
				continue
			}
			c, waiting = waiting[0], waiting[1:]
			readOnly, err := proving.Txn(anonymous, &pb.TxnRequest{Compare: c.Txn.GetCompare()}, 0)
			require.NoError(t, err)
			proving.now += idleMillis
			scanning.now = proving.now
			expected, actual := scanning.applyCommand(c), proving.applyCommand(c)
			require.Equal(t, fmt.Sprint(expected), fmt.Sprint(actual))
			if response, isTxn := expected.Response.(*pb.TxnResponse); isTxn {
				require.Equal(t, response.Succeeded, readOnly.Succeeded)
			}
		}
	}
}

func TestCostlyWorkKeepsItsRateWhenLogTimeMovesInSteps(t *testing.T) {
	const entriesPerSecond, seconds = 50, 10
	settings := command.DefaultSettings()
	var meter workMeter
	meter.configure(&settings)
	var totalKeys, maxEntryKeys int64
	for entry := range int64(entriesPerSecond * seconds) {
		if entry%entriesPerSecond == 0 {
			meter.startEntry(1000)
		} else {
			meter.startEntry(0)
		}
		for meter.startCommand(); meter.reserve(work{keys: 1000}) == nil; meter.startCommand() {
			meter.finishCommand(false)
		}
		if totalKeys += meter.entry.keys; entry > 0 {
			maxEntryKeys = max(maxEntryKeys, meter.entry.keys)
		}
	}
	require.InEpsilon(t, meter.entryLimit.keys*seconds*1000/repaymentMillis, totalKeys, 0.3)
	require.Less(t, maxEntryKeys, meter.entryLimit.keys)
}

func TestDeferredComparisonReadsNoValue(t *testing.T) {
	h := newHarnessAtVersion(t, command.FeatureBoundedApply)
	h.putIndexedKeys(5, strings.Repeat("v", 1<<20))
	h.requireApplied(newPutCommand("small", "v", 0))
	newCompareCommand := func(key []byte, rangeEnd string) command.Command {
		request := newTxn(newPut("other", "", 0))
		request.Compare = []*pb.Compare{{Key: key, RangeEnd: []byte(rangeEnd), Target: pb.Compare_VALUE}}
		return command.Command{Txn: request}
	}
	touch := command.Command{Txn: newTouchTxn()}
	large := newCompareCommand(touch.Txn.Success[0].GetRequestPut().Key, "")
	h.repayDebt()
	results := h.applyCommands(touch, large)
	require.NoError(t, results[0].Err)
	require.ErrorIs(t, results[1].Err, ErrDeferred)
	require.True(t, reflect.ValueOf(h.applier.query.compareBuffer).Elem().IsZero(), "the comparison has read its key")

	h.repayDebt()
	smallRange := newCompareCommand([]byte("small"), "smalm")
	results = h.applyCommands(touch, smallRange, newCompareCommand([]byte("small"), ""))
	require.ErrorIs(t, results[1].Err, ErrDeferred)
	require.NoError(t, results[2].Err)

	h.repayDebt()
	h.requireApplied(large, smallRange)
}
