package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nilvane/tailrace/internal/replica/registry"
	"github.com/nilvane/tailrace/internal/testing/knownbug"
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

func TestLaggingMajorityIgnoresCrashedMembers(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	newRecord := func(position uint64, age time.Duration) registry.Record {
		return registry.Record{Progress: registry.Progress{IsReady: true, AppliedPosition: position}, WrittenAt: now.Add(-age)}
	}
	own, healthy, lagging := newRecord(90, 20*time.Second), newRecord(200, 0), newRecord(100, 0)
	own.ID, lagging.IsLagging = 1, true
	for name, test := range map[string]struct {
		others   []registry.Record
		expected bool
	}{
		"two of three lag":             {[]registry.Record{lagging, lagging}, true},
		"none lags":                    {[]registry.Record{healthy, healthy}, false},
		"two of five lag":              {[]registry.Record{lagging, lagging, healthy, healthy}, false},
		"one of two lags":              {[]registry.Record{lagging}, false},
		"two of four lag":              {[]registry.Record{lagging, lagging, healthy}, true},
		"the fifth crashed beforehand": {[]registry.Record{lagging, lagging, healthy, newRecord(100, time.Second)}, true},
		"the fifth crashed in the lag": {[]registry.Record{lagging, lagging, healthy, newRecord(200, 15*time.Second)}, true},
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

// Without peer links, a slow store marks all members, although each commits and none trails the others.
func TestSlowStoreAloneDelaysNoExpiry(t *testing.T) {
	expected := knownbug.ExpectFailure(t, "3.3", knownbug.Always)
	now := time.Unix(1_800_000_000, 0)
	var records []registry.Record
	for id := range uint64(3) {
		progress := registry.Progress{IsReady: true, IsLagging: true, AppliedPosition: 100 + id}
		records = append(records, registry.Record{Member: registry.Member{ID: id + 1}, Progress: progress, WrittenAt: now})
	}
	assert.False(expected, isMajorityLagging(records, 1, now))
}

// Two unlinked members of four leave service, but their records are the same as those of a linked pair that stays.
func TestLaggingHalfOutOfServiceDelaysNoExpiry(t *testing.T) {
	expected := knownbug.ExpectFailure(t, "3.3", knownbug.Always)
	now := time.Unix(1_800_000_000, 0)
	healthy, lagging := registry.Progress{IsReady: true, AppliedPosition: 200}, registry.Progress{IsReady: true, IsLagging: true, AppliedPosition: 100}
	var records []registry.Record
	for index, progress := range []registry.Progress{healthy, healthy, lagging, lagging} {
		records = append(records, registry.Record{Member: registry.Member{ID: uint64(index + 1)}, Progress: progress, WrittenAt: now})
	}
	assert.False(expected, isMajorityLagging(records, 1, now))
}

// listDelayedSeconds checks five records once a second for a minute, and returns the seconds at which expiries are delayed.
// Members 4 and 5 are marked, but read the log without a lag. Members 2 and 3 write no record after crashSecond.
func listDelayedSeconds(heartbeatSeconds, crashSecond int) (seconds []int) {
	const warmupSeconds = 60
	records := make([]registry.Record, 5)
	for second := -warmupSeconds; second <= 60; second++ {
		now := time.Unix(1_800_000_000+int64(second), 0)
		if index := (second + warmupSeconds) % heartbeatSeconds; index < len(records) && (second <= crashSecond || index == 0 || index > 2) {
			progress := registry.Progress{IsReady: true, IsLagging: index > 2, AppliedPosition: uint64(100 + second)}
			records[index] = registry.Record{Member: registry.Member{ID: uint64(index + 1)}, Progress: progress, WrittenAt: now}
		}
		if second >= 0 && isMajorityLagging(records, 1, now) {
			seconds = append(seconds, second)
		}
	}
	return seconds
}

func TestStalledMinorityDelaysExpiryOnlyUntilTheNextHeartbeats(t *testing.T) {
	assert.Equal(knownbug.ExpectFailure(t, "3.3", knownbug.Always), []int{0, 1}, listDelayedSeconds(5, 60))
}

func TestStalledPairBesideCrashedMembersDelaysExpiry(t *testing.T) {
	require.Len(t, listDelayedSeconds(5, -1), 61, "the crash precedes the first check")
	seconds := listDelayedSeconds(5, 22)
	for second := 29; second <= 60; second++ {
		require.Contains(t, seconds, second)
	}
}

// With few writes, heartbeats are 30 s apart, so a healthy member's record looks like that of a crashed one.
func TestStalledMinorityOfAnIdleClusterDelaysNoExpiry(t *testing.T) {
	expected := knownbug.ExpectFailure(t, "3.3", knownbug.Always)
	assert.NotContains(expected, listDelayedSeconds(30, 60), 50)
}
