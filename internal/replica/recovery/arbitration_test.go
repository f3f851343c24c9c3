package recovery_test

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/log/logformat"
	"github.com/nilvane/tailrace/internal/state"
	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/catalog"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/testing/simulation/simstore"
)

const (
	forgedKey        = "forged"
	confirmedMessage = "a replay confirmed"
	withdrawnMessage = "withdrawing a checkpoint"
)

// corruptStates is forgeNextEntry on a truncated log.
func (f *fixture) corruptStates(writer *testMember, members ...*testMember) {
	f.writeUntilTruncated(writer)
	f.forgeNextEntry(writer, members)
}

// forgeNextEntry makes each of members apply the same forged entry instead of
// the next real one, which writer appends. It returns the entry's position.
func (f *fixture) forgeNextEntry(writer *testMember, members []*testMember) uint64 {
	f.sleepFor(10 * time.Second) // The last checkpoint completes, and all reach the tail.
	position := writer.replica.State().Position() + 1
	for _, member := range members {
		member.stop()
	}
	_, err := writer.replica.Propose(f.ctx, newPut("key-0"))
	require.NoError(f.t, err)
	// With the IDs of the real batches, only the hash shows the forgery.
	object, _ := f.bucket.Lookup(logformat.FormatKey(position))
	entry, err := logformat.DecodeEntry(object, identity.ClusterID, position)
	require.NoError(f.t, err)
	var emptyBatches []state.Batch
	for _, batch := range entry.Batches {
		emptyBatches = append(emptyBatches, state.Batch{Incarnation: batch.ID.Incarnation, Sequence: batch.ID.Sequence, ExpiresAt: batch.ExpiresAt})
	}
	for _, member := range members {
		machine, err := state.Open(state.Options{ClusterID: identity.ClusterID, InitialSettings: command.DefaultSettings(), Directory: dataDirectory + "/state", FS: member.fs, Deterministic: true})
		require.NoError(f.t, err)
		_, err = machine.Apply([]state.Entry{{Position: position, Batches: append([]state.Batch{
			{ExpiresAt: machine.LogTime(), Commands: []command.Command{newPut(forgedKey)}},
		}, emptyBatches...)}})
		require.NoError(f.t, err)
		require.NoError(f.t, machine.Close())
		f.startMember(member)
	}
	return position
}

func TestOnlyDivergentMemberRestores(t *testing.T) {
	for name, memberCount := range map[string]int{"tie": 2, "outnumbered": 3} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, memberCount, func(f *fixture) {
				correct, wrong := f.members[0], f.members[1]
				f.corruptStates(correct, wrong)
				f.writeUntil(correct, "the wrong member restores", func() bool { return wrong.log.countMessages(restoredMessage) > 0 })
				f.requireWrites(wrong)
				assert.Zero(f.t, correct.log.countMessages(restoredMessage))
				assert.True(f.t, wrong.hasFile("diverged"))
				assert.Zero(f.t, wrong.log.countMessages(confirmedMessage))
			})
		})
	}
}

func TestReplayOverrulesWrongMajority(t *testing.T) {
	runFixture(t, 3, func(f *fixture) {
		correct, wrong := f.members[0], f.members[1:]
		f.corruptStates(correct, wrong...)
		f.writeUntil(correct, "the majority restores", func() bool {
			return wrong[0].log.countMessages(restoredMessage) > 0 && wrong[1].log.countMessages(restoredMessage) > 0
		})
		for _, member := range f.members {
			f.requireWrites(member)
		}
	})
}

// dropProposalsAndListings lets a member follow the log and report its hash, but
// keeps it from rejecting a checkpoint, seeing its peers' hashes and replaying.
func dropProposalsAndListings(operation simstore.Operation, _ string) *simstore.Outcome {
	if operation == simstore.OperationCreate || operation == simstore.OperationList {
		return &simstore.Outcome{DropRequest: true, DropResponse: true}
	}
	return nil
}

// dropReadsOf keeps a member that has applied position from replaying it.
func dropReadsOf(member *testMember, position uint64) {
	member.client.Intercept = func(operation simstore.Operation, key string) *simstore.Outcome {
		if operation == simstore.OperationGet && key == logformat.FormatKey(position) {
			return &simstore.Outcome{DropResponse: true}
		}
		return nil
	}
}

func (f *fixture) servesWithoutForgedKey(member *testMember) bool {
	if member.replica == nil {
		return false
	}
	response, err := member.replica.State().Range(auth.Identity{}, &pb.RangeRequest{Key: []byte(forgedKey)}, 0)
	require.NoError(f.t, err)
	return response.Count == 0
}

func TestReplayOverrulesVerifiedWrongCheckpoints(t *testing.T) {
	const wrongCheckpointCount = 3
	for name, isTruncated := range map[string]bool{"truncated log": true, "before the first checkpoint": false} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, 4, func(f *fixture) {
				correct, wrong := f.members[0], f.members[1:]
				if isTruncated {
					f.writeUntilTruncated(correct)
				}
				position := f.forgeNextEntry(correct, wrong)
				f.writeCount = max(f.writeCount, 1) // The real entry wrote the first key.
				correct.client.Intercept = dropProposalsAndListings
				for _, member := range wrong {
					dropReadsOf(member, position)
				}
				f.writeUntil(wrong[0], "wrong checkpoints are verified", func() bool {
					return wrong[0].replica != nil && wrongCheckpointCount <= len(slices.DeleteFunc(
						slices.Clone(wrong[0].replica.State().Catalog().Verified),
						func(verified catalog.Checkpoint) bool { return verified.Position < position }))
				})
				for _, member := range f.members {
					member.client.Intercept = nil
				}

				for _, member := range f.members {
					f.writeUntil(correct, member.name+" restores", func() bool { return f.servesWithoutForgedKey(member) })
					f.requireWrites(member)
				}
				f.writeUntil(correct, "the wrong checkpoints are withdrawn", func() bool {
					return slices.ContainsFunc(f.members, func(member *testMember) bool {
						return member.log.countMessages(withdrawnMessage) >= wrongCheckpointCount
					})
				})
				f.writeUntilTruncated(correct)
				for _, member := range f.members {
					member.stop()
				}
				correct.fs = vfs.NewCrashableMem()
				f.startMember(correct)
				f.requireWrites(correct)
			})
		})
	}
}
