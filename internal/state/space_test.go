package state

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/nilvane/tailrace/internal/state/command"
)

// overwriteEachSecond adds about 1 KiB of history per second.
func (h *harness) overwriteEachSecond(seconds int) {
	for range seconds {
		h.now += 1000
		h.requireApplied(newPutCommand("k", strings.Repeat("x", 1000), 0))
	}
}

func TestAutomaticCompaction(t *testing.T) {
	for name, test := range map[string]struct {
		isEnabled           bool
		historyBytes        int64
		fewestKept, maxKept int64
	}{
		"retention time decides": {true, 10_000, 300, 315},
		"history size decides":   {true, 600_000, 500, 600},
		"switched off":           {false, 10_000, 1002, 1002},
	} {
		h := newHarness(t)
		h.updateSettings(func(s *command.Settings) { s.AutoCompaction, s.HistoryBytes = test.isEnabled, test.historyBytes })
		h.overwriteEachSecond(1000)
		keptCount := h.Revision() - h.store.CompactedRevision()
		assert.GreaterOrEqual(t, keptCount, test.fewestKept, name)
		assert.LessOrEqual(t, keptCount, test.maxKept, name)
		assert.LessOrEqual(t, len(h.applier.marks), 2*markCount+1, name)
	}
}

func (h *harness) requireGrowthIsRefused() {
	h.t.Helper()
	for _, result := range h.applyCommands(newPutCommand("k", "", 0), newGrantCommand(1), command.Command{Txn: newTxn(newTxn(newPut("k", "", 0)))}) {
		require.Equal(h.t, rpctypes.ErrGRPCNoSpace, result.Err)
	}
	require.Equal(h.t, pb.AlarmType_NOSPACE, h.Alarms()[0].Alarm)
	h.requireApplied(command.Command{Txn: newTxn(newDelete("k", ""))})
}

func TestQuotaLiftsByItself(t *testing.T) {
	h := newHarness(t)
	h.updateSettings(func(s *command.Settings) { s.QuotaBytes = 1000 })
	h.overwriteEachSecond(1)
	h.requireGrowthIsRefused()
	h.advanceTime(time.Second)
	h.advanceTime(h.Settings().HistoryRetention)
	assert.Empty(t, h.Alarms())
	h.overwriteEachSecond(1)
}

func TestActivatedAlarmLastsUntilItIsDeactivated(t *testing.T) {
	h := newHarness(t)
	setAlarm := func(action pb.AlarmRequest_AlarmAction, alarmType pb.AlarmType) {
		h.requireApplied(command.Command{Alarm: &pb.AlarmRequest{Action: action, MemberID: 7, Alarm: alarmType}})
	}
	setAlarm(pb.AlarmRequest_ACTIVATE, pb.AlarmType_NOSPACE)
	h.restart()
	h.requireGrowthIsRefused()
	setAlarm(pb.AlarmRequest_DEACTIVATE, pb.AlarmType_NOSPACE)
	h.overwriteEachSecond(1)
	setAlarm(pb.AlarmRequest_ACTIVATE, pb.AlarmType_CORRUPT)
	assert.Equal(t, rpctypes.ErrGRPCCorrupt, h.applyCommand(command.Command{DeleteRange: newDelete("k", "")}).Err)
}
