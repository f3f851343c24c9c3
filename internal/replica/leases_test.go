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

func TestLaggingMajorityIgnoresMinorLagsAndCrashedMembers(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	newRecord := func(position uint64, age time.Duration) registry.Record {
		return registry.Record{Progress: registry.Progress{IsReady: true, AppliedPosition: position}, WrittenAt: now.Add(-age)}
	}
	own, healthy, major, minor := newRecord(90, 20*time.Second), newRecord(200, 0), newRecord(100, 0), newRecord(199, 0)
	own.ID, major.IsLagging, minor.IsLagging, minor.IsLagMinor = 1, true, true, true
	for name, test := range map[string]struct {
		others   []registry.Record
		expected bool
	}{
		"two of three lag":              {[]registry.Record{major, major}, true},
		"two minor lags":                {[]registry.Record{minor, minor}, false},
		"a major and a minor lag":       {[]registry.Record{major, minor}, true},
		"one of two lags":               {[]registry.Record{major}, false},
		"two of four lag":               {[]registry.Record{major, major, healthy}, false},
		"the fourth crashed beforehand": {[]registry.Record{major, major, newRecord(100, time.Second)}, true},
		"the fourth crashed in the lag": {[]registry.Record{major, major, newRecord(200, 15*time.Second)}, true},
	} {
		t.Run(name, func(t *testing.T) {
			require.Equal(t, test.expected, isMajorityLagging(append(test.others, own), own.ID, now))
		})
	}
}

func TestOnlyALaggingMemberIsBehindAHealthyOne(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	isBehind := func(own, other registry.Progress) bool {
		return isBehindHealthyMember([]registry.Record{{Member: registry.Member{ID: 1}, Progress: own, WrittenAt: now}, {Progress: other, WrittenAt: now}}, 1, now)
	}
	lagging := registry.Progress{IsLagging: true, AppliedPosition: 100}
	require.True(t, isBehind(lagging, registry.Progress{AppliedPosition: 200}))
	require.False(t, isBehind(lagging, registry.Progress{AppliedPosition: 100}), "the other member has crashed")
	require.False(t, isBehind(lagging, registry.Progress{IsLagging: true, AppliedPosition: 200}))
	require.False(t, isBehind(registry.Progress{AppliedPosition: 100}, registry.Progress{AppliedPosition: 200}))
}
