package state

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/state/command/commandtest"
	"github.com/nilvane/tailrace/internal/state/mvcc"
	"github.com/nilvane/tailrace/internal/testing/testassert"
)

var (
	costlySeedCount  = flag.Uint64("costly-seeds", 2, "number of seeds in TestCostlyRequestsStayWithinBounds")
	costlyKeyCount   = flag.Int("costly-keys", 40_000, "number of small keys in TestCostlyRequestsStayWithinBounds")
	costlyEntryCount = flag.Int("costly-entries", 40, "number of entries for each seed in TestCostlyRequestsStayWithinBounds")
)

// The bounds on what the store counts in one entry with the default limits, whatever the amount of data.
const (
	maxEntryRowCount  = 400_000
	maxEntryByteCount = 128 << 20
)

// costlyRun applies the same log to the proposer of all commands and to another member.
type costlyRun struct {
	origin, follower *harness
	generator        *commandtest.CostlyGenerator
	// outcomeCounts and worst describe the run.
	outcomeCounts map[string]int
	worst         mvcc.WriterWork
}

// newDiskHarness has the store's production limits.
func newDiskHarness(t *testing.T) *harness {
	machine, err := Open(Options{ClusterID: 1, Directory: t.TempDir(), InitialSettings: command.DefaultSettings()})
	require.NoError(t, err)
	h := &harness{Machine: machine, t: t, now: startTime, keepsDeferred: true}
	t.Cleanup(func() { require.NoError(t, h.Close()) })
	return h
}

func (r *costlyRun) applyEntry(commands []command.Command, elapsedMillis int64) []Result {
	t, store := r.origin.t, r.origin.store
	r.origin.now, r.follower.now = r.origin.now+elapsedMillis, r.follower.now+elapsedMillis
	if len(commands) > 0 {
		commands[0].Clocks = r.origin.newTick()
	}
	r.follower.applyBatches(Batch{Incarnation: 1, Sequence: r.origin.Position(), ExpiresAt: math.MaxInt64, Commands: commands})
	before := store.GetWriterWork()
	results := r.origin.applyCommands(commands...)
	after := store.GetWriterWork()
	rowCount, byteCount := after.RowCount-before.RowCount, after.ByteCount-before.ByteCount
	var kinds []command.Kind
	for index := range commands[:min(len(commands), 40)] {
		kinds = append(kinds, commands[index].Kind())
	}
	require.LessOrEqual(t, rowCount, int64(maxEntryRowCount), "rows at position %d: %v", r.origin.Position(), kinds)
	require.LessOrEqual(t, byteCount, int64(maxEntryByteCount), "bytes at position %d: %v", r.origin.Position(), kinds)
	require.LessOrEqual(t, r.origin.applier.eventBytes, int64(defaultEventLimit))
	require.Equal(t, r.origin.Hash(), r.follower.Hash())
	r.worst = mvcc.WriterWork{RowCount: max(r.worst.RowCount, rowCount), ByteCount: max(r.worst.ByteCount, byteCount)}
	r.generator.Position, r.generator.LogTime, r.generator.Revision = r.origin.Position(), r.origin.LogTime(), r.origin.Revision()
	return results
}

func (r *costlyRun) applySetup() {
	setup := r.generator.ListSetup()
	largeIndex := slices.IndexFunc(setup, func(c command.Command) bool { return len(c.Put.GetValue()) > 1 })
	for commands := range slices.Chunk(setup[:largeIndex], 4096) {
		r.applyEntry(commands, 10)
	}
	for commands := range slices.Chunk(setup[largeIndex:], 4) {
		r.applyEntry(commands, 10)
	}
}

// listInnocentCommands returns commands that must succeed in any entry.
func (r *costlyRun) listInnocentCommands() []command.Command {
	settings, key := r.origin.Settings(), fmt.Sprint("innocent/", r.origin.Position())
	swap := &pb.TxnRequest{Compare: []*pb.Compare{commandtest.NewModCompare(key, 0)}, Success: commandtest.NewOperations(newPut(key, "", 0))}
	commands := []command.Command{
		{Txn: swap, RequestID: key}, newPutCommand(key, "value", 0), {DeleteRange: newDelete(key, "")},
		{LeaseRenew: &pb.LeaseKeepAliveRequest{ID: 1}}, {Settings: &settings},
	}
	for index := range commands {
		commands[index].Identity = commandtest.Root
	}
	return commands
}

// finishCommand does what the proposer does with result, and returns the command if it must be proposed again.
func (r *costlyRun) finishCommand(c command.Command, result Result) []command.Command {
	t, outcome := r.origin.t, "applied"
	defer func() { r.outcomeCounts[outcome]++ }()
	switch message := status.Convert(result.Err).Message(); {
	case result.NeedsProposal():
		if outcome = "deferred"; errors.Is(result.Err, ErrProofRequired) {
			outcome = "proven"
			var err error
			if c.CompareProof, err = r.origin.ProveCompares(t.Context(), c.Txn, nil); err != nil {
				outcome = "refused"
				require.ErrorIs(t, err, errProofTooLarge)
				return nil
			}
		}
		return []command.Command{c}
	case strings.Contains(message, "which is the limit"):
		outcome = "refused"
		require.NotNil(t, c.Txn, "only a transaction can exceed a limit")
	case result.Deferred != nil:
		// A read that is cancelled must stop within one slice, and one that is not within its bytes.
		outcome = "read later"
		ctx, cancel := context.WithCancel(t.Context())
		if r.generator.IntN(8) != 0 || c.Txn != nil && len(c.Txn.Success) > 4 {
			cancel()
		}
		if _, err := r.origin.ReadResponse(ctx, result.Deferred, 8<<20); err != nil {
			require.Contains(t, []error{context.Canceled, ErrResponseTooLarge}, err)
		}
		cancel()
		result.Deferred.Release()
	}
	return nil
}

// checkCancelledRead requires that a read-only transaction stops within one slice of its cancellation.
func (r *costlyRun) checkCancelledRead() {
	t, request := r.origin.t, &pb.TxnRequest{}
	for range command.MaxTxnOperations {
		request.Compare = append(request.Compare, r.generator.DrawCompare())
		request.Success = append(request.Success, commandtest.NewOperations(r.generator.DrawRange())...)
	}
	request.Compare = request.Compare[:r.generator.IntN(2)*len(request.Compare)]
	view, err := r.origin.store.NewView()
	require.NoError(t, err)
	defer view.Close()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	q := r.origin.newReadQuery(ctx, view, 0)
	_, err = q.readTxn(request)
	_ = q.finishRead(err) // The request may also be refused, or be short enough to succeed.
	require.LessOrEqual(t, q.budget.keyCount, int64(2*sliceKeys+command.MaxTxnOperations*seekCost))
}

// checkStreams requires that one page of a Watch, a RangeStream or the keys of a lease is small, whatever it asks for.
func (r *costlyRun) checkStreams() {
	const pageBytes, maxEventBytes = 1 << 20, 2 * command.MaxRequestBytes
	t, request, stats := r.origin.t, r.generator.DrawRange(), r.origin.store.Stats()
	oldestRevision := max(stats.CompactedRevision, 1)
	history, err := r.origin.store.ReadEvents(mvcc.EventQuery{
		Key: request.Key, End: request.RangeEnd, FromRevision: oldestRevision + r.generator.Int64N(stats.Revision-oldestRevision+1),
		SplitBytes: pageBytes, WithPrevious: r.generator.IntN(2) == 0,
	})
	require.NoError(t, err)
	require.Less(t, proto.Size(&pb.WatchResponse{Events: history.Events}), pageBytes+maxEventBytes)

	streamed := &pb.RangeRequest{Key: request.Key, RangeEnd: request.RangeEnd, KeysOnly: request.KeysOnly, CountOnly: request.CountOnly, Limit: request.Limit}
	require.ErrorIs(t, r.origin.RangeStream(commandtest.Root, streamed, func(chunk *pb.RangeResponse) error {
		require.Less(t, proto.Size(chunk), streamChunkBytes+command.MaxRequestBytes)
		return context.Canceled
	}), context.Canceled)

	lease, err := r.origin.LeaseTimeToLive(r.origin.t.Context(), commandtest.Root, &pb.LeaseTimeToLiveRequest{ID: 1 + r.generator.Int64N(3), Keys: true}, pageBytes)
	require.True(t, errors.Is(err, ErrResponseTooLarge) || err == nil && proto.Size(lease) < pageBytes, err)
	require.Empty(t, r.origin.scanSlots)
}

// checkMaintenance requires that HashKV and Snapshot give the same result on both members.
func (r *costlyRun) checkMaintenance() {
	t, hashes, backups := r.origin.t, []uint32{}, []uint64{}
	for _, h := range []*harness{r.origin, r.follower} {
		export, digest := testassert.RequireOK(h.Export(commandtest.Root))(t), xxhash.New()
		hashes = append(hashes, testassert.RequireOK(export.view.HashKV(t.Context(), 0))(t))
		require.NoError(t, export.ScanKeys(func(keyValue *mvccpb.KeyValue) error {
			_, err := fmt.Fprint(digest, hashBytes(keyValue.Key), hashBytes(keyValue.Value), keyValue.ModRevision)
			return err
		}))
		export.Close()
		backups = append(backups, digest.Sum64())
	}
	require.Equal(t, hashes[0], hashes[1])
	require.Equal(t, backups[0], backups[1])
}

func TestCostlyRequestsStayWithinBounds(t *testing.T) {
	for seed := range *costlySeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := &costlyRun{
				origin: newDiskHarness(t), follower: newDiskHarness(t),
				generator: commandtest.NewCostlyGenerator(seed, *costlyKeyCount), outcomeCounts: map[string]int{},
			}
			var waiting []command.Command
			for range *costlyEntryCount {
				if r.origin.store.Stats().KeyCount < int64(*costlyKeyCount/2) {
					r.applySetup()
				}
				commands := waiting[:min(len(waiting), 3)]
				for index := range commands {
					if c := &commands[index]; c.CompareProof != nil {
						// Without a proof, apply asks for one again, and finishCommand sees the error.
						c.CompareProof, _ = r.origin.ProveCompares(t.Context(), c.Txn, c.CompareProof)
					}
				}
				for range 1 + r.generator.IntN(2)*r.generator.IntN(6) {
					c := r.generator.DrawCommand()
					if c.Txn != nil {
						require.NoError(t, command.WorkLimits{}.ValidateTxn(c.Txn))
					}
					commands = append(commands, c)
				}
				results := r.applyEntry(slices.Concat(commands, r.listInnocentCommands()), r.generator.Int64N(2)*r.generator.Int64N(4*idleMillis))
				waiting = nil
				for index, result := range results {
					if index < len(commands) {
						waiting = append(waiting, r.finishCommand(commands[index], result)...)
					} else {
						require.NoError(t, result.Err, "innocent command %d", index-len(commands))
					}
				}
				r.checkCancelledRead()
				r.checkStreams()
			}
			r.checkMaintenance()
			t.Logf("outcomes: %v; worst entry: %+v", r.outcomeCounts, r.worst)
		})
	}
}
