package state

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/state/command/commandtest"
	"github.com/nilvane/tailrace/internal/state/mvcc"
)

func formatIndexedKey(index int) string { return fmt.Sprintf("key/%08d", index) }

// putIndexedKeys writes the keys of indexes [0, count).
func (h *harness) putIndexedKeys(count int, value string) {
	for first := 0; first < count; first += 4096 {
		var commands []command.Command
		for index := first; index < min(first+4096, count); index++ {
			commands = append(commands, newPutCommand(formatIndexedKey(index), value, 0))
		}
		h.requireApplied(commands...)
	}
}

// compactAll compacts all history, and applies enough entries for the collector to remove it.
func (h *harness) compactAll() {
	h.requireApplied(newPutCommand("compacted", "", 0))
	h.requireApplied(command.Command{Compact: &pb.CompactionRequest{Revision: h.Revision()}})
	for range 200 {
		h.requireApplied(deletionStep)
	}
}

func newPrevKVDeletion() *pb.DeleteRangeRequest {
	return &pb.DeleteRangeRequest{Key: []byte("key/"), RangeEnd: []byte("key0"), PrevKv: true}
}

func TestDeferredResponseEqualsImmediateResponse(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			h, generator := newHarnessAtVersion(t, 2+seed%2), commandtest.NewGenerator(seed)
			h.updateSettings(func(s *command.Settings) { s.DeferredDeletionKeys = 2 })
			expected := map[*DeferredResponse]proto.Message{}
			for step := range 1500 {
				generator.Position, generator.LogTime, generator.Revision = h.Position(), h.LogTime(), h.Revision()
				c, baseRevision := drawKeyCommand(generator), h.Revision()
				// Below feature version 3, apply itself reads every small response to a request ID.
				if c.RequestID = ""; seed%2 == 0 {
					c.RequestID = fmt.Sprint(step)
				}
				if result := h.applyCommand(c); result.Err == nil && c.Kind() <= command.KindTxn {
					deferred := newDeferredResponse(&c, proto.Clone(result.Response), baseRevision, h.Revision())
					h.applier.holdLocally(deferred)
					expected[deferred] = result.Response
				}
				if step%50 != 49 {
					continue
				}
				for deferred, response := range expected {
					actual := h.readResult(Result{Deferred: deferred})
					require.NoError(t, actual.Err)
					require.True(t, proto.Equal(response, actual.Response), "request: %v\nexpected: %v\nactual: %v", deferred.operation, response, actual.Response)
				}
				clear(expected)
			}
		})
	}
}

func TestApplyHoldsNoValuesOfALargeDeletion(t *testing.T) {
	for version := uint64(1); version <= command.FeatureVersion; version++ {
		h, value := newHarnessAtVersion(t, version), strings.Repeat("v", 256<<10)
		h.putIndexedKeys(40, value)
		h.keepsDeferred = true
		result := h.applyCommand(command.Command{RequestID: "id", DeleteRange: newPrevKVDeletion()})
		require.NotNil(t, result.Deferred)
		require.LessOrEqual(t, h.applier.query.budget.peak, int64(maxStoredResponseBytes+2*len(value)))
		for _, event := range h.applied.Events {
			require.Less(t, event.Size(), 100)
		}

		h.compactAll()
		_, err := h.ReadResponse(t.Context(), result.Deferred, 1<<20)
		require.ErrorIs(t, err, ErrResponseTooLarge)
		previous := h.readResult(result).Response.(*pb.DeleteRangeResponse).PrevKvs
		require.Len(t, previous, 40)
		require.Equal(t, value, string(previous[39].Value))
	}
}

func TestRetryGetsALargeResponseAfterCompactionAndRestart(t *testing.T) {
	h := newHarnessAtVersion(t, command.FeatureBoundedApply)
	h.putIndexedKeys(2*maxInlineKeys, "old")
	sorted := &pb.RangeRequest{Key: []byte("key/"), RangeEnd: []byte("key0"), Limit: 3, SortTarget: pb.RangeRequest_MOD, SortOrder: pb.RangeRequest_DESCEND}
	c := command.Command{RequestID: commandtest.FormatUUIDv7(h.now, 1), Txn: newTxn(newPut("key/new", "new", 0), sorted, newPrevKVDeletion(), sorted)}
	baseRevision, first := h.Revision(), h.applyCommand(c)
	responses := first.Response.(*pb.TxnResponse).Responses
	require.Equal(t, "key/new", string(responses[1].GetResponseRange().Kvs[0].Key))
	require.Len(t, responses[2].GetResponseDeleteRange().PrevKvs, 2*maxInlineKeys+1)
	require.Empty(t, responses[3].GetResponseRange().Kvs)

	h.putIndexedKeys(10, "later")
	h.compactAll()
	h.restart()
	h.compactAll()
	require.True(t, proto.Equal(first.Response, h.applyCommand(c).Response))

	h.advanceTime(RequestWindow + time.Minute)
	view, err := h.store.NewView()
	require.NoError(t, err)
	defer view.Close()
	_, err = view.ExtendHistory(baseRevision)
	require.ErrorIs(t, err, mvcc.ErrCompacted, "the hold ends with the request ID")
}

func TestLackOfSpaceEndsTheHoldsOfRetries(t *testing.T) {
	h := newHarnessAtVersion(t, command.FeatureBoundedApply)
	h.putIndexedKeys(2*maxInlineKeys, "old")
	c := command.Command{RequestID: "id", DeleteRange: newPrevKVDeletion()}
	h.requireApplied(c)
	h.compactAll()
	h.requireApplied(command.Command{Alarm: &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, Alarm: pb.AlarmType_NOSPACE}})
	require.Equal(t, codes.AlreadyExists, status.Code(h.applyCommand(c).Err))
	require.Empty(t, h.applier.holds.retries)
}

func TestEventsAreBoundedAndChangeNoResult(t *testing.T) {
	gapCount := 0
	for seed := range uint64(8) {
		gapCount += applyWithEventLimit(t, seed, 600)
		require.Positive(t, applyWithEventLimit(t, seed, 300), "gaps of seed %d", seed)
	}
	require.GreaterOrEqual(t, gapCount, 8)
}

func applyWithEventLimit(t *testing.T, seed uint64, eventLimit int64) (gapCount int) {
	generator := commandtest.NewGenerator(seed)
	origin, follower := newHarness(t), newHarness(t)
	entries, hashes := generateLog(origin, generator)
	follower.SetEventLimit(eventLimit)
	for start := 0; start < len(entries); start += 5 {
		nextRevision := follower.Revision() + 1
		applied, err := follower.Apply(entries[start : start+5])
		require.NoError(t, err)
		require.Equal(t, hashes[start:start+5], applied.Hashes)
		size := 0
		for index, event := range applied.Events {
			if event.IsGap {
				require.Zero(t, index)
				gapCount++
			} else {
				require.LessOrEqual(t, event.Kv.ModRevision, nextRevision, "a revision is missing")
				size += event.Size()
			}
			nextRevision = event.Kv.ModRevision + 1
		}
		require.Equal(t, follower.Revision()+1, nextRevision)
		require.LessOrEqual(t, int64(size), eventLimit)
	}
	return gapCount
}

func TestDroppedEventsDoNotChangeWhichDeletionIsDeferred(t *testing.T) {
	var hashes []uint64
	for _, eventLimit := range []int64{defaultEventLimit, 1} {
		h := newHarness(t)
		h.enableDeferredDeletion(2)
		h.putIndexedKeys(10, "")
		h.SetEventLimit(eventLimit)
		h.applyTxn(newTxn(newDelete(formatIndexedKey(3), ""), newDelete("key/", "key0")))
		hashes = append(hashes, h.Hash())
	}
	require.Equal(t, hashes[0], hashes[1])
}

func TestLongReadsAreCancellable(t *testing.T) {
	h := newHarness(t)
	h.putIndexedKeys(2*sliceKeys, "")
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	sorted := &pb.RangeRequest{Key: []byte("key/"), RangeEnd: []byte("key0"), Limit: 1, SortTarget: pb.RangeRequest_MOD}
	_, err := h.RangeContext(ctx, anonymous, sorted, 0)
	require.ErrorIs(t, err, context.Canceled)
	for _, request := range []*pb.TxnRequest{newTxn(sorted), {Compare: []*pb.Compare{newUnchangedCompare(h.Revision())}}} {
		_, err = h.TxnContext(ctx, anonymous, request, 0)
		require.ErrorIs(t, err, context.Canceled)
	}
	// A count at an old revision visits no key, but reads every change since.
	_, err = h.RangeContext(ctx, anonymous, &pb.RangeRequest{Key: []byte("key/"), RangeEnd: []byte("key0"), CountOnly: true, Revision: 2}, 0)
	require.ErrorIs(t, err, context.Canceled)
	require.Empty(t, h.scanSlots)
	require.Len(t, h.listKeys(), 2*sliceKeys)
}

func TestShortReadsDoNotWaitForLongOnes(t *testing.T) {
	h := newHarness(t)
	h.putIndexedKeys(2*sliceKeys, "")
	for range cap(h.scanSlots) {
		h.scanSlots <- struct{}{}
	}
	_, err := h.RangeContext(t.Context(), anonymous, &pb.RangeRequest{Key: []byte("key/"), RangeEnd: []byte("key0"), Limit: 500}, 0)
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	_, err = h.RangeContext(ctx, anonymous, newRange("key/", "key0"), 0)
	require.ErrorIs(t, err, context.DeadlineExceeded)
}

func TestEntryStopsReadingValuesThatItsResponsesCannotHold(t *testing.T) {
	for name, test := range map[string]struct {
		idPrefix string
		maxBytes int
	}{"without request IDs": {"", maxResultBytes}, "with request IDs": {"id", maxBoundedEntryResponseBytes}} {
		t.Run(name, func(t *testing.T) {
			h, value := newHarnessAtVersion(t, command.FeatureBoundedApply), strings.Repeat("v", 1_300_000)
			h.requireApplied(newPutCommand("large", value, 0))
			commands := make([]command.Command, 2*test.maxBytes/len(value)+2)
			for index := range commands {
				commands[index].Txn = newTxn(newPut("small", "", 0), newRange("large", ""))
				if test.idPrefix != "" {
					commands[index].RequestID = fmt.Sprint(test.idPrefix, index)
				}
			}
			for _, result := range h.applyCommands(commands...) {
				require.NoError(t, result.Err)
				require.Len(t, result.Response.(*pb.TxnResponse).Responses[1].GetResponseRange().Kvs[0].Value, len(value))
			}
			require.Zero(t, h.applier.query.budget.peak, "bytes that the last command read in apply")
		})
	}
}
