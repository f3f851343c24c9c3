package state

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"github.com/nilvane/tailrace/internal/state/auth"
	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/state/command/commandtest"
)

func TestRequestTakesEffectAtMostOnce(t *testing.T) {
	for id, expectedLateError := range map[string]error{
		commandtest.FormatUUIDv7(startTime, 1): ErrRequestIDTooOld,
		"any text":                             newLostResponseError(3, "its response is not stored"),
	} {
		h := newHarness(t)
		h.requireApplied(newPutCommand("k", "old", 0))
		c := command.Command{RequestID: id, Txn: newTxn(newRange("k", ""), newPut("k", "new", 0))}
		// Another member proposed the first attempt.
		h.applyBatches(Batch{Incarnation: 2, ExpiresAt: h.now, Commands: []command.Command{c}})
		h.restart()
		h.advanceTime(RequestWindow)
		retry := h.applyCommand(c)
		require.NoError(t, retry.Err)
		response := retry.Response.(*pb.TxnResponse)
		assert.EqualValues(t, 3, response.Header.Revision)
		assert.Equal(t, []string{"k=old"}, formatKeyValues(response.Responses[0].GetResponseRange().Kvs))

		assert.Equal(t, ErrRequestIDReused, h.applyCommand(command.Command{RequestID: id, Put: newPut("k", "", 0)}).Err)
		assert.Equal(t, ErrRequestIDReused, h.applyCommand(command.Command{RequestID: id, Txn: c.Txn, Identity: auth.Identity{User: "bob"}}).Err)

		for range 3 {
			h.advanceTime(RequestWindow)
		}
		assert.Zero(t, h.applier.chunkCount)
		h.now = startTime
		assert.ErrorIs(t, h.applyCommand(c).Err, expectedLateError)
		assert.EqualValues(t, 3, h.Revision())
	}
}

func TestRequestIDFromTheFutureIsRefused(t *testing.T) {
	h := newHarness(t)
	c := command.Command{RequestID: commandtest.FormatUUIDv7(startTime+RequestWindow.Milliseconds()+1, 1), Put: newPut("k", "", 0)}
	assert.Equal(t, ErrRequestIDInFuture, h.applyCommand(c).Err)
	assert.Empty(t, h.listKeys())
}

func TestRetryRepeatsARefusal(t *testing.T) {
	h := newHarness(t)
	c := command.Command{RequestID: "id", Put: newPut("k", "", 1)}
	results := h.applyCommands(c, newGrantCommand(1), c)
	assert.ErrorIs(t, results[0].Err, rpctypes.ErrGRPCLeaseNotFound)
	assert.ErrorIs(t, results[2].Err, rpctypes.ErrGRPCLeaseNotFound)
}

func TestRetriedGrantReturnsTheSameLeaseWithAFullTTLBelowFeatureVersion4(t *testing.T) {
	h := newHarnessAtVersion(t, command.FeatureBoundedApply)
	c := command.Command{RequestID: "id", LeaseGrant: &pb.LeaseGrantRequest{TTL: 5}}
	first, second := h.applyCommand(c), h.applyCommand(c)
	assert.True(t, proto.Equal(first.Response, second.Response))
	leases := h.SnapshotLeases().Changes
	require.Len(t, leases, 1)
	assert.Equal(t, h.Position(), leases[0].RenewedPosition)
}

func TestLargeResponseIsReturnedOnceAndNotStored(t *testing.T) {
	origin, follower := newHarness(t), newHarness(t)
	c := command.Command{RequestID: "id", DeleteRange: &pb.DeleteRangeRequest{Key: []byte("a"), RangeEnd: []byte("z"), PrevKv: true}}
	batch := Batch{Incarnation: 2, ExpiresAt: startTime, Commands: []command.Command{c}}
	origin.putLargeValues(10)
	follower.putLargeValues(10)
	follower.applyBatches(batch)
	batch.NeedsResults = true
	assert.Len(t, origin.applyBatches(batch)[0].Results[0].Response.(*pb.DeleteRangeResponse).PrevKvs, 10)
	assert.Equal(t, origin.dumpState(), follower.dumpState())
	assert.Less(t, origin.sumMetadataBytes(), int64(1000))

	batch.Sequence++
	assert.Len(t, origin.applyBatches(batch)[0].Results[0].Response.(*pb.DeleteRangeResponse).PrevKvs, 10, "a retry reads the history")
	batch.NeedsResults = false
	follower.applyBatches(batch)
	assert.Equal(t, origin.dumpState(), follower.dumpState())
}

func TestStoredResponsesOfOneEntryAreBoundedAtFeatureVersion1(t *testing.T) {
	h := newHarnessAtVersion(t, 1)
	h.putLargeValues(6)
	entries := make([]Entry, 4)
	for i := range entries {
		batch := Batch{Incarnation: 2, Sequence: uint64(i), ExpiresAt: startTime}
		for j := range 20 {
			id := commandtest.FormatUUIDv7(startTime, uint64(20*i+j))
			batch.Commands = append(batch.Commands, command.Command{RequestID: id, Txn: newTxn(newRange("key", "kez"), newPut("z", "", 0))})
		}
		entries[i] = Entry{Position: h.Position() + 1 + uint64(i), Batches: []Batch{batch}}
	}
	applied, err := h.Apply(entries)
	require.NoError(t, err)
	assert.Len(t, applied.Events, 80, "an early commit loses no event")

	commands := entries[3].Batches[0].Commands
	results := h.applyCommands(commands[0], commands[19])
	assert.NoError(t, results[0].Err)
	assert.NoError(t, results[1].Err, "its response is read from history")
	for index, expectsResponse := range map[int]bool{0: true, 19: false} {
		var record requestRecord
		found, err := h.readRequest(commands[index].RequestID, &record)
		require.NoError(t, err)
		require.True(t, found)
		assert.Equal(t, expectsResponse, record.response != responseAbsent)
	}
	assert.Empty(t, h.applied.Events)
}

func TestRetriedGrantOfAnEndedLeaseReportsNoTTL(t *testing.T) {
	h := newHarness(t)
	grant := command.Command{RequestID: "id", LeaseGrant: &pb.LeaseGrantRequest{ID: 1, TTL: 5}}
	results := h.applyCommands(grant, command.Command{LeaseRevoke: &pb.LeaseRevokeRequest{ID: 1}}, grant)
	require.NoError(t, results[0].Err)
	assert.ErrorIs(t, results[2].Err, rpctypes.ErrGRPCLeaseNotFound)
	assert.Zero(t, h.LeaseCount())
}
