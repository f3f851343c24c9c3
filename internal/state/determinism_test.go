package state

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/state/command/commandtest"
	"github.com/nilvane/tailrace/internal/state/mvcc"
)

// dumpState returns every key and every metadata record, and checks that the
// attachment records are exactly those of the keys' leases, but for pending deletions.
func (h *harness) dumpState() []string {
	view, err := h.store.NewView()
	require.NoError(h.t, err)
	defer view.Close()
	dump := []string{fmt.Sprint(view.Stats())}
	var expectedAttachments, attachments []string
	require.NoError(h.t, view.Scan(mvcc.Query{Key: []byte{0}, End: []byte{0}}, func(keyValue *mvccpb.KeyValue) bool {
		dump = append(dump, keyValue.String())
		if keyValue.Lease != 0 {
			require.Contains(h.t, h.applier.leases, keyValue.Lease)
			expectedAttachments = append(expectedAttachments, string(formatLeaseKey(prefixAttachment, keyValue.Lease, keyValue.Key)))
		}
		return true
	}))
	require.NoError(h.t, view.ScanMetadata(nil, nil, func(key, value []byte) bool {
		dump = append(dump, fmt.Sprintf("%q=%q", key, value))
		isStale := key[0] == prefixAttachment && !slices.Contains(expectedAttachments, string(key)) && view.IsDeletionPending(key[leaseKeySize:])
		if key[0] == prefixAttachment && !isStale {
			attachments = append(attachments, string(key))
		}
		return true
	}))
	require.ElementsMatch(h.t, expectedAttachments, attachments)
	return dump
}

func (h *harness) listLeasedKeys() (leased []*mvccpb.KeyValue) {
	view, err := h.store.NewView()
	require.NoError(h.t, err)
	defer view.Close()
	require.NoError(h.t, view.Scan(mvcc.Query{Key: []byte{0}, End: []byte{0}, KeysOnly: true}, func(keyValue *mvccpb.KeyValue) bool {
		if keyValue.Lease != 0 {
			leased = append(leased, proto.CloneOf(keyValue))
		}
		return true
	}))
	return leased
}

// generateLog applies a random log to h, entry by entry, and returns it with the hashes.
// Its Settings commands raise the feature version step by step.
func generateLog(h *harness, generator *commandtest.Generator) (entries []Entry, hashes []uint64) {
	const entryCount = 200
	var history []Batch
	for position := uint64(1); position <= entryCount; position++ {
		h.now += generator.Int64N(20_000) - 2_000
		generator.Position, generator.LogTime, generator.Revision = h.Position(), h.LogTime(), h.Revision()
		if generator.Candidates = h.listLeasedKeys(); generator.HasClocks {
			if generator.LogTime = h.now; position%5 == 0 {
				h.storeError = time.Duration(generator.DrawClockError()) * time.Millisecond
			}
		}
		generator.FeatureVersion = max(h.Settings().FeatureVersion, 1+(position-1)*command.FeatureVersion/entryCount)
		var batches []Batch
		for range generator.IntN(4) {
			batch := Batch{Incarnation: generator.Uint64N(3), Sequence: position + generator.Uint64N(8), ExpiresAt: h.now + 30_000, NeedsResults: true}
			if generator.HasClocks {
				batch.ExpiresAt = h.LogTime() + 30_000
			}
			for range generator.IntN(8) {
				batch.Commands = append(batch.Commands, generator.DrawCommand())
			}
			if len(history) > 10 && generator.IntN(5) == 0 {
				retried := history[len(history)-1-generator.IntN(10)]
				batch.Commands = retried.Commands
			}
			batches, history = append(batches, batch), append(history, batch)
		}
		h.applyBatches(batches...)
		entries, hashes = append(entries, Entry{Position: position, Timestamp: h.getStoreDate(), Batches: batches}), append(hashes, h.Hash())
	}
	return entries, hashes
}

func newClockGenerator(seed uint64) *commandtest.Generator {
	generator := commandtest.NewGenerator(seed)
	generator.HasClocks = true
	return generator
}

func TestStateDependsOnlyOnTheLog(t *testing.T) {
	const legacySeedCount = 20
	for seed := range uint64(3 * legacySeedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			generator := commandtest.NewGenerator(seed)
			generator.HasClocks = seed >= legacySeedCount
			initialVersion := []uint64{command.FeatureVersion, 1}[seed%2]
			origin, follower := newHarnessAtVersion(t, initialVersion), newHarnessAtVersion(t, initialVersion)
			entries, hashes := generateLog(origin, generator)
			for _, entry := range entries {
				for i := range entry.Batches {
					batch := &entry.Batches[i]
					batch.NeedsResults, batch.Commands = generator.IntN(4) == 0, slices.Clone(batch.Commands)
					for j := range batch.Commands {
						var err error
						batch.Commands[j], err = command.Decode(command.Encode(batch.Commands[j]))
						require.NoError(t, err)
					}
					follower.Prefetch(batch.Commands)
				}
			}
			for start := 0; start < len(entries); start = int(follower.Position()) {
				end := min(start+1+generator.IntN(20), len(entries))
				follower.applier.responses.indexLimit = generator.IntN(200)
				applied, err := follower.Apply(entries[start:end])
				require.NoError(t, err)
				require.Equal(t, hashes[start:end], applied.Hashes, "from position %d", start+1)
				if generator.IntN(3) == 0 {
					follower.restart()
				}
			}
			require.Equal(t, origin.dumpState(), follower.dumpState())
			require.Equal(t, origin.SnapshotLeases(), follower.SnapshotLeases())
		})
	}
}

func TestHashCoversValues(t *testing.T) {
	first, second := newHarness(t), newHarness(t)
	first.requireApplied(newPutCommand("k", "1", 0))
	second.requireApplied(newPutCommand("k", "2", 0))
	assert.NotEqual(t, first.Hash(), second.Hash())
}

func TestBatchAppliesOnceAndOnlyBeforeItExpires(t *testing.T) {
	h := newHarness(t)
	newBatch := func(sequence uint64) Batch {
		return Batch{Incarnation: 9, Sequence: sequence, ExpiresAt: startTime + 1000, Commands: []command.Command{newPutCommand("k", "", 0)}, NeedsResults: true}
	}
	requireStatus := func(sequence uint64, expected BatchStatus) {
		t.Helper()
		require.Equal(t, expected, h.applyBatches(newBatch(sequence))[0].Status)
	}
	requireStatus(3, BatchApplied)
	requireStatus(1, BatchApplied)
	h.restart()
	h.now += 1000
	requireStatus(3, BatchDuplicate)
	requireStatus(2, BatchApplied)
	h.now++
	requireStatus(4, BatchExpired)
	h.now = startTime
	requireStatus(3, BatchExpired)
	assert.EqualValues(t, 4, h.Revision())
	assert.Empty(t, h.applier.batches.runs)
}

func TestBatchSetMatchesMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var set batchSet
		expected := map[[2]uint64]bool{}
		for range 100 {
			id := [2]uint64{rapid.Uint64Max(2).Draw(t, "incarnation"), rapid.Uint64Max(30).Draw(t, "sequence")}
			require.Equal(t, !expected[id], set.insert(id[0], id[1], 0))
			expected[id] = true
		}
		runCount := 0
		for id := range maps.Keys(expected) {
			if !expected[[2]uint64{id[0], id[1] + 1}] {
				runCount++
			}
		}
		require.Len(t, set.runs, runCount)
	})
}

func TestApplyRefusesAGap(t *testing.T) {
	_, err := newHarness(t).Apply([]Entry{{Position: 2}})
	require.ErrorContains(t, err, "position 2, expected 1")
}

func TestCheckpointHoldsTheAppliedStateOfOneCluster(t *testing.T) {
	h := newHarness(t)
	h.requireApplied(newPutCommand("k", "v", 0))
	position, hash, err := h.Checkpoint("copy")
	require.NoError(t, err)
	assert.Equal(t, h.Position(), position)
	assert.Equal(t, h.Hash(), hash)

	options := h.options
	options.Directory, options.ClusterID = "copy", 2
	_, err = Open(options)
	require.ErrorIs(t, err, ErrWrongCluster)
}

func FuzzApply(f *testing.F) {
	generator := commandtest.NewGenerator(1)
	for range 30 {
		f.Add(command.Encode(generator.DrawCommand()))
	}
	overwrite := &pb.PutRequest{Key: []byte("a"), IgnoreValue: true, IgnoreLease: true}
	f.Add(command.Encode(command.Command{Txn: newTxn(newDelete("a", "\x00"), overwrite, overwrite)}))
	f.Add(command.Encode(command.Command{Txn: newTxn(nil)}))
	f.Fuzz(func(t *testing.T, data []byte) {
		c, err := command.Decode(data)
		if err != nil {
			return
		}
		h := newHarness(t)
		h.requireApplied(newGrantCommand(1), newPutCommand("a", "1", 1), newPutCommand("b", "2", 0),
			command.Command{Auth: &auth.Operation{Kind: auth.RoleAdd, Role: "alice"}})
		for _, result := range h.applyCommands(c, c) {
			_, err := proto.Marshal(result.Response)
			require.NoError(t, err)
		}
		dump := h.dumpState()
		h.restart()
		require.Equal(t, dump, h.dumpState())
	})
}
