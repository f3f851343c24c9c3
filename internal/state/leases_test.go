package state

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/state/mvcc"
)

func (h *harness) newExpireCommand(ids ...int64) command.Command {
	return command.Command{LeaseExpire: &command.LeaseExpire{Position: h.Position(), LogTime: h.LogTime(), IDs: ids}}
}

func TestGrantAndRenew(t *testing.T) {
	h := newHarness(t)
	results := h.applyCommands(
		command.Command{LeaseGrant: &pb.LeaseGrantRequest{TTL: -1}}, newGrantCommand(5), newGrantCommand(5),
		command.Command{LeaseGrant: &pb.LeaseGrantRequest{TTL: command.MaxLeaseTTL + 1}},
		command.Command{LeaseRenew: &pb.LeaseKeepAliveRequest{ID: 5}}, command.Command{LeaseRenew: &pb.LeaseKeepAliveRequest{ID: 6}},
		newRevokeCommand(6))
	grant := results[0].Response.(*pb.LeaseGrantResponse)
	assert.Positive(t, grant.ID)
	assert.EqualValues(t, command.MinLeaseTTL, grant.TTL)
	assert.Equal(t, rpctypes.ErrGRPCLeaseExist, results[2].Err)
	assert.Equal(t, rpctypes.ErrGRPCLeaseTTLTooLarge, results[3].Err)
	assert.EqualValues(t, 60, results[4].Response.(*pb.LeaseKeepAliveResponse).TTL)
	assert.Zero(t, results[5].Response.(*pb.LeaseKeepAliveResponse).TTL)
	assert.Equal(t, rpctypes.ErrGRPCLeaseNotFound, results[6].Err)
	leases, err := h.LeaseLeases(h.t.Context(), anonymous, 0)
	require.NoError(t, err)
	assert.Len(t, leases.Leases, 2)
}

func TestRevocationDeletesAttachedKeysInOneRevision(t *testing.T) {
	for _, id := range []int64{1, -1, math.MaxInt64} {
		h := newHarness(t)
		h.requireApplied(newGrantCommand(id), newGrantCommand(2),
			newPutCommand("c", "", id), newPutCommand("a", "", id), newPutCommand("detached", "", id), newPutCommand("moved", "", id),
			newPutCommand("detached", "", 0), newPutCommand("moved", "", 2))
		h.restart()
		request := &pb.LeaseTimeToLiveRequest{ID: id, Keys: true}
		response, err := h.LeaseTimeToLive(h.t.Context(), anonymous, request, 0)
		require.NoError(t, err)
		assert.Equal(t, [][]byte{[]byte("a"), []byte("c")}, response.Keys)

		h.requireApplied(newPutCommand("b", "", id), newRevokeCommand(id))
		assert.Equal(t, []string{"PUT b@8", "DELETE a@9", "DELETE b@9", "DELETE c@9"}, h.listEvents())
		assert.Equal(t, []string{"detached=", "moved="}, h.listKeys())
		response, err = h.LeaseTimeToLive(h.t.Context(), anonymous, request, 0)
		require.NoError(t, err)
		assert.EqualValues(t, -1, response.TTL)
	}
}

func TestExpiryLosesToRenewalAndToANewGrant(t *testing.T) {
	h := newHarness(t)
	for id := int64(1); id <= 4; id++ {
		h.requireApplied(newGrantCommand(id), newPutCommand(fmt.Sprint(id), "", id))
	}
	h.requireApplied(command.Command{LeaseRenew: &pb.LeaseKeepAliveRequest{ID: 1}}, newRevokeCommand(2), newGrantCommand(2), h.newExpireCommand(1, 2, 3, 4, 5))
	assert.Equal(t, []string{"DELETE 2@6", "DELETE 3@7", "DELETE 4@8"}, h.listEvents())
	assert.EqualValues(t, 2, h.LeaseCount())
}

func TestExpiryHasAFixedAllowance(t *testing.T) {
	h := newHarness(t)
	h.updateSettings(func(settings *command.Settings) { settings.FeatureVersion = command.FeatureBoundedApply })
	var ids []int64
	var commands []command.Command
	for id := int64(1); id <= 8000; id++ {
		commands, ids = append(commands, newGrantCommand(id), newPutCommand(fmt.Sprint(id), "", id)), append(ids, id)
	}
	h.requireApplied(commands...)
	// Log time stands still, so the debt grows beyond its limit.
	for h.LeaseCount() > 1024 {
		count := h.LeaseCount()
		h.requireApplied(h.newExpireCommand(ids...))
		require.EqualValues(t, 1024, count-h.LeaseCount())
	}
}

func TestLateExpiryIsVoid(t *testing.T) {
	for name, test := range map[string]struct {
		entryCount    int
		interval      time.Duration
		expectedCount int64
	}{
		"busy cluster":     {100, 10 * time.Millisecond, 0},
		"idle cluster":     {1, time.Hour, 0},
		"stalled proposer": {100, 100 * time.Millisecond, 1},
	} {
		h := newHarness(t)
		h.requireApplied(newGrantCommand(1))
		expiry := h.newExpireCommand(1)
		for range test.entryCount {
			h.advanceTime(test.interval)
		}
		h.requireApplied(expiry)
		assert.Equal(t, test.expectedCount, h.LeaseCount(), name)
	}
}

func newTick(sequence uint64) command.Command {
	return command.Command{LeaseTick: &command.LeaseTick{Sequence: sequence, ElapsedMillis: 1000}}
}

func newRenewCommand(id int64) command.Command {
	return command.Command{LeaseRenew: &pb.LeaseKeepAliveRequest{ID: id}}
}

func (h *harness) listClockStarts() (starts []int64) {
	for _, change := range h.SnapshotLeases().Changes {
		if change.Cohort != nil {
			change.ClockStart = change.Cohort.GetClockStart()
		}
		starts = append(starts, change.ClockStart)
	}
	return starts
}

func (h *harness) countTickRecords() (count int) {
	view, err := h.store.NewView()
	require.NoError(h.t, err)
	defer view.Close()
	require.NoError(h.t, scanRecords(view, []byte{prefixLeaseTick}, []byte{prefixLeaseTick + 1}, func(_, _ []byte) error {
		count++
		return nil
	}))
	return count
}

func TestTickRewritesNoLease(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		h := newHarnessAtVersion(t, 1)
		h.requireApplied(newGrantCommand(1), newTick(0), newGrantCommand(2))
		h.updateSettings(func(settings *command.Settings) { settings.FeatureVersion = command.FeatureBoundedApply })
		for _, step := range []struct {
			commands            []command.Command
			expectedStarts      []int64
			expectedRecordCount int
		}{
			{[]command.Command{newTick(1), newTick(2), newGrantCommand(3)}, []int64{1000, 2000, 2000}, 1},
			{[]command.Command{newGrantCommand(4)}, []int64{1000, 2000, 2000, ClockNotStarted}, 1},
			{[]command.Command{newTick(2)}, []int64{1000, 2000, 2000, 3000}, 2},
			{[]command.Command{newTick(3)}, []int64{1000, 2000, 2000, 3000}, 3},
			{[]command.Command{newRenewCommand(1), newRenewCommand(2), newRevokeCommand(3)}, []int64{ClockNotStarted, ClockNotStarted, 3000}, 2},
			{[]command.Command{newTick(4)}, []int64{5000, 5000, 3000}, 2},
		} {
			h.requireApplied(step.commands...)
			if len(step.commands) == 1 && step.commands[0].LeaseTick != nil {
				assert.Empty(t, h.applied.Leases.Changes)
			}
			if restarts {
				h.restart()
			}
			assert.Equal(t, step.expectedStarts, h.listClockStarts())
			assert.Equal(t, step.expectedRecordCount, h.countTickRecords())
		}
	}
}

func TestLeaseRecordVersions(t *testing.T) {
	var lease Lease
	require.NoError(t, decodeRecord(nil, []byte{20, 7, 1}, lease.decode))
	assert.Equal(t, Lease{TTL: 10, RenewedPosition: 7, ClockStart: ClockNotStarted}, lease)
	require.NoError(t, decodeRecord(nil, []byte{3, 8, 20, 7, 1}, lease.decode))
	assert.Equal(t, Lease{TTL: 10, RenewedPosition: 7, RenewedDate: 4, ClockStart: ClockNotStarted}, lease)
	assert.ErrorIs(t, decodeRecord(nil, []byte{5, 8, 20, 7, 1}, lease.decode), mvcc.ErrUnknownFormat)
}

func TestLeaseListsRespectMaxBytes(t *testing.T) {
	h := newHarness(t)
	h.requireApplied(newGrantCommand(1), newGrantCommand(2), newPutCommand("a", "", 1), newPutCommand("b", "", 1))
	_, err := h.LeaseLeases(h.t.Context(), anonymous, listedLeaseBytes)
	assert.ErrorIs(t, err, ErrResponseTooLarge)
	_, err = h.LeaseTimeToLive(h.t.Context(), anonymous, &pb.LeaseTimeToLiveRequest{ID: 1, Keys: true}, listedKeyBytes+1)
	assert.ErrorIs(t, err, ErrResponseTooLarge)
}

func TestLeaseClockCountsEachIntervalOnce(t *testing.T) {
	h := newHarness(t)
	h.requireApplied(newGrantCommand(1))
	h.requireApplied(newTick(0), newTick(0))
	h.requireApplied(newTick(0), newTick(1))
	h.requireApplied(newGrantCommand(2))
	h.restart()
	leases := h.SnapshotLeases()
	assert.Equal(t, LeaseClock{TickCount: 2, Millis: 2000}, leases.Clock)
	assert.Equal(t, []int64{1000, ClockNotStarted}, h.listClockStarts())
}
