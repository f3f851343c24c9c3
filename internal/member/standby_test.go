package member

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/replica/registry"
)

func TestPartialMemberIsNeededOnlyWithoutEnoughWholeMembers(t *testing.T) {
	now := time.Now()
	whole := registry.Record{WrittenAt: now, Progress: registry.Progress{IsReady: true}}
	busy, partial, short := whole, whole, whole
	short.IsDiskShort = true
	busy.Statistics, partial.RestoringCheckpointID = map[string]float64{registry.LocalDelayStatistic: 0.1}, 3
	for name, test := range map[string]struct {
		others    []registry.Record
		groupSize int
		isNeeded  bool
	}{
		"alone":                  {nil, 1, true},
		"single replacement":     {[]registry.Record{whole, whole}, 3, false},
		"one of three is busy":   {[]registry.Record{whole, whole, busy}, 4, false},
		"half are busy":          {[]registry.Record{whole, busy}, 3, true},
		"two of three are wiped": {[]registry.Record{whole, partial}, 3, true},
		"the others lack space":  {[]registry.Record{short, short}, 3, true},
		"a whole member crashed": {[]registry.Record{whole, whole}, 2, true},
	} {
		census := takeStandbyCensus(test.others, 1, now).limitToGroup(test.groupSize)
		require.Equal(t, test.isNeeded, census.isMemberNeeded(), name)
	}
}

func TestSpaceOfStandbyDoesNotPreventTheAlarm(t *testing.T) {
	now := time.Now()
	peer := registry.Record{WrittenAt: now, Progress: registry.Progress{IsReady: true, RestoringCheckpointID: 3}}
	require.False(t, hasPeerWithSpace([]registry.Record{peer}, 1, now, 0))
	peer.IsServingEarly = true
	require.True(t, hasPeerWithSpace([]registry.Record{peer}, 1, now, 0))
}
