package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/replica/registry"
)

func TestOnlyLiveReadyMembersCountAsLagging(t *testing.T) {
	now, lagging := time.Unix(1_800_000_000, 0), registry.Progress{IsReady: true, IsLagging: true}
	require.Equal(t, 1, countLaggingMembers([]registry.Record{
		{Progress: lagging, WrittenAt: now},
		{Progress: lagging, WrittenAt: now, IsStopped: true},
		{Progress: lagging, WrittenAt: now.Add(-2 * time.Minute)},
		{Progress: registry.Progress{IsLagging: true}, WrittenAt: now},
		{Progress: registry.Progress{IsReady: true}, WrittenAt: now},
	}, now))
}
