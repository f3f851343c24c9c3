package state

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/state/command"
)

// countingTurns counts the slices of long reads, and cancels the read at the first if cancel is set.
type countingTurns struct {
	startedCount, finishedCount int
	cancel                      context.CancelFunc
}

func (c *countingTurns) StartScan(int) error {
	if c.startedCount++; c.cancel != nil {
		c.cancel()
	}
	return nil
}

func (c *countingTurns) FinishScan() { c.finishedCount++ }

func TestLastKeysOfRangeNeedNoScanOfIt(t *testing.T) {
	const keyCount = 16 * sliceKeys
	h, random := newHarness(t), rand.New(rand.NewPCG(1, 2))
	h.putIndexedKeys(keyCount, "value")
	oldRevision := h.Revision()
	for _, first := range []int{keyCount - 3000, keyCount / 2} {
		h.requireApplied(command.Command{DeleteRange: &pb.DeleteRangeRequest{Key: []byte(formatIndexedKey(first)), RangeEnd: []byte(formatIndexedKey(first + 2900))}})
	}
	for range 60 {
		request := newRange(formatIndexedKey(random.IntN(keyCount)>>random.IntN(8)), formatIndexedKey(random.IntN(keyCount)))
		if random.IntN(3) == 0 {
			request.RangeEnd = []byte{0}
		}
		request.KeysOnly, request.Revision = random.IntN(2) == 0, oldRevision*random.Int64N(2)
		ascending, err := h.Range(anonymous, request, 0)
		require.NoError(t, err)
		slices.Reverse(ascending.Kvs)

		// The first count at an old revision reads the changes since.
		_, err = h.Range(anonymous, &pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}, Revision: request.Revision, CountOnly: true}, 0)
		require.NoError(t, err)

		request.SortOrder, request.Limit = pb.RangeRequest_DESCEND, 1+random.Int64N(400)>>random.IntN(10)
		var turns countingTurns
		descending, err := h.RangeContext(WithScanTurns(t.Context(), &turns), anonymous, request, 0)
		require.NoError(t, err)
		require.Equal(t, formatKeyValues(ascending.Kvs[:min(request.Limit, ascending.Count)]), formatKeyValues(descending.Kvs))
		require.Equal(t, ascending.Count, descending.Count)
		require.Equal(t, ascending.Count > request.Limit, descending.More)
		require.LessOrEqual(t, turns.startedCount, 3, request)
	}
}

func TestStreamsAndLeaseListsStopWhenCanceled(t *testing.T) {
	const keyCount = 8 * sliceKeys
	h := newDiskHarness(t)
	h.putLeasedKeys(keyCount, keyCount)
	var grants []command.Command
	for id := range int64(4 * sliceKeys) {
		grants = append(grants, newGrantCommand(100+id))
	}
	h.requireApplied(grants...)
	for name, read := range map[string]func(context.Context) error{
		"RangeStream": func(ctx context.Context) error {
			return h.RangeStreamContext(ctx, anonymous, newRange("key/", "key0"), func(*pb.RangeResponse) error { return nil })
		},
		"LeaseTimeToLive": func(ctx context.Context) error {
			_, err := h.LeaseTimeToLive(ctx, anonymous, &pb.LeaseTimeToLiveRequest{ID: 1, Keys: true}, 0)
			return err
		},
		"LeaseLeases": func(ctx context.Context) error {
			_, err := h.LeaseLeases(ctx, anonymous, 0)
			return err
		},
	} {
		ctx, cancel := context.WithCancel(t.Context())
		turns := countingTurns{cancel: cancel}
		require.ErrorIs(t, read(WithScanTurns(ctx, &turns)), context.Canceled, name)
		require.Equal(t, []int{1, 1}, []int{turns.startedCount, turns.finishedCount}, name)
		require.Empty(t, h.scanSlots)
	}
}

func TestTransactionsOfPutsNeitherAddDebtNorWaitForIt(t *testing.T) {
	h := newHarness(t)
	putKeys := func(first int) {
		var request pb.TxnRequest
		for index := range command.MaxTxnOperations {
			request.Success = append(request.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(formatIndexedKey(first + index))}}})
		}
		h.requireApplied(command.Command{Txn: &request})
	}
	for index := range 200 {
		putKeys(index * command.MaxTxnOperations)
	}
	require.Zero(t, h.applier.meter.debt)
	h.applier.meter.debt = h.applier.meter.entryLimit.times(10)
	putKeys(0)
}
