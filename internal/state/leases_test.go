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

	"github.com/nilvane/tailrace/internal/command"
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
	leases, err := h.LeaseLeases(anonymous)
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
		response, err := h.LeaseTimeToLive(anonymous, request)
		require.NoError(t, err)
		assert.Equal(t, [][]byte{[]byte("a"), []byte("c")}, response.Keys)

		h.requireApplied(newPutCommand("b", "", id), newRevokeCommand(id))
		assert.Equal(t, []string{"PUT b@8", "DELETE a@9", "DELETE b@9", "DELETE c@9"}, h.listEvents())
		assert.Equal(t, []string{"detached=", "moved="}, h.listKeys())
		response, err = h.LeaseTimeToLive(anonymous, request)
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

func TestLeaseClockCountsEachIntervalOnce(t *testing.T) {
	h := newHarness(t)
	newTick := func(sequence uint64) command.Command {
		return command.Command{LeaseTick: &command.LeaseTick{Sequence: sequence, ElapsedMillis: 1000}}
	}
	h.requireApplied(newGrantCommand(1), newTick(0), newTick(0), newTick(1), newGrantCommand(2))
	h.restart()
	leases := h.SnapshotLeases()
	assert.Equal(t, LeaseClock{TickCount: 2, Millis: 2000}, leases.Clock)
	assert.EqualValues(t, 1000, leases.Changes[0].ClockStart)
	assert.EqualValues(t, ClockNotStarted, leases.Changes[1].ClockStart)
}
