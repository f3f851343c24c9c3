package state

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/state/command/commandtest"
	"github.com/nilvane/tailrace/internal/testing/knownbug"
)

func newStrictHarness(t *testing.T, quotaBytes int64, prefixQuotas map[string]int64) *harness {
	h := newHarness(t)
	h.updateSettings(func(s *command.Settings) {
		s.QuotaBytes, s.PrefixQuotas = quotaBytes, s.PrefixQuotas.Update(prefixQuotas)
	})
	return h
}

func (h *harness) updateSpaceAlarm(action pb.AlarmRequest_AlarmAction) {
	h.requireApplied(command.Command{Alarm: &pb.AlarmRequest{Action: action, MemberID: DiskAlarmMemberID, Alarm: pb.AlarmType_NOSPACE}})
}

// applyIdleEntries applies the empty entries that members propose after a burst of writes.
func (h *harness) applyIdleEntries() {
	for end := h.now + h.Settings().HistoryRetention.Milliseconds()/markCount; h.IsWaitingForLogTime(); h.advanceTime(time.Second) {
		require.Less(h.t, h.now, end, "members stop proposing empty entries")
	}
}

func TestRefusalForSpaceHoldsForEveryAttempt(t *testing.T) {
	for _, id := range []string{"order-1042", commandtest.FormatUUIDv7(startTime, 1)} {
		for name, h := range map[string]*harness{
			"cluster": newStrictHarness(t, 1000, nil), "prefix": newStrictHarness(t, 1<<20, map[string]int64{"a/": 1000}),
		} {
			h.requireApplied(newPutCommand("a/large", strings.Repeat("x", 2000), 0))
			put := command.Command{RequestID: id, Put: newPut("a/order", "", 0)}
			refusal := h.applyCommand(put).Err
			require.Equal(t, codes.ResourceExhausted, status.Code(refusal))
			h.requireApplied(command.Command{DeleteRange: newDelete("a/large", "")})
			h.requireApplied(command.Command{Compact: &pb.CompactionRequest{Revision: h.Revision()}}, newPutCommand("a/other", "", 0))
			h.restart()
			require.EqualError(t, h.applyCommand(put).Err, refusal.Error(), name)
			h.advanceTime(2 * RequestWindow)
			require.Error(t, h.applyCommand(put).Err, name)
			assert.Equal(t, []string{"a/other="}, h.listKeys(), name)
		}
	}
}

func TestLeasesAndRequestIDsLeaveRoomInTheQuota(t *testing.T) {
	for name, newCommand := range map[string]func(index int) command.Command{
		"leases": func(int) command.Command { return newGrantCommand(0) },
		"request IDs": func(index int) command.Command {
			return command.Command{RequestID: fmt.Sprint(index), DeleteRange: newDelete("absent", "")}
		},
	} {
		t.Run(name, func(t *testing.T) {
			const recordCount = 500
			h := newStrictHarness(t, recordCount*recordBytes, nil)
			for index := range recordCount {
				h.applyCommand(newCommand(index))
			}
			require.Equal(t, codes.ResourceExhausted, status.Code(h.applyCommand(newCommand(recordCount)).Err))
			h.requireApplied(command.Command{RequestID: commandtest.FormatUUIDv7(h.now, 1), Put: newPut("other", "value", 0)})
			if retry := newCommand(0); retry.RequestID != "" {
				h.requireApplied(retry)
			}
			assert.Empty(t, h.Alarms())
		})
	}
}

func TestAnonymousChurnOfManyKeysAndSizesLeavesRoomInTheQuota(t *testing.T) {
	for name, test := range map[string]struct {
		portCount    int
		otherAddress string
		isKnownBug   bool
	}{
		"one connection":                     {1, "10.0.0.1:60000", false},
		"new connections":                    {50_000, "10.0.0.2:60000", false},
		"new connections from the same host": {50_000, "10.0.0.1:60000", true},
	} {
		t.Run(name, func(t *testing.T) {
			h, random := newStrictHarness(t, 4<<20, nil), rand.New(rand.NewPCG(1, 1))
			for range 200 {
				puts := make([]command.Command, 100)
				for index := range puts {
					puts[index] = newPutCommand(fmt.Sprintf("/jobs/%d/state", random.IntN(64)), strings.Repeat("x", 16<<(2*random.IntN(6))), 0)
					puts[index].ClientAddress = netip.AddrPortFrom(netip.MustParseAddr("10.0.0.1"), uint16(1+random.IntN(test.portCount)))
				}
				h.applyCommands(puts...)
			}
			var expected assert.TestingT = t
			if test.isKnownBug {
				expected = knownbug.ExpectFailure(t, "4.9")
			}
			other := command.Command{Put: newPut("/other/config/key", "value", 0), ClientAddress: netip.MustParseAddrPort(test.otherAddress)}
			for range 50 {
				assert.NoError(expected, h.applyCommand(other).Err)
			}
		})
	}
}

func TestOnlyTheLastPutOfATxnMayExceedAPrefixQuota(t *testing.T) {
	h, value := newStrictHarness(t, 1<<20, map[string]int64{"a/": 1000, "a/b/": 1 << 20}), strings.Repeat("x", 600)
	require.ErrorIs(t, h.applyCommand(command.Command{Txn: newTxn(newPut("a/1", value, 0), newTxn(newPut("a/b/2", value, 0)), newPut("a/3", value, 0))}).Err, rpctypes.ErrGRPCNoSpace)
	require.Empty(t, h.listKeys())
	h.applyTxn(newTxn(newPut("other", value, 0), newPut("a/1", value, 0), newPut("a/2", value, 0)))
}

func TestFullPrefixQuotaCompactsOldHistoryAtOnce(t *testing.T) {
	for name, heartbeatCount := range map[string]int{"idle log": 0, "busy log": 1000} {
		t.Run(name, func(t *testing.T) {
			h, overwrite := newStrictHarness(t, 1<<30, map[string]int64{"a/": 100_000}), newPutCommand("a/key", strings.Repeat("x", 1000), 0)
			for range 80 {
				h.requireApplied(overwrite)
			}
			h.overwriteEachSecond(heartbeatCount)
			h.applyIdleEntries()
			require.LessOrEqual(t, len(h.applier.marks), 2*markCount+1)
			h.now += h.Settings().HistoryRetention.Milliseconds() + 2000
			refusedCount := 0
			for range 60 {
				if h.applyCommand(overwrite).Err != nil {
					refusedCount++
				}
			}
			assert.Equal(t, 1, refusedCount, "the first refusal requests the compaction")
			assert.Less(t, h.store.CompactedRevision(), h.Revision()-58, "the recent history stays")
		})
	}
}
