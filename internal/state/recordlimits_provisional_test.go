package state

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nilvane/tailrace/internal/state/command"
	"github.com/nilvane/tailrace/internal/state/command/commandtest"
)

func TestRefusalOfAPermanentIDWithoutSpaceIsProvisional(t *testing.T) {
	h := newStrictHarness(t, permanentIDQuotaDivisor*recordBytes, nil)
	h.requireApplied(command.Command{RequestID: "first", DeleteRange: newDelete("absent", "")})
	put := command.Command{RequestID: "second", Put: newPut("key", "", 0)}
	refusal := h.applyCommand(put)
	require.ErrorContains(t, refusal.Err, "use UUIDv7 IDs")
	require.True(t, refusal.IsProvisional)
	h.updateSettings(func(s *command.Settings) { s.QuotaBytes = 1 << 20 })
	h.requireApplied(put)
}

func TestRefusalIsProvisionalExactlyIfAnotherAttemptCanApply(t *testing.T) {
	for _, featureVersion := range []uint64{command.FeatureStrictApply, command.FeatureVersion} {
		for _, areRecordsFull := range []bool{false, true} {
			h := newStrictHarness(t, 1<<20, nil)
			h.updateSettings(func(s *command.Settings) { s.FeatureVersion = featureVersion })
			h.updateSpaceAlarm(pb.AlarmRequest_ACTIVATE)
			if areRecordsFull {
				h.requireRefusedPuts(1, false)
				h.requireRefusedPuts(1, true)
			}
			var writes []command.Command
			for index, write := range []command.Command{
				{Put: newPut("key", "", 0)},
				{DeleteRange: newDelete("key", ""), Annotations: command.Annotations{Refusal: "the response is too large"}},
			} {
				offset := int64(index)
				for _, id := range []string{fmt.Sprint("permanent-", index), commandtest.FormatUUIDv7(h.now+offset, 2), commandtest.FormatUUIDv7(h.now+time.Minute.Milliseconds()+offset, 2)} {
					write.RequestID = id
					writes = append(writes, write)
				}
			}
			refusals := h.applyCommands(writes...)
			h.updateSpaceAlarm(pb.AlarmRequest_DEACTIVATE)
			provisionalCount := 0
			for index, write := range writes {
				require.Equal(t, codes.ResourceExhausted, status.Code(refusals[index].Err))
				write.Annotations.Refusal = ""
				require.Equal(t, h.applyCommand(write).Err == nil, refusals[index].IsProvisional, "featureVersion=%d areRecordsFull=%t index=%d", featureVersion, areRecordsFull, index)
				if refusals[index].IsProvisional {
					provisionalCount++
				}
			}
			require.Equal(t, areRecordsFull, provisionalCount > 0)
		}
	}
}
