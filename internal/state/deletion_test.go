package state

import (
	"flag"
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/state/command/commandtest"
	"github.com/nilvane/tailrace/internal/state/mvcc"
)

var (
	deletionSeedCount = flag.Uint64("deletion-seeds", 4, "number of seeds in the tests of deferred deletions")
	deletionStep      = command.Command{DeletionStep: &command.DeletionStep{}}
)

func (h *harness) enableDeferredDeletion(keyCount uint32) {
	h.updateSettings(func(s *command.Settings) {
		s.FeatureVersion, s.DeferredDeletionKeys = command.FeatureDeferredDeletion, keyCount
	})
}

// observeState returns what clients can read, apart from the used bytes.
func (h *harness) observeState(request *pb.RangeRequest) []string {
	root := auth.Identity{User: "root"}
	observed := []string{fmt.Sprint(h.Range(root, request, 0))}
	for id := int64(-1); id <= 3; id++ {
		observed = append(observed, fmt.Sprint(h.LeaseTimeToLive(h.t.Context(), root, &pb.LeaseTimeToLiveRequest{ID: id, Keys: true}, 0)))
	}
	view, err := h.store.NewView()
	require.NoError(h.t, err)
	defer view.Close()
	observed = append(observed, fmt.Sprint(view.HashKV(h.t.Context(), request.Revision)))
	query := mvcc.EventQuery{Key: request.Key, End: request.RangeEnd, FromRevision: max(h.store.CompactedRevision(), h.Revision()-20), WithPrevious: true}
	for query.FromRevision <= h.Revision() {
		result, err := h.store.ReadEvents(query)
		require.NoError(h.t, err)
		for _, event := range result.Events {
			observed = append(observed, event.String())
		}
		query.FromRevision = result.NextRevision
	}
	return observed
}

// drawKeyCommand omits the commands whose results depend on the used bytes, the hash or a user.
func drawKeyCommand(generator *commandtest.Generator) command.Command {
	switch choice := generator.IntN(40); {
	case choice == 0:
		return newRevokeCommand(1 + generator.Int64N(2))
	case choice < 4:
		return newGrantCommand(1 + generator.Int64N(2))
	case choice < 24:
		return newPutCommand(string(rune('a'+generator.IntN(8)))+fmt.Sprint(generator.IntN(3)), "value", generator.Int64N(3))
	}
	for {
		c := generator.DrawCommand()
		if c.Settings == nil && c.Alarm == nil && c.Auth == nil && c.TimeCorrection == nil && (c.LeaseGrant == nil || c.LeaseGrant.ID != 0) {
			return c
		}
	}
}

func TestDeferredDeletionMatchesImmediateDeletion(t *testing.T) {
	for seed := range 3 * *deletionSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			generator := commandtest.NewGenerator(seed)
			// From version 3, revocations are deferred too, and so are deletions of ranges that their transaction has changed.
			versions := []struct{ immediate, deferred uint64 }{{1, 2}, {1, 3}, {command.FeatureVersion, command.FeatureVersion}}[seed%3]
			immediate, deferred := newHarnessAtVersion(t, versions.immediate), newHarnessAtVersion(t, versions.deferred)
			immediate.requireApplied()
			deferred.updateSettings(func(s *command.Settings) {
				s.DeferredDeletionKeys = 1 + uint32(seed/3%4)
			})
			pendingCount := 0
			for range 300 {
				generator.Position, generator.LogTime, generator.Revision = immediate.Position(), immediate.LogTime(), immediate.Revision()
				generator.Candidates = immediate.listLeasedKeys()
				var commands []command.Command
				for range generator.IntN(12) {
					commands = append(commands, drawKeyCommand(generator))
				}
				actual := deferred.applyCommands(commands...)
				for index, expected := range immediate.applyCommands(commands...) {
					require.Equal(t, fmt.Sprint(expected.Err), fmt.Sprint(actual[index].Err))
					require.True(t, proto.Equal(expected.Response, actual[index].Response), "expected: %v\nactual: %v", expected.Response, actual[index].Response)
				}
				if generator.IntN(10) == 0 {
					deferred.restart()
				}
				request := generator.DrawRange()
				require.Equal(t, immediate.observeState(request), deferred.observeState(request))
				deferred.dumpState()
				if deferred.store.HasPendingDeletions() {
					pendingCount++
				} else {
					require.Equal(t, immediate.store.Stats(), deferred.store.Stats())
				}
			}
			require.Greater(t, pendingCount, 20)
			require.False(t, immediate.store.HasPendingDeletions())
		})
	}
}

func TestDeferredDeletionFreesQuotaAfterCompaction(t *testing.T) {
	h := newHarness(t)
	h.enableDeferredDeletion(8)
	for index := range 100 {
		h.requireApplied(newPutCommand(fmt.Sprint("key", index), "value", 0))
	}
	h.requireApplied(command.Command{DeleteRange: newDelete("key", "kez")})
	assert.Equal(t, []string{"DELETE key@102"}, h.listEvents())
	h.requireApplied(command.Command{Compact: &pb.CompactionRequest{Revision: h.Revision()}})
	for range 12 {
		h.requireApplied(deletionStep)
	}
	assert.True(t, h.store.HasPendingDeletions())
	h.requireApplied(deletionStep)
	assert.False(t, h.store.HasPendingDeletions())
	assert.Zero(t, h.UsedBytes())
}

func TestStateWithDeferredDeletionsDependsOnlyOnTheLog(t *testing.T) {
	for seed := range *deletionSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			generator := commandtest.NewGenerator(seed)
			settings := command.DefaultSettings()
			settings.DeferredDeletionKeys, settings.HistoryRetention, settings.HistoryBytes, settings.QuotaBytes = 2, 0, 3000, 3500
			origin, follower := newHarness(t), newHarness(t)
			entries, hashes, commands := []Entry(nil), []uint64(nil), []command.Command{{Settings: &settings}}
			for position := uint64(1); position <= 300; position++ {
				generator.Position, generator.LogTime, generator.Revision = origin.Position(), origin.LogTime(), origin.Revision()
				for range generator.IntN(12) {
					commands = append(commands, drawKeyCommand(generator))
				}
				batches := []Batch{{Incarnation: 1, Sequence: position, ExpiresAt: startTime, Commands: commands}}
				origin.applyBatches(batches...)
				entries, hashes, commands = append(entries, Entry{Position: position, Timestamp: startTime, Batches: batches}), append(hashes, origin.Hash()), nil
			}
			for start := 0; start < len(entries); start = int(follower.Position()) {
				end := min(start+1+generator.IntN(40), len(entries))
				applied, err := follower.Apply(entries[start:end])
				require.NoError(t, err)
				require.Equal(t, hashes[start:end], applied.Hashes, "from position %d", start+1)
				if generator.IntN(2) == 0 {
					follower.restartFromCheckpoint()
				}
			}
			require.Equal(t, origin.dumpState(), follower.dumpState())
		})
	}
}

func (h *harness) restartFromCheckpoint() {
	directory := fmt.Sprint("checkpoint-", h.Position())
	_, _, err := h.Checkpoint(directory)
	require.NoError(h.t, err)
	h.options.Directory = directory
	h.restart()
}

func TestRevocationOfScatteredKeysTakesBoundedWork(t *testing.T) {
	const keyCount, threshold = 3000, 16
	h := newHarness(t)
	h.updateSettings(func(s *command.Settings) {
		s.FeatureVersion, s.DeferredDeletionKeys = command.FeatureBoundedApply, threshold
	})
	h.requireApplied(newGrantCommand(1))
	for index := range keyCount {
		h.requireApplied(newPutCommand(fmt.Sprintf("key%04d", index), "value", int64(index%2)))
	}
	h.restart()
	revision := h.Revision()

	h.requireApplied(newRevokeCommand(1))
	assert.Less(t, h.applier.meter.entry.keys, int64(keyCount/10))
	assert.Len(t, h.applied.Events, 1)
	assert.Equal(t, revision+1, h.Revision())
	assert.Len(t, h.listKeys(), keyCount/2)

	// The ID is free at once, and the new lease may take a key whose row is still pending.
	h.requireApplied(newGrantCommand(1), newPutCommand("key2999", "again", 1), newPutCommand("key2997", "again", 1), newPutCommand("key2997", "free", 0))
	for h.restart(); h.store.HasPendingDeletions(); {
		h.requireApplied(deletionStep)
	}
	h.dumpState()
	assert.Len(t, h.listKeys(), keyCount/2+2)
	h.requireApplied(newRevokeCommand(1))
	assert.Equal(t, []string{fmt.Sprintf("DELETE key2999@%d", h.Revision())}, h.listEvents())
}
